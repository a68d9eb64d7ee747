#pragma once

#include <span>

#include "base/split_mix.h"
#include "matching/index/bit_loops.h"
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

  /// Counts looking for so many keys in a table.
  void add_table(const Table& table, std::size_t keys) {
    const std::int64_t work = kWorkOfATable + kWorkOfAKey * keys;
    left_ -= work;
    sample(work, [&] {
      const Bucket& bucket = table.keys.near(random_.next());
      if (table.has_trees()) return some_tag_below(bucket.tree.root);
      const std::span<const Page> pages = table.pages.of(bucket);
      const Page& page = pages[random_.next() % pages.size()];
      return page.size > 0 ? tag_of(page.rows(pool_)[random_.next() % page.size]) : std::nullopt;
    });
  }
  void add_visits(const Search& search) {
    if (!observer_) return;
    for (const WorkList<NodeVisit>* visits : {&search.inner, &search.leaves})
      for (const NodeVisit& visit : *visits)
        sample(kWorkOfALine * (search.probes[visit.probe].sides + 1), [&] { return some_tag_below(visit.node); });
    for (const PageVisit& page : search.pages)
      sample(kWorkOfAVisit * page.lines(), [&] { return tag_of(page.rows[random_.next() % page.size]); });
    sample(kWorkOfAVisit * search.visits.size(), [&] {
      const Visit& visit = search.visits[random_.next() % search.visits.size()];
      return tag_of(visit.rows[visit.positions[random_.next() % visit.count]]);
    });
  }
  /// For work that has been sampled already.
  void report(Link link, Work work) {
    if (observer_) observer_->on_walk(check_at(pool_, link).tag, work);
  }
  void add_programs(const BitVisit& visit, std::int64_t work) {
    sample(work, [&] { return check_at(pool_, visit.owners[random_.next() % visit.count].link).tag; });
  }

 private:
  static constexpr std::int64_t kWorkOfATable = 20, kWorkOfAKey = 2, kWorkOfALine = 3;
  static constexpr std::int64_t kMostWork = 2'000'000;
  static constexpr std::int64_t kWorkBetweenSamples = 20'000;

  /// The gaps and the places are random, so that no order of filters can get one tenant's work charged to another.
  void sample(std::int64_t work, auto some_tag) {
    if (!observer_) return;
    until_sample_ -= work;
    while (until_sample_ < 0) {
      until_sample_ += kWorkBetweenSamples / 2 + random_.next() % kWorkBetweenSamples;
      if (const std::optional<std::uint32_t> tag = some_tag()) observer_->on_walk(*tag, kWorkBetweenSamples);
    }
  }

  std::optional<std::uint32_t> tag_of(const Row& row) const {
    if (row.is_hole()) return std::nullopt;
    return row.has_tag() ? row.link : check_at(pool_, row.link).tag;
  }
  std::optional<std::uint32_t> some_tag_below(NodeId id) {
    while (id != 0) {
      Node& node = node_at(pool_, id);
      const std::size_t slot = random_.next() % node.count;
      if (is_leaf(id)) return node.has_row(slot) ? tag_of(node.rows()[slot]) : node.targets()[slot];
      id = node.targets()[slot];
    }
    return std::nullopt;
  }

  const Pool& pool_;
  CheckObserver* observer_ = nullptr;
  std::int64_t left_ = 0, until_sample_ = kWorkBetweenSamples;
  SplitMix random_{1};
};

}  // namespace weir::match
