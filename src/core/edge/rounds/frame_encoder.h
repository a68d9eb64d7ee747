#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "core/edge/rounds/delivery_list.h"
#include "core/edge/rounds/matching_charges.h"
#include "core/edge/sessions/client_connection.h"

namespace weir {

/// The frames that a round has made for some of its connections.
struct EncodedFrames {
  struct Sent {
    ClientConnection* connection;
    Account* account;
    std::uint64_t deliveries;
    Buffer frames;
  };
  /// Some of `held_frames`. An empty piece only says that the session must hold its events from now on.
  struct Held {
    Session* session;
    std::size_t start, bytes;
  };

  std::vector<Sent> sent;  ///< One for each connection.
  Buffer held_frames;
  std::vector<Held> held;  ///< In order for each session.
  /// The sessions that were not sent all their events, for want of room.
  std::vector<std::pair<ClientConnection*, wire::Channel>> overflowed;
};

/// The second stage of a Round. It is given the round's DeliveryLists in order, and appends each delivery to the buffer
/// of its connection. A heavy round has several, each with a share of the connections, and each writes only to itself
/// and to the Outputs of that share.
///
/// A client must learn nothing of other tenants, whose filters shape the cuts between lists. So the bytes do not depend
/// on those cuts.
class alignas(64) FrameEncoder {
 public:
  /// What is being written to one connection. There is one for each slot, and it is closed between rounds.
  struct alignas(64) Output {
    // The first cache line holds all that an ordinary delivery touches.
    char* end = nullptr;
    char* limit = nullptr;  ///< Beyond this the buffer or the frame is full. It is `end` if no frame is open.
    /// With their sizes and `publisher_hash`, these three are those of the open frame's last event.
    const char *source = nullptr, *shape = nullptr;
    std::uint64_t number = 0;
    std::uint32_t publisher_hash = 0, shape_bytes = 0;
    std::uint32_t last_event = 0;         ///< Its place in the round, counted from 1.
    std::uint32_t withheld_channels = 0;  ///< A bit for each, by the remainder of its number.
    std::uint32_t deliveries = 0;
    std::uint8_t source_bytes = 0;
    bool wants_sources = false;

    bool is_open = false, is_cut_short = false, is_of_a_dropped_tenant = false;
    Buffer frames;                ///< It may lack the last bytes before `end`.
    std::size_t frame = 0;        ///< Where the open frame begins, or else the size of `frames`.
    std::size_t held_bytes = 0;   ///< Of its sessions, in this round.
    std::size_t usual_bytes = 0;  ///< What the last round that wrote to it took.
  };

  explicit FrameEncoder(const AddressTable& addresses) : addresses_(addresses) {}

  /// Once it has written `most_bytes`, it cuts short the connections that have taken the most.
  void begin(std::span<Output> outputs, std::size_t share, std::size_t most_bytes);
  void allow(std::size_t most_bytes) { most_bytes_ = std::max(most_bytes_, most_bytes); }
  /// Those that are `dropped` are sent nothing of this list or of later ones.
  void write(const DeliveryList& list, const Dropped& dropped);
  EncodedFrames finish();

 private:
  using Event = DeliveryList::Event;
  using Item = DeliveryList::Item;

  /// A session whose items must not be sent, though the slice that listed them could not know that.
  struct Withheld {
    Session* session;
    bool is_dropped;  ///< If not, it has begun to hold its events.
  };
  struct Recipient {
    std::uint32_t slot;
    wire::Channel channel;

    bool operator==(const Recipient&) const = default;
    std::size_t hash() const { return keyed_hash(slot, channel); }
  };

  Output& open(std::uint32_t slot);
  void drop(const DeliveryList& list, const Dropped& dropped);
  void close_if_dropped(std::uint32_t slot);
  void withhold(Session& session, bool is_dropped);
  const Withheld* find_withheld(const Output& output, Recipient recipient) const;
  bool may_write(Output& output, std::size_t bytes) const;
  void write_with_care(const DeliveryList& list, const Item& item);
  static char* begin_recipient(Output& output, const DeliveryList& list, const Event& event, std::uint32_t place);
  void send(Output& output, const DeliveryList& list, const Item& item);
  static void end_frame(Output& output);
  void divert(Output& output, Diversion& diversion, const DeliveryList& list, const Item& item);
  void hold(Output& output, Session& session, const wire::SplitPublication& event, Bytes recipient);

  const AddressTable& addresses_;
  std::span<Output> outputs_;
  std::vector<std::uint32_t> open_;  ///< Slots.
  std::vector<const Account*> dropped_tenants_;
  std::size_t share_ = 0, most_bytes_ = 0, bytes_ = 0;
  std::uint32_t first_place_ = 1;  ///< In the round, of the first event of the list that is being written.
  EncodedFrames result_;
  KeyOfLeave key_of_leave_;
  Buffer leave_;
  boost::unordered_flat_map<Recipient, Withheld, KeyedHash> withheld_;
};

}  // namespace weir
