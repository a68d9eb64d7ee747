#pragma once

#include <functional>
#include <string_view>

#include "base/duration_histogram.h"
#include "core/cluster/notices.h"
#include "core/cluster/turn_clock.h"

namespace weir {

/// Counts of what happens all the time. Rare things are counted by Telemetry::notice().
struct Counters {
  std::uint64_t events_published = 0;
  std::uint64_t events_refused = 0;
  std::uint64_t publishers_throttled = 0;  ///< Each time that a connection is made to wait for its tenant's rate.
  std::uint64_t events_forwarded = 0;      ///< By streams and relays here, once for each child that was sent one.
  std::uint64_t bytes_rewritten = 0;       ///< Copied out of sparse segments of the journal.
  std::uint64_t events_withheld = 0;       ///< Once for each child whose summary spared it one.
  std::uint64_t events_pulled = 0;         ///< Arrived at this edge.
  std::uint64_t events_wanted = 0;         ///< Of those, the ones that some filter here accepted.
  std::uint64_t events_replayed = 0;
  std::uint64_t replay_events_scanned = 0;  ///< Read again by streams and relays here. A shared reading counts once.
  std::uint64_t replay_events_sent = 0;     ///< Of those, once for each child that was sent one.
  std::uint64_t replay_entries_sent = 0;    ///< Of summaries, sent from here to narrow a replay.
  std::uint64_t replay_bytes_fetched = 0;   ///< From the logs, by relays here.
  std::uint64_t deliveries = 0;
  std::uint64_t deliveries_held = 0;
  std::uint64_t changes = 0;
  std::uint64_t fences = 0;
  std::uint64_t events_first_us = 0;  ///< For how long changes and housekeeping were put off.
  std::uint64_t edge_summary_updates = 0;
  std::uint64_t relay_summary_updates = 0;  ///< Summed over this broker's relays, so once for each lane.
  std::uint64_t bytes_between_sites = 0;    ///< Received from brokers in other sites.
};

/// Each of these starts and ends on this broker's own clock, so it means the same however machines' clocks differ.
struct Timings {
  DurationHistogram publish;  ///< For each event: from its entry being appended until that is saved.
  DurationHistogram change;   ///< From a change's arrival to its acknowledgement.
  DurationHistogram fence;  ///< From this edge to every stream's primary and backup, and back the way that events come.
  DurationHistogram flush;  ///< Of the journal.
};

/// What a broker records about itself for `weir status`, the metrics and the log. The Broker owns it.
struct Telemetry {
  const TurnClock& clock;
  Counters counters;
  Timings timings;
  Notices notices;
  std::function<void(std::string_view what, std::string_view detail)> listener;

  /// Records that something rare has happened. The listener writes it to the log, unless it is being repeated often.
  void notice(std::string_view what, std::string_view detail = {}) {
    if (notices.add(what, detail, clock.now) && listener) listener(what, detail);
  }
};

}  // namespace weir
