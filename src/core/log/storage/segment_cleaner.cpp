#include "core/log/storage/segment_cleaner.h"

#include "core/cluster/settings.h"
#include "core/log/metrics.h"

namespace weir {

constexpr Duration kPauseBetweenChunks = 2ms;

void SegmentCleaner::work() {
  if (journal_.space().sparse.empty() || context_.clock.now < next_chunk_) return;
  if (!allowance_.may_write()) return;  // There will be another turn when the flush ends.
  const std::uint64_t chunk_bytes = context_.settings[setting::chunk_bytes];
  next_chunk_ = context_.clock.now + kPauseBetweenChunks;

  std::vector<std::uint64_t> segments;
  for (const std::uint64_t segment : journal_.space().sparse)
    if (segments.size() < SpaceBudget::kSegmentsCleanedAtOnce && journal_.is_in_use(segment))
      segments.push_back(segment);

  Offset passed = 0;
  for (std::uint64_t bytes = 0; bytes < chunk_bytes;) {
    const std::optional<LocalLog::Entry> entry = local_log_.next_to_rewrite(passed, segments);
    if (!entry) return;
    context_.clock.wake_at(next_chunk_);
    if (!local_log_.fetch(*entry) || !local_log_.rewrite(*entry)) return;
    allowance_.on_written(entry->location.length);
    passed = entry->offset;
    bytes += entry->location.length;
    context_.telemetry.counters[metric::bytes_rewritten] += entry->location.length;
  }
}

}  // namespace weir
