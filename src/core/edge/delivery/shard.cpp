#include "core/edge/delivery/shard.h"

#include "protocol/client_messages.h"
#include "protocol/source.h"

namespace weir {
namespace {

/// A new frame is begun after this many bytes, since a client handles nothing of a frame until all of it has come.
constexpr std::size_t kLongFrameBytes = 32 << 10;

/// The first matches, as far as they have the same value of that field.
template <class Field>
std::span<Match> first_run(std::span<Match> matches, Field Match::*field) {
  std::size_t count = 1;
  while (count < matches.size() && matches[count].*field == matches.front().*field) ++count;
  return matches.first(count);
}

void sort_recipients(std::span<Match> matches) {
  const auto is_before = [](const Match& a, const Match& b) {
    return a.channel != b.channel ? a.channel < b.channel : a.id < b.id;
  };
  if (matches.size() > 2) return std::sort(matches.begin(), matches.end(), is_before);
  if (is_before(matches[1], matches[0])) std::swap(matches[0], matches[1]);
}

constexpr std::size_t most_recipient_bytes(std::size_t matches) { return 3 * matches * kMaxVarintBytes + 1; }

/// Writes an event's list of recipients from its sorted matches. Returns the end, and counts the sessions.
[[gnu::always_inline]] inline char* write_recipients(char* to, std::span<Match> matches, std::uint64_t& sessions) {
  while (!matches.empty()) {
    const std::span<Match> of_a_session = first_run(matches, &Match::channel);
    to = store_varint(store_varint(to, of_a_session.front().channel), of_a_session.size());
    for (const Match& match : of_a_session) to = store_varint(to, zigzag(match.id));
    matches = matches.subspan(of_a_session.size());
    ++sessions;
  }
  *to = 0;
  return to + 1;
}

wire::Publication as_sent_to(const Session& session, wire::Publication event) {
  if (!session.wants_sources) event.publisher = wire::Source(event.publisher).name();
  return event;
}

}  // namespace

/// A counting sort, which keeps each connection's matches in the order of their events.
std::size_t ShardEncoder::sort_by_connection(std::span<const Slice> slices, std::size_t index) {
  for (const Slice& slice : slices) {
    for (const Match& match : slice.matches_of(index)) {
      if (match.connection >= ends_.size()) ends_.resize(2 * match.connection + 1);
      slice.events().prefetch(match.event);
      if (ends_[match.connection]++ > 0) continue;
      connections_.push_back(match.connection);
      prefetch(&match.session->connection);
    }
  }
  std::uint32_t total = 0;
  for (const std::uint32_t connection : connections_) total += std::exchange(ends_[connection], total);
  if (sorted_.size() < total) sorted_.resize(total);

  for (const Slice& slice : slices) {
    // Each slice has its own dictionary, so this keeps their ids apart.
    const std::uint64_t id_prefix = std::uint64_t(&slice - slices.data()) << 52;
    std::optional<std::uint32_t> last;
    for (const Match& match : slice.matches_of(index)) {
      if (std::exchange(last, match.event) != match.event) {
        flow::Event& event = events_.emplace_back(slice.events()[match.event]);
        prefetch(event.publication.event.data(), std::min<std::size_t>(event.publication.event.size(), 256));
        prefetch(event.publication.publisher.data());
        event.dictionary_ids.publisher += id_prefix;
        event.dictionary_ids.shape += id_prefix;
      }
      Match& placed = sorted_[ends_[match.connection]++];
      placed = match;
      placed.event = events_.size() - 1;
    }
  }
  return total;
}

template <class Visit>
void ShardEncoder::for_each_connection(Visit visit) {
  std::uint32_t start = 0;
  for (const std::uint32_t connection : connections_) {
    visit(Matches(sorted_).subspan(start, ends_[connection] - start));
    start = ends_[connection];
  }
}

/// The largest share such that all connections fit if none gets more.
std::size_t ShardEncoder::share_of_each_connection(std::size_t most_bytes) {
  std::vector<std::size_t> needs;
  for_each_connection([&](Matches matches) {
    std::size_t& bytes = needs.emplace_back(matches.size() * Slice::kBytesOfAMatch);
    for (; !matches.empty(); matches = matches.subspan(first_run(matches, &Match::event).size()))
      bytes += events_[matches.front().event].publication.size();
  });
  std::ranges::sort(needs);
  for (std::size_t served = 0; served < needs.size(); most_bytes -= needs[served++])
    if (const std::size_t share = most_bytes / (needs.size() - served); needs[served] > share) return share;
  return SIZE_MAX;
}

void ShardEncoder::run(std::span<const Slice> slices, std::span<Shard> shards, std::size_t index,
                       std::size_t bytes_for_all) {
  const std::size_t own_matches = sort_by_connection(slices, index);
  if (own_matches == 0) return;
  shard_ = &shards[index];
  std::size_t unshared_bytes = 0, all_matches = 0;
  boost::unordered_flat_set<const Session*> dropped;
  for (const Slice& slice : slices) {
    unshared_bytes += slice.bytes();
    all_matches += slice.matches();
    dropped.insert(slice.costs().dropped.begin(), slice.costs().dropped.end());
  }
  // No shard knows what the others need. This gives them twice the bytes at most, and a lone connection all of them.
  const std::size_t most_bytes = bytes_for_all * std::max(1.0 / shards.size(), double(own_matches) / all_matches);
  const std::size_t share = unshared_bytes <= bytes_for_all ? SIZE_MAX : share_of_each_connection(most_bytes);
  shard_->frames = std::make_shared<Buffer>();
  shard_->frames->room(std::min({std::size_t(1.25 * bytes_of_a_match_ * own_matches), unshared_bytes, most_bytes}));
  for_each_connection([&](Matches matches) {
    const auto is_dropped = [&](const Match& match) { return dropped.contains(match.session); };
    if (!dropped.empty()) matches = {matches.begin(), std::remove_if(matches.begin(), matches.end(), is_dropped)};
    if (!matches.empty()) encode(matches, share, most_bytes);
  });
  bytes_of_a_match_ = double(shard_->frames->size()) / own_matches;
  clear();
}

void ShardEncoder::encode(Matches matches, std::size_t share, std::size_t most_bytes) {
  Buffer& out = *shard_->frames;
  const Session& any_session = *matches.front().session;
  const std::size_t start = out.size(), used_before = start + shard_->held_frames.size();
  std::optional<std::size_t> frame_start;
  wire::DeltaEncoder delta_encoder;
  wire::ExactIds ids;
  std::uint64_t deliveries = 0;
  holding_.clear();
  while (!matches.empty()) {
    Matches recipients = first_run(matches, &Match::event);
    const flow::Event& event = events_[recipients.front().event];
    if (share != SIZE_MAX) [[unlikely]] {
      // While there is room, one event may go beyond the share. Otherwise one that is larger would never be written.
      const std::size_t total = out.size() + shard_->held_frames.size(), used = total - used_before;
      if (used + (total > most_bytes ? event.publication.size() : 0) > share) break;
    }
    matches = matches.subspan(recipients.size());
    if (recipients.size() > 1) sort_recipients(recipients);
    if (!holding_.empty() || !std::ranges::all_of(recipients, [](const Match& match) { return match.is_plain(); })) {
      recipients = set_aside_held(recipients);
      if (recipients.empty()) continue;
    }
    if (!frame_start || out.size() - *frame_start > kLongFrameBytes) {
      if (frame_start) wire::end_frame(out, *frame_start, wire::ClientType::deliveries);
      frame_start = wire::begin_frame(out, wire::ClientType::deliveries);
      delta_encoder = {};
    }
    char* to = out.room(wire::DeltaEncoder::most_bytes(event.publication) + most_recipient_bytes(recipients.size()));
    const wire::Publication sent = as_sent_to(any_session, event.publication);
    to = delta_encoder.write(to, sent, ids.of(sent, event.dictionary_ids));
    out.commit_to(write_recipients(to, recipients, deliveries));
  }
  for (const Match& match : matches)
    if (shard_->overflowed.empty() || shard_->overflowed.back() != match.session)
      shard_->overflowed.push_back(match.session);
  if (!frame_start) return;
  wire::end_frame(out, *frame_start, wire::ClientType::deliveries);
  shard_->sent.push_back({any_session.connection, start, out.size() - start, any_session.account, deliveries});
}

/// After a crash a session's open change batch may or may not be in force, so an event is sent now only if both
/// outcomes agree on it. The first on which they differ is held, and so are all later ones, to keep their order.
/// Returns the matches to be sent now, which it has moved to the front.
ShardEncoder::Matches ShardEncoder::set_aside_held(const Matches of_an_event) {
  using Phase = FilterTable::Phase;
  std::size_t kept = 0;
  for (Matches rest = of_an_event; !rest.empty();) {
    const Matches of_a_session = first_run(rest, &Match::channel);
    rest = rest.subspan(of_a_session.size());
    const Match first = of_a_session.front();
    const std::size_t kept_before = kept;
    ids_before_.clear();
    for (const Match match : of_a_session) {
      if (match.phase != Phase::entering) ids_before_.push_back(match.id);
      if (match.phase != Phase::leaving) of_an_event[kept++] = match;
    }
    const Matches after = of_an_event.subspan(kept_before, kept - kept_before);
    if (!first.is_holding && !holding_.contains(first.channel)) {
      if (std::ranges::equal(after, ids_before_, {}, &Match::id)) continue;
      holding_.insert(first.channel);
    }
    hold(first.session, events_[first.event], after);
    kept = kept_before;
  }
  return of_an_event.first(kept);
}

void ShardEncoder::hold(Session* session, const flow::Event& event, Matches in_force) {
  Buffer& out = shard_->held_frames;
  const std::size_t start = out.size();
  std::uint64_t sessions = 0;
  if (!in_force.empty()) {
    wire::begin_frame(out, wire::ClientType::deliveries);
    wire::DeltaEncoder::write_alone(out, as_sent_to(*session, event.publication));
    out.commit_to(write_recipients(out.room(most_recipient_bytes(in_force.size())), in_force, sessions));
    wire::end_frame(out, start, wire::ClientType::deliveries);
  }
  shard_->held.push_back({session, start, out.size() - start, session->account, sessions});
}

void ShardEncoder::clear() {
  for (const std::uint32_t connection : connections_) ends_[connection] = 0;
  connections_.clear();
  clear_for_next_round(events_);
  if (sorted_.size() * sizeof(Match) > kMostBytesKeptBetweenRounds) clear_for_next_round(sorted_);
}

void Shard::clear() {
  frames.reset();
  sent.clear();
  held_frames.clear();
  held_frames.release_spare();
  clear_for_next_round(held);
  clear_for_next_round(overflowed);
}

}  // namespace weir
