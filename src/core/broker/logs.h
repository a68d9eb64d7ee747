#pragma once

#include "core/edge/edge.h"
#include "core/transit/stream/inlet.h"
#include "core/transit/stream/outlet.h"

namespace weir {

/// The logs that this broker holds a copy of, or soon may, with the roles that come with leading each.
class Logs {
 public:
  struct Stream {
    Stream(Host& host, Network& network, Membership& membership, Replica& replica)
        : inlet(host.context, network, replica), outlet(host.context, host.peers, membership, replica) {}
    Inlet inlet;
    Outlet outlet;
  };
  using Found = std::map<LogId, std::unique_ptr<Chain>>;

  /// `found` is what the disk held.
  Logs(Host& host, Network& network, Membership& membership, Edge& edge, Found found);

  /// Takes up the log if need be. Null if there is no such log.
  Replica* replica(LogId log);
  const std::map<LogId, std::unique_ptr<Replica>>& replicas() const { return replicas_; }
  /// Whether every log that was found on the disk is among replicas().
  bool has_taken_up_all() const { return found_.empty(); }
  /// The streams that this broker leads.
  std::map<LogId, Stream>& streams() { return streams_; }
  void work();

 private:
  void take_up_ours();
  void ask_holders(LogId log);
  void on_leading(LogId log, bool leading);

  Host& host_;
  Network& network_;
  Membership& membership_;
  Edge& edge_;
  Found found_;
  std::map<LogId, std::unique_ptr<Replica>> replicas_;
  std::map<LogId, Stream> streams_;
  std::uint32_t logs_considered_ = 0;
};

}  // namespace weir
