#pragma once

#include <cstdint>
#include <string>

#include "base/time.h"

namespace weir {

/// Shortcuts that each break a promise. The simulator turns them on to prove that its checkers notice.
/// No configuration file can. They are off because they are bugs, and whatever speed they gain was not measured. Turn
/// one on, with `weir_sim --plant NAME`, after changing a checker (journal/bugs-found-by-simulation.md, and
/// journal/etcd-going-back.md for the last two).
struct PlantedBugs {
  bool acknowledge_covered_change_locally = false;
  bool narrow_before_swap = false;
  bool answer_fence_without_backup = false;
  bool acknowledge_with_one_copy = false;
  bool use_etcd_without_polling = false;
  bool confirm_writes_alone = false;
};

/// For a time limit that is not set.
inline constexpr Duration kNoTimeLimit = Duration::max();

/// What an operator may tune, and the simulator shrinks. Only the two limits on sessions can cost an event.
/// Each needs a line with its range in tools/deploy/tuning.cpp, which does not compile without it.
struct Settings {
  Duration heartbeat = 150ms;
  Duration heartbeat_timeout = 700ms;  ///< A peer that says nothing for this long is taken for dead.
  Duration failback_delay = 3s;        ///< A peer must be up this long before roles move back to it.
  Duration slow_disk = 200ms;          ///< A disk whose reads or flushes keep taking longer than this loses its logs.
  Duration edge_tick = 2ms;            ///< Least time between a busy edge's rounds of deliveries.
  Duration relay_tick = 1500us;        ///< Least time between a relay's fences.
  Duration relay_pace = 1500us;        ///< Least time between a relay's rounds of its children, if it has many.
  Duration flush_tick = 2ms;           ///< Least time between flushes of the disk.
  Duration events_first = 150ms;       ///< How long changes and housekeeping may wait while a broker is short of time.
  Duration checkpoint = 250ms;         ///< Least time between a connection's routine checkpoints.
  Duration watermark_interval = 1s;    ///< How often session groups tell the streams what may be trimmed.

  /// A session away or behind for longer, by its own fault, is ended. That keeps one absent subscriber from filling the
  /// disks and so stopping all publishing; this gain has no measured figure. It is off because ending a session drops
  /// acknowledged events. Set it if publishing matters more than what an absent subscriber is owed
  /// (journal/retention.md and journal/bugs/partition-ends-a-session.md).
  Duration session_limit = kNoTimeLimit;
  Duration temporary_session_limit = 5min;            ///< The same, for a session whose name starts with `~`.
  std::uint64_t retention_bytes = ~std::uint64_t{0};  ///< A broker whose journal is this large counts as full.
  /// So does one whose logs' entries take this much memory. Zero is a sixth of `memory_limit`.
  std::uint64_t log_index_bytes = 0;

  /// "merged", "exact" or "flood". On 9 brokers at 0.3 of the full load, "flood" took 0.8 GB of memory against 1.5 GB,
  /// at the same latency. It is off because every edge then takes the whole feed, so that more brokers cannot carry
  /// more events. Choose it for a small cluster on one fast network. "exact" pulls no unwanted event, where "merged"
  /// pulls 29% more than it wants, but its p99 was 36 ms against 8.5. Choose it only as a yardstick
  /// (journal/summary-policy.md).
  std::string summary_policy = "merged";
  std::uint32_t relay_fanout = 40;  ///< A site with more brokers gets a second tier of relays. 0 is no relays.

  std::uint64_t segment_bytes = 16 << 20;
  std::uint64_t cache_bytes = 4 << 20;              ///< Of each stream's newest entries, kept in memory.
  std::uint64_t unsaved_bytes = 16 << 20;           ///< A log with more not yet on both disks pushes back.
  std::uint64_t chunk_bytes = 128 << 10;            ///< One piece of a replay, a backfill or a snapshot.
  std::uint64_t link_backlog_bytes = 8 << 20;       ///< A child further behind is skipped, and repairs the gap itself.
  std::uint64_t client_backlog_bytes = 32 << 20;    ///< A connection further behind is left to catch up.
  std::uint64_t edge_backlog_bytes = 512 << 20;     ///< The same, for all of a broker's clients together.
  std::uint64_t hold_bytes = 4 << 20;               ///< Of one session's deliveries, kept while a change is logged.
  std::uint64_t catch_up_buffer_bytes = 128 << 20;  ///< Of an edge's latest events, kept while a session is behind.
  std::uint64_t replay_cache_bytes = 128 << 20;     ///< Of the logs, kept by a relay while its children replay them.
  std::uint64_t disk_reserve_bytes = 256 << 20;     ///< With less free, publishes are refused.

  std::uint64_t pending_bytes = 256 << 20;   ///< Of one tenant's unanswered requests. Beyond it they are refused.
  std::uint32_t max_sessions = 200'000;      ///< A broker that has this many takes no new ones.
  std::uint32_t max_publishers = 1'000'000;  ///< A stream that knows this many names takes no new ones.

  /// Near this, the heaviest tenant is shed. Zero is no limit, which the server replaces by a share of the machine's.
  std::uint64_t memory_limit = 0;
  Duration matching_per_turn = 80ms;  ///< Of estimated work. If events need more, sessions catch up on them in slices.
  std::uint64_t heavy_session_bytes = 64 << 20;  ///< Loading a session with more filters is recorded in its log.
  Duration quarantine = 1min;                    ///< How long a session is kept out if brokers vanished loading it.
  Duration crash_quarantine = kNoTimeLimit;      ///< The same, if a broker reported a crash or hang in its filter.

  PlantedBugs planted;

  /// Whether there is room to leave out every other heartbeat.
  bool has_heartbeats_to_spare() const { return heartbeat_timeout > 4 * heartbeat; }
};

}  // namespace weir
