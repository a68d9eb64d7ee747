#pragma once

#include <deque>

#include "core/flow/delivered.h"
#include "core/flow/feed_rate.h"
#include "core/flow/flood_policy.h"
#include "core/flow/narrowing.h"
#include "core/flow/uplinks.h"
#include "matching/summary/switching.h"

namespace weir {

/// The receiving side of an edge or a relay, which owns it. It holds the summary of what its owner wants, keeps flows
/// attached to parents, sends them summary changes and fences, and gives their batches to a BatchSink in order.
///
/// The owner calls pass_on_waiting() in every turn, and work() whenever it may send. A fence is sent only after every
/// change that was made to the summary before it was requested.
class Upstream {
 public:
  /// For an edge, which receives every stream from the nearest tier of relays.
  Upstream(FlowTable& flows, BatchSink& sink);
  /// For a relay of that tier, which receives from the tier above. It starts with no streams.
  Upstream(FlowTable& flows, BatchSink& sink, std::uint32_t tier);

  void set_streams(const flow::StreamSet& streams);
  void pause(bool is_paused) { uplinks_.pause(is_paused); }
  /// Sends it to the parent that carries its stream.
  void send(flow::Delivered report);

  summary::SwitchingSummary& summary() { return summary_; }
  FlowTable& flows() { return flows_; }
  const Summary& summary() const { return summary_; }
  /// Whether it asks its parents for every event. See FloodPolicy.
  bool is_flooding() const { return floods_; }
  /// See FeedRate.
  double feed_bytes_per_second() const { return feed_rate_.bytes_per_second(); }
  /// Whether its parents let it ask for every event. See flow::FloodGrant.
  bool may_flood() const { return uplinks_.may_flood(); }
  /// Whether that would add so little that it could run several replays beside it.
  bool is_flooding_cheap() const;
  /// Call it in each turn in which TRUE stands in for members that have yet to be added. The FloodPolicy then does not
  /// judge the summary by the events that it pulls.
  void note_brief_flood();
  Offset cursor(flow::Stream stream) const { return receivers_[stream]->cursor(); }
  bool is_attached() const;
  const Uplinks& uplinks() const { return uplinks_; }

  /// Asks for a fence, and returns its number. That is always a fence that has not been sent yet, because one that is
  /// in flight may have its marker before an event that the caller must get.
  flow::FenceNumber request_fence();
  /// The same for a caller that needs only the events from before fence `least` was sent. While there is a
  /// flood_fence() its new members change nothing upstream, so the fence may be one that has been sent.
  flow::FenceNumber request_fence(flow::FenceNumber least) {
    return flood_fence_ && least <= sent_ ? std::max(least, flood_fence_) : request_fence();
  }
  /// The first fence since which the summary has accepted every event without a break, or zero.
  flow::FenceNumber flood_fence() const { return flood_fence_; }
  /// Whether a fence requested now would go in this turn. If not, there will be a turn when one would.
  bool may_fence() { return flows_.context.clock.due(next_fence_); }
  /// The latest fence that has passed on every stream. The sink has been given the wanted events that were acknowledged
  /// before that fence was requested, and will be given every later event that the summary covered by then.
  flow::FenceNumber passed() const;
  flow::FenceNumber last_sent() const { return sent_; }
  /// At an edge, how long events take to come from their primaries. A fence waits in the same queues, and shows that.
  Duration behind() const;
  bool wants(flow::Stream stream) const { return receivers_[stream] != nullptr; }
  /// Whether that fence has yet to pass on that stream.
  bool awaits(flow::Stream stream, flow::FenceNumber fence) const {
    return wants(stream) && receivers_[stream]->passed() < fence;
  }

  /// Says whether the sink needs the values that keyed events replace. Like a change to the summary, that holds from
  /// the next fence on. Replays always have those values.
  void want_replaced(bool is_wanted);
  bool wants_replaced() const { return wants_replaced_; }

  void note_membership_size(std::uint32_t size) { membership_size_ = std::max(membership_size_, size); }
  void add_low_watermark(const flow::LowWatermark& low_watermark) { low_watermarks_.push_back(low_watermark); }

  /// Advances the replays that fill gaps, and gives the sink what it has room for. An edge that is still full after
  /// that pauses its parents.
  void pass_on_waiting();
  /// Narrows the summary, and sends the parents whatever is due. The arguments are the running totals of events that
  /// the sink has been given, and of those that it wanted.
  void work(std::uint64_t pulled, std::uint64_t wanted);
  /// The part of that which sends the fence that has been requested, if it is due.
  void send_fence();

 private:
  bool is_edge() const { return !relay_tier_; }
  bool is_merged() const { return !is_edge() || too_many_members_ > 0; }
  std::uint32_t parent_tier() const;
  /// How many edges the site has, or relays of this tier for one stream.
  std::size_t children_in_site() const;
  std::size_t siblings() const;  ///< See FloodPolicy::Situation.
  std::unique_ptr<Summary> make_policy() const;
  void choose_precision(std::uint64_t wanted);
  bool choose_whether_to_merge();
  void narrow();
  void sync_summary();
  void send_changes();
  void time_fences();

  FlowTable& flows_;
  BatchSink& sink_;
  const std::uint32_t relay_tier_;  ///< Zero at an edge.
  bool floods_ = false, wants_replaced_ = false;
  /// How many an edge had when its unmerged summary became too large. Zero again once it has half as many.
  std::size_t too_many_members_ = 0;
  summary::SwitchingSummary summary_;
  StreamReceivers receivers_;
  flow::Stream next_to_pass_ = 0;
  Uplinks uplinks_{flows_, summary(), receivers_};
  std::uint32_t membership_size_ = 0;
  flow::FenceNumber requested_ = 0, sent_ = 0, flood_fence_ = 0;
  Instant next_fence_, next_sync_slice_;
  /// An edge's fences that are in flight, with when each was sent.
  std::deque<std::pair<flow::FenceNumber, Instant>> fences_in_flight_;
  FloodPolicy flood_policy_;
  FloodPolicy::Totals totals_;
  FeedRate feed_rate_;
  Instant brief_flood_ends_;  ///< By then the summary has narrowed again.
  Duration last_fence_took_{}, quickest_fence_{};
  Instant last_fence_passed_at_;
  Narrowing narrowing_;
  Instant last_narrowing_slice_;
  std::vector<flow::LowWatermark> low_watermarks_;
  Buffer encoded_;
};

}  // namespace weir
