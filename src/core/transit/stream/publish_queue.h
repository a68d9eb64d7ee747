#pragma once

#include <functional>
#include <list>
#include <map>

#include "core/transit/stream/admission.h"
#include "protocol/channel_key.h"
#include "protocol/client/publishing.h"

namespace weir {

/// Keeps the Publish frames that a stream cannot take yet, because it is congested, because the edges are behind, or
/// because their tenant is over its rate. Their connection is always read, since it may carry confirmations, changes
/// and Opens too. PublisherChannels owns it.
///
/// A frame that does not fit is dropped, and so are its channel's later ones. Once its earlier ones have been taken,
/// the channel waits in line. Its turn comes with a **credit** for what was dropped, and room is reserved for that. So
/// a publisher sends an event about twice at most, however many are waiting.
///
/// A channel's frames leave in the order in which they came. Tenants are served round-robin, and so are each tenant's
/// channels. Wherever it takes an account, null stands for all the clients of a cluster without security, who have no
/// rate.
class PublishQueue {
 public:
  /// Room is reserved for so long after a credit was given or last used, so a frozen client holds up nobody for long.
  static constexpr Duration kReservedFor = 2s;

  /// A tenant's share is `bytes_for_a_tenant`, for all the streams of this broker together.
  PublishQueue(Accounts& accounts, std::uint64_t bytes_for_a_tenant)
      : accounts_(accounts), bytes_for_a_tenant_(bytes_for_a_tenant) {}

  Admission& admission() { return admission_; }
  bool empty() const { return channels_.empty(); }
  /// Whether the channel's next frame must be pushed, even if the stream could take it.
  bool contains(ChannelKey key) const { return channels_.contains(key); }
  /// Whether the channel has frames here, or has had some dropped and has yet to be given its turn.
  bool is_waiting(ChannelKey key) const;

  /// Returns false if the frame is dropped.
  bool push(ChannelKey key, Account* account, const wire::Publish& publish, Instant now);
  /// Discards the channel's frames, its place in line and its credit.
  void erase(ChannelKey key);

  /// When pop() will next return a frame.
  Instant next_due(Instant now) const;
  /// Gives `take` the next frame whose tenant is within its rate and has room in its window, and returns false if there
  /// is none. That may be only the start of a frame that was pushed. `take` must charge the tenant for the frame, tell
  /// the Admission, and may erase channels.
  bool pop(Instant now, const std::function<void(ChannelKey, const wire::Publish&)>& take);

  /// Returns the channels whose turn has come. Each must be told to send again, and must push nothing more.
  std::vector<ChannelKey> give_credits(Instant now);
  /// The publisher has opened its name again, on a channel that has pushed nothing yet.
  void move_credit(ChannelKey from, ChannelKey to, const Account* account);
  void expire_reservations(Instant now);

 private:
  struct Channel {
    Account* account = nullptr;
    Buffer frames;
    std::size_t events_taken = 0, bytes_taken = 0;  ///< Of the first frame.
    std::uint64_t dropped = 0, credit = 0;
    /// How much of its credit has yet to be taken, whether or not that has come. It is zero if no room is reserved.
    std::uint64_t granted = 0;
    Instant reserved_until;
    MemoryReservation reservation;
    /// In the rotation while it has frames, and otherwise in the line if it has dropped any.
    std::list<ChannelKey>::iterator position;
  };
  struct Tenant {
    std::list<ChannelKey> rotation;  ///< Its channels that have frames, in round-robin order.
    std::list<ChannelKey> line;
    std::size_t channels = 0;
    std::uint64_t granted = 0;  ///< The sum of its channels'.
    /// When the tenant was due to be within its rate again, as of its last frame here. It may send one more frame then,
    /// whatever it has spent on other streams meanwhile. Otherwise the stream that is served first in each turn would
    /// get the tenant's whole rate.
    Instant reserved;
    std::list<Account*>::iterator position;
  };

  Channel& find_or_add(ChannelKey key, Account* account);
  bool fits(const Channel& channel, std::uint64_t bytes) const;
  void set_granted(Channel& channel, std::uint64_t bytes);
  void charge(Channel& channel);
  Instant due_for(Account* account, Instant now) const;
  /// Cuts the channel's first frame down to so many of the events that it has left. Returns false if some remain.
  static bool cut(Channel& channel, wire::Publish& publish, std::uint64_t most_events);
  void drop_first_frame(Channel& channel, Tenant& tenant, std::size_t frame_bytes, std::uint64_t granted_bytes);

  Accounts& accounts_;
  const std::uint64_t bytes_for_a_tenant_;
  Admission admission_;
  std::map<ChannelKey, Channel> channels_;
  std::map<const Account*, Tenant> tenants_;
  std::list<Account*> rotation_;  ///< The tenants. The first that has frames and is within its rate is served next.
};

}  // namespace weir
