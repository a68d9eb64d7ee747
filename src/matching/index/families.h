#pragma once

#include "matching/index/sample.h"

namespace weir::match {

/// Some sampled terms, and the conditions of the first that all of them have the like of.
struct Family {
  std::vector<const Sample::Term*> terms;
  std::vector<const Condition*> common;
};

/// Terms with many optional parts come in too many forms to plan for each. This groups them by their commonest
/// condition, then each group by its next, and so on. A family comes before its parts.
Sliced find_families(std::vector<const Sample::Term*> terms, std::deque<Family>& families);

}  // namespace weir::match
