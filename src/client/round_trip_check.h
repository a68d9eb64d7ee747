#pragma once

#include "client/channel.h"
#include "client/links.h"

namespace weir::client {

/// Has a client prove that it is in touch with the brokers that it needs, by a Ping on each of its links. The Core owns
/// it. A proof counts only if its Ping was sent after the check began.
class RoundTripCheck {
 public:
  RoundTripCheck(Links& links, const AddressBook& book) : links_(links), book_(book) {}

  void begin() {
    ++number_;
    is_running_ = true;
  }
  void finish() { is_running_ = false; }
  bool is_running() const { return is_running_; }

  /// Sends a Ping on each link that has had none in this check.
  void send_pings();
  /// The address of the broker that the channel is waiting for, or nothing if it has passed the check.
  std::string_view awaited_by(const Channel& channel) const;

 private:
  Links& links_;
  const AddressBook& book_;
  std::uint64_t number_ = 0;
  bool is_running_ = false;
};

}  // namespace weir::client
