#include "core/flow/events.h"

#include "base/check.h"

namespace weir::flow {
namespace {

/// Every name has a cell among the values. A run that has shapes without them could fill any memory from a few bytes.
bool is_out_of_proportion(const wire::DeltaDecoder& event) {
  constexpr std::size_t kMostShapeForAByte = kMaxAttributeNameBytes / event_format::kCellBytes + 2;
  return event.shape.size() > kMostShapeForAByte * (event.values.size() + 1);
}

}  // namespace

bool is_well_formed(const Batch& batch) {
  wire::DeltaDecoder read;
  Offset room = batch.to;
  for (Reader in(batch.events); !in.empty();) {
    const Offset step = in.varint();
    if (step > room || !read.read_next(in) || is_out_of_proportion(read)) return false;
    room -= step;
  }
  return batch.from <= batch.to;
}

void EventList::add(const Batch& batch) {
  wire::DeltaDecoder read;
  Offset offset = 0;
  std::uint32_t name = 0;
  for (Reader in(batch.events); !in.empty();) {
    offset += in.varint();
    const bool is_readable = read.read_next(in);
    WEIR_CHECK(is_readable);
    if (read.has_new_shape) dictionary_.note_shape(read.shape);
    if (read.has_new_publisher) {
      dictionary_.note_publisher(read.publisher);
      name = bytes_.size();
      bytes_.append(read.publisher);
    }
    if (offset <= batch.from) continue;
    // Field by field, where it will stay: a copy of what has only just been stored stalls the processor.
    Place& place = places_.emplace_back();
    place.offset = offset;
    place.number = read.number;
    place.name = name;
    place.name_size = read.publisher.size();
    place.event = bytes_.size();
    place.event_size = read.shape.size() + read.values.size();
    place.dictionary_ids.publisher = dictionary_.last().publisher;
    place.dictionary_ids.shape = dictionary_.last().shape;
    place.dictionary_ids.shape_bytes = read.shape.size();
    bytes_.commit_to(store_bytes(store_bytes(bytes_.room(place.event_size), read.shape), read.values));
  }
}

}  // namespace weir::flow
