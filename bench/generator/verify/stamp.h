#pragma once

#include "base/buffer.h"
#include "bench/generator/workload/workload.h"

namespace weir::bench {

/// The last bytes of every payload, from which a subscriber on any machine can identify, time and verify the event
/// without decoding it.
struct Stamp {
  std::uint64_t due_us : 48;
  std::uint64_t publisher : 16;
  std::uint32_t sequence;  ///< From one, for each publisher.
  std::uint32_t checksum;  ///< Of every other byte of the encoded event.

  Micros due() const { return static_cast<Micros>(due_us); }

  /// Overwrites the end of an encoded event, whose payload must be long enough.
  void write_to(std::span<char> event) const {
    store(event.last(sizeof(Stamp)).data(), *this);
    store(event.last(sizeof checksum).data(), checksum_of({event.data(), event.size()}));
  }

  /// Whether the event is just as write_to() left it.
  static bool is_intact(Bytes event) {
    return event.size() >= sizeof(Stamp) && of(event).checksum == checksum_of(event);
  }
  static Stamp of(Bytes event) { return load<Stamp>(event.data() + event.size() - sizeof(Stamp)); }

 private:
  static std::uint32_t checksum_of(Bytes event) {
    return static_cast<std::uint32_t>(XXH3_64bits(event.data(), event.size() - sizeof checksum));
  }
};
static_assert(sizeof(Stamp) == 16);

inline constexpr std::size_t kMaxPublishers = 1 << 16;

}  // namespace weir::bench
