#pragma once

#include <boost/container/flat_set.hpp>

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

  std::shared_ptr<Buffer> frames;             ///< The network may keep it after the round.
  std::vector<Piece<ClientConnection>> sent;  ///< One for each connection.
  Buffer held_frames;
  /// In order for each session. An empty piece only says that the session must hold its events from now on.
  std::vector<Piece<Session>> held;
  std::vector<Session*> overflowed;  ///< These were not sent all their events, for want of room.

  void clear();
};

/// The second stage of a Round: it sorts one shard's matches from all the slices, and encodes each connection's
/// deliveries as whole frames. An event is written once to a connection, with a list of the sessions on it that want
/// it. Each worker has its own, so that its tables stay in that thread's cache. It writes only to them and the shard.
///
/// A client must learn nothing of other tenants, whose filters shape the order of matches and the cuts between slices.
/// So an event's recipients are in the order of their channels, and the bytes do not depend on those cuts.
class alignas(64) ShardEncoder {
 public:
  /// If the connections of all shards would take over `bytes_for_all`, those that would take the most are cut short.
  void run(std::span<const Slice> slices, std::span<Shard> shards, std::size_t index, std::size_t bytes_for_all);

 private:
  using Matches = std::span<Match>;

  /// Translates the ids of one slice's dictionary to those of ours, and remembers a few.
  class Translation {
   public:
    template <class LookUp>
    std::uint64_t of(std::uint64_t id, LookUp look_up) {
      auto& [from, to] = known_[id % known_.size()];
      if (std::exchange(from, id) != id) to = look_up();
      return to;
    }

   private:
    std::array<std::pair<std::uint64_t, std::uint64_t>, 64> known_{};
  };

  /// Returns how many matches there are.
  std::size_t sort_by_connection(std::span<const Slice> slices, std::size_t index);
  template <class Visit>
  void for_each_connection(Visit visit);
  std::size_t share_of_each_connection(std::size_t most_bytes);
  void encode(Matches of_a_connection, std::size_t share, std::size_t most_bytes);
  void clear();
  Matches set_aside_held(Matches of_an_event);
  void hold(Session* session, const flow::Event& event, Matches in_force);

  std::vector<flow::Event> events_;  ///< Those that have a match here. `sorted_` has indexes into this.
  wire::Dictionary dictionary_ = wire::Dictionary::for_clients();
  std::vector<Match> sorted_;               ///< It may be longer than the matches are.
  std::vector<std::uint32_t> connections_;  ///< The slots of those that have a match, in the order of `sorted_`.
  std::vector<std::uint32_t> ends_;         ///< By slot, where its matches end. It is all zeros between rounds.
  boost::container::flat_set<wire::Channel> holding_;  ///< On the connection that is being encoded.
  std::vector<wire::SubscriptionId> ids_before_;
  double bytes_of_a_match_ = 0;  ///< In the last shard.
  Shard* shard_ = nullptr;
};

}  // namespace weir
