#pragma once

#include "core/flow/relay_watch.h"
#include "core/flow/uplink.h"

namespace weir {

/// Finds a parent for every stream that an Upstream wants, and moves the stream when its parent fails, a better one
/// returns, or the site's RelayGrid changes. The Upstream owns it. The parents are either all primaries or
/// all relays.
///
/// A new relay would take seconds to index its children's summaries. So it is sent the summary slowly, and is given the
/// stream once it has all of it. Until then the old relay carries on. If that has failed, its streams are shared among
/// the relays of other lanes, which have all the summaries already. The summary goes slowly only for as long as some
/// other relay serves the stream.
///
/// A relay has failed if its link has, or if the RelayWatch passes it over.
class Uplinks : public Parents {
 public:
  Uplinks(FlowTable& flows, const Summary& summary, const StreamReceivers& receivers)
      : flows_(flows), summary_(summary), receivers_(receivers) {}

  /// `tier` is that of the parents: zero for the streams' primaries.
  /// The streams that are wanted are those that have a receiver.
  void update_streams(std::uint32_t tier);
  /// Attaches to whichever parents are needed. Returns true if one has just been given something to carry, and so needs
  /// a fence.
  bool keep_attached();
  bool are_attached() const;
  /// Call it in each housekeeping turn, with the last fence that was sent. Returns true if another is needed, to tell a
  /// quiet stream from a relay that passes nothing on.
  bool watch_relays(flow::FenceNumber fence);
  /// Applies back-pressure. See flow::Pause.
  void pause(bool is_paused);
  /// These apply the methods of the same purpose in StreamUplink to all the flows from primaries.
  bool are_syncing_summary() const;
  void send_summary_slices();

  std::uint32_t tier() const { return tier_; }
  /// Whether every relay that carries a stream has granted that.
  bool may_flood() const;
  /// Whether any has required it since the last call.
  bool take_demand_to_flood();

  std::uint32_t tier_of(flow::Stream stream) const override {
    return routes_[stream] ? routes_[stream]->tier() : tier_;
  }
  const ChildEnd* relay_of(flow::Stream stream) const override;
  /// The link to the parent that carries the stream, or a null link if none is attached.
  Link source_of(flow::Stream stream) const;

  template <class Visit>
  void for_each(Visit&& visit) const {
    for (const auto& uplink : streams_) visit(*uplink);
    for (const auto& uplink : relays_) visit(*uplink);
  }

 private:
  bool assign_relays();
  /// Returns true if the stream has moved. If a relay is still being sent the summary for it, adds that to `awaited`.
  bool assign_stream(flow::Stream stream, const std::vector<BrokerId>& relays_of_lane,
                     std::vector<const RelayUplink*>& awaited);
  Link best_relay(const std::vector<BrokerId>& relays, const RelayUplink* current);
  RelayUplink* temporary_relay(flow::Stream stream) const;
  bool is_trusted(const RelayUplink* relay) const { return relay && !watch_.is_passed_over(relay->link().peer); }

  FlowTable& flows_;
  const Summary& summary_;
  const StreamReceivers& receivers_;
  /// By stream, the relay that serves it. Others may still carry it for a moment.
  std::vector<RelayUplink*> routes_ = std::vector<RelayUplink*>(receivers_.size());
  std::uint32_t tier_ = 0;
  std::vector<std::unique_ptr<StreamUplink>> streams_;
  std::vector<std::unique_ptr<RelayUplink>> relays_;
  RelayWatch watch_{flows_};
};

}  // namespace weir
