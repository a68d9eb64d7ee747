#pragma once

#include <memory>
#include <vector>

#include "matching/index/index.h"
#include "matching/summary/summary.h"
#include "workload.h"

namespace weir::summary_bench {

using MakeSummary = std::function<std::unique_ptr<Summary>()>;

/// As an edge does it: the new filter is added before the old one is removed.
void apply(const Workload::Change& change, Summary& summary, std::optional<Summary::Member>& member);

/// Time spent in one kind of call.
struct Stopwatch {
  template <class Call>
  void time(Call call) {
    const Instant start = std::chrono::steady_clock::now();
    call();
    const Duration taken = std::chrono::steady_clock::now() - start;
    total += taken;
    longest = std::max(longest, taken);
    ++calls;
  }

  Duration total{}, longest{};
  long calls = 0;
};

/// A summary and the far end of its link.
class Link {
 public:
  /// With a `parent`, the entries become its members.
  Link(const MakeSummary& make, Link* parent) : summary_(make()), parent_(parent) {}

  Summary& summary() { return *summary_; }
  std::uint64_t updates() const { return summary_->counters().puts + summary_->counters().drops; }

  /// Narrows if that is due, and delivers the changes. Returns their number.
  std::size_t turn(Instant now);
  bool pulls(Bytes event);

  Stopwatch changing, narrowing;

 private:
  struct Received {
    bool present = false;
    Summary::Member member = 0;
    Index::Handle handle = 0;
  };

  void put(Summary::EntryId id, const SummaryEntry& term);
  void drop(Summary::EntryId id);

  std::unique_ptr<Summary> summary_;
  Link* parent_;
  std::vector<Received> received_;
  Index index_;
  std::vector<std::uint32_t> tags_;
};

/// Edges under one relay, driven by a workload in simulated time.
class Site {
 public:
  static constexpr Duration kTurn = 1ms;

  Site(const Workload& workload, const MakeSummary& make, std::size_t edge_count);

  /// Makes the changes due by now, and gives every link a turn.
  void turn();
  Duration elapsed() const { return elapsed_; }
  std::size_t changes_made() const { return next_change_; }

  Link relay;
  std::vector<Link> edges;
  /// The most updates that one link has carried in one turn.
  std::size_t edge_burst = 0, relay_burst = 0;

 private:
  const Workload& workload_;
  std::vector<std::optional<Summary::Member>> members_;
  std::size_t next_change_ = 0;
  Duration elapsed_{};
};

}  // namespace weir::summary_bench
