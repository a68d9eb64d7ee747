#pragma once

#include "base/buffer.h"
#include "base/check.h"

namespace weir {

/// Each fuzzer defines this. It fails by crashing, or through WEIR_CHECK.
void fuzz(Bytes input);

}  // namespace weir
