#pragma once

#include <vector>

#include "base/buffer.h"
#include "matching/filter/term.h"

namespace weir {

/// A selector in disjunctive normal form. It accepts an event if some term does and the remainder does too.
struct Expansion {
  std::vector<Term> terms;
  Buffer remainder;         ///< A program for the conditions that the terms leave out. Empty if the terms are exact.
  std::size_t handled = 0;  ///< How many keys and constraints were handled on the way, which is what takes the time.
};

/// Converts a program into at most kMaxTerms terms that cover it. A condition that does not fit is widened in the terms
/// and kept in the remainder. Both the size of the result and the time taken are proportional to the program's size.
Expansion expand(Bytes program);

}  // namespace weir
