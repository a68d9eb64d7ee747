#pragma once

#include "base/time.h"
#include "core/edge/sessions/offset_vector.h"

namespace weir {

/// Samples an edge's offsets over time, so that a session's offsets can be turned into a lag. Retention owns it. Older
/// samples are kept further apart, so that a year takes a few hundred, and a lag is at most 1/16 too short.
class LagHistory {
 public:
  /// The edge has reached `offsets`, that long after the last call. Offsets must not go back.
  void add(Duration elapsed, OffsetVector offsets) {
    clock_ += elapsed;
    samples_.push_back({clock_, std::move(offsets)});
    std::size_t kept = 1;
    for (std::size_t index = 1; index < samples_.size(); ++index) {
      const bool is_last = index + 1 == samples_.size();
      if (!is_last && kPrecision * (samples_[index + 1].at - samples_[kept - 1].at) <= clock_ - samples_[index + 1].at)
        continue;
      samples_[kept++] = samples_[index];
    }
    samples_.resize(kept);
  }

  /// How long ago the edge was first seen to be beyond that cursor. Zero if it is not beyond it.
  Duration lag_of(const Offsets& cursor) const {
    const auto first_missed = std::ranges::partition_point(
        samples_, [&](const Sample& sample) { return !is_short_of(cursor, *sample.offsets); });
    return first_missed == samples_.end() ? Duration{} : clock_ - first_missed->at;
  }

  std::size_t samples() const { return samples_.size(); }

 private:
  static constexpr int kPrecision = 16;

  struct Sample {
    Duration at;
    OffsetVector offsets;
  };

  Duration clock_{};
  std::vector<Sample> samples_;
};

}  // namespace weir
