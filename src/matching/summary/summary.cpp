#include "matching/summary/summary.h"

#include "matching/summary/exact.h"
#include "matching/summary/flood.h"
#include "matching/summary/merged.h"
#include "matching/summary/unmerged.h"

namespace weir {

std::unique_ptr<Summary> make_summary(std::string_view policy, std::uint64_t most_bytes) {
  summary::Tuning tuning;
  if (most_bytes) tuning.max_keyed_entries = std::min(tuning.max_keyed_entries, most_bytes / summary::kBytesOfAnEntry);
  if (policy == "merged") return std::make_unique<summary::MergedSummary>(tuning);
  if (policy == "unmerged") return std::make_unique<summary::UnmergedSummary>();
  if (policy == "exact") return std::make_unique<summary::ExactSummary>();
  if (policy == "flood") return std::make_unique<summary::FloodSummary>();
  return nullptr;
}

}  // namespace weir
