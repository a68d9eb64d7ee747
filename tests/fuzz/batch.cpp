// The events of a batch, as a parent might send: if they pass the check, they can be read, written again and joined.

#include "core/flow/events.h"
#include "fuzz.h"

void weir::fuzz(Bytes input) {
  constexpr Offset kLastOffset = 1 << 30;
  constexpr std::size_t kCopies = 8;  // Enough for shapes to be replaced by references.
  const flow::Batch batch{.to = kLastOffset, .events = input};
  if (!is_well_formed(batch)) return;
  flow::EventList events, again;
  events.add(batch);
  flow::EventWriter written, joined;
  for (std::size_t index = 0; index < kCopies * events.size(); ++index) {
    flow::Event event = events[index % events.size()];
    event.offset = 0;
    written.add(event);
  }
  joined.append_at(kLastOffset, written.view(), written.count());
  const flow::Batch forwarded{.to = kLastOffset, .events = joined.view()};
  WEIR_CHECK(count_events(forwarded) == written.count());
  again.add(forwarded);
  for (std::size_t index = 0; index < again.size(); ++index) {
    const wire::Publication sent = events[index % events.size()].publication, read = again[index].publication;
    WEIR_CHECK(read.publisher == sent.publisher && read.number == sent.number && read.event == sent.event);
  }
}
