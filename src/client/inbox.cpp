#include "client/inbox.h"

#include "client/channel.h"
#include "protocol/delta_encoding.h"
#include "protocol/source.h"

namespace weir::client {
namespace {

/// An array that is never initialised, and moves to the heap only if it has to.
template <class T, std::size_t kInPlace>
class Scratch {
 public:
  T* data() const { return data_; }
  T* make_room(std::size_t used, std::size_t more) {
    if (used + more > capacity_) grow(used, more);
    return data_;
  }

 private:
  [[gnu::noinline]] void grow(std::size_t used, std::size_t more) {
    capacity_ = 2 * used + more;
    auto larger = std::make_unique_for_overwrite<T[]>(capacity_);
    std::copy_n(data_, used, larger.get());
    heap_ = std::move(larger);
    data_ = heap_.get();
  }

  T* data_ = in_place_;
  std::size_t capacity_ = kInPlace;
  std::unique_ptr<T[]> heap_;
  T in_place_[kInPlace];
};

/// An event for a channel without a session normally means that the broker has not yet seen our Close. But an event
/// that comes before its channel's Opened breaks the protocol, and must not be silently dropped and then confirmed.
[[gnu::cold, gnu::noinline]] bool is_being_opened(const Link& link, wire::Channel number) {
  const auto found = link.channels.find(number);
  return found != link.channels.end() && found->second->listening();
}

/// Reads a varint without a branch on whether it has one byte or two, which could not be predicted.
std::uint64_t read_small_varint(Reader& in) {
  const unsigned pair = in.rest().size() >= 2 ? load<std::uint16_t>(in.rest().data()) : 0x8080;
  if ((pair & 0x8080) == 0x8080) [[unlikely]]
    return in.varint();
  const unsigned has_second = pair >> 7 & 1;
  in.bytes(1 + has_second);
  return (pair & 0x7f) | (pair >> 8 << 7) * has_second;
}

}  // namespace

Listener& Inbox::add(std::function<void(const Delivery&)> on_event) {
  if (free_columns_.empty()) return listeners_.emplace_back(Listener{std::move(on_event), columns_++});
  const std::uint32_t column = free_columns_.back();
  free_columns_.pop_back();
  listeners_[column] = {std::move(on_event), column};
  return listeners_[column];
}

void Inbox::remove(Listener& listener) {
  // The callback may own other sessions, so it is destroyed last.
  const auto on_event = std::exchange(listener.on_event, nullptr);
  free_columns_.push_back(listener.column);
  for (DedupTable* table : {&dedup_table_, &leaves_table_}) {
    if (free_columns_.size() == columns_)
      table->clear();
    else
      table->clear_column(listener.column);
  }
}

/// Some of a frame's events, decoded. It lives on the stack, which is in the CPU cache whichever client's turn it is.
struct Inbox::Batch {
  static constexpr std::size_t kMostEvents = 32;

  struct Event {
    const char *publisher, *shape, *values;
    std::uint32_t publisher_bytes, shape_bytes, values_bytes, last_recipient;
    std::uint64_t number;
  };
  struct Recipient {
    const Listener* listener;
    std::size_t cell;  ///< In the DedupTable.
    std::uint32_t first_id, ids;
  };

  /// An event that came with its shape is whole already. Another is copied, and lasts until the next call.
  Bytes join(const Event& event) {
    if (event.shape + event.shape_bytes == event.values) return {event.shape, event.values + event.values_bytes};
    const std::size_t kept = std::exchange(copied_shape, event.shape) == event.shape ? event.shape_bytes : 0;
    char* const whole = whole_event.make_room(kept, event.shape_bytes + event.values_bytes);
    if (kept == 0) store_bytes(whole, {event.shape, event.shape_bytes});
    return {whole, store_bytes(whole + event.shape_bytes, {event.values, event.values_bytes})};
  }

  std::size_t recipient_count() const { return event_count ? events[event_count - 1].last_recipient : 0; }

  // These carry over from one batch to the next.
  wire::DeltaDecoder decoder;
  std::size_t first_cell = 0;  ///< Of the publisher's row.
  Scratch<char, 1024> whole_event;
  const char* copied_shape = nullptr;  ///< The one with which `whole_event` begins.

  std::uint32_t event_count = 0;
  Event events[kMostEvents];
  Scratch<Recipient, 256> recipients;
  Scratch<SubscriptionId, 512> ids;
};

FrameOutcome Inbox::deliver(Link& link, Bytes body) {
  Batch batch;
  dedup_table_.widen(columns_);
  // A long frame will need most of both tables.
  dedup_table_.prefetch_rows(/*most_bytes=*/4 * body.size());
  link.sessions.prefetch(/*most_bytes=*/4 * body.size());
  for (Reader in(body); !in.empty();) {
    const bool well_formed = read(link, in, batch);
    if (!dispatch(batch)) return FrameOutcome::held;
    if (between_deliveries_) between_deliveries_();
    if (!well_formed) return FrameOutcome::malformed;
  }
  return FrameOutcome::handled;
}

/// The events' own bytes are not validated, because an EventView is safe on any bytes.
[[gnu::flatten]] bool Inbox::read(Link& link, Reader& frame, Batch& batch) {
  Reader in = frame;  // The compiler can keep local copies in registers.
  wire::DeltaDecoder decoder = batch.decoder;
  std::uint32_t recipients = 0, ids = 0;
  for (batch.event_count = 0; batch.event_count < Batch::kMostEvents && !in.empty();) {
    const std::uint16_t last_series = wire::series_of(decoder.number);
    if (!decoder.read_next(in)) return false;
    if (decoder.has_new_publisher || wire::series_of(decoder.number) != last_series)
      batch.first_cell = dedup_table_.first_cell_of(wire::Source(decoder.publisher).name(), decoder.number);

    while (const std::uint64_t number = in.varint()) {
      const auto channel = static_cast<wire::Channel>(number);
      const std::uint64_t count = in.varint();
      if (channel != number || count > in.rest().size()) return false;
      if (const Routes::Route route = link.sessions.find(channel); route.listener) [[likely]] {
        const std::size_t cell = batch.first_cell + route.column;
        batch.recipients.make_room(recipients, 1)[recipients] = {route.listener, cell, ids,
                                                                 static_cast<std::uint32_t>(count)};
        ++recipients;
      } else if (is_being_opened(link, channel)) {
        return false;
      }
      SubscriptionId* const all = batch.ids.make_room(ids, count);
      for (const std::size_t end = ids + count; ids < end; ++ids) all[ids] = unzigzag(read_small_varint(in));
    }
    if (!in.ok()) return false;
    Batch::Event& event = batch.events[batch.event_count++];
    event.publisher = decoder.publisher.data();
    event.publisher_bytes = decoder.publisher.size();
    event.shape = decoder.shape.data();
    event.shape_bytes = decoder.shape.size();
    event.values = decoder.values.data();
    event.values_bytes = decoder.values.size();
    event.number = decoder.number;
    event.last_recipient = recipients;
  }
  frame = in;
  batch.decoder = decoder;
  return true;
}

/// Callbacks only queue work, so neither the table nor the link's sessions change meanwhile.
[[gnu::flatten]] bool Inbox::dispatch(Batch& batch) {
  const Batch::Recipient *const first = batch.recipients.data(), *recipient = first;
  std::uint64_t* const highest = dedup_table_.cells();
  // A prefetch that misses the TLB holds up what follows it, so they are issued together, and their page walks overlap.
  for (const Batch::Recipient& each : std::span(first, batch.recipient_count())) {
    prefetch(each.listener);
    prefetch(highest + each.cell);
  }
  Delivery delivery;
  for (const Batch::Event& event : std::span(batch.events, batch.event_count)) {
    delivery.event = batch.join(event);
    delivery.number = event.number;
    const wire::Source source({event.publisher, event.publisher_bytes});
    delivery.publisher = source.name();
    delivery.time = Time(source.time() * 1ns);
    delivery.has_key = source.kind() != wire::Source::Kind::unkeyed;

    for (; recipient < first + event.last_recipient; ++recipient) {
      const Listener& listener = *recipient->listener;
      if (!listener.listening || event.number <= highest[recipient->cell]) {
        if (event.number == highest[recipient->cell]) note_repeat(listener, delivery, /*is_leave=*/false);
        continue;
      }
      if (is_holding_) [[unlikely]]
        return false;
      highest[recipient->cell] = event.number;
      delivery.subscriptions = {batch.ids.data() + recipient->first_id, recipient->ids};
      tell_observer(listener, delivery, /*is_leave=*/false);
      if (listener.on_event) listener.on_event(delivery);
    }
  }
  return true;
}

}  // namespace weir::client
