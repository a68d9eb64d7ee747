#include "core/flow/events.h"

#include <xxhash.h>

#include "base/check.h"
#include "base/prefetch.h"

namespace weir::flow {
namespace {

/// In a real event, every attribute name in the shape has a cell among the values. Without this check, a few bytes
/// could repeat a huge shape until the decoded events filled the memory.
bool is_out_of_proportion(const wire::DeltaDecoder& event) {
  constexpr std::size_t kMostShapeForAByte = kMaxAttributeNameBytes / event_format::kCellBytes + 2;
  return event.shape.size() > kMostShapeForAByte * (event.values.size() + 1);
}

}  // namespace

char* EventWriter::write_with_new_shape(char* to, wire::SplitPublication parts, const wire::DictionaryIds& ids) {
  if (!shape_places_) shape_places_ = std::make_unique<ShapePlaces>();
  const Bytes shape = parts.shape;
  std::uint32_t& place = (*shape_places_)[XXH3_64bits(shape.data(), shape.size()) % shape_places_->size()];
  const std::uint32_t distance = to - bytes_.data() - place;
  // append() rewrites the first offset, so nothing may refer to that.
  const bool is_there = !shape.empty() && place >= kMaxVarintBytes && place + shape.size() <= bytes_.size() &&
                        bytes_.view().substr(place, shape.size()) == shape;
  const bool gives_its_size =
      shape.size() >= event_format::kHeaderBytes && size_of_shape_at(shape.data()) == shape.size();
  if (is_there && gives_its_size && distance >> 8 * kShapeReferenceBytes == 0) {
    parts.shape = {reinterpret_cast<const char*>(&distance), kShapeReferenceBytes};
    return delta_encoder_.write(to, parts, ids);
  }
  char* const end = delta_encoder_.write(to, parts, ids);
  place = end - bytes_.data() - shape.size() - parts.values.size();
  return end;
}

void EventWriter::append(Bytes events, std::uint32_t count, Offset base, Offset last) {
  if (events.empty()) return;
  Reader in(events);
  bytes_.room(kMaxVarintBytes + events.size());
  bytes_.append_varint(base + in.varint() - offset_);
  bytes_.append(in.rest());
  offset_ = last;
  count_ += count;
  delta_encoder_ = {};
}

void EventWriter::append(const Batch& batch) {
  EventDecoder decoder;
  Offset last = 0;
  for (Reader in(batch.events); !in.empty(); decoder.read_next(in)) last += in.varint();
  append(batch.events, batch.count, 0, last);
}

std::optional<std::uint32_t> count_events(const Batch& batch) {
  EventDecoder decoder;
  Offset room = batch.to;
  std::uint32_t count = 0;
  // The bytes are often in another processor's cache, and each event's place is known only from the one before.
  constexpr std::size_t kBytesAhead = 2048, kLineBytes = 64;
  std::size_t prefetched = 0;
  for (Reader in(batch.events); !in.empty(); ++count) {
    const std::size_t ahead = std::min(batch.events.size() - in.rest().size() + kBytesAhead, batch.events.size());
    for (; prefetched < ahead; prefetched += kLineBytes) prefetch_line(batch.events.data() + prefetched);
    const Offset step = in.varint();
    if (step > room || !decoder.read_next(in) || is_out_of_proportion(decoder)) return std::nullopt;
    room -= step;
  }
  return batch.from <= batch.to ? std::optional(count) : std::nullopt;
}

std::optional<Cut> cut_at(const Batch& batch, wire::EventTime time) {
  EventDecoder decoder;
  Offset offset = 0;
  std::uint32_t count = 0;
  for (Reader in(batch.events); !in.empty(); ++count) {
    const Offset before = std::max(offset, batch.from);
    offset += in.varint();
    decoder.read_next(in);
    if (offset <= before) continue;
    if (const wire::EventTime saved = wire::Source(decoder.publisher).time(); saved >= time)
      return Cut{count, before, saved};
  }
  return std::nullopt;
}

void EventList::add(const Batch& batch, std::size_t skip, std::size_t take) {
  EventDecoder decoder;
  Offset offset = 0;
  std::uint32_t name = 0;
  Reader in(batch.events);
  for (std::size_t index = 0; index < skip + take && !in.empty(); ++index) {
    offset += in.varint();
    const bool is_readable = decoder.read_next(in);
    WEIR_CHECK(is_readable);
    if (index < skip) continue;
    if (decoder.has_new_shape || index == skip) dictionary_.note_shape(decoder.shape);
    if (decoder.has_new_publisher || index == skip) {
      dictionary_.note_publisher(decoder.publisher);
      name = bytes_.size();
      bytes_.append(decoder.publisher);
    }
    if (offset <= batch.from) continue;
    // The fields are stored in place. Building the item first and then copying it would stall store forwarding.
    Item& item = items_.emplace_back();
    item.offset = offset;
    item.number = decoder.number;
    item.name = name;
    item.name_size = decoder.publisher.size();
    item.event = bytes_.size();
    item.event_size = decoder.shape.size() + decoder.values.size();
    item.dictionary_ids.publisher = dictionary_.last().publisher;
    item.dictionary_ids.shape = dictionary_.last().shape;
    item.dictionary_ids.shape_bytes = decoder.shape.size();
    bytes_.commit_to(store_bytes(store_bytes(bytes_.room(item.event_size), decoder.shape), decoder.values));
  }
}

}  // namespace weir::flow
