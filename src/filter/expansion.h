#pragma once

#include <vector>

#include "base/buffer.h"
#include "filter/term.h"

namespace weir {

struct Expansion {
  std::vector<Term> terms;
  Buffer remainder;  ///< A program that says whatever the terms do not. Empty if they are exact.
};

/// Multiplies a program out into at most kMaxTerms terms that cover it. Whatever does not fit is rounded outward,
/// and kept as the remainder.
Expansion expand(Bytes program);

}  // namespace weir
