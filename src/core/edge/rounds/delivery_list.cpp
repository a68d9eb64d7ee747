#include "core/edge/rounds/delivery_list.h"

#include <numeric>

#include "base/keyed_hash.h"

namespace weir {
namespace {

using Item = DeliveryList::Item;

bool are_of_one_session(const Match& a, const Match& b) {
  return ((a.connection ^ b.connection) | (a.channel ^ b.channel)) == 0;
}

/// Another processor may have read the lines that a list is about to take.
constexpr std::size_t kItemsAhead = 32, kEventsAhead = 6;
/// A channel below this takes one or two bytes.
constexpr wire::Channel kShortChannels = 1 << 14;

/// The Item::word of one plain match. It has no branch, since nothing predicts the lengths.
std::uint64_t inline_recipient(const Match& match) {
  const std::uint64_t is_long = match.channel >= 0x80,
                      channel = match.channel + (match.channel & ~0x7Fu) + is_long * 0x80;
  const std::uint64_t one_id = std::uint64_t{match.address.encoded_id()} << 16 | 1 << 8;
  return channel | one_id << 8 * is_long | (match.address.encoded_id_bytes() + 2 + is_long) << Item::kSizeShift;
}

/// Moves a match back to its place among the earlier ones of its connection, and next to any of its session.
void move_into_order(Match* first, Match* moved) {
  const Match moving = *moved;
  Match *place = moved, *seen = moved;
  for (; seen > first; --seen) {
    if (seen[-1].connection != moving.connection) continue;
    if (seen[-1].channel == moving.channel) place = seen;
    if (seen[-1].channel <= moving.channel) break;
    place = seen - 1;
  }
  std::copy_backward(place, moved, moved + 1);
  *place = moving;
}

}  // namespace

void DeliveryList::add(const wire::SplitPublication& event) {
  // A head that is too long runs on into what is written next.
  constexpr std::size_t kRoomForAnyHead = (UINT8_MAX + 3 * kMaxVarintBytes) / sizeof(Event) + 1;
  const Bytes name = wire::Source(event.publisher).name();
  if (sources.empty() || sources.end()[-1].bytes.data() != event.publisher.data())
    sources.push({event.publisher, static_cast<std::uint32_t>(keyed_hash(name)) | 1});
  Event& added = *events.room(kRoomForAnyHead);
  prefetch_to_write(&added + kEventsAhead);
  char* const head = reinterpret_cast<char*>(&added);
  const std::size_t head_bytes = wire::store_delta_head(head, event.values.size(), name, event.number) - head;
  added.head_bytes = head_bytes <= Event::kMostHeadBytes ? head_bytes : 0;
  added.source = sources.size() - 1;
  added.shape_bytes = event.shape.size();
  added.values_bytes = event.values.size();
  added.shape = event.shape.data();
  added.values = event.values.data();
  added.number = event.number;
  events.commit_to(&added + 1);
}

/// A radix sort, which usually needs one pass.
template <std::uint32_t Match::*kKey>
void RecipientEncoder::sort_by(std::span<Match> matches) {
  constexpr unsigned kBits = 8, kDigits = 1 << kBits;
  Match* const unsorted = unsorted_.room(matches.size());
  std::uint64_t all = 0;
  for (const Match& match : matches) all |= match.*kKey;
  for (unsigned shift = 0; all >> shift; shift += kBits) {
    std::array<std::uint32_t, kDigits> places;
    const auto used = std::fill_n(places.begin(), std::min<std::size_t>((all >> shift) + 1, kDigits), 0);
    for (Match* copy = unsorted; const Match& match : matches) {
      ++places[(match.*kKey >> shift) % kDigits];
      *copy++ = match;
    }
    std::exclusive_scan(places.begin(), used, places.begin(), 0u);
    for (const Match& match : std::span(unsorted, matches.size()))
      matches[places[(match.*kKey >> shift) % kDigits]++] = match;
  }
}

/// Puts the matches for each connection in order, with those of a session side by side. Matches for different
/// connections need no order, so most are not moved.
void RecipientEncoder::order(std::span<Match> matches) {
  constexpr std::size_t kMany = 24, kVeryMany = 256;
  if (matches.size() >= kVeryMany) sort_by<&Match::connection>(matches);
  if (matches.size() >= kMany) sort_by<&Match::channel>(matches);
  if (const std::size_t slots = filters_.addresses().connection_slots(); ++events_ == 0 || last_keys_.size() < slots) {
    last_keys_.assign(2 * slots, 0);
    events_ = 1;
  }
  std::uint64_t* const last_keys = last_keys_.data();
  const std::uint64_t least_key = std::uint64_t{events_} << 32;
  for (Match& match : matches) {
    const std::uint64_t key = least_key | match.channel, last = last_keys[match.connection];
    last_keys[match.connection] = std::max(key, last);
    if (key <= last) [[unlikely]]
      move_into_order(matches.data(), &match);
  }
}

/// Returns the Item::word. After a crash a session's open change batch may or may not be in force, so an event is sent
/// now only if both outcomes agree on it. The first on which they differ is held, and so are all later ones, to keep
/// their order.
std::uint64_t RecipientEncoder::encode(std::span<const Match> of_a_session, DeliveryList& list) {
  const Match& first = of_a_session.front();
  ids_.clear();
  for (const Match& match : of_a_session) ids_.emplace_back(filters_.id_of(match.address), match.address.phase());
  std::ranges::sort(ids_);
  bool is_held = first.address.is_held();
  std::size_t in_force = 0;
  for (std::size_t at = 0; at < ids_.size(); ++at) {
    const auto [id, phase] = ids_[at];
    in_force += phase != VersionPhase::leaving;
    // Only a version that is leaving and the one that enters in its place have the same id.
    const bool has_twin = (at > 0 && ids_[at - 1].first == id) || (at + 1 < ids_.size() && ids_[at + 1].first == id);
    is_held |= phase != VersionPhase::steady && !has_twin;
  }
  char* const start = list.recipients.room(kMaxVarintBytes * (2 + in_force));
  char* end = in_force ? store_varint(store_varint(start, first.channel), in_force) : start;
  for (const auto& [id, phase] : ids_)
    if (phase != VersionPhase::leaving) end = store_varint(end, zigzag(id));
  list.recipients.commit_to(end);
  list.unusual.push({filters_.addresses().route_of(first.address).session,
                     static_cast<std::uint32_t>(start - list.recipients.begin()),
                     static_cast<std::uint32_t>(end - start), is_held});
  return list.unusual.size() - 1;
}

void RecipientEncoder::add(const wire::SplitPublication& event, std::span<Match> matches, DeliveryList& list) {
  const std::uint32_t place = list.events.size();
  *std::to_address(matches.end()) = {.connection = UINT32_MAX};
  list.add(event);
  order(matches);
  for (const Match *next = matches.data(), *const end = next + matches.size(); next < end;) {
    const Match *const first = next++, match = *first;
    std::uint64_t word = inline_recipient(match);
    if (!match.address.is_plain() || match.channel >= kShortChannels || are_of_one_session(match, *next)) [[unlikely]] {
      while (are_of_one_session(match, *next)) ++next;
      word = encode({first, next}, list);
    }
    WorkList<Item>& items = list.items[list.share_of(match.connection)];
    items.push({match.connection, place, word});
    prefetch_to_write(items.end() + kItemsAhead);
  }
  if (matches.size_bytes() <= kMostBytesKeptBetweenRounds) return;
  unsorted_ = {};
  ids_ = decltype(ids_)();
}

}  // namespace weir
