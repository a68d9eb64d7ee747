#pragma once

#include "matching/index/sample.h"

namespace weir::match {

/// Some sampled terms, and the conditions of the first that all of them have the like of.
struct Family {
  std::vector<const Sample::Term*> terms;
  std::vector<const Condition*> common;
};

/// Terms with many optional parts come in too many forms to plan for each, so they are planned for in families.
struct Families {
  /// Groups the terms by their commonest condition, then each group by its next, and so on. Each group comes before its
  /// parts.
  Sliced add_groups_of(std::vector<const Sample::Term*> terms);

  std::deque<Family> all;
};

}  // namespace weir::match
