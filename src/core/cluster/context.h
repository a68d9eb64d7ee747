#pragma once

#include <functional>
#include <random>

#include "base/durations.h"
#include "core/cluster/layout.h"
#include "core/cluster/notices.h"
#include "core/cluster/priority.h"
#include "core/cluster/settings.h"
#include "core/tenant/account.h"
#include "core/tenant/load_shedder.h"

namespace weir {

/// Counts of what happens all the time. Rare things are counted by Context::notice().
struct Counters {
  std::uint64_t events_published = 0;
  std::uint64_t events_refused = 0;
  std::uint64_t publishers_slowed = 0;  ///< Each time that a connection is made to wait for its tenant's rate.
  std::uint64_t events_forwarded = 0;   ///< By streams and relays here, once for each child that was sent one.
  std::uint64_t bytes_rewritten = 0;    ///< Copied out of sparse segments of the journal.
  std::uint64_t events_withheld = 0;    ///< Once for each child whose summary spared it one.
  std::uint64_t events_pulled = 0;      ///< Arrived at this edge.
  std::uint64_t events_wanted = 0;      ///< Of those, the ones that some filter here accepted.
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
  Durations publish;  ///< For each event: from its entry being appended until that is saved.
  Durations change;   ///< From a change's arrival to its acknowledgement.
  Durations fence;    ///< From this edge to every stream's primary and backup, and back the way that events come.
  Durations flush;    ///< Of the journal.
};

/// What every part of one broker shares: who it is, what time it is, and when it next needs a turn.
struct Context {
  Settings settings;
  BrokerId self = kNoBroker;
  Membership membership;
  Layout layout;
  std::uint64_t membership_revision = 0;

  std::string operator_hash;  ///< Empty in a cluster without security.
  Accounts accounts;
  double least_share_to_shed = LoadShedder::kLeastShare;  ///< Without security there is no other tenant to blame.
  LoadShedder shedder{settings.settle, operator_hash.empty() ? 0 : least_share_to_shed};
  std::function<std::uint64_t()> read_memory;  ///< See BrokerOptions.
  std::uint64_t audiences_spare_bytes = 0;     ///< What the indexes of relays and primaries have freed, and keep.

  Instant started, now;
  Instant next_turn = kNever;
  bool housekeeping = false;  ///< True once in each heartbeat: the time for work that is never urgent.

  Priority priority;

  std::mt19937_64 random;
  Counters counters;
  Timings timings;
  Notices notices;
  std::function<void(std::string_view what, std::string_view detail)> listener;

  void wake_at(Instant when) { next_turn = std::min(next_turn, when); }

  /// Whether `when` has come. If not, there will be a turn when it does.
  bool due(Instant when) {
    if (when > now) wake_at(when);
    return when <= now;
  }

  /// Whether work that can wait should. If so, there will soon be another turn.
  bool puts_off() {
    if (priority.events_first()) wake_at(now + settings.edge_tick);
    return priority.events_first();
  }

  void notice(std::string_view what, std::string_view detail = {}) {
    if (notices.add(what, detail, now) && listener) listener(what, detail);
  }

  /// Without security all clients count as one tenant, so it is a large one.
  std::uint64_t most_pending_bytes() const { return settings.pending_bytes * (operator_hash.empty() ? 8 : 1); }

  std::string name_of(BrokerId broker) const { return membership.has(broker) ? membership[broker].name : ""; }
};

}  // namespace weir
