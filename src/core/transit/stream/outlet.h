#pragma once

#include "core/cluster/membership.h"
#include "core/flow/parent.h"
#include "core/log/replica.h"
#include "core/transit/stream/group_floors.h"
#include "core/transit/stream/ledger.h"

namespace weir {

/// Where committed events leave a stream that this broker leads. Each child reads the log from its own cursor, so a
/// live flow, one that is recovering from a partition, and a replay are all the same thing.
class Outlet : public Parent {
 public:
  Outlet(Context& context, Peers& peers, Membership& membership, Replica& replica);
  ~Outlet() override;

  Audience& audience() override { return audience_; }
  void on(Link from, const flow::Attach& attach) override;
  void on(Child& child, const flow::Fence& fence) override;
  void on(Child& child, const flow::Floors& floors) override;
  void on(Child& child, const flow::Steered& steered) override;
  void on(Child& child, const flow::More&) override { ++static_cast<Reading&>(child).credit; }
  void on(Child& child, const flow::Pause& pause) override { static_cast<Reading&>(child).is_paused = pause.is_paused; }
  /// False while the child is sent everything, because its entries are not all in for the latest advertisement.
  bool is_filtered(const Child& child) const;
  void work();

 private:
  struct Reading : Child {
    Position sent = 0;    ///< Where its last batch ended.
    Position cursor = 0;  ///< How far the log has been read for it. Zero until it has a place to start.
    Position until = 0;   ///< Zero unless it is a replay.
    std::uint32_t credit = flow::kReplayWindow;
    bool is_paused = false;
    std::size_t scanned_bytes = 0;
    /// The version of the advertisement that it has been sent, and that its entries are complete for.
    std::optional<std::uint64_t> told, steered;
    std::deque<std::pair<flow::FenceNumber, Position>> markers;
    flow::FenceNumber marker = 0;
  };

  bool is_flooded(const Child& child) const override { return !is_filtered(child); }
  void place_markers(Reading& child);
  bool can_take(const Reading& child) const;
  Position limit_of(const Reading& child) const;
  void read_for(const std::vector<Reading*>& children, Position limit);
  void advance(std::vector<Reading*>& replays);
  void flush(Reading& child);
  void send(Reading& child, bool lost = false);
  void trim();
  void announce_shortage();

  Membership& membership_;
  Replica& replica_;
  const Ledger& ledger_;
  Audience audience_;
  wire::Kinship kinship_;
  std::vector<Reading*> readers_, together_;
  std::size_t next_replay_ = 0;

  GroupFloors floors_;
  Instant next_announcement_;
  std::uint32_t roster_size_ = 0;
  enum class Freshness { stale, reading, fresh };
  std::shared_ptr<Freshness> roster_ = std::make_shared<Freshness>();
};

}  // namespace weir
