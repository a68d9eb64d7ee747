#pragma once

#include "core/flow/downstream.h"
#include "core/transit/relay/replay_cache.h"

namespace weir {

/// The replays that a relay is giving its children. It has their summaries already, so none need be sent or indexed.
/// Each goes at its own pace, yet a stretch of log is fetched and matched just once for all who have asked by then.
class RelayReplays {
 public:
  RelayReplays(FlowTable& flows, Downstream& downstream) : flows_(flows), downstream_(downstream) {}

  void on(Link from, const flow::RelayReplay& request);
  /// Each returns false if the message is not about a replay from here.
  bool receive(Link from, const flow::More& more);
  bool receive(Link from, const flow::Detach& detach);
  template <class Other>
  bool receive(Link, const Other&) {
    return false;
  }
  void work();

 private:
  struct Viewer {
    Link link;
    flow::RelayReplay request;
    std::uint32_t slot;
    /// The child's summary is whole once it has got this far with its deferred frames.
    std::uint64_t mark;
    /// The first round in which it was whole, or zero. Events that were picked earlier may not be all that it is owed.
    std::uint64_t first_round = 0;
    Offset sent = request.from, cursor = request.from;
    std::uint32_t credit = flow::kReplayWindow;
    std::size_t scanned_bytes = 0;
    flow::EventWriter events;

    bool wants_more() const { return credit > 0 && cursor < request.until; }
    bool can_take(const ReplayCache::Stretch& stretch) const;
  };

  std::list<Viewer>::iterator find(Link from, flow::Id flow);
  /// Returns false if the flow whose summary it borrows has gone.
  bool follow_child(Viewer& viewer);
  void put_in_order();
  void advance(Viewer& viewer);
  void serve(const ReplayCache::Stretch& stretch, Viewer& viewer);
  void pick(ReplayCache::Stretch& stretch);
  void copy(const ReplayCache::Stretch& stretch, Viewer& viewer);
  void send(Viewer& viewer, bool lost = false);
  void trim();

  FlowTable& flows_;
  Downstream& downstream_;
  std::list<Viewer> viewers_;
  std::map<flow::Stream, ReplayCache> replay_caches_;
  flow::EventList events_;  ///< Of the stretch in hand.
  std::uint64_t round_ = 0;
  std::ptrdiff_t budget_ = 0;  ///< What is left of this round, in bytes matched.
  std::size_t bytes_since_trim_ = 0;
};

}  // namespace weir
