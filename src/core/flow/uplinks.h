#pragma once

#include "core/flow/uplink.h"

namespace weir {

/// Finds a parent for every strand that an intake wants, and another when one fails or a better one returns.
///
/// A relay would take seconds to index its children's summaries from nothing. So when one fails, its lane is first
/// borrowed from the relays of the next two lanes, which have them all already: a strand from each. Meanwhile the
/// rightful successor is sent the summary gently, and takes the lane when it has it.
class Uplinks : public Parents {
 public:
  Uplinks(Switchboard& board, const Summary& summary, const Taps& taps)
      : board_(board), summary_(summary), taps_(taps) {}

  /// `tier` is that of the parents: zero for the streams' primaries.
  void want(flow::StrandSet strands, std::uint32_t tier);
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
  /// Returns true if the strand has moved. Adds to `awaited` a relay that is being prepared for it.
  bool tend_strand(std::uint32_t strand, std::vector<const RelayUplink*>& awaited);
  Link best_relay(std::uint32_t strand, const RelayUplink* current);
  RelayUplink* serving(std::uint32_t strand) const;
  RelayUplink* lender(std::uint32_t strand) const;
  flow::StrandSet served() const;

  Switchboard& board_;
  const Summary& summary_;
  const Taps& taps_;
  flow::StrandSet strands_ = 0;
  std::uint32_t tier_ = 0;
  std::vector<std::unique_ptr<StreamUplink>> streams_;
  std::vector<std::unique_ptr<RelayUplink>> relays_;
};

}  // namespace weir
