#pragma once

#include "base/buffer.h"

namespace weir::wire {

/// The high bits of an event's number are its *series*. Earlier releases began a later one if a publisher's record may
/// have been lost. The stream that has the earlier series may yet come back, so only numbers of one series show which
/// event is a repeat.
constexpr int kBitsWithinSeries = 48;
constexpr std::uint16_t series_of(std::uint64_t number) { return number >> kBitsWithinSeries; }

/// An event with its ID, as a stream's log stores it: one byte for the length of the publisher's name, the name, eight
/// bytes of number, and the encoded event. The views point into bytes that the caller owns.
struct Publication {
  Bytes publisher;
  std::uint64_t number = 0;
  Bytes event;

  std::size_t size() const { return 1 + publisher.size() + sizeof number + event.size(); }

  void write(Buffer& out) const {
    out.append_fixed(static_cast<std::uint8_t>(publisher.size()));
    out.append(publisher);
    out.append_fixed(number);
    out.append(event);
  }

  /// Malformed bytes yield an empty publisher.
  static Publication read(Bytes bytes) {
    Reader in(bytes);
    const Bytes publisher = in.bytes(in.fixed<std::uint8_t>());
    const auto number = in.fixed<std::uint64_t>();
    return in.ok() ? Publication{publisher, number, in.rest()} : Publication{};
  }
};

}  // namespace weir::wire
