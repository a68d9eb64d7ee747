#pragma once

#include <vector>

#include "base/buffer.h"
#include "filter/term.h"

namespace weir {

struct Expansion {
  std::vector<Term> terms;
  bool exact = true;
};

/// Multiplies a program out into at most kMaxTerms terms that cover it. Whatever does not fit is rounded outward.
Expansion expand(Bytes program);

}  // namespace weir
