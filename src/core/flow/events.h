#pragma once

// The events of a Batch are one delta-encoded run (protocol/delta_encoding.h). Before each event is a varint that says
// how far its offset is beyond the previous event's.
//
// Events with optional attributes seldom have the shape of the one before, but often that of an earlier one. So a shape
// of three bytes, which no real one is, is a *reference*: it says how many bytes before its publication that shape
// begins. Runs can therefore still be joined without being decoded.

#include <optional>
#include <vector>

#include "base/prefetch.h"
#include "core/flow/messages.h"
#include "protocol/delta_encoding.h"
#include "protocol/source.h"

namespace weir::flow {

/// A view of one event of a stream. All the events of one log entry have the same offset.
struct Event {
  Offset offset;
  wire::Publication publication;
  wire::DictionaryIds dictionary_ids;
};

inline constexpr std::size_t kShapeReferenceBytes = 3;

/// The size that a shape's header gives.
inline std::size_t size_of_shape_at(const char* header) {
  return event_format::kHeaderBytes + (load<std::uint32_t>(header) >> event_format::kCountBits);
}

/// Reads the publications of one batch. The caller reads the offset before each.
struct EventDecoder : wire::DeltaDecoder {
  [[gnu::always_inline]] bool read_next(Reader& in) {
    const char* const here = in.rest().data();
    if (publisher.empty()) first = here;
    if (!DeltaDecoder::read_next(in)) return false;
    if (shape.size() != kShapeReferenceBytes) return true;
    const std::ptrdiff_t distance = load<std::uint32_t>(shape.data() - 1) >> 8;
    if (distance > here - first || distance < std::ptrdiff_t{event_format::kHeaderBytes}) return false;
    shape = {here - distance, size_of_shape_at(here - distance)};
    return std::ssize(shape) <= distance;
  }

  const char* first = nullptr;
};

/// Encodes the events of a batch. Add them in the order of their offsets, and call clear() before the next batch.
class EventWriter {
 public:
  void add(const Event& event) {
    add(event.offset, wire::SplitPublication::of(event.publication, event.dictionary_ids.shape_bytes),
        event.dictionary_ids);
  }
  void add(Offset offset, const wire::SplitPublication& event, const wire::DictionaryIds& ids) {
    char* to = bytes_.room(kMaxVarintBytes + event.size() + wire::SplitPublication::kMostExtraBytes);
    to = store_varint(to, offset - offset_);
    offset_ = offset;
    if (delta_encoder_.will_write_shape(ids) && (shape_places_ || count_ >= kEventsWorthReferences))
      bytes_.commit_to(write_with_new_shape(to, event, ids));
    else
      bytes_.commit_to(delta_encoder_.write(to, event, ids));
    ++count_;
  }
  /// Adds all of another writer's events, without decoding them.
  void append(const EventWriter& other) { append(other.view(), other.count_, 0, other.offset_); }
  /// Does the same for events that were written at offset zero, and gives them this offset.
  void append_at(Offset offset, Bytes events, std::uint32_t count) { append(events, count, offset, offset); }
  /// Does the same for a well-formed batch.
  void append(const Batch& batch);

  std::uint32_t count() const { return count_; }
  bool empty() const { return bytes_.empty(); }
  std::size_t size() const { return bytes_.size(); }
  std::size_t capacity() const { return bytes_.capacity(); }
  Bytes view() const { return bytes_.view(); }
  void clear() {
    bytes_.clear();
    delta_encoder_ = {};
    offset_ = 0;
    count_ = 0;
  }
  /// Like clear(), but also frees the memory.
  void release() {
    clear();
    bytes_.release();
    shape_places_.reset();
  }

 private:
  static constexpr std::uint32_t kEventsWorthReferences = 32;
  using ShapePlaces = std::array<std::uint32_t, 1024>;

  char* write_with_new_shape(char* to, wire::SplitPublication parts, const wire::DictionaryIds& ids);
  void append(Bytes events, std::uint32_t count, Offset base, Offset last);

  Buffer bytes_;
  wire::DeltaEncoder delta_encoder_;
  /// By the hash of a shape, where it may be in `bytes_`. That is checked before use, so this need not be cleared.
  std::unique_ptr<ShapePlaces> shape_places_;
  Offset offset_ = 0;
  std::uint32_t count_ = 0;
};

/// Counts the batch's events. Returns nothing unless all can be decoded, and none lies beyond its range. This must be
/// checked when the batch arrives, because events that are missing from it are lost once a cursor has moved past it.
std::optional<std::uint32_t> count_events(const Batch& batch);
/// Whether any of its events lies at or before `from`.
inline bool has_duplicates(const Batch& batch) {
  return !batch.events.empty() && Reader(batch.events).varint() <= batch.from;
}
inline bool is_well_formed(const Batch& batch) { return count_events(batch).has_value(); }

/// Where a batch can be divided, so that its first part is whole entries that were saved before some time.
struct Cut {
  std::uint32_t events_before;  ///< Duplicates are counted.
  Offset to;                    ///< Where the first part ends. It is the batch's `from` if that part is empty.
  wire::EventTime next_time;    ///< When the first entry of the rest was saved.
};
/// Cuts a well-formed batch before its first entry that was saved at or after that time, if it has one.
std::optional<Cut> cut_at(const Batch& batch, wire::EventTime time);

/// The decoded events of any number of batches. The list owns their bytes.
class EventList {
 public:
  /// Adds the batch's events, except duplicates, which are those at or before `from`. The batch must be well formed.
  /// Only `take` of its events are looked at, after the first `skip`.
  void add(const Batch& batch, std::size_t skip = 0, std::size_t take = UINT32_MAX);
  void clear() {
    bytes_.clear();
    items_.clear();
  }
  std::size_t size() const { return items_.size(); }
  std::size_t bytes() const { return bytes_.size(); }

  void prefetch(std::size_t index) const { weir::prefetch(&items_[index]); }

  /// The event's bytes are valid until the list changes.
  Event operator[](std::size_t index) const {
    const Item& item = items_[index];
    const char* const bytes = bytes_.view().data();
    return {item.offset,
            {{bytes + item.name, item.name_size}, item.number, {bytes + item.event, item.event_size}},
            item.dictionary_ids};
  }

  /// Returns a function that yields the events one by one.
  auto each() const {
    return [this, next = std::size_t{0}](Event& event) mutable {
      if (next >= items_.size()) return false;
      event = (*this)[next++];
      return true;
    };
  }

 private:
  /// `name` and `event` are byte offsets in `bytes_`.
  struct Item {
    Offset offset;
    std::uint64_t number;
    std::uint32_t name, name_size, event, event_size;
    wire::DictionaryIds dictionary_ids;
  };

  Buffer bytes_;
  std::vector<Item> items_;
  wire::Dictionary dictionary_;
};

}  // namespace weir::flow
