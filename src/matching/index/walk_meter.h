#pragma once

#include <span>

#include "base/split_mix.h"
#include "matching/index/check.h"
#include "matching/index/kernels.h"
#include "matching/index/matches.h"

namespace weir::match {

inline constexpr std::int64_t kWorkOfAVisit = 15;

/// Counts the work of walking through the index, which may be great even if nothing matches. It tells a CheckObserver
/// whose filters the walk reached, by sampling, and says when a group of events is too much to walk at once. Without
/// an observer it does neither. The Lookup owns it.
class WalkMeter {
 public:
  explicit WalkMeter(const Pool& pool) : pool_(pool) {}

  /// Call it for each walk. The walk of a single event cannot be divided, and so may not be given up.
  void begin(CheckObserver* observer, bool may_give_up) {
    observer_ = observer;
    left_ = observer && may_give_up ? kMostWork : INT64_MAX;
  }
  bool has_given_up() const { return left_ < 0; }
  std::size_t visits_left() const { return has_given_up() ? 0 : left_ / kWorkOfAVisit; }
  /// Gives up if it has not.
  bool has_room_for(std::size_t visits) {
    if (static_cast<std::int64_t>(visits) * kWorkOfAVisit > left_) left_ = -1;
    return !has_given_up();
  }

  /// Counts testing the trees' boxes against so many events. Returns false if it has given up.
  bool add_trees(std::span<const Tree> trees, std::size_t events) {
    const std::int64_t each = kWorkOfATree + events / kEventsTestedInANanosecond;
    left_ -= each * std::ssize(trees);
    if (has_given_up()) return false;
    sample(trees.size(), each, [&](std::size_t index) { return trees[index].root; });
    return true;
  }
  void add_visits(const Search& search) {
    for (const WorkList<Visit>* visits : {&search.inner, &search.leaves})
      sample(visits->size(), kWorkOfAVisit, [&](std::size_t index) { return visits->begin()[index].node; });
  }
  /// Counts the leaves in which some rows must be compared again as doubles.
  void add_ties(std::span<Hit* const> hits) {
    sample(hits.size(), kWorkOfBreakingTies, [&](std::size_t index) { return hits[index]->visit.node; });
  }

 private:
  static constexpr std::int64_t kWorkOfATree = 3, kWorkOfBreakingTies = 40;
  static constexpr std::size_t kEventsTestedInANanosecond = 2;
  static constexpr std::int64_t kMostWork = 2'000'000;
  static constexpr std::int64_t kWorkBetweenSamples = 20'000;

  /// The gaps and the places are random, so that no order of filters can get one tenant's work charged to another.
  template <class NodeAt>
  void sample(std::size_t count, std::int64_t each, NodeAt node_at_index) {
    if (!observer_) return;
    until_sample_ -= static_cast<std::int64_t>(count) * each;
    while (until_sample_ < 0) {
      until_sample_ += kWorkBetweenSamples / 2 + random_.next() % kWorkBetweenSamples;
      observer_->on_walk(some_tag_below(node_at_index(random_.next() % count)), kWorkBetweenSamples);
    }
  }

  std::uint32_t some_tag_below(NodeId id) {
    for (;;) {
      Node& node = node_at(pool_, id);
      const std::uint32_t link = node.links()[random_.next() % node.count];
      if (is_leaf(id)) return link < kCandidate ? link : check_at(pool_, link).tag;
      id = link;
    }
  }

  const Pool& pool_;
  CheckObserver* observer_ = nullptr;
  std::int64_t left_ = 0, until_sample_ = kWorkBetweenSamples;
  SplitMix random_{1};
};

}  // namespace weir::match
