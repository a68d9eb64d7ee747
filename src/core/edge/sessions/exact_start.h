#pragma once

#include "core/edge/sessions/offset_vector.h"
#include "protocol/source.h"

namespace weir {

/// Where a session's replay began. Offsets name whole entries, and the first of those may also have earlier events,
/// which no process of the session is sent. Later entries are not judged by their times, since a clock may be wrong.
struct ExactStart {
  wire::EventTime time = 0;
  std::string publisher;  ///< Unless it is empty, the replay began at that one's event `number`.
  std::uint64_t number = 0;
  Offsets early_through;  ///< The last entry of each stream that may have earlier events.

  bool excludes(std::size_t stream, Offset offset, wire::Source source, std::uint64_t event_number) const {
    if (stream >= early_through.size() || offset > early_through[stream]) return false;
    return source.name() == publisher ? event_number < number : source.time() < time;
  }
  std::size_t bytes_held() const { return sizeof *this + publisher.size() + early_through.size() * sizeof(Offset); }
};

}  // namespace weir
