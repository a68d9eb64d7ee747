#include "core/edge/rounds/frame_encoder.h"

#include "protocol/source.h"

namespace weir {
namespace {

/// A new frame is begun after this many bytes, since a client handles nothing of a frame until all of it has come.
constexpr std::size_t kLongFrameBytes = 32 << 10;
/// An event's head is copied with this fixed size.
constexpr std::size_t kCopiedBytes = 32;
/// Room for all of a short delivery but the event's shape and values.
constexpr std::size_t kRoomBesideEvent = UINT8_MAX + 4 * kMaxVarintBytes + sizeof(DeliveryList::Item::word);
constexpr unsigned kChannelBits = 32;

std::size_t room_for(const DeliveryList::Event& event) {
  return std::size_t{event.shape_bytes} + event.values_bytes + kRoomBesideEvent;
}

/// Another processor may have written the events and their bytes. Both are read in order.
void prefetch_events(const DeliveryList& list, std::size_t first, std::size_t count) {
  prefetch(list.events.begin() + first + count, count * sizeof(DeliveryList::Event));
  for (std::size_t at = first; at < std::min(first + count, list.events.size()); ++at) {
    const DeliveryList::Event& event = list.events[at];
    prefetch(event.values);
    prefetch(event.values + event.values_bytes / 2);
    prefetch(event.values + event.values_bytes);
  }
}

/// Where sessions are told of leaves, most items are unusual. Each reads a chain of lines, a step at a time here.
void prefetch_diversions(const DeliveryList& list, std::span<const DeliveryList::Item> items) {
  constexpr std::size_t kStride = 6;
  const auto session_at = [&](std::size_t at) -> const Session* {
    return at < items.size() && items[at].inline_bytes() == 0 ? list.unusual[items[at].word].session : nullptr;
  };
  if (const Session* session = session_at(3 * kStride)) session->prefetch_head();
  if (const Session* session = session_at(2 * kStride); session && session->is_diverted())
    session->diversion()->prefetch();
  if (const Session* session = session_at(kStride); session && session->is_diverted()) {
    const wire::Source source(list.publication_of(items[kStride]).publisher);
    if (source.kind() == wire::Source::Kind::replaced)
      session->diversion()->prefetch_for_leave(list.recipient_of(items[kStride]));
  }
}

}  // namespace

void FrameEncoder::begin(std::span<Output> outputs, std::size_t share, std::size_t most_bytes) {
  outputs_ = outputs;
  share_ = share;
  most_bytes_ = most_bytes;
  bytes_ = 0;
  first_place_ = 1;
}

FrameEncoder::Output& FrameEncoder::open(std::uint32_t slot) {
  Output& output = outputs_[slot];
  if (std::exchange(output.is_open, true)) return output;
  open_.push_back(slot);
  output.wants_sources = addresses_.client_in(slot).connection->wants_sources;
  close_if_dropped(slot);
  return output;
}

void FrameEncoder::close_if_dropped(std::uint32_t slot) {
  if (std::ranges::count(dropped_tenants_, addresses_.client_in(slot).account) == 0) return;
  outputs_[slot].is_of_a_dropped_tenant = true;
  outputs_[slot].withheld_channels = ~0u;
}

void FrameEncoder::drop(const DeliveryList& list, const Dropped& dropped) {
  for (Session* session : dropped.sessions)
    if (list.share_of(session->connection_slot) == share_) withhold(*session, /*is_dropped=*/true);
  const std::size_t known = dropped_tenants_.size();
  for (const Account* tenant : dropped.tenants)
    if (std::ranges::count(dropped_tenants_, tenant) == 0) dropped_tenants_.push_back(tenant);
  if (dropped_tenants_.size() > known)
    for (const std::uint32_t slot : open_) close_if_dropped(slot);
}

void FrameEncoder::withhold(Session& session, bool is_dropped) {
  open(session.connection_slot).withheld_channels |= 1u << session.channel % kChannelBits;
  withheld_.try_emplace({session.connection_slot, session.channel}, Withheld{&session}).first->second.is_dropped |=
      is_dropped;
}

const FrameEncoder::Withheld* FrameEncoder::find_withheld(const Output& output, Recipient recipient) const {
  if ((output.withheld_channels >> recipient.channel % kChannelBits) % 2 == 0) return nullptr;
  const auto found = withheld_.find(recipient);
  return found == withheld_.end() ? nullptr : &found->second;
}

/// Writes the event, unless the connection has it already. Returns the place for a recipient.
[[gnu::always_inline]] inline char* FrameEncoder::begin_recipient(Output& output, const DeliveryList& list,
                                                                  const Event& event, std::uint32_t place) {
  ++output.deliveries;
  if (std::exchange(output.last_event, place) == place) return output.end - 1;
  const auto [source, publisher_hash] = list.sources[event.source];
  const std::uint64_t last_number = std::exchange(output.number, event.number);
  const Bytes shape(event.shape, event.shape_bytes);
  const Bytes last_shape(std::exchange(output.shape, shape.data()), std::exchange(output.shape_bytes, shape.size()));
  const Bytes last_source(std::exchange(output.source, source.data()),
                          std::exchange(output.source_bytes, source.size()));
  const auto as_sent = [&](Bytes whole) { return output.wants_sources ? whole : wire::Source(whole).name(); };
  char *const start = output.end, *to = start + event.head_bytes;
  if (std::exchange(output.publisher_hash, publisher_hash) == publisher_hash &&
      (source.data() == last_source.data() || same_bytes(as_sent(source), as_sent(last_source)))) {
    to = wire::store_delta_head(start, event.values_bytes, {}, event.number - last_number);
  } else if (event.head_bytes > 0 && !output.wants_sources) [[likely]] {
    std::memcpy(start, &event, kCopiedBytes);
  } else {
    to = wire::store_delta_head(start, event.values_bytes, as_sent(source), event.number);
  }
  if (shape.size() != last_shape.size() || (shape.data() != last_shape.data() && !same_bytes(shape, last_shape)))
    to = wire::add_delta_shape(start, to, shape);
  to = store_bytes(to, {event.values, event.values_bytes});
  prefetch_to_write(to + 64);
  prefetch_to_write(to + 128);
  return to;
}

void FrameEncoder::write(const DeliveryList& list, const Dropped& dropped) {
  constexpr std::size_t kItemsAhead = 64, kOutputsAhead = 8, kEventsTogether = 16;
  drop(list, dropped);
  Output* const outputs = outputs_.data();
  const Event* const events = list.events.begin();
  const std::span<const Item> items(list.items[share_]);
  std::size_t fetched = 0;
  for (const Item& item : items) {
    prefetch(&item + kItemsAhead);
    prefetch_to_write(outputs + std::min(&item + kOutputsAhead, &items.back())->connection, sizeof(Output));
    for (; fetched < item.event + kEventsTogether; fetched += kEventsTogether)
      prefetch_events(list, fetched, kEventsTogether);
    Output& output = outputs[item.connection];
    const Event& event = events[item.event];
    char* const start = output.end;
    // A recipient begins with the lowest bits of its channel.
    const std::uint64_t word = item.word, bytes = item.inline_bytes();
    if (bytes == 0 || (output.withheld_channels >> word % kChannelBits) % 2 ||
        output.limit - start < std::ptrdiff_t(room_for(event)) || bytes_ > most_bytes_) [[unlikely]] {
      if (bytes == 0) prefetch_diversions(list, {&item, &items.back() + 1});
      write_with_care(list, item);
      continue;
    }
    char* const to = begin_recipient(output, list, event, first_place_ + item.event);
    store(to, word << 8 >> 8);  // The zero that ends the list is in it.
    output.end = to + bytes + 1;
    bytes_ += to + bytes + 1 - start;
  }
  first_place_ += list.events.size();
}

/// Beyond its bytes, the encoder divides as many again between the connections. So those that have taken little go on.
bool FrameEncoder::may_write(Output& output, std::size_t bytes) const {
  if (bytes_ <= most_bytes_) return true;
  const std::size_t share = (2 * most_bytes_ - std::min(bytes_, 2 * most_bytes_)) / open_.size();
  output.is_cut_short |= output.end - output.frames.data() + output.held_bytes + bytes > share;
  return !output.is_cut_short;
}

void FrameEncoder::write_with_care(const DeliveryList& list, const Item& item) {
  Output& output = open(item.connection);
  if (output.is_of_a_dropped_tenant) return;
  const wire::SplitPublication event = list.publication_of(item);
  const Bytes recipient = list.recipient_of(item);
  const DeliveryList::Unusual* const unusual = item.inline_bytes() ? nullptr : &list.unusual[item.word];
  const wire::Channel channel = recipient.empty() ? unusual->session->channel : Reader(recipient).varint();
  const Withheld* const withheld = find_withheld(output, {item.connection, channel});
  if (withheld && withheld->is_dropped) return;
  // An event that has been begun is finished, however large, or a replay of it might never get through.
  const bool is_begun = output.last_event == first_place_ + item.event && !withheld && !(unusual && unusual->is_held);
  if (!is_begun && !may_write(output, event.size() + recipient.size())) {
    output.withheld_channels |= 1u << channel % kChannelBits;
    withheld_[{item.connection, channel}].is_dropped = true;
    result_.overflowed.emplace_back(addresses_.client_in(item.connection).connection, channel);
    return;
  }
  if (withheld) return hold(output, *withheld->session, event, recipient);
  if (!unusual || !unusual->is_held) return send(output, list, item);
  Session& session = *unusual->session;
  // If it was holding already, the slices have marked all its items.
  if (!session.is_holding() && !session.is_diverted()) withhold(session, /*is_dropped=*/false);
  if (session.is_diverted() && !session.batch_size() && !session.diversion()->conflates())
    divert(output, *session.diversion(), list, item);
  else
    hold(output, session, event, recipient);
}

void FrameEncoder::send(Output& output, const DeliveryList& list, const Item& item) {
  const Event& event = list.events[item.event];
  const Bytes recipient = list.recipient_of(item);
  const std::uint32_t place = first_place_ + item.event;
  Buffer& frames = output.frames;
  frames.commit_to(output.end);
  if (output.last_event != place && frames.size() - output.frame >= kLongFrameBytes) end_frame(output);
  const std::size_t before = frames.size();
  if (before == 0) frames.room(output.usual_bytes + output.usual_bytes / 4 + 2 * kRoomBesideEvent);
  if (before == output.frame) {
    wire::begin_frame(frames, wire::ClientType::deliveries);
    output.publisher_hash = output.shape_bytes = 0;
  }
  output.end = frames.room(room_for(event) + recipient.size());
  char* const end = store_bytes(begin_recipient(output, list, event, place), recipient);
  *end = 0;
  output.end = end + 1;
  output.limit = frames.data() + std::min(frames.capacity(), output.frame + kLongFrameBytes);
  bytes_ += output.end - frames.data() - before;
}

void FrameEncoder::end_frame(Output& output) {
  Buffer& frames = output.frames;
  frames.commit_to(output.end);
  if (frames.size() > output.frame) wire::end_frame(frames, output.frame, wire::ClientType::deliveries);
  output.frame = frames.size();
  output.end = output.limit = frames.data() + frames.size();
  output.last_event = 0;
}

void FrameEncoder::divert(Output& output, Diversion& diversion, const DeliveryList& list, const Item& item) {
  const Bytes recipient = list.recipient_of(item);
  if (recipient.empty()) return;
  leave_.clear();
  if (diversion.passes(list.publication_of(item), recipient, key_of_leave_, leave_)) return send(output, list, item);
  if (leave_.empty()) return;
  end_frame(output);
  output.frames.append(leave_.view());
  output.frame = output.frames.size();
  output.end = output.limit = output.frames.data() + output.frame;
  bytes_ += leave_.size();
  ++output.deliveries;
}

void FrameEncoder::hold(Output& output, Session& session, const wire::SplitPublication& event, Bytes recipient) {
  Buffer& out = result_.held_frames;
  const std::size_t start = out.size();
  if (!recipient.empty()) {
    wire::begin_frame(out, wire::ClientType::deliveries);
    wire::SplitPublication sent = event;
    if (!output.wants_sources) sent.publisher = wire::Source(event.publisher).name();
    out.commit_to(wire::store_delta(out.room(sent.size() + wire::SplitPublication::kMostExtraBytes), sent,
                                    /*has_new_publisher=*/true, !sent.shape.empty(), 0));
    out.append(recipient);
    out.append_varint(0);
    wire::end_frame(out, start, wire::ClientType::deliveries);
  }
  result_.held.push_back({&session, start, out.size() - start});
  output.held_bytes += out.size() - start;
  bytes_ += out.size() - start;
}

EncodedFrames FrameEncoder::finish() {
  result_.sent.reserve(open_.size());
  for (const std::uint32_t slot : open_) {
    Output& output = outputs_[slot];
    end_frame(output);
    const std::size_t bytes = output.frames.size();
    const auto [connection, account] = addresses_.client_in(slot);
    if (bytes > 0) result_.sent.push_back({connection, account, output.deliveries, std::move(output.frames)});
    output = {.usual_bytes = std::min(bytes, 2 * kLongFrameBytes)};
  }
  open_.clear();
  dropped_tenants_.clear();
  leave_.clear();
  leave_.release_spare();
  if (!withheld_.empty()) withheld_ = {};
  return std::exchange(result_, {});
}

}  // namespace weir
