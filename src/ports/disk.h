#pragma once

#include <string>
#include <vector>

#include "base/buffer.h"

namespace weir {

/// A broker's storage: numbered, append-only segment files. Appends, removals and flushes return at once and happen
/// in the order asked. A disk that fails to write stops the process, since what it holds is then unknown.
class Disk {
 public:
  virtual ~Disk() = default;

  /// The segments found at start, in rising order. They are never appended to again.
  virtual std::vector<std::uint64_t> segments() = 0;

  /// Up to `length` bytes, and fewer at the segment's end. Only for bytes found at start or since flushed.
  /// Anything may follow the last byte written (zeros, or a recycled file's old contents), and any byte may be damaged.
  virtual std::string read(std::uint64_t segment, std::uint64_t byte_offset, std::size_t length) = 0;

  /// Whether read() would now return these bytes without waiting for the device. If not, it soon will.
  virtual bool fetch(std::uint64_t segment, std::uint64_t byte_offset, std::size_t length) = 0;

  /// A number for the piece that fetch() has the device working on, which differs from one piece to the next. It is
  /// zero if there is none. Cheap to call.
  virtual std::uint64_t read_in_progress() const = 0;

  /// Creates the segment if it is new. Once a higher segment has been appended to, lower ones no longer are.
  virtual void append(std::uint64_t segment, Buffer bytes) = 0;

  virtual void remove(std::uint64_t segment) = 0;

  /// Asks that all appended so far survive a power cut. Tokens rise. The broker's on_flushed() is told when, and may be
  /// told of the latest of several only.
  virtual void flush(std::uint64_t token) = 0;

  /// A recent reading; cheap to call.
  virtual std::uint64_t free_bytes() const = 0;
};

}  // namespace weir
