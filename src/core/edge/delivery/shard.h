#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "core/edge/delivery/slice.h"

namespace weir {

/// What a Round has for one share of its connections.
struct alignas(64) Shard {
  /// Some of `frames` or of `held_frames`.
  template <class Recipient>
  struct Piece {
    Recipient* recipient;
    std::size_t start, bytes;
    Account* account;
    std::uint64_t deliveries;
  };

  std::shared_ptr<Buffer> frames;             ///< It has gaps. The network may keep it after the round.
  std::vector<Piece<ClientConnection>> sent;  ///< One for each connection.
  std::size_t bytes_sent = 0;
  Buffer held_frames;
  /// In order for each session. An empty piece only says that the session must hold its events from now on.
  std::vector<Piece<Session>> held;
  /// The sessions that were not sent all their events, for want of room.
  std::vector<std::pair<ClientConnection*, wire::Channel>> overflowed;

  void clear();
};

/// The second stage of a Round: it takes one shard's items from the lists of all the slices, and writes each
/// connection's deliveries as whole frames. Each worker has its own, so that its tables stay in that thread's cache. It
/// writes only to them and the shard.
///
/// A client must learn nothing of other tenants, whose filters shape the cuts between slices. So the bytes do not
/// depend on those cuts.
class alignas(64) ShardEncoder {
 public:
  explicit ShardEncoder(const AddressTable& addresses) : addresses_(addresses) {}

  /// If the connections of all shards would take over `bytes_for_all`, those that would take the most are cut short.
  void run(std::span<const Slice> slices, std::span<Shard> shards, std::size_t index, std::size_t bytes_for_all);

 private:
  /// One connection's part of the shard's frames.
  struct alignas(64) Output {
    // The first cache line holds all that an item touches.
    char* end = nullptr;
    char* frame_is_full_at = nullptr;  ///< It is `end` if no frame is open.
    const DeliveryList::Event* last_event = nullptr;
    const char* shape = nullptr;
    std::uint64_t number = 0;
    std::uint64_t withheld_channels = 0;           ///< A bit for each, by the remainder of its number.
    std::uint32_t publisher = 0, shape_bytes = 0;  ///< With `shape` and `number`, as of the open frame's last event.
    std::uint32_t deliveries = 0;
    bool wants_sources = false;

    const Session* session;  ///< Any of its own.
    std::size_t most_bytes = 0;
    char *start = nullptr, *frame = nullptr;
    std::uint32_t slot = 0;
    bool is_direct = false;  ///< By the route of that session.
    bool is_cut_short = false;
  };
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

  using Item = DeliveryList::Item;

  void measure_outputs();
  std::size_t share_of_each_connection(std::size_t most_bytes) const;
  void cut_short(std::size_t most_bytes);
  void place_outputs();
  void withhold(Session& session, bool is_dropped);
  void write_items(const DeliveryList& list, std::span<const Item> items);
  void send_or_withhold(Output& output, const DeliveryList& list, const Item& item);
  void number_publishers(const DeliveryList& list);
  char* begin_recipient(Output& output, const DeliveryList& list, const DeliveryList::Event& event) const;
  void send(Output& output, const DeliveryList& list, const Item& item) const;
  static void end_frame(Output& output);
  void divert(Output& output, Diversion& diversion, const DeliveryList& list, const Item& item);
  void hold(Session& session, const wire::SplitPublication& event, Bytes recipient);
  void clear();

  const AddressTable& addresses_;
  std::span<const Slice> slices_;
  Shard* shard_ = nullptr;
  std::size_t index_ = 0;
  std::vector<std::vector<Item>> kept_;  ///< By slice, if some connection is cut short.
  bool any_wants_sources_ = false;
  /// For each source of the slice that is being written, the numbers of its name and of all of it.
  std::vector<std::array<std::uint32_t, 2>> publisher_numbers_;
  boost::unordered_flat_map<Bytes, std::uint32_t, KeyedHash> publishers_;  ///< Numbered from 1.
  std::vector<Output> outputs_;
  KeyOfLeave key_of_leave_;
  Buffer leave_;
  std::vector<std::uint32_t> output_of_;  ///< By slot, one more than its index in `outputs_`. Zero between rounds.
  boost::unordered_flat_map<Recipient, Withheld, KeyedHash> withheld_;
};

}  // namespace weir
