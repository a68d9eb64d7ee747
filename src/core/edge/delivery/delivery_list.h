#pragma once

#include "core/edge/delivery/filter_table.h"
#include "matching/index/work_list.h"
#include "protocol/delta_encoding.h"

namespace weir {

using match::WorkList;

inline constexpr std::size_t kMostBytesKeptBetweenRounds = 2 << 20;

/// Empties a list, and frees its memory if one exceptional round has made it large.
template <class List>
void clear_for_next_round(List& items) {
  // NOLINTNEXTLINE(bugprone-sizeof-expression): some lists are of pointers.
  if (items.size() * sizeof(items[0]) > kMostBytesKeptBetweenRounds) items = List();
  items.clear();
}

/// What a Slice hands to the second stage of its Round: the events that are wanted, and who is to get each.
struct DeliveryList {
  /// One event for one connection.
  struct Item {
    Session* session;              ///< One of its recipients.
    std::uint32_t event;           ///< An index into `events`.
    std::uint32_t event_bytes;     ///< A copy of that event's size().
    std::uint32_t recipients_end;  ///< Where its part of `recipients` ends. It begins where the item before it ends.
    /// How many recipients it has. Zero says that it is for `session` alone, which must hold its events from here on.
    /// Such an item has an empty part of `recipients` if no filter that stays in force accepts the event.
    std::uint32_t sessions;
  };
  /// So many bytes may be read from the start of any item's recipients.
  static constexpr std::size_t kReadableBytes = 32;

  WorkList<wire::SplitPublication> events;
  WorkList<Item> items;                 ///< Those of one connection are in the order of their events.
  WorkList<std::uint32_t> connections;  ///< The ClientConnection::slot of each item. Every shard reads all of these.
  WorkList<char> recipients;            ///< As in a `deliveries` frame, but without the zero that ends each list.

  Bytes recipients_of(std::size_t item) const {
    const std::uint32_t start = item == 0 ? 0 : items[item - 1].recipients_end;
    return {recipients.begin() + start, items[item].recipients_end - start};
  }
  void clear() {
    clear_for_next_round(events);
    clear_for_next_round(items);
    clear_for_next_round(connections);
    clear_for_next_round(recipients);
  }
};

/// A filter that accepts an event, with all that it takes to address the delivery.
struct Match {
  std::uint32_t event;       ///< Its index in the group that was matched together.
  std::uint32_t connection;  ///< ClientConnection::slot
  wire::Channel channel;
  FilterTable::Phase phase;
  bool is_holding;  ///< The session was holding its events when the round began.
  wire::SubscriptionId id;
  Session* session;

  bool is_plain() const { return phase == FilterTable::Phase::steady && !is_holding; }
};

/// Turns the matches of a group of events into items of a DeliveryList. A group is small, so this work stays in the
/// cache of the thread that has matched it. Each worker has its own.
///
/// A client must learn nothing of other tenants, whose filters shape the order of matches. So an event's recipients are
/// in the order of their channels and ids.
class RecipientEncoder {
 public:
  struct Event {
    std::uint32_t matches;
    std::uint32_t place, bytes;  ///< Its index in DeliveryList::events, and its size, if it has any matches.
  };

  /// The matches are in the order of their events.
  void add(std::span<const Match> matches, std::span<const Event> events, DeliveryList& list);

 private:
  std::span<const std::uint32_t> choose_order(std::span<const Match> matches, std::span<const Event> events);
  std::span<Match> sort_by_connection(std::span<const Match> matches, std::span<const std::uint32_t> order);
  bool keep_those_in_force(std::span<Match>& of_a_session);

  WorkList<std::uint32_t> order_;
  WorkList<Match> sorted_;
  WorkList<std::uint32_t> connections_;  ///< The slots of those that have a match.
  std::vector<std::uint32_t> ends_;      ///< By slot, where its matches end. It is all zeros between calls.
  std::vector<wire::SubscriptionId> ids_before_;
};

}  // namespace weir
