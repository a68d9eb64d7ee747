#pragma once

#include "core/flow/uplink.h"

namespace weir {

/// Finds a parent for every sublane that an upstream wants, and another when one fails or a better one returns.
///
/// A relay would take seconds to index its children's summaries from nothing. So when one fails, its lane is first
/// borrowed from the relays of the next two lanes, which have them all already: a sublane from each. Meanwhile the
/// rightful successor is sent the summary gently, and takes the lane when it has it.
class Uplinks : public Parents {
 public:
  Uplinks(FlowTable& flows, const Summary& summary, const StreamReceivers& stream_receivers)
      : flows_(flows), summary_(summary), stream_receivers_(stream_receivers) {}

  /// `tier` is that of the parents: zero for the streams' primaries.
  void want(flow::SublaneSet sublanes, std::uint32_t tier);
  /// Returns true if a parent has just been given something to carry, and so needs a fence.
  bool tend();
  bool are_attached() const;
  /// Only primaries heed this, since only they have a log for events to wait in.
  void pause(bool is_paused);
  /// As for each StreamUplink.
  bool are_describing() const;
  void describe_slices();

  std::uint32_t tier() const override { return tier_; }
  const ChildEnd* relay_of(flow::Stream stream) const override;
  /// The link to the primary or relay that is to send that stream, if one is attached.
  Link source_of(flow::Stream stream) const;

  template <class Visit>
  void for_each(Visit&& visit) const {
    for (const auto& uplink : streams_) visit(*uplink);
    for (const auto& uplink : relays_) visit(*uplink);
  }

 private:
  bool tend_relays();
  /// Returns true if the sublane has moved. Adds to `awaited` a relay that is being prepared for it.
  bool tend_sublane(std::uint32_t sublane, std::vector<const RelayUplink*>& awaited);
  Link best_relay(std::uint32_t sublane, const RelayUplink* current);
  RelayUplink* serving(std::uint32_t sublane) const;
  RelayUplink* lender(std::uint32_t sublane) const;
  flow::SublaneSet served() const;

  FlowTable& flows_;
  const Summary& summary_;
  const StreamReceivers& stream_receivers_;
  flow::SublaneSet sublanes_ = 0;
  std::uint32_t tier_ = 0;
  std::vector<std::unique_ptr<StreamUplink>> streams_;
  std::vector<std::unique_ptr<RelayUplink>> relays_;
};

}  // namespace weir
