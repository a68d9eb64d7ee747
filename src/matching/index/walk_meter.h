#pragma once

#include <span>

#include "base/split_mix.h"
#include "matching/index/check.h"
#include "matching/index/kernels.h"
#include "matching/index/matches.h"

namespace weir::match {

inline constexpr std::int64_t kWorkOfAVisit = 10;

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
      const std::span<const Page> pages = table.buckets.pages(table.keys.near(random_.next()));
      const Page& page = pages[random_.next() % pages.size()];
      return page.size > 0 ? std::span(page.rows(pool_), page.size) : std::span<Row>();
    });
  }
  void add_visits(std::span<const Visit> visits) {
    sample(kWorkOfAVisit * visits.size(), [&] {
      const Visit& visit = visits[random_.next() % visits.size()];
      return std::span(visit.rows, visit.count);
    });
  }

 private:
  static constexpr std::int64_t kWorkOfATable = 20, kWorkOfAKey = 2;
  static constexpr std::int64_t kMostWork = 2'000'000;
  static constexpr std::int64_t kWorkBetweenSamples = 20'000;

  /// The gaps and the places are random, so that no order of filters can get one tenant's work charged to another.
  void sample(std::int64_t work, auto some_rows) {
    if (!observer_) return;
    until_sample_ -= work;
    while (until_sample_ < 0) {
      until_sample_ += kWorkBetweenSamples / 2 + random_.next() % kWorkBetweenSamples;
      const std::span<const Row> rows = some_rows();
      if (const Row* row = rows.empty() ? nullptr : &rows[random_.next() % rows.size()]; row && !row->is_hole())
        observer_->on_walk(check_at(pool_, row->link).tag, kWorkBetweenSamples);
    }
  }

  const Pool& pool_;
  CheckObserver* observer_ = nullptr;
  std::int64_t left_ = 0, until_sample_ = kWorkBetweenSamples;
  SplitMix random_{1};
};

}  // namespace weir::match
