#pragma once

#include "core/cluster/context.h"
#include "ports/network.h"
#include "protocol/versions.h"

namespace weir {

/// Asks whether a name's holder is running, on behalf of a process that wants the name and so has no links yet. It
/// calls the holder's address with a greeting from that name to itself. The answer does not depend on etcd.
class HolderProbe {
 public:
  /// Without a network it is never answered.
  HolderProbe(Context& context, Network* network) : context_(context), network_(network) {}

  /// Call it often. It calls again whenever the last call has ended or is overdue.
  void call(const Membership& membership, BrokerId holder);
  void hang_up();
  bool is_calling() const { return raw(connection_) != 0; }
  bool was_answered() const { return was_answered_; }
  /// Those of the peer protocol that the holder speaks, if it has answered.
  wire::VersionRange versions() const { return versions_; }

  bool owns(ConnectionId connection) const { return connection == connection_; }
  void on_frame(Bytes frame);
  void on_closed() { connection_ = {}; }

 private:
  Context& context_;
  Network* network_;
  ConnectionId connection_{};
  Instant called_at_;
  std::uint64_t cluster_ = 0;
  BrokerId holder_ = kNoBroker;
  bool was_answered_ = false;
  wire::VersionRange versions_;
};

}  // namespace weir
