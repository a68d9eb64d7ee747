#pragma once

#include "route/tap.h"

namespace weir {

/// A standing flow from one parent: a lane from a relay, or a stream from its primary. It finds that parent, again
/// after any failure, and keeps it told of the summary.
class Uplink : public ChildEnd {
 public:
  /// `number` is the stream if `tier` is zero, and otherwise the lane. `taps` is indexed by stream.
  Uplink(Switchboard& board, std::uint32_t tier, std::uint32_t number, const Summary& summary,
         const std::vector<std::unique_ptr<Tap>>& taps);

  bool carries(flow::Stream stream) const;

  /// Returns true if it has just attached, and so needs a fence.
  bool tend();
  /// `encoded` is the change as flow::write_put() or write_drop() lays it out.
  void change(Summary::EntryId entry, const Term* term, Bytes encoded);
  void flush();
  void fence(flow::FenceNumber number, std::uint32_t roster_size);
  void send_floors(const std::vector<flow::Floor>& floors);

  void on(const flow::Batch& batch) override;
  void on(const flow::Advertisement& advertisement) override;

 private:
  Link find_relay();
  void send_summary();

  const std::uint32_t tier_, number_;
  const Summary& summary_;
  const std::vector<std::unique_ptr<Tap>>& taps_;
  /// Entries go only toward streams that can have events for them. A relay takes all.
  std::vector<Term> advertised_;
  std::vector<bool> sent_;
  Buffer changes_;
};

}  // namespace weir
