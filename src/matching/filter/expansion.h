#pragma once

#include "base/buffer.h"

namespace weir {

/// A selector in disjunctive normal form. It accepts an event if some term does and the remainder does too.
struct Expansion {
  Buffer terms;             ///< One after another, as encode_term() lays them out.
  Buffer remainder;         ///< A program for the conditions that the terms leave out. Empty if the terms are exact.
  std::size_t handled = 0;  ///< How many keys and constraints were handled on the way, which is what takes the time.
  bool has_separate_remainder = false;  ///< See Filter::has_separate_remainder().
};

/// Converts a program into at most kMaxTerms terms that cover it. A condition that does not fit is widened in the terms
/// and kept in the remainder. Both the size of the result and the time taken are proportional to the program's size.
/// It reuses the memory of `expansion`.
void expand(Bytes program, Expansion& expansion);

}  // namespace weir
