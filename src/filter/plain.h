#pragma once

#include "base/buffer.h"

namespace weir {

/// A short cut for the commonest selectors: comparisons, BETWEEN and IN on different attributes, joined by AND, whose
/// values all have keys of their own. Such a selector is one exact term, which is appended to `term` as encode_term()
/// would, with no program and no memory taken on the way.
///
/// Returns false for any other selector, valid or not. The parser alone says what is wrong with one.
bool encode_if_plain(Bytes selector, Buffer& term);

}  // namespace weir
