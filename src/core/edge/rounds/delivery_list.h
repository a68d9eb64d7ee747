#pragma once

#include "core/edge/filters/filter_table.h"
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

/// What a Slice hands to the second stage of its Round: the events that are wanted, and who is to get each. Another
/// processor may read it, so it is small, and is read from start to end.
struct DeliveryList {
  struct alignas(64) Event {
    static constexpr std::size_t kMostHeadBytes = 27;

    /// How it begins in a frame after an event of another publisher. The size is zero if that does not fit here.
    std::array<char, kMostHeadBytes> head;
    std::uint8_t head_bytes;
    std::uint32_t source;  ///< An index into `sources`.
    std::uint32_t shape_bytes, values_bytes;
    const char *shape, *values;
    std::uint64_t number;
  };
  struct Source {
    Bytes bytes;
    std::uint32_t publisher_hash;  ///< Of the name alone. It is never zero.
  };
  /// One event for one session. Its *recipient* is the session's channel and ids, as they are in a `deliveries` frame.
  struct Item {
    static constexpr std::size_t kMostInlineBytes = 7, kSizeShift = 56;

    std::uint32_t connection;  ///< ClientConnection::slot
    std::uint32_t event;       ///< An index into `events`.
    /// The recipient, with its size in the highest byte. If that is zero, this is an index into `unusual`.
    std::uint64_t word;

    std::size_t inline_bytes() const { return word >> kSizeShift; }
  };
  /// The rest of an item that has a long recipient, or is not simply to be sent.
  struct Unusual {
    Session* session;
    /// Its part of `recipients`, which is empty if no filter that stays in force accepts the event.
    std::uint32_t start, bytes;
    bool is_held;  ///< The session must hold its events from here on, or is diverted.
  };

  static constexpr std::size_t kMostShares = 8;

  WorkList<Source> sources;
  WorkList<Event> events;
  WorkList<Unusual> unusual;
  WorkList<char> recipients;
  std::array<WorkList<Item>, kMostShares> items;  ///< For each share of the connections, in the order of their events.
  std::uint32_t shares = 1;                       ///< A power of two.

  std::uint32_t share_of(std::uint32_t slot) const { return slot & (shares - 1); }
  void add(const wire::SplitPublication& event);
  wire::SplitPublication publication_of(const Item& item) const {
    const Event& event = events[item.event];
    return {sources[event.source].bytes,
            {event.shape, event.shape_bytes},
            {event.values, event.values_bytes},
            event.number};
  }
  Bytes recipient_of(const Item& item) const {
    if (item.inline_bytes()) return {reinterpret_cast<const char*>(&item.word), item.inline_bytes()};
    return {recipients.begin() + unusual[item.word].start, unusual[item.word].bytes};
  }
  void clear() {
    clear_for_next_round(sources);
    clear_for_next_round(events);
    clear_for_next_round(unusual);
    clear_for_next_round(recipients);
    for (WorkList<Item>& of_a_share : std::span(items).first(shares)) clear_for_next_round(of_a_share);
  }
};

/// A filter that accepts an event, with all that it takes to address the delivery.
struct Match {
  Address address;
  std::uint32_t connection;  ///< ClientConnection::slot
  wire::Channel channel;
};

/// Turns the matches of a slice into the items of its DeliveryList. Each worker has its own.
///
/// A client must learn nothing of other tenants, whose filters shape the order of matches. So an event's recipients on
/// one connection are in the order of their channels and ids.
class RecipientEncoder {
 public:
  explicit RecipientEncoder(const FilterTable& filters) : filters_(filters) {}

  /// The event has at least one match, and there is room for another after the last.
  void add(const wire::SplitPublication& event, std::span<Match> matches, DeliveryList& list);

 private:
  template <std::uint32_t Match::*kKey>
  void sort_by(std::span<Match> matches);
  void order(std::span<Match> matches);
  std::uint64_t encode(std::span<const Match> of_a_session, DeliveryList& list);

  const FilterTable& filters_;
  std::uint32_t events_ = 0;
  /// By slot: `events_` as of the connection's last event, and below that the highest channel that gets the event.
  std::vector<std::uint64_t> last_keys_;
  WorkList<Match> unsorted_;
  std::vector<std::pair<wire::SubscriptionId, VersionPhase>> ids_;
};

}  // namespace weir
