#pragma once

#include <list>

#include "core/cluster/peers.h"
#include "core/flow/messages.h"
#include "core/log/replica.h"
#include "core/transit/stream/entry_builder.h"
#include "core/transit/stream/group_low_watermarks.h"
#include "core/transit/stream/keep_limit.h"
#include "core/transit/stream/value_scan.h"

namespace weir {

/// Answers edges' queries about a stream: its last values, and where a replay starts. It also says how much of the log
/// is to be kept for replays. The broker's Logs own one for each stream of which it is the primary.
///
/// The queries take turns at a small budget in each turn of the loop, so live events do not wait for a long one.
///
/// A session that is behind, or whose edge is, asks for values as of an old offset. So a primary keeps a longer history
/// of them than its backup, and a much longer one for a while after such a query. A change that was too late is sent
/// again, and takes effect beyond a new fence, where that history covers it (journal/late-snapshots.md).
class QueryServer {
 public:
  QueryServer(Context& context, Peers& peers, Replica& replica, EntryBuilder& entry,
              GroupLowWatermarks& low_watermarks);
  /// Dismisses the queries that are left.
  ~QueryServer();

  void on(Link from, const flow::ReadValues& request);
  void on(Link from, const flow::FindStart& request);
  void on(Link from, const flow::HoldStart& request);
  void on(Link from, const flow::ReadTimes& request);
  /// Each returns false unless the message is for one of its queries.
  bool receive(Link from, const flow::ReplayCredit& credit);
  bool receive(Link from, const flow::Detach& detach);
  bool receive(Link, const auto&) { return false; }
  void work();

  /// The log may be trimmed this far, if no session needs it.
  wire::EventTime time_of_oldest_event() const { return keep_limit_.oldest_time(); }
  Offset trim_limit() const { return keep_limit_.trim_limit(); }

 private:
  struct Query {
    Query(Link from, flow::Id id) : link(from), flow(id) {}

    Link link;
    flow::Id flow;
    std::uint32_t credit = flow::kQueryWindow;
    /// At most one of `scan`, `id_search`, `hold` and `times_after` is set. If none is, it is for the start of a
    /// replay.
    std::optional<ValueScan> scan;
    Buffer rows;
    std::optional<LogSearch> id_search;
    /// It follows `id_search` if earlier entries have events of the same time, and finds the first of those.
    std::optional<LogSearch> burst_search;
    wire::EventTime previous_time = 0;  ///< That of the event before the earliest entry found so far with `time`.
    std::optional<flow::HoldStart> hold;
    std::optional<Offset> times_after;
    std::ptrdiff_t entries_to_skip = 0;  ///< After the next one whose time is read.
    std::optional<StartSearch> start_search;
    wire::EventTime time = 0;  ///< That of the start, or of the event with the ID once that is found.
    Instant time_comes_at;     ///< A start that is a moment ahead is sought only then.
    Offset awaited = 0;        ///< The answer waits until the log has been committed this far.
  };
  enum class Outcome { finished, waits, has_more };
  using Queries = std::list<Query>;

  Queries::iterator find(Link from, flow::Id flow);
  Outcome advance_scan(Query& query, std::int64_t& budget);
  Outcome advance(Query& query, std::int64_t& budget);
  Outcome advance_search(Query& query, std::int64_t& budget);
  static LogSearch::Progress seek_id(Query& query, LocalLog& log, std::int64_t& budget);
  Outcome advance_times(Query& query, std::int64_t& budget);
  Outcome advance_hold(Query& query);
  Outcome refuse(const Query& query);
  void dismiss(const Query& query);
  bool is_within_keep(wire::EventTime time) const;
  std::uint64_t bytes_for_late_readers() const;

  Context& context_;
  Peers& peers_;
  Replica& replica_;
  const PublisherTable& table_;
  EntryBuilder& entry_;
  GroupLowWatermarks& low_watermarks_;
  TablePasses passes_{context_.settings[setting::chunk_bytes]};
  Queries queries_;  ///< The first has the next turn.
  Instant expects_late_readers_until_;
  KeepLimit keep_limit_{context_, replica_};
};

}  // namespace weir
