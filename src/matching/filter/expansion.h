#pragma once

#include <vector>

#include "base/buffer.h"
#include "matching/filter/term.h"

namespace weir {

struct Expansion {
  std::vector<Term> terms;
  Buffer remainder;         ///< A program that says whatever the terms do not. Empty if they are exact.
  std::size_t handled = 0;  ///< How many keys and constraints were handled on the way, which is what takes the time.
};

/// Multiplies a program out into at most kMaxTerms terms that cover it. Whatever does not fit is rounded outward,
/// and kept as the remainder. Both the size of the result and the time taken are in proportion to the program's size.
Expansion expand(Bytes program);

}  // namespace weir
