#pragma once

#include <string>

#include "base/buffer.h"

namespace weir::wire {

/// Nanoseconds since 1970, by the clock of a stream's primary. Zero is unknown.
using EventTime = std::int64_t;

inline constexpr std::size_t kMaxKeyAttributes = 7;

/// A view of what a stream stores in the place of a publisher's name. Runs of events share it, so what the stream adds
/// there costs nothing for each event, and flows carry it without knowing. It is:
///
///     the name, which is printable
///     for each attribute of the event's key, one byte for its position among the event's attributes
///     eight bytes of EventTime
///     one byte, which is not printable: the number of those positions * 4, plus the Kind
///
/// A bare name is a source too. Version 0.1.0 stored those, and a client is sent them unless it asks for more.
class Source {
 public:
  enum class Kind : std::uint8_t {
    unkeyed,
    value,     ///< The event is now its key's last value.
    deletion,  ///< The key now has none.
    /// Nobody published this. It comes directly after a `value` or a `deletion`, has the same number, and holds the
    /// attributes of the key's previous value. Filters that accept it, but not the new value, have been left.
    /// A value that has expired comes so too, alone and with a number of its own.
    replaced,
  };

  explicit Source(Bytes bytes) : bytes_(bytes) {}

  /// Builds a source in `out`, and returns that.
  static Bytes write(std::string& out, Bytes name, EventTime time, Kind kind = Kind::unkeyed, Bytes positions = {}) {
    out.assign(name).append(positions).append(reinterpret_cast<const char*>(&time), sizeof time);
    return out += static_cast<char>(positions.size() * 4 + static_cast<std::uint8_t>(kind));
  }

  Bytes name() const { return has_trailer() ? Bytes(bytes_.data(), bytes_.size() - trailer_bytes()) : bytes_; }
  Kind kind() const { return has_trailer() ? static_cast<Kind>(last() % 4) : Kind::unkeyed; }
  EventTime time() const { return has_trailer() ? load<EventTime>(&bytes_.back() - sizeof(EventTime)) : 0; }
  Bytes key_positions() const { return has_trailer() ? bytes_.substr(name().size(), last() / 4) : Bytes(); }

 private:
  std::uint8_t last() const { return bytes_.back(); }
  std::size_t trailer_bytes() const { return last() / 4 + sizeof(EventTime) + 1; }
  bool has_trailer() const { return !bytes_.empty() && last() < ' ' && bytes_.size() > trailer_bytes(); }

  Bytes bytes_;
};

}  // namespace weir::wire
