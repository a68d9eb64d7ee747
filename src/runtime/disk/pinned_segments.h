#pragma once

#include <map>
#include <mutex>
#include <vector>

#include "base/time.h"
#include "runtime/os/descriptor.h"
#include "weir/error.h"

namespace weir::disk {

/// The segments that a backup has yet to copy. FileDisk owns it, and any thread may call it.
///
/// The journal removes them as usual. One that is still pinned then stays readable through an open file, and is not
/// reused. That takes room, which the broker takes back if it needs it, and the backup then fails.
class PinnedSegments {
 public:
  struct Segment {
    std::uint64_t number = 0, bytes = 0;
    std::string version;  ///< It differs whenever the contents may. It is empty while the segment is being written.
  };
  /// Of the segment that is being written. Both are zero if there is none.
  struct End {
    std::uint64_t segment = 0, bytes = 0;
  };
  /// A backup that reads nothing for so long has been abandoned.
  static constexpr Duration kIdleLimit = 2min;

  explicit PinnedSegments(int folder) : folder_(folder) {}

  /// Pins all that the folder has, in place of any earlier ones. Nothing may be written or removed meanwhile.
  Result<std::vector<Segment>> pin_all(End end);
  /// Returns exactly so many bytes, or fewer at the end of what was pinned. It waits for the device.
  Result<std::string> read(std::uint64_t segment, std::uint64_t byte_offset, std::size_t length);
  void unpin_below(std::uint64_t segment);
  void unpin_all() { unpin_below(UINT64_MAX); }

  /// Call it just before a segment is removed. If it returns true, the file must not be reused.
  bool keep_if_pinned(std::uint64_t segment);
  /// Closes the files that have been removed, if room is short or the backup has been abandoned.
  void do_housekeeping(Instant now, bool is_room_short);

 private:
  struct Pin {
    std::uint64_t bytes = 0;
    bool is_removed = false;
    os::Descriptor file = {};  ///< Only once it is removed, and until its room is needed.
  };

  os::Descriptor open(std::uint64_t segment) const;

  const int folder_;
  std::mutex mutex_;
  std::map<std::uint64_t, Pin> pins_;
  Instant used_at_;
};

}  // namespace weir::disk
