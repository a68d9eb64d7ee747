#include "core/flow/events.h"

#include "base/check.h"

namespace weir::flow {
namespace {

/// Every name has a cell among the values. A run that has shapes without them could fill any memory from a few bytes.
bool is_out_of_proportion(const wire::Abridged& event) {
  constexpr std::size_t kMostShapeForAByte = kMaxAttributeNameBytes / event_format::kCellBytes + 2;
  return event.shape.size() > kMostShapeForAByte * (event.values.size() + 1);
}

}  // namespace

bool is_well_formed(const Batch& batch) {
  wire::Abridged read;
  Position room = batch.to;
  for (Reader in(batch.events); !in.empty();) {
    const Position step = in.varint();
    if (step > room || !read.read_next(in) || is_out_of_proportion(read)) return false;
    room -= step;
  }
  return batch.from <= batch.to;
}

void EventList::add(const Batch& batch) {
  wire::Abridged read;
  Position position = 0;
  std::uint32_t name = 0;
  for (Reader in(batch.events); !in.empty();) {
    position += in.varint();
    const bool is_readable = read.read_next(in);
    WEIR_CHECK(is_readable);
    if (read.has_new_shape) kinship_.note_shape(read.shape);
    if (read.has_new_publisher) {
      kinship_.note_publisher(read.publisher);
      name = bytes_.size();
      bytes_.append(read.publisher);
    }
    if (position <= batch.from) continue;
    // Field by field, where it will stay: a copy of what has only just been stored stalls the processor.
    Place& place = places_.emplace_back();
    place.position = position;
    place.number = read.number;
    place.name = name;
    place.name_size = read.publisher.size();
    place.event = bytes_.size();
    place.event_size = read.shape.size() + read.values.size();
    place.kin.publisher = kinship_.last().publisher;
    place.kin.shape = kinship_.last().shape;
    place.kin.shape_bytes = read.shape.size();
    bytes_.commit_to(store_bytes(store_bytes(bytes_.room(place.event_size), read.shape), read.values));
  }
}

}  // namespace weir::flow
