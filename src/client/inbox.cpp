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
[[gnu::cold]] bool is_being_opened(const Link& link, wire::Channel number) {
  const auto found = link.channels.find(number);
  return found != link.channels.end() && found->second->listening();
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
  if (free_columns_.size() == columns_)
    dedup_table_.clear();
  else
    dedup_table_.clear_column(listener.column);
}

/// Some of a frame's events, decoded. It lives on the stack, which is in the CPU cache whichever client's turn it is.
struct Inbox::Batch {
  static constexpr std::size_t kMostEvents = 32;

  struct Event {
    const char *publisher, *shape, *values;  ///< The first two are null if they are the same as the previous event's.
    std::uint32_t shape_bytes, values_bytes, row, last_recipient;
    std::uint64_t number;
    DedupTable::Key key;
    wire::EventTime time;
  };
  struct Recipient {
    Listener* listener;
    wire::Channel channel;
    std::uint32_t column, first_id, ids;
  };

  // These carry over from one batch to the next.
  wire::DeltaDecoder decoder;
  std::uint32_t row = 0, shape_bytes = 0;
  Delivery delivery;
  Scratch<char, 1024> whole_event;

  std::uint32_t event_count = 0;
  Event events[kMostEvents];
  Scratch<Recipient, 256> recipients;
  Scratch<SubscriptionId, 512> ids;
};

bool Inbox::deliver(Link& link, Bytes body) {
  Batch batch;
  dedup_table_.widen(columns_);
  for (Reader in(body); !in.empty();) {
    const bool well_formed = read(link, in, batch);
    look_up(link, batch);
    if (!dispatch(link, batch) || !well_formed) return false;
  }
  return true;
}

/// The events' own bytes are not validated, because an EventView is safe on any bytes.
[[gnu::always_inline]] inline bool Inbox::read(const Link& link, Reader& frame, Batch& batch) const {
  Reader in = frame;  // The compiler can keep local copies in registers.
  wire::DeltaDecoder decoder = batch.decoder;
  std::uint32_t recipients = 0, ids = 0;
  for (batch.event_count = 0; batch.event_count < Batch::kMostEvents && !in.empty(); ++batch.event_count) {
    const std::uint16_t last_series = wire::series_of(decoder.number);
    if (!decoder.read_next(in)) return false;
    const bool has_new_row = decoder.has_new_publisher || wire::series_of(decoder.number) != last_series;
    Batch::Event& event = batch.events[batch.event_count];
    event.publisher = has_new_row ? decoder.publisher.data() : nullptr;
    event.shape = decoder.has_new_shape ? decoder.shape.data() : nullptr;
    event.shape_bytes = decoder.shape.size();
    event.values = decoder.values.data();
    event.values_bytes = decoder.values.size();
    event.number = decoder.number;
    if (event.publisher) {
      const wire::Source source(decoder.publisher);
      event.time = source.time();
      event.key = DedupTable::Key::of(source.name(), decoder.number);
      dedup_table_.prefetch_row(event.key);
    }

    while (const std::uint64_t number = in.varint()) {
      const auto channel = static_cast<wire::Channel>(number);
      const std::uint64_t count = in.varint();
      if (channel != number || count > in.rest().size()) return false;
      link.sessions.prefetch(channel);
      batch.recipients.make_room(recipients, 1)[recipients] = {nullptr, channel, 0, ids,
                                                               static_cast<std::uint32_t>(count)};
      ++recipients;
      SubscriptionId* const all = batch.ids.make_room(ids, count);
      for (const std::size_t end = ids + count; ids < end; ++ids) all[ids] = unzigzag(in.varint());
    }
    if (!in.ok()) return false;
    event.last_recipient = recipients;
  }
  frame = in;
  batch.decoder = decoder;
  return true;
}

[[gnu::always_inline]] inline void Inbox::look_up(Link& link, Batch& batch) {
  Batch::Recipient *const first = batch.recipients.data(), *recipient = first;
  for (Batch::Event& event : std::span(batch.events, batch.event_count)) {
    if (event.publisher) batch.row = dedup_table_.row_of(event.key, {event.publisher, event.key.size});
    event.row = batch.row;
    const std::uint64_t* const cells = dedup_table_.cells(event.row);
    for (; recipient < first + event.last_recipient; ++recipient) {
      const Routes::Route route = link.sessions.find(recipient->channel);
      recipient->listener = route.listener;
      recipient->column = route.column;
      if (!route.listener) continue;
      prefetch(route.listener);
      prefetch(&route.listener->listening);
      prefetch(cells + route.column);
    }
  }
}

/// Callbacks only queue work, so neither the table nor the link's sessions change meanwhile.
[[gnu::always_inline]] inline bool Inbox::dispatch(const Link& link, Batch& batch) {
  const Batch::Recipient *const first = batch.recipients.data(), *recipient = first;
  Delivery& delivery = batch.delivery;
  for (const Batch::Event& event : std::span(batch.events, batch.event_count)) {
    char* const whole = batch.whole_event.make_room(batch.shape_bytes, event.shape_bytes + event.values_bytes);
    if (event.shape) {
      batch.shape_bytes = event.shape_bytes;
      store_bytes(whole, {event.shape, event.shape_bytes});
    }
    delivery.event = Bytes(whole, store_bytes(whole + event.shape_bytes, {event.values, event.values_bytes}));
    delivery.number = event.number;
    if (event.publisher) {
      delivery.publisher = {event.publisher, event.key.size};
      delivery.time = Time(event.time * 1ns);
    }

    std::uint64_t* const highest = dedup_table_.cells(event.row);
    for (; recipient < first + event.last_recipient; ++recipient) {
      const Listener* const listener = recipient->listener;
      if (!listener && is_being_opened(link, recipient->channel)) return false;
      if (!listener || !listener->listening || event.number <= highest[recipient->column]) continue;
      highest[recipient->column] = event.number;
      delivery.subscriptions = {batch.ids.data() + recipient->first_id, recipient->ids};
      if (listener->on_event) listener->on_event(delivery);
    }
  }
  return true;
}

}  // namespace weir::client
