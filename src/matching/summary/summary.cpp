#include "matching/summary/summary.h"

#include "matching/summary/exact.h"
#include "matching/summary/flood.h"
#include "matching/summary/merged.h"
#include "matching/summary/unmerged.h"

namespace weir {

std::unique_ptr<Summary> make_summary(std::string_view policy) {
  if (policy == "merged") return std::make_unique<summary::MergedSummary>();
  if (policy == "unmerged") return std::make_unique<summary::UnmergedSummary>();
  if (policy == "exact") return std::make_unique<summary::ExactSummary>();
  if (policy == "flood") return std::make_unique<summary::FloodSummary>();
  return nullptr;
}

}  // namespace weir
