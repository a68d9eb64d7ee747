#include "summary/summary.h"

#include "summary/exact.h"
#include "summary/flood.h"
#include "summary/merged.h"

namespace weir {

std::unique_ptr<Summary> make_summary(std::string_view policy, bool is_edges) {
  if (policy == "merged")
    return std::make_unique<summary::MergedSummary>(is_edges ? summary::kEdgeTuning : summary::Tuning{});
  if (policy == "exact") return std::make_unique<summary::ExactSummary>();
  if (policy == "flood") return std::make_unique<summary::FloodSummary>();
  return nullptr;
}

}  // namespace weir
