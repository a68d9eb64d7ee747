#pragma once

#include "bench/generator/verify/session_history.h"

namespace weir::bench {

/// The times at which a shard's publishers had their events acknowledged. Shards exchange these after a run, so that
/// each can audit its own sessions. The events are not sent, since any shard can generate them again.
struct AckReport {
  struct Publisher {
    std::uint32_t index = 0;
    std::vector<AckStep> increments;

    /// Keeps only the last step in each `grain`. That makes some acknowledgements seem later, and never one earlier.
    static Publisher of(std::uint32_t index, std::span<const AckStep> steps, Micros grain) {
      Publisher publisher{index};
      AckStep kept{};
      for (std::size_t i = 0; i < steps.size(); ++i) {
        if (i + 1 < steps.size() && steps[i + 1].at / grain == steps[i].at / grain) continue;
        publisher.increments.push_back({steps[i].through - kept.through, steps[i].at - kept.at});
        kept = steps[i];
      }
      return publisher;
    }

    std::vector<AckStep> steps() const {
      std::vector<AckStep> steps = increments;
      for (std::size_t i = 1; i < steps.size(); ++i) {
        steps[i].through += steps[i - 1].through;
        steps[i].at += steps[i - 1].at;
      }
      return steps;
    }
  };

  Micros clock_error = 0;
  std::vector<Publisher> publishers;
};

}  // namespace weir::bench
