#include "core/edge/delivery/delivery_list.h"

#include <bitset>
#include <numeric>

namespace weir {
namespace {

using Item = DeliveryList::Item;

bool is_listed_before(const Match& a, const Match& b) {
  return std::tie(a.connection, a.channel) < std::tie(b.connection, b.channel);
}

/// A channel below this takes one or two bytes.
constexpr wire::Channel kShortChannels = 1 << 14;

bool is_usual(const Match& match) {
  return match.address.phase() == VersionPhase::steady && match.address.encoded_id_bytes() > 0 && !match.is_holding &&
         match.channel < kShortChannels;
}

/// The Item::word of one usual match. It has no branch, since nothing predicts the lengths.
std::uint64_t inline_recipient(const Match& match) {
  const std::uint64_t is_long = match.channel >= 0x80,
                      channel = match.channel + (match.channel & ~0x7Fu) + is_long * 0x80;
  const std::uint64_t one_id = std::uint64_t{match.address.encoded_id()} << 16 | 1 << 8;
  return channel | one_id << 8 * is_long | (match.address.encoded_id_bytes() + 2 + is_long) << Item::kSizeShift;
}

/// Moves a match back to its place among the earlier ones of its connection, and next to any of its session. Returns
/// how far it has looked.
std::size_t move_into_order(Match* first, Match* moved) {
  const Match moving = *moved;
  Match *place = moved, *seen = moved;
  for (; seen > first && seen[-1].session != moving.session; --seen) {
    if (seen[-1].connection != moving.connection) continue;
    if (seen[-1].channel < moving.channel) break;
    place = seen - 1;
  }
  if (seen > first && seen[-1].session == moving.session) place = seen;
  std::copy_backward(place, moved, moved + 1);
  *place = moving;
  return moved - seen;
}

}  // namespace

void DeliveryList::add(const wire::SplitPublication& event) {
  // A head that is too long runs on into what is written next.
  constexpr std::size_t kRoomForAnyHead = (UINT8_MAX + 3 * kMaxVarintBytes) / sizeof(Event) + 1;
  if (sources.empty() || sources.end()[-1].data() != event.publisher.data()) sources.push(event.publisher);
  Event& added = *events.room(kRoomForAnyHead);
  char* const head = reinterpret_cast<char*>(&added);
  const std::size_t head_bytes =
      wire::store_delta_head(head, event.values.size(), wire::Source(event.publisher).name(), event.number) - head;
  added.head_bytes = head_bytes <= Event::kMostHeadBytes ? head_bytes : 0;
  added.source = sources.size() - 1;
  added.shape_bytes = event.shape.size();
  added.values_bytes = event.values.size();
  added.shape = event.shape.data();
  added.values = event.values.data();
  added.number = event.number;
  events.commit_to(&added + 1);
}

/// A radix sort, which usually needs one pass. It leaves move_into_order() little to do, and unlike that has no branch
/// to mispredict.
void RecipientEncoder::sort_by_channel(std::span<Match> matches) {
  constexpr unsigned kBits = 7, kDigits = 1 << kBits;
  Match* const sorted = sorted_.room(matches.size());
  for (std::uint64_t shift = 0, all = 1; all >> shift; shift += kBits) {
    std::array<std::uint32_t, kDigits> places{};
    for (const Match& match : matches) {
      ++places[(match.channel >> shift) % kDigits];
      all |= match.channel;
    }
    const auto used = places.begin() + std::min<std::size_t>((all >> shift) + 1, kDigits);
    std::exclusive_scan(places.begin(), used, places.begin(), 0u);
    for (const Match& match : matches) sorted[places[(match.channel >> shift) % kDigits]++] = match;
    std::copy_n(sorted, matches.size(), matches.begin());
  }
  if (matches.size_bytes() > kMostBytesKeptBetweenRounds) sorted_ = {};
}

/// Puts each event's matches for one connection in order, with those of a session side by side. Matches for different
/// connections need no order, so most are not moved. It also lists the connections that are new to the slice.
void RecipientEncoder::put_in_order(std::span<Match> matches) {
  constexpr std::size_t kMostStepsForAMatch = 32;
  DeliveryList::Total* totals = totals_.room(matches.size() + 1);
  std::span<Tally> tallies = tallies_;
  std::size_t steps = 0;
  std::bitset<Matches::kMaxEvents> is_unsorted;
  for (Match& match : matches) {
    if (match.connection >= tallies.size()) [[unlikely]] {
      tallies_.resize(2 * match.connection + 1);
      tallies = tallies_;
    }
    const Event& event = events_[match.event];
    const std::uint64_t key = std::uint64_t{event.place + 1} << 32 | match.channel;
    const std::uint64_t last = tallies[match.connection].last;
    tallies[match.connection].last = std::max(key, last);
    totals->session = match.session;
    totals->connection = match.connection;
    totals += last == 0;
    if (key > last) [[likely]]
      continue;
    if (steps < kMostStepsForAMatch * matches.size())
      steps += move_into_order(&matches[event.first_match], &match);
    else
      is_unsorted[match.event] = true;
  }
  totals_.commit_to(totals);
  if (is_unsorted.none()) return;
  for (std::size_t at = 0; at < events_.size(); ++at)
    if (is_unsorted[at])
      std::ranges::sort(matches.subspan(events_[at].first_match, events_[at].matches), is_listed_before);
}

/// Returns the Item::word. After a crash a session's open change batch may or may not be in force, so an event is sent
/// now only if both outcomes agree on it. The first on which they differ is held, and so are all later ones, to keep
/// their order.
std::uint64_t RecipientEncoder::encode(std::span<const Match> of_a_session, DeliveryList& list) {
  const Match& first = of_a_session.front();
  ids_.clear();
  for (const Match& match : of_a_session) ids_.emplace_back(filters_.id_of(match.address), match.address.phase());
  std::ranges::sort(ids_);
  bool is_held = first.is_holding;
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
  list.unusual.push({first.session, static_cast<std::uint32_t>(start - list.recipients.begin()),
                     static_cast<std::uint32_t>(end - start), is_held});
  return list.unusual.size() - 1;
}

void RecipientEncoder::add(std::span<Match> matches, std::span<const wire::SplitPublication> events,
                           const std::uint32_t* counts, DeliveryList& list) {
  constexpr std::size_t kManyMatches = 32, kItemsFetched = 1024;
  if (matches.empty()) return;
  std::array<std::uint8_t, Matches::kMaxEvents> wanted;
  std::size_t count = 0;
  for (std::size_t at = 0; at < events.size(); ++at) {
    wanted[count] = at;
    count += counts[at] > 0;
  }
  // The shards have read these lines, on other processors.
  prefetch_to_write(list.events.room(count), count * sizeof(DeliveryList::Event));
  for (std::size_t shard = 0; shard < list.shards; ++shard)
    prefetch_to_write(list.by_shard[shard].items.end(),
                      std::min(matches.size(), kItemsFetched) / list.shards * sizeof(Item));
  for (std::uint32_t first_match = 0; const std::size_t at : std::span(wanted).first(count)) {
    const wire::SplitPublication& event = events[at];
    const std::uint32_t shape = event.shape.size() <= DeliveryList::kShortShapeBytes ? event.shape.size() : 0;
    const std::uint32_t most = event.size() + wire::SplitPublication::kMostExtraBytes + 1, place = list.events.size();
    events_[at] = {first_match, counts[at], place, most - shape, shape, event.shape.data()};
    list.add(event);
    if (counts[at] >= kManyMatches) sort_by_channel(matches.subspan(first_match, counts[at]));
    first_match += counts[at];
  }
  put_in_order(matches);
  add_items(matches, list);
}

void RecipientEncoder::add_items(std::span<const Match> matches, DeliveryList& list) {
  const std::uint32_t last_shard = list.shards - 1;
  std::array<Item*, DeliveryList::kMostShards> ends;
  for (std::size_t shard = 0; shard <= last_shard; ++shard)
    ends[shard] = list.by_shard[shard].items.room(matches.size());
  Tally* const tallies = tallies_.data();
  for (const Match *next = matches.data(), *const end = next + matches.size(); next < end;) {
    const Match *const first = next++, match = *first;
    const auto is_continued = [&] {
      return next < end && next->session == match.session && next->event == match.event;
    };
    const Event& event = events_[match.event];
    Tally& tally = tallies[match.connection];
    tally.most_bytes += (std::exchange(tally.counted_event, event.place) != event.place) * event.most_bytes +
                        (std::exchange(tally.shape, event.shape) != event.shape) * event.shape_bytes +
                        Item::kMostInlineBytes;
    std::uint64_t word = inline_recipient(match);
    if (!is_usual(match) || is_continued()) [[unlikely]] {
      while (is_continued()) ++next;
      word = encode({first, next}, list);
      tally.most_bytes += list.unusual[word].bytes;
      // A leave has a frame of its own, after which another begins.
      if (match.is_holding)
        tally.most_bytes += 2 * (DeliveryList::kFrameHeadBytes + event.most_bytes + event.shape_bytes);
    }
    *ends[match.connection & last_shard]++ = {match.connection, event.place, word};
  }
  for (std::size_t shard = 0; shard <= last_shard; ++shard) list.by_shard[shard].items.commit_to(ends[shard]);
}

void RecipientEncoder::finish(DeliveryList& list) {
  for (DeliveryList::Total total : totals_) {
    total.most_bytes = std::exchange(tallies_[total.connection], {}).most_bytes;
    list.by_shard[total.connection & (list.shards - 1)].totals.push(total);
  }
  totals_.clear();
  if (ids_.capacity() * sizeof ids_[0] > kMostBytesKeptBetweenRounds) ids_ = decltype(ids_)();
}

}  // namespace weir
