#include "core/edge/rounds/round_sizer.h"

#include <cmath>

namespace weir {
namespace {
// These are multiples of Workers::least_part(). A worker has to be woken and finds the index out of its cache, so it is
// given much more than that, and only if the edge's thread would be long about it.
constexpr double kLeastMatchingShared = 14, kSlice = 2.5;
constexpr double kLeastEncodingShared = 10, kShare = 5;
constexpr double kFullGroup = Matches::kMaxEvents;
}  // namespace

RoundSizer::Size RoundSizer::size_of(std::size_t events, const Workers& workers) const {
  const double least = workers.least_part() / 1ns, groups = std::ceil(events / kFullGroup);
  const double matching = events * matching_ + groups * group_, encoding = events * encoding_;
  Size size;
  if (matching >= kLeastMatchingShared * least) {
    // A smaller group costs nearly as much as a full one, unless its events outweigh its fixed cost.
    const double worth_cutting = std::max(groups, events * matching_ / (group_ + 1));
    const std::size_t slices = std::min({matching / (kSlice * least), worth_cutting, double(events)});
    size.slices = std::min(slices, most_slices(workers.count()));
  }
  if (encoding >= kLeastEncodingShared * least) {
    const std::size_t shares = encoding / (kShare * least);
    size.shares = std::bit_floor(std::min({shares, workers.count(), DeliveryList::kMostShares}));
  }
  return size;
}

std::size_t RoundSizer::events_within(Work work) const {
  return std::max(work / (matching_ + group_ / kFullGroup), std::min(group_ / matching_, kFullGroup));
}

/// A round counts by its events or by its work, so that the fixed costs of tiny ones do not make the next look large.
void RoundSizer::learn(Measured round) {
  static constexpr double kEventsRemembered = 256, kWorkRemembered = 250'000, kLeastWorkOfAnEvent = 20;
  const auto blend = [&](double& average, Work work) {
    const double weight = std::max(round.events / (round.events + kEventsRemembered), work / (work + kWorkRemembered));
    average = std::max(std::lerp(average, double(work) / round.events, weight), kLeastWorkOfAnEvent);
  };
  if (round.events == 0) return;
  // This is on the high side. Time that was wrongly put down to events would make the slices smaller, and so the events
  // dearer, again and again.
  constexpr Work kMostWorkOfAProgram = 40;
  const Work of_groups = std::min(round.bit_programs * kMostWorkOfAProgram, std::max(round.matching, round.estimated));
  group_ = double(of_groups) / round.groups;
  blend(matching_, std::max(round.matching - std::min(round.matching, of_groups), round.estimated));
  blend(encoding_, round.encoding);
}

}  // namespace weir
