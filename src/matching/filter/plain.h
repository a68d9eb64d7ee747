#pragma once

#include "base/buffer.h"

namespace weir {

/// A fast path for the commonest selectors: comparisons with literals, BETWEEN, IN and IS NULL, joined by AND, whose
/// bounds are numbers that a double holds. Such a selector is one term and perhaps a remainder. This appends the same
/// bytes as expand() would, without making a program first.
///
/// Returns false for any other selector, valid or not. Only the parser reports what is wrong with a selector.
bool encode_if_plain(Bytes selector, Buffer& term, Buffer& remainder);

}  // namespace weir
