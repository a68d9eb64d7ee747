#pragma once

#include <functional>
#include <list>
#include <map>

#include "core/tenant/account.h"
#include "protocol/channel_key.h"

namespace weir {

/// Keeps the Publish frames that a stream cannot take yet, because it is congested or because their tenant is over its
/// rate. Keeping them lets the broker go on reading their connection, which may carry confirmations and changes too.
/// PublisherChannels owns it, and bounds it by what it does when pressure() rises.
///
/// A channel's frames leave in the order in which they came. Tenants are served round-robin, and so are each tenant's
/// channels. Wherever it takes an account, null stands for all the clients of a cluster without security, who have no
/// rate.
class PublishQueue {
 public:
  enum class Pressure {
    low,
    high,       ///< The client is ignoring its window, or its tenant has used its share: stop reading the connection.
    excessive,  ///< The tenant has twice its share, which takes many connections: discard the channel's frames.
  };

  /// A tenant's share is `bytes_for_a_tenant`, for all the streams of this broker together.
  PublishQueue(Accounts& accounts, std::uint64_t bytes_for_a_tenant)
      : accounts_(accounts), bytes_for_a_tenant_(bytes_for_a_tenant) {}

  bool empty() const { return channels_.empty(); }
  bool has_frames(ChannelKey key) const { return channels_.contains(key); }
  /// Low for a channel that has no frames here.
  Pressure pressure(ChannelKey key) const;
  /// Whether the channel's frames would raise the pressure even if its tenant had no others.
  bool is_heavy_alone(ChannelKey key) const;

  void push(ChannelKey key, Account* account, const wire::Publish& publish);
  /// Discards the channel's frames, if it has any.
  void erase(ChannelKey key);

  /// When pop() will next return a frame.
  Instant next_due() const;
  /// Gives `take` the next frame whose tenant is within its rate, and returns false if there is none. `take` must
  /// charge the tenant for the frame, and may erase channels.
  bool pop(Instant now, const std::function<void(ChannelKey, const wire::Publish&)>& take);

 private:
  struct Channel {
    Account* account = nullptr;
    Buffer frames;
    MemoryReservation reservation;
    std::list<ChannelKey>::iterator position;
  };
  struct Tenant {
    std::list<ChannelKey> rotation;  ///< Its channels that have frames, in round-robin order.
    /// When the tenant was due to be within its rate again, as of its last frame here. It may send one more frame then,
    /// whatever it has spent on other streams meanwhile. Otherwise the stream that is served first in each turn would
    /// get the tenant's whole rate.
    Instant reserved;
    std::list<Account*>::iterator position;
  };

  Instant due_for(Account* account) const;

  Accounts& accounts_;
  const std::uint64_t bytes_for_a_tenant_;
  std::map<ChannelKey, Channel> channels_;
  std::map<const Account*, Tenant> tenants_;
  std::list<Account*> rotation_;  ///< The tenants that have frames. The first that is within its rate is served next.
};

}  // namespace weir
