#pragma once

// The requests of a publisher. answers.h has their outcomes.

#include "protocol/client/frames.h"

namespace weir::wire {

/// A client never has more events than this unanswered on a channel.
inline constexpr std::uint64_t kMaxUnansweredEvents = 1'000'000;
inline constexpr std::size_t kMaxEventsInAFrame = 65'536;
/// A client starts no Publish while this many bytes of the channel's events are unanswered. A broker can then keep all
/// that a slowed publisher sends, and go on reading the connection for its other channels.
inline constexpr std::size_t kPublishWindowBytes = 4 << 20;

struct Publish {
  static constexpr auto kType = ClientType::publish;
  static constexpr std::size_t kRequiredFields = 5;
  Channel channel = 0;
  std::uint64_t first = 0;  ///< The first event's request number. Frames leave no gaps and never overlap.
  std::uint64_t answered = 0;
  bool unused = false;
  Bytes events;  ///< Each a varint length and an encoded event (matching/filter/event.h). Keep it near 64 KiB or less.

  std::size_t count() const {
    std::size_t count = 0;
    for (Reader in(events); !in.empty(); ++count) in.sized_bytes();
    return count;
  }
};

}  // namespace weir::wire
