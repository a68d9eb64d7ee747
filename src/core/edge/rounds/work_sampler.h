#pragma once

#include <string>
#include <vector>

#include "base/split_mix.h"
#include "core/flow/messages.h"
#include "core/tenant/account.h"
#include "matching/filter/cost.h"

namespace weir {

/// Says what a moment of an edge's work was for.
struct WorkSample {
  flow::Stream stream;
  std::string publisher;
  const Account* subscriber;  ///< The tenant whose filter or delivery it was. It is null for the event's own cost.
};

/// Takes a WorkSample for each so much estimated work, so that an event costs only a subtraction. It is for one thread.
class WorkSampler {
 public:
  static constexpr std::int64_t kWorkOfASample = 50'000;

  /// What an edge does for an event whoever wants it, and for each subscription that does.
  static Work work_of_an_event(std::size_t bytes) { return 500 + bytes; }
  static Work work_of_a_delivery(std::size_t bytes) { return 100 + bytes / 2; }

  /// `describe()` returns a WorkSample.
  template <class Describe>
  void add(Work work, Describe describe) {
    for (until_sample_ -= work; until_sample_ < 0; until_sample_ += kWorkOfASample) samples_.push_back(describe());
  }
  /// For choosing whom a sample names.
  std::size_t any_of(std::size_t count) { return random_.next() % count; }
  void move_to(std::vector<WorkSample>& samples) {
    std::ranges::move(samples_, std::back_inserter(samples));
    samples_.clear();
  }

 private:
  std::int64_t until_sample_ = kWorkOfASample;
  std::vector<WorkSample> samples_;
  SplitMix random_{0};
};

}  // namespace weir
