#include "route/events.h"

namespace weir::flow {

void EventList::add(const Batch& batch) {
  wire::Abridged read;
  Place place{};
  for (Reader in(batch.events); !in.empty();) {
    place.position += in.varint();
    if (!read.read_next(in)) return;
    if (read.has_new_shape) kinship_.note_shape(read.shape);
    if (read.has_new_publisher) {
      kinship_.note_publisher(read.publisher);
      place.name = bytes_.size();
      place.name_size = read.publisher.size();
      bytes_.append(read.publisher);
    }
    if (place.position <= batch.from) continue;
    place.number = read.number;
    place.event = bytes_.size();
    place.event_size = read.shape.size() + read.values.size();
    place.kin = kinship_.last();
    place.kin.shape_bytes = read.shape.size();
    bytes_.commit_to(store_bytes(store_bytes(bytes_.room(place.event_size), read.shape), read.values));
    places_.push_back(place);
  }
}

}  // namespace weir::flow
