#pragma once

#include <list>
#include <memory>
#include <set>

#include "client/links.h"

namespace weir::client {

/// Stops a client's deliveries while its callbacks have queued events beyond some publisher's window. The Core owns it.
///
/// The answers that make room may share a connection with the deliveries, so that is still read. The sessions' frames
/// are kept here meanwhile, in the order in which they came, and a broker that has sent much is asked to stop.
class DeliveryHold {
 public:
  /// The publisher may belong to another thread or Loop, which cannot wake this one, so it is polled.
  static constexpr Duration kPollInterval = 1ms;

  struct Frame {
    ConnectionId connection;
    std::string bytes;
  };

  explicit DeliveryHold(Links& links) : links_(links) {}

  /// See Channel::overflow().
  void hold_during(std::weak_ptr<void> overflow) { overflows_.insert(std::move(overflow)); }
  /// Returns whether any of those still lasts.
  bool review();

  bool has_frames() const { return !frames_.empty(); }
  /// Returns false if the broker has gone on sending for far too long, as one of 0.3.0 does.
  bool keep(Link& link, Bytes frame);
  const Frame& oldest() const { return frames_.front(); }
  void drop_oldest();
  /// Its frames then count as never read.
  void forget(const Link& link);

 private:
  Links& links_;
  std::set<std::weak_ptr<void>, std::owner_less<>> overflows_;
  std::list<Frame> frames_;
};

}  // namespace weir::client
