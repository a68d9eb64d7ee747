#pragma once

#include "core/flow/relay_watch.h"
#include "core/flow/uplink.h"

namespace weir {

/// Finds a parent for every sublane that an Upstream wants, and moves the sublane when its parent fails or a better one
/// returns. The Upstream owns it. The parents are either all primaries or all relays.
///
/// A new relay would take seconds to index its children's summaries. So when a relay fails, the two sublanes of its
/// lane first move to the relays of the next two lanes, which have all the summaries already. Meanwhile the relay that
/// the layout names as the successor is sent the summary slowly, and it takes over the lane once it has all of it.
/// The summary goes slowly only for as long as some other relay serves the sublane.
///
/// A relay has failed if its link has, or if the RelayWatch passes it over.
class Uplinks : public Parents {
 public:
  Uplinks(FlowTable& flows, const Summary& summary, const StreamReceivers& receivers)
      : flows_(flows), summary_(summary), receivers_(receivers) {}

  /// `tier` is that of the parents: zero for the streams' primaries.
  void set_sublanes(flow::SublaneSet sublanes, std::uint32_t tier);
  /// Attaches to whichever parents are needed. Returns true if one has just been given something to carry, and so needs
  /// a fence.
  bool keep_attached();
  bool are_attached() const;
  /// Call it in each housekeeping turn, with the last fence that was sent. Returns true if another is needed, to tell a
  /// quiet stream from a relay that passes nothing on.
  bool watch_relays(flow::FenceNumber fence);
  /// Applies back-pressure. Only primaries are told, since only they have a log in which events can wait.
  void pause(bool is_paused);
  /// These apply the methods of the same purpose in StreamUplink to all the flows from primaries.
  bool are_syncing_summary() const;
  void send_summary_slices();

  std::uint32_t tier() const override { return tier_; }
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
  /// Returns true if the sublane has moved. If a relay is still being sent the summary for it, adds that to `awaited`.
  bool assign_sublane(std::uint32_t sublane, std::vector<const RelayUplink*>& awaited);
  Link best_relay(std::uint32_t sublane, const RelayUplink* current);
  RelayUplink* relay_serving(std::uint32_t sublane) const;
  RelayUplink* temporary_relay(std::uint32_t sublane) const;
  bool is_trusted(const RelayUplink* relay) const { return relay && !watch_.is_passed_over(relay->link().peer); }
  flow::SublaneSet served_sublanes() const;

  FlowTable& flows_;
  const Summary& summary_;
  const StreamReceivers& receivers_;
  flow::SublaneSet sublanes_ = 0;
  std::uint32_t tier_ = 0;
  std::vector<std::unique_ptr<StreamUplink>> streams_;
  std::vector<std::unique_ptr<RelayUplink>> relays_;
  RelayWatch watch_{flows_};
};

}  // namespace weir
