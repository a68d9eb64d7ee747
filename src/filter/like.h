#pragma once

#include "base/buffer.h"

namespace weir {

/// In a compiled LIKE pattern the wildcards are two bytes that UTF-8 never uses, so nothing needs escaping.
inline constexpr char kAnyRun = '\xff', kAnyCharacter = '\xfe';
inline constexpr Bytes kWildcards = "\xff\xfe";

bool like(Bytes text, Bytes pattern);

}  // namespace weir
