#pragma once

#include <optional>
#include <stdexcept>
#include <string>
#include <vector>

#include "base/buffer.h"

namespace weir {

/// Thrown when a broker cannot go on without something that its disk fails to deliver. The error may pass, so nothing
/// is concluded from it. Whoever runs the Broker catches it, must not call that Broker again, and may start another.
class DiskError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// A broker's storage: numbered, append-only segment files. Appends, removals and flushes return at once and happen
/// in the order asked. A disk that fails to write stops the process, since what it holds is then unknown.
class Disk {
 public:
  virtual ~Disk() = default;

  /// The segments found at start, in rising order. They are never appended to again.
  virtual std::vector<std::uint64_t> segments() = 0;

  /// It is zero until the files are found to be copies, as after a restore, and is a new number each time that they
  /// are. Copies may be old, though nothing in them says so. A rollback of the device's blocks does not change it.
  virtual std::uint64_t copy_id() const = 0;

  /// Returns up to `length` bytes, and fewer at the segment's end. Use it only for bytes found at start or flushed
  /// since. Zeros may follow the last byte written, or old contents if an earlier release made the file, and any byte
  /// may be damaged. After an I/O error it returns nothing, which says nothing about what the segment holds.
  virtual std::optional<std::string> read(std::uint64_t segment, std::uint64_t byte_offset, std::size_t length) = 0;

  /// Returns whether read() would return these bytes without waiting for the device. If not, it starts to load them.
  virtual bool fetch(std::uint64_t segment, std::uint64_t byte_offset, std::size_t length) = 0;

  /// Identifies the read that the device is doing for fetch(), or is zero if there is none. Each read has a different
  /// number, so a caller can tell that one hangs. It is cheap to call.
  virtual std::uint64_t read_in_progress() const = 0;

  /// What the device itself holds, whatever any cache or open file says.
  struct Inspection {
    bool has_failed = false;
    std::string bytes;                    ///< Fewer than were asked for, if the segment is shorter or gone.
    std::vector<std::uint64_t> segments;  ///< In rising order.
  };
  /// These start an inspection in the background, of some bytes or of which segments exist. The one before it must have
  /// been taken.
  virtual void inspect_bytes(std::uint64_t segment, std::uint64_t byte_offset, std::size_t length) = 0;
  virtual void inspect_segments() = 0;
  /// Returns the inspection once it has ended.
  virtual std::optional<Inspection> take_inspection() = 0;

  /// Creates the segment if it is new. Once a higher segment has been appended to, lower ones no longer are.
  virtual void append(std::uint64_t segment, Buffer bytes) = 0;
  /// An empty buffer for a later append(). It may have the memory of an earlier one.
  virtual Buffer take_buffer() { return {}; }

  /// While appends are waiting for free space, a removal overtakes them. So whatever replaces the segment's contents
  /// must have been flushed already.
  virtual void remove(std::uint64_t segment) = 0;

  /// Makes everything that has been appended so far durable (fsync), and then calls the broker's on_flushed() with the
  /// token. Tokens must rise. If several flushes finish together, only the latest may be reported.
  virtual void flush(std::uint64_t token) = 0;

  /// Returns a recent measurement, so it is cheap to call.
  virtual std::uint64_t free_bytes() const = 0;

  /// Asks that so much of the free space be kept from other processes, as far as the disk can do that. It still counts
  /// in free_bytes(), and appends may use it. It is cheap to call.
  virtual void hold_space(std::uint64_t /*bytes*/) {}

  /// A name that is the same for all disks whose free space is one and the same. It is empty if that is not known.
  virtual std::string file_system() const { return {}; }
};

}  // namespace weir
