#include "core/edge/delivery/shard.h"

#include "base/check.h"
#include "protocol/client_messages.h"
#include "protocol/source.h"

namespace weir {
namespace {

/// A new frame is begun after this many bytes, since a client handles nothing of a frame until all of it has come.
constexpr std::ptrdiff_t kLongFrameBytes = 32 << 10;
constexpr std::size_t kFrameHeadBytes = DeliveryList::kFrameHeadBytes;
/// Short pieces are copied with a fixed size, so this much may be written beyond the end.
constexpr std::size_t kCopiedBytes = 32;

/// What that many bytes of one frame may take once they are in several, each of which repeats a shape and has parts.
std::size_t with_framing(std::size_t bytes) {
  static_assert(kFrameHeadBytes + DeliveryList::kShortShapeBytes < kLongFrameBytes / 100);
  return bytes + bytes / 64 + kFrameHeadBytes + kCopiedBytes;
}

template <class T>
void prefetch_start(const WorkList<T>& list) {
  constexpr std::size_t kBytes = 1024;
  prefetch(list.begin(), std::min(list.size() * sizeof(T), kBytes));
}

wire::Channel channel_of(const DeliveryList& list, const DeliveryList::Item& item) {
  return item.inline_bytes() ? Reader(list.recipient_of(item)).varint() : list.unusual[item.word].session->channel;
}

}  // namespace

void ShardEncoder::measure_outputs() {
  for (const Slice& slice : slices_) {
    for (const auto& [address, most_bytes, slot] : slice.deliveries().by_shard[index_].totals) {
      if (slot >= output_of_.size()) output_of_.resize(2 * slot + 1);
      if (output_of_[slot] == 0) {
        const Route& route = addresses_.route_of(address);
        outputs_.push_back({.session = route.session, .slot = slot, .is_direct = route.is_direct});
        output_of_[slot] = outputs_.size();
        prefetch(route.session);
      }
      outputs_[output_of_[slot] - 1].most_bytes += most_bytes;
    }
  }
}

/// The largest share such that all connections fit if none gets more.
std::size_t ShardEncoder::share_of_each_connection(std::size_t most_bytes) const {
  std::vector<std::size_t> needs;
  needs.reserve(outputs_.size());
  for (const Output& output : outputs_) needs.push_back(output.most_bytes);
  std::ranges::sort(needs);
  for (std::size_t served = 0; served < needs.size(); most_bytes -= needs[served++])
    if (const std::size_t share = most_bytes / (needs.size() - served); needs[served] > share) return share;
  return SIZE_MAX;
}

/// Drops each connection's items from the first that is beyond its share, and reports the sessions that miss them.
void ShardEncoder::cut_short(std::size_t most_bytes) {
  const std::size_t share = share_of_each_connection(most_bytes);
  if (share == SIZE_MAX) return;
  for (Output& output : outputs_) output.most_bytes = 0;
  boost::unordered_flat_set<Recipient, KeyedHash> overflowed;
  std::size_t total = 0;
  for (const Slice& slice : slices_) {
    const DeliveryList& list = slice.deliveries();
    std::vector<Item>& kept = kept_.emplace_back();
    for (const Item& item : list.by_shard[index_].items) {
      Output& output = outputs_[output_of_[item.connection] - 1];
      const DeliveryList::Event& event = list.events[item.event];
      const bool is_new = std::exchange(output.last_event, &event) != &event;
      const bool is_held = !item.inline_bytes() && list.unusual[item.word].is_held;
      // What is held has a frame of its own. It may be a leave, after which the event is written again.
      if (is_held) output.last_event = nullptr;
      std::size_t bytes = list.recipient_of(item).size();
      if (is_new || is_held) {
        bytes += kFrameHeadBytes + list.publication_of(item).size() + wire::SplitPublication::kMostExtraBytes + 1;
        // While there is room, one event may go beyond the share. Otherwise one that is larger would never be written.
        output.is_cut_short |= output.most_bytes + (total > most_bytes ? bytes : 0) > share;
      }
      if (output.is_cut_short) {
        if (overflowed.insert({output.slot, channel_of(list, item)}).second)
          shard_->overflowed.emplace_back(output.session->connection, channel_of(list, item));
        continue;
      }
      output.most_bytes += bytes;
      total += bytes;
      kept.push_back(item);
    }
  }
  for (Output& output : outputs_) output.last_event = nullptr;
}

void ShardEncoder::place_outputs() {
  std::size_t total = 0;
  for (const Output& output : outputs_) total += with_framing(output.most_bytes);
  shard_->frames = std::make_shared<Buffer>();
  char* next = shard_->frames->room(total);
  shard_->frames->commit(total);
  for (Output& output : outputs_) {
    prefetch_to_write(next);
    WEIR_CHECK(output.is_direct == output.session->is_direct());  // Somebody has not updated its route.
    output.wants_sources = output.session->wants_sources;
    any_wants_sources_ |= output.wants_sources;
    output.start = output.frame = output.end = output.frame_is_full_at = next;
    next += with_framing(output.most_bytes);
  }
}

void ShardEncoder::withhold(Session& session, bool is_dropped) {
  const std::uint32_t slot = session.connection_slot;
  if (slot >= output_of_.size() || output_of_[slot] == 0) return;
  outputs_[output_of_[slot] - 1].withheld_channels |= std::uint64_t{1} << session.channel % 64;
  withheld_.try_emplace({slot, session.channel}, Withheld{&session, is_dropped});
}

void ShardEncoder::run(std::span<const Slice> slices, std::span<Shard> shards, std::size_t index,
                       std::size_t bytes_for_all) {
  std::size_t unshared_bytes = 0, all_items = 0, own_items = 0;
  for (const Slice& slice : slices) {
    unshared_bytes += slice.bytes();
    const DeliveryList& list = slice.deliveries();
    for (std::size_t shard = 0; shard < shards.size(); ++shard) all_items += list.by_shard[shard].items.size();
    own_items += list.by_shard[index].items.size();
    prefetch_start(list.by_shard[index].totals);
  }
  if (own_items == 0) return;
  slices_ = slices;
  shard_ = &shards[index];
  index_ = index;
  measure_outputs();
  // No shard knows what the others need. This gives them twice the bytes at most, and a lone connection all of them.
  if (unshared_bytes > bytes_for_all)
    cut_short(bytes_for_all * std::max(1.0 / shards.size(), double(own_items) / all_items));
  place_outputs();
  for (const Slice& slice : slices)
    for (Session* session : slice.costs().dropped) withhold(*session, /*is_dropped=*/true);
  for (std::size_t slice = 0; slice < slices.size(); ++slice) {
    if (slice + 1 < slices.size()) {
      const DeliveryList& next = slices[slice + 1].deliveries();
      prefetch_start(next.sources);
      prefetch_start(next.events);
      prefetch_start(next.by_shard[index].items);
    }
    const DeliveryList& list = slices[slice].deliveries();
    const WorkList<Item>& items = list.by_shard[index].items;
    number_publishers(list);
    write_items(list, kept_.empty() ? std::span(items.begin(), items.end()) : std::span(kept_[slice]));
  }

  for (const Output& output : outputs_) prefetch(output.session);
  for (Output& output : outputs_) {
    if (output.end == output.start) continue;
    end_frame(output);
    const std::size_t start = output.start - shard_->frames->data(), bytes = output.end - output.start;
    shard_->sent.push_back({output.session->connection, start, bytes, output.session->account, output.deliveries});
    shard_->bytes_sent += bytes;
  }
  clear();
}

void ShardEncoder::end_frame(Output& output) {
  if (output.end == output.frame) return;
  const std::size_t length = output.end - output.frame - wire::kLengthBytes;
  store(output.frame, static_cast<std::uint32_t>(length));
  if (length > wire::kMaxClientFrameBytes) [[unlikely]] {
    Buffer parts;
    parts.append({output.frame, output.end});
    wire::split_into_parts(parts, 0);
    output.end = store_bytes(output.frame, parts.view());
  }
  output.frame = output.end;
}

/// Numbers tell publishers apart exactly as their bytes would, so a name is repeated only if it must be.
void ShardEncoder::number_publishers(const DeliveryList& list) {
  constexpr std::size_t kAhead = 8;
  const auto number_of = [this](Bytes bytes) {
    return publishers_.try_emplace(bytes, publishers_.size() + 1).first->second;
  };
  publisher_numbers_.clear();
  for (std::size_t ahead = 0; const Bytes source : list.sources) {
    for (; ahead < std::min(publisher_numbers_.size() + kAhead, list.sources.size()); ++ahead)
      prefetch(list.sources[ahead].data(), list.sources[ahead].size());
    publisher_numbers_.push_back({number_of(wire::Source(source).name()), any_wants_sources_ ? number_of(source) : 0});
  }
}

/// Writes the event, unless the connection has it already. Returns the place for a recipient.
[[gnu::always_inline]] inline char* ShardEncoder::begin_recipient(Output& output, const DeliveryList& list,
                                                                  const DeliveryList::Event& event) const {
  ++output.deliveries;
  if (std::exchange(output.last_event, &event) == &event) return output.end - 1;
  if (output.end >= output.frame_is_full_at) [[unlikely]] {
    end_frame(output);
    output.frame_is_full_at = output.end + kLongFrameBytes;
    output.end[wire::kLengthBytes] = static_cast<char>(wire::ClientType::deliveries);
    output.end += kFrameHeadBytes;
    output.publisher = output.shape_bytes = 0;
  }
  const std::uint64_t last_number = std::exchange(output.number, event.number);
  const Bytes shape(event.shape, event.shape_bytes);
  const Bytes last_shape(std::exchange(output.shape, shape.data()), std::exchange(output.shape_bytes, shape.size()));
  const std::uint32_t publisher = publisher_numbers_[event.source][output.wants_sources];
  char *const start = output.end, *to = start + event.head_bytes;
  if (std::exchange(output.publisher, publisher) == publisher) {
    to = wire::store_delta_head(start, event.values_bytes, {}, event.number - last_number);
  } else if (event.head_bytes > 0 && !output.wants_sources) [[likely]] {
    std::memcpy(start, &event, kCopiedBytes);
  } else {
    const Bytes source = list.sources[event.source];
    to = wire::store_delta_head(start, event.values_bytes, output.wants_sources ? source : wire::Source(source).name(),
                                event.number);
  }
  if (shape.size() != last_shape.size() || (shape.data() != last_shape.data() && shape != last_shape))
    to = wire::add_delta_shape(start, to, shape);
  to = store_bytes(to, {event.values, event.values_bytes});
  prefetch_to_write(to + 64);
  prefetch_to_write(to + 128);
  return to;
}

void ShardEncoder::send(Output& output, const DeliveryList& list, const Item& item) const {
  char* const end = store_bytes(begin_recipient(output, list, list.events[item.event]), list.recipient_of(item));
  *end = 0;
  output.end = end + 1;
}

void ShardEncoder::write_items(const DeliveryList& list, std::span<const Item> items) {
  // Other processors have written the items, their events and those events' bytes. All three are read in order.
  constexpr std::size_t kItemsFetched = 64, kEventsTogether = 16;
  Output* const outputs = outputs_.data();
  const std::uint32_t* const output_of = output_of_.data();
  const DeliveryList::Event* const events = list.events.begin();
  std::size_t fetched = 0;
  for (const Item& item : items) {
    prefetch(&item + kItemsFetched);
    for (; fetched < item.event + kEventsTogether; fetched += kEventsTogether) {
      prefetch(events + fetched + kEventsTogether, kEventsTogether * sizeof *events);
      for (std::size_t at = fetched; at < std::min(fetched + kEventsTogether, list.events.size()); ++at) {
        prefetch(events[at].values);
        prefetch(events[at].values + events[at].values_bytes / 2);
        prefetch(events[at].values + events[at].values_bytes);
      }
    }
    Output& output = outputs[output_of[item.connection] - 1];
    // A recipient begins with the lowest bits of its channel.
    const std::uint64_t word = item.word, bytes = item.inline_bytes();
    if (bytes == 0 || (output.withheld_channels >> word % 64) % 2) [[unlikely]] {
      send_or_withhold(output, list, item);
      continue;
    }
    char* const to = begin_recipient(output, list, events[item.event]);
    store(to, word << 8 >> 8);  // The zero that ends the list is in it.
    output.end = to + bytes + 1;
  }
}

void ShardEncoder::send_or_withhold(Output& output, const DeliveryList& list, const Item& item) {
  const wire::SplitPublication event = list.publication_of(item);
  const Bytes recipient = list.recipient_of(item);
  const auto find_withheld = [&](wire::Channel channel) -> const Withheld* {
    if ((output.withheld_channels >> channel % 64) % 2 == 0) return nullptr;
    const auto found = withheld_.find({output.slot, channel});
    return found == withheld_.end() ? nullptr : &found->second;
  };
  if (item.inline_bytes() || !list.unusual[item.word].is_held) {
    if (const Withheld* withheld = find_withheld(Reader(recipient).varint()); !withheld)
      send(output, list, item);
    else if (!withheld->is_dropped)
      hold(*withheld->session, event, recipient);
    return;
  }
  Session& session = *list.unusual[item.word].session;
  // If it was holding already, the slices have marked all its items.
  if (!session.is_holding() && !session.is_diverted()) withhold(session, /*is_dropped=*/false);
  if (const Withheld* withheld = find_withheld(session.channel); withheld && withheld->is_dropped) return;
  if (session.is_diverted() && !session.batch_size() && !session.diversion()->conflates())
    divert(output, *session.diversion(), list, item);
  else
    hold(session, event, recipient);
}

void ShardEncoder::divert(Output& output, Diversion& diversion, const DeliveryList& list, const Item& item) {
  const Bytes recipient = list.recipient_of(item);
  if (recipient.empty()) return;
  leave_.clear();
  if (diversion.passes(list.publication_of(item), recipient, key_of_leave_, leave_)) return send(output, list, item);
  if (leave_.empty()) return;
  end_frame(output);
  // It has only some of the event's attributes and recipients, so it fits in the room that was measured for those.
  WEIR_CHECK(output.end + leave_.size() <= output.start + with_framing(output.most_bytes));
  output.frame = output.frame_is_full_at = output.end = store_bytes(output.end, leave_.view());
  output.last_event = nullptr;
  ++output.deliveries;
}

void ShardEncoder::hold(Session& session, const wire::SplitPublication& event, Bytes recipient) {
  Buffer& out = shard_->held_frames;
  const std::size_t start = out.size();
  if (!recipient.empty()) {
    wire::begin_frame(out, wire::ClientType::deliveries);
    wire::SplitPublication sent = event;
    if (!session.wants_sources) sent.publisher = wire::Source(event.publisher).name();
    out.commit_to(wire::store_delta(out.room(sent.size() + wire::SplitPublication::kMostExtraBytes), sent,
                                    /*has_new_publisher=*/true, !sent.shape.empty(), 0));
    out.append(recipient);
    out.append_varint(0);
    wire::end_frame(out, start, wire::ClientType::deliveries);
  }
  shard_->held.push_back({&session, start, out.size() - start, session.account, !recipient.empty()});
}

void ShardEncoder::clear() {
  for (const Output& output : outputs_) output_of_[output.slot] = 0;
  clear_for_next_round(outputs_);
  kept_.clear();
  any_wants_sources_ = false;
  constexpr std::size_t kFewPublishers = 1024;
  if (publishers_.size() > kFewPublishers) publishers_ = decltype(publishers_)();
  publishers_.clear();
  leave_.clear();
  leave_.release_spare();
  if (!withheld_.empty()) withheld_ = {};
}

void Shard::clear() {
  frames.reset();
  sent.clear();
  bytes_sent = 0;
  held_frames.clear();
  held_frames.release_spare();
  clear_for_next_round(held);
  clear_for_next_round(overflowed);
}

}  // namespace weir
