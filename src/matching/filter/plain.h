#pragma once

#include "base/buffer.h"

namespace weir {

/// A short cut for the commonest selectors: comparisons, BETWEEN and IN on different attributes, joined by AND, whose
/// bounds are numbers that a double holds. Such a selector is one term and perhaps a remainder. They are appended just
/// as encode_term() and expand() would, with no memory taken on the way.
///
/// Returns false for any other selector, valid or not. The parser alone says what is wrong with one.
bool encode_if_plain(Bytes selector, Buffer& term, Buffer& remainder);

}  // namespace weir
