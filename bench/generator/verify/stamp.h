#pragma once

#include "base/buffer.h"
#include "bench/generator/workload/random.h"
#include "bench/generator/workload/workload.h"

namespace weir::bench {

/// The first bytes of every payload, from which a subscriber on any machine can identify, time and verify the event.
struct Stamp {
  std::uint64_t due_us : 48;
  std::uint64_t publisher : 16;
  std::uint32_t sequence;  ///< From one, for each publisher.
  std::uint32_t checksum;

  Micros due() const { return static_cast<Micros>(due_us); }

  /// Covers the other fields, every attribute, and the payload's length.
  std::uint32_t checksum_with(Row event, std::size_t payload_bytes) const {
    std::uint64_t sum =
        (due() | std::uint64_t{publisher} << 48) * 0xbf58476d1ce4e5b9 + (payload_bytes << 32 | sequence);
    for (const Datum& value : event)
      sum = std::rotl(sum * 0x9e3779b97f4a7c15, 29) + value.bits + static_cast<std::uint64_t>(value.kind);
    return static_cast<std::uint32_t>(scramble(sum));
  }
};
static_assert(sizeof(Stamp) == 16);

inline constexpr std::size_t kMaxPublishers = 1 << 16;

}  // namespace weir::bench
