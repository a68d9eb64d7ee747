#pragma once

#include <map>
#include <vector>

#include "ports/network.h"
#include "protocol/client/frames.h"

namespace weir::client {

/// How often a client shows that it is alive, while its streams' probes may not be reaching it.
inline constexpr Duration kBetweenSignsOfLife = 250ms;

/// The connections that a client has given up, but keeps open for its publishers' names. Links owns it.
///
/// A broker that seems silent may only be behind a slow link. A hang-up would tell it that this process has died, and a
/// standby could have the name before a new connection was made. So the old one carries signs of life until each of its
/// publishers is open elsewhere or has ended. Whatever comes on it is ignored.
class ParkedLinks {
 public:
  /// The channels' numbers on a connection, by their serials.
  using Publishers = std::map<std::uint64_t, wire::Channel>;

  explicit ParkedLinks(Network& network) : network_(network) {}

  bool empty() const { return parked_.empty(); }
  void add(ConnectionId connection, Publishers publishers, Instant now);
  /// The channel with that serial no longer needs its old connection.
  void release(std::uint64_t serial);
  void on_closed(ConnectionId connection);
  void close_all();
  void pause(bool paused);
  /// Sends the signs of life that are due, and returns when the next are. It closes nothing.
  Instant send_signs_of_life(Instant now);
  /// A process that cannot connect for so long publishes nothing, and must not keep its standby out.
  void close_the_old(Instant now);

 private:
  struct Parked {
    ConnectionId connection;
    Publishers publishers;
    Instant next_sign_of_life, closes_at;
  };

  template <class Predicate>
  void close_if(const Predicate& is_finished);

  Network& network_;
  std::vector<Parked> parked_;
};

}  // namespace weir::client
