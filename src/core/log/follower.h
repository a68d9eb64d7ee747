#pragma once

#include "core/log/copy.h"
#include "core/log/messages.h"
#include "core/log/outgoing_snapshot.h"

namespace weir {

/// The source's end of a pairing: brings another broker into step with our copy, and keeps it there.
class Follower {
 public:
  /// `title` is zero unless this pairing takes the place of one that has been proposed.
  Follower(Copy& copy, Link link, const Placement& placement, bool forced, replication::Ticket title = 0);

  Link link() const { return link_; }
  replication::Ticket ticket() const { return ticket_; }
  replication::Ticket title() const { return title_; }
  bool is(Link link, replication::Ticket ticket) const { return link == link_ && ticket == ticket_; }
  bool is_gone() const { return parted_ || !copy_.host().peers.is_alive(link_); }
  bool is_in_step() const { return progress_.ticket == ticket_; }
  /// All zeros until it is in step.
  const replication::Progress& progress() const { return progress_; }

  void on(const replication::Accept& accept);
  void on(const replication::Progress& progress) { progress_ = progress; }
  void on(const replication::SnapshotAck& ack);
  void on(const replication::Part&) { parted_ = true; }

  /// Call for every entry appended to our copy.
  void send(Position previous, Position position, Bytes body);
  /// Call it in every turn.
  void work();
  void probe(std::uint64_t round);
  void part(const Placement& placement);

 private:
  void begin(bool from_snapshot);

  Copy& copy_;
  const Link link_;
  const replication::Ticket ticket_, title_;
  std::optional<OutgoingSnapshot> snapshot_;  ///< Between Accept and Begin.
  bool begun_ = false, parted_ = false;
  replication::Progress progress_{};
  std::uint64_t round_told_ = 0;
  Position trimmed_told_ = 0;
};

}  // namespace weir
