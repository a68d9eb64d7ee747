#pragma once

#include "core/cluster/membership_watcher.h"
#include "core/flow/parent.h"
#include "core/log/replica.h"
#include "core/transit/stream/group_low_watermarks.h"
#include "core/transit/stream/publisher_table.h"

namespace weir {

/// Where committed events leave a stream that this broker leads. Each child reads the log from its own cursor, so a
/// live flow, one that is recovering from a partition, and a replay are all the same thing.
class StreamSender : public Parent {
 public:
  StreamSender(Context& context, Peers& peers, MembershipWatcher& membership_watcher, Replica& replica);
  ~StreamSender() override;

  Downstream& downstream() override { return downstream_; }
  void on(Link from, const flow::Attach& attach) override;
  void on(Child& child, const flow::Fence& fence) override;
  void on(Child& child, const flow::LowWatermarks& low_watermarks) override;
  void on(Child& child, const flow::SummarySynced& summary_synced) override;
  void on(Child& child, const flow::More&) override { ++static_cast<Reading&>(child).credit; }
  void on(Child& child, const flow::Pause& pause) override { static_cast<Reading&>(child).is_paused = pause.is_paused; }
  /// False while the child is sent everything, because its entries are not all in for the latest advertisement.
  bool is_filtered(const Child& child) const;
  void work();

 private:
  struct Reading : Child {
    Offset sent = 0;    ///< Where its last batch ended.
    Offset cursor = 0;  ///< How far the log has been read for it. Zero until it has a place to start.
    Offset until = 0;   ///< Zero unless it is a replay.
    std::uint32_t credit = flow::kReplayWindow;
    bool is_paused = false;
    std::size_t scanned_bytes = 0;
    /// The version of the advertisement that it has been sent, and that its entries are complete for.
    std::optional<std::uint64_t> told, summary_synced;
    std::deque<std::pair<flow::FenceNumber, Offset>> markers;
    flow::FenceNumber marker = 0;
  };

  bool is_flooded(const Child& child) const override { return !is_filtered(child); }
  void place_markers(Reading& child);
  bool can_take(const Reading& child) const;
  Offset limit_of(const Reading& child) const;
  void read_for(const std::vector<Reading*>& children, Offset limit);
  void advance(std::vector<Reading*>& replays);
  void flush(Reading& child);
  void send(Reading& child, bool lost = false);
  void trim();
  void announce_shortage();

  MembershipWatcher& membership_watcher_;
  Replica& replica_;
  const PublisherTable& publisher_table_;
  Downstream downstream_;
  wire::Dictionary dictionary_;
  std::vector<Reading*> readers_, together_;
  std::size_t next_replay_ = 0;

  GroupLowWatermarks low_watermarks_;
  Instant next_announcement_;
  std::uint32_t membership_size_ = 0;
  enum class Freshness { stale, reading, fresh };
  std::shared_ptr<Freshness> membership_ = std::make_shared<Freshness>();
};

}  // namespace weir
