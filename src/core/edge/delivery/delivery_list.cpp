#include "core/edge/delivery/delivery_list.h"

#include <numeric>

namespace weir {
namespace {

// These compare whole words, because a branch for each field would often be mispredicted.
std::uint64_t item_key(const Match& match) { return std::uint64_t{match.connection} << 32 | match.event; }
bool are_of_one_recipient(const Match& a, const Match& b) {
  return ((item_key(a) ^ item_key(b)) | (a.channel ^ b.channel)) == 0;
}
bool is_listed_before(const Match& a, const Match& b) {
  return a.channel != b.channel ? a.channel < b.channel : a.id < b.id;
}

/// Sorts the matches of each item. Most items have one or a few, so it is an insertion sort until that takes long.
void sort_recipients(std::span<Match> matches) {
  constexpr std::ptrdiff_t kMostMoves = 24;
  Match *const first = matches.data(), *const end = first + matches.size();
  for (Match* next = first + 1; next < end; ++next) {
    const std::uint64_t key = item_key(*next);
    if ((key ^ item_key(next[-1])) | (next[-1].channel < next->channel)) continue;
    const Match moving = *next;
    Match* place = next;
    for (; place > first && item_key(place[-1]) == key && is_listed_before(moving, place[-1]); --place)
      *place = place[-1];
    *place = moving;
    if (next - place <= kMostMoves) continue;
    while (place > first && item_key(place[-1]) == key) --place;
    while (next + 1 < end && item_key(next[1]) == key) ++next;
    std::sort(place, next + 1, [](const Match& a, const Match& b) { return is_listed_before(a, b); });
  }
}

/// Puts the indexes of one event's matches nearly in the order of their channels, which leaves sort_recipients() little
/// to do. Unlike that, this has no branch to mispredict.
void order_by_channel(std::span<const Match> matches, std::span<std::uint32_t> indexes) {
  std::array<std::uint32_t, 128> places{};
  const std::uint32_t first = indexes.front(), end = first + indexes.size();
  for (std::uint32_t at = first; at < end; ++at) ++places[matches[at].channel % places.size()];
  std::exclusive_scan(places.begin(), places.end(), places.begin(), 0u);
  for (std::uint32_t at = first; at < end; ++at) indexes[places[matches[at].channel % places.size()]++] = at;
}

}  // namespace

/// The order in which to take the matches, so that those of an event that has many come by their channels.
std::span<const std::uint32_t> RecipientEncoder::choose_order(std::span<const Match> matches,
                                                              std::span<const Event> events) {
  constexpr std::size_t kMany = 40;
  const std::span order(order_.room(matches.size()), matches.size());
  std::iota(order.begin(), order.end(), 0);
  for (std::size_t first = 0; const Event& event : events) {
    if (event.matches >= kMany) order_by_channel(matches, order.subspan(first, event.matches));
    first += event.matches;
  }
  return order;
}

/// A counting sort, which keeps each connection's matches in the order of their events. After the last comes one that
/// is of no connection.
std::span<Match> RecipientEncoder::sort_by_connection(std::span<const Match> matches,
                                                      std::span<const std::uint32_t> order) {
  std::uint32_t *const connections = connections_.room(matches.size()), *end = connections;
  for (const Match& match : matches) {
    if (match.connection >= ends_.size()) ends_.resize(2 * match.connection + 1);
    *end = match.connection;
    end += ends_[match.connection]++ == 0;
  }
  std::uint32_t total = 0;
  for (const std::uint32_t connection : std::span(connections, end)) total += std::exchange(ends_[connection], total);
  Match* const sorted = sorted_.room(total + 1);
  for (const std::uint32_t at : order) sorted[ends_[matches[at].connection]++] = matches[at];
  for (const std::uint32_t connection : std::span(connections, end)) ends_[connection] = 0;
  sorted[total] = {.connection = UINT32_MAX};
  return {sorted, total};
}

/// After a crash a session's open change batch may or may not be in force, so an event is sent now only if both
/// outcomes agree on it. The first on which they differ is held, and so are all later ones, to keep their order.
/// This narrows the matches to those that are in force after the batch, and returns whether the outcomes agree.
bool RecipientEncoder::keep_those_in_force(std::span<Match>& of_a_session) {
  using Phase = FilterTable::Phase;
  ids_before_.clear();
  std::size_t kept = 0;
  for (const Match match : of_a_session) {
    if (match.phase != Phase::entering) ids_before_.push_back(match.id);
    if (match.phase != Phase::leaving) of_a_session[kept++] = match;
  }
  of_a_session = of_a_session.first(kept);
  return std::ranges::equal(of_a_session, ids_before_, {}, &Match::id);
}

void RecipientEncoder::add(std::span<const Match> matches, std::span<const Event> events, DeliveryList& list) {
  if (matches.empty()) return;
  const std::span<Match> sorted = sort_by_connection(matches, choose_order(matches, events));
  sort_recipients(sorted);

  DeliveryList::Item* const items = list.items.room(sorted.size());
  std::uint32_t* const connections = list.connections.room(sorted.size());
  char* to = list.recipients.room(2 * kMaxVarintBytes * sorted.size() + DeliveryList::kReadableBytes);
  const char* const recipients = list.recipients.begin();
  constexpr std::uint64_t kNoItem = UINT64_MAX;
  std::uint64_t open_item = kNoItem;
  std::uint32_t count = 0, sessions = 0;
  for (Match *next = sorted.data(), *const end = next + sorted.size(); next < end;) {
    const Match first = *next;
    std::span<Match> in_force(next, 1);
    bool is_plain = first.is_plain();
    for (++next; are_of_one_recipient(*next, first); in_force = {in_force.data(), ++next}) is_plain &= next->is_plain();
    const bool is_held = !is_plain && (!keep_those_in_force(in_force) || first.is_holding);
    if (!in_force.empty()) to = store_varint(store_varint(to, first.channel), in_force.size());
    for (const Match& match : in_force) to = store_varint(to, zigzag(match.id));

    // A further recipient rewrites the open item, which costs less than a branch would.
    const bool is_new = item_key(first) != std::exchange(open_item, item_key(first));
    count += is_new;
    sessions = sessions * !is_new + 1;
    if (is_held) [[unlikely]] {
      count += !is_new;
      sessions = 0;
      open_item = kNoItem;
    }
    const Event& event = events[first.event];
    connections[count - 1] = first.connection;
    items[count - 1] = {first.session, event.place, event.bytes, static_cast<std::uint32_t>(to - recipients), sessions};
  }
  list.items.commit_to(items + count);
  list.connections.commit_to(connections + count);
  list.recipients.commit_to(to);
  if (sorted.size_bytes() > kMostBytesKeptBetweenRounds) *this = {};
}

}  // namespace weir
