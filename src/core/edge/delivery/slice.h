#pragma once

#include "core/edge/delivery/gathered_batches.h"
#include "core/edge/delivery/matcher.h"

namespace weir {

/// A filter that accepts an event, with all that it takes to write the delivery.
struct Match {
  wire::SubscriptionId id;
  Session* session;
  std::uint32_t event;  ///< Its index in the slice's list.
  wire::Channel channel;
  std::uint32_t connection;  ///< ClientConnection::slot
  FilterTable::Phase phase;
  bool is_holding;  ///< The session was holding its events when the round began.

  bool is_plain() const { return phase == FilterTable::Phase::steady && !is_holding; }
};

inline constexpr std::size_t kMostBytesKeptBetweenRounds = 2 << 20;

/// Empties a list, and frees its memory if one exceptional round has made it large.
template <class Item>
void clear_for_next_round(std::vector<Item>& items, std::size_t lists_like_it = 1) {
  items.clear();
  // NOLINTNEXTLINE(bugprone-sizeof-expression): some lists are of pointers.
  if (items.capacity() * sizeof(Item) > kMostBytesKeptBetweenRounds / lists_like_it) items.shrink_to_fit();
}

/// The first stage of a Round, for a range of its events: it decodes and matches them, and deals the matches out to the
/// shards of connections. It runs on any thread, and writes only to itself and to that thread's Matcher.
class alignas(64) Slice {
 public:
  /// What each slice of a round is to do.
  struct Plan {
    const GatheredBatches* live = nullptr;      ///< Either this is set,
    const flow::EventList* replayed = nullptr;  ///< or this, `stream` and `job.replay` are.
    flow::Stream stream = 0;
    Matcher::Job job;  ///< Its `costs` are those of the turn so far, and are only read.
    /// It stops after the event that takes it beyond either of these.
    std::size_t most_matches = SIZE_MAX, most_bytes = SIZE_MAX;
    std::size_t shards = 1;
  };

  static std::size_t shard_of(std::uint32_t connection, std::size_t shards) {
    return std::uint64_t{connection * 0x9e3779b9u} * shards >> 32;
  }
  /// The most that a match adds to an event on the wire.
  static constexpr std::size_t kBytesOfAMatch = 2 * kMaxVarintBytes;

  /// Only a replay's first slice is sure to match an event, and goes on with its unfinished long searches.
  void run(const Plan& plan, std::size_t first, std::size_t end, bool is_first, Matcher& matcher, WorkClock* clock);
  /// Call it when nothing more is needed of the round.
  void clear();

  const flow::EventList& events() const { return *events_; }
  /// In the order of their events.
  std::span<const Match> matches_of(std::size_t shard) const { return matches_[shard]; }
  /// How many events it had, for how many of the first it had time, and how many of those some filter accepted.
  std::size_t size() const { return size_; }
  std::size_t matched() const { return matched_; }
  std::size_t wanted() const { return wanted_; }
  std::size_t matches() const { return kept_; }
  /// It has left events unmatched, or has used up its bytes.
  bool has_stopped() const { return matched_ < size_ || is_out_of_bytes_; }
  /// What its deliveries would take if no two of them shared a connection.
  std::size_t bytes() const { return bytes_; }
  const MatchingCosts& costs() const { return costs_; }

 private:
  template <class IsServed>
  void match(const Plan& plan, std::size_t first, Matcher& matcher, IsServed is_served);

  flow::EventList decoded_ = flow::EventList::for_clients();
  const flow::EventList* events_ = &decoded_;
  std::vector<std::vector<Match>> matches_;  ///< By shard.
  MatchingCosts costs_;
  LongSearchResults long_searches_;
  std::size_t size_ = 0, matched_ = 0, wanted_ = 0, kept_ = 0, bytes_ = 0;
  bool is_out_of_bytes_ = false;
};

}  // namespace weir
