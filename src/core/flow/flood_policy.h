#pragma once

#include <cstdint>

#include "base/backoff.h"

namespace weir {

/// Decides whether a child keeps a precise summary, or *floods*: asks its parents for every event, and keeps none. It
/// weighs the unwanted events that a precise summary keeps away against its upkeep and the parents' matching. An
/// Upstream owns it. journal/summary-precision.md has the measurements behind its prices, and
/// journal/what-covering-saves.md those for a relay.
///
/// A burst or a stall distorts a sample, and a needless switch then makes the overload worse. So it switches only when
/// the samples of several seconds agree, unless the summary has yet to pay and flooding would add little. A precise
/// summary takes seconds to build, so it goes back only for twice the gain, and waits twice as long each time that this
/// has turned out not to pay.
class FloodPolicy {
 public:
  /// With so few siblings, the whole feed for each is bearable and usually best.
  static constexpr std::size_t kFewSiblings = 4;

  /// Running totals.
  struct Totals {
    std::uint64_t feed = 0;  ///< The events of the streams that the child receives, whether or not it was sent them.
    std::uint64_t pulled = 0, pulled_bytes = 0;
    std::uint64_t wanted = 0;              ///< The pulled events that some member wanted.
    std::uint64_t added = 0, removed = 0;  ///< Members of the summary.
    std::uint64_t updates = 0;             ///< Of its entries.
  };
  struct Situation {
    std::size_t members = 0;
    /// The children of its parents, itself among them. They share the cost of the parents' matching.
    std::size_t siblings = 1;
    /// The share of the cost of bringing an event from another site that is this child's, from 0 to 1.
    double share_between_sites = 0;
    /// False while events are not chosen by the summary alone, because it is being built or sent.
    bool is_settled = true;
    bool is_relay = false;
    bool is_merged = false;  ///< Whether an edge's precise summary is boxes.
    bool is_behind = false;  ///< Its changes are held up, so there is more churn than shows.
    bool may_flood = true;   ///< See flow::FloodGrant.
  };
  /// A sample needs both so long and so many events.
  struct Timing {
    Duration sample;
    std::uint64_t sample_events;
    Duration agreement;  ///< For how long the samples must agree.
  };

  explicit FloodPolicy(Timing timing) : timing_(timing) {}

  /// Call it several times in the length of a sample. Returns whether the child should flood.
  bool decide(Instant now, const Totals& totals, const Situation& situation);
  /// It then floods for ten times `agreement` whatever its situation, and twice as long each time that this recurs.
  void require_flooding(Instant now);

 private:
  /// What a precise summary saves, as a multiple of what it costs.
  double return_on_precision(double seconds, const Totals& sample, const Situation& situation) const;
  void judge(Instant now, const Totals& sample, const Situation& situation);
  void flood(Instant now);

  Timing timing_;
  bool floods_ = false;
  Instant sample_began_;
  Totals before_;
  double peak_feed_ = 0;  ///< Events a second. It is zero until there has been a sample.
  Instant switched_at_, required_until_;
  Instant confirmed_at_;  ///< When a sample last failed to speak for a switch.
  bool has_gone_back_ = false;
  bool has_paid_ = false;  ///< Whether some sample has spoken for the present precise summary.
  Backoff<7> flood_time_, required_time_;
};

}  // namespace weir
