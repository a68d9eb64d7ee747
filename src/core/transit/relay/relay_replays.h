#pragma once

#include "core/flow/downstream.h"
#include "core/transit/relay/replay_cache.h"

namespace weir {

/// Serves the replays that a relay's children ask for. The Relay owns it. It filters each replay with the summary of
/// the child's live flow, so no summary has to be sent or indexed again.
///
/// Each replay advances at its own speed. A chunk of the log is fetched and matched only once for all the replays that
/// have been requested by then. Each call of work() is one *round*.
class RelayReplays {
 public:
  RelayReplays(FlowTable& flows, Downstream& downstream) : flows_(flows), downstream_(downstream) {}

  void on(Link from, const flow::RelayReplay& request);
  /// Each returns false if the message is not about a replay from here.
  bool receive(Link from, const flow::ReplayCredit& credit);
  bool receive(Link from, const flow::Detach& detach);
  template <class Other>
  bool receive(Link, const Other&) {
    return false;
  }
  /// Call it when the stream tells of a loss. What is cached may hide that, or cut it into many gaps.
  void forget(flow::Stream stream) { caches_.erase(stream); }
  void work();

 private:
  struct ChildReplay {
    Link link;
    flow::RelayReplay request;
    std::uint32_t slot;
    /// Our copy of the child's summary is complete once its deferred frames have been handled up to this position.
    std::uint64_t summary_complete_at;
    /// The first round in which that was so, or zero. Matches from earlier rounds may lack events that the child needs.
    std::uint64_t first_round = 0;
    Offset sent = request.from;                  ///< Where its last batch ended.
    Offset cursor = request.from;                ///< How far events have been copied for it.
    std::uint32_t credit = flow::kReplayWindow;  ///< How many more batches it may be sent.
    std::size_t scanned_bytes = 0;
    flow::EventWriter events;

    bool wants_more() const { return credit > 0 && cursor < request.until; }
    bool can_take(const ReplayCache::Chunk& chunk) const;
  };

  std::list<ChildReplay>::iterator find(Link from, flow::Id flow);
  /// Notes when the child's summary is complete. If the child's live flow has gone, dismisses the replay and returns
  /// false.
  bool check_child(ChildReplay& replay);
  void sort_replays();
  void advance(ChildReplay& replay);
  void serve(const ReplayCache::Chunk& chunk, ChildReplay& replay);
  void match(ReplayCache::Chunk& chunk);
  void copy(const ReplayCache::Chunk& chunk, ChildReplay& replay);
  void send(ChildReplay& replay, const flow::Batch& source = {});
  void trim();

  FlowTable& flows_;
  Downstream& downstream_;
  std::list<ChildReplay> replays_;
  std::map<flow::Stream, ReplayCache> caches_;
  flow::EventList events_;  ///< The decoded events of the chunk that is being served.
  std::uint64_t round_ = 0;
  std::ptrdiff_t budget_ = 0;  ///< How much more work this round may do, counted in bytes matched.
  std::size_t bytes_since_trim_ = 0;
};

}  // namespace weir
