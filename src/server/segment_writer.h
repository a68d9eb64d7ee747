#pragma once

#include <deque>
#include <vector>

#include "base/buffer.h"
#include "base/time.h"
#include "os/descriptor.h"

namespace weir::server {

std::string segment_file_name(std::uint64_t segment);

/// Writes segment files in one folder, and waits as long as that takes. Any error but a full disk ends the process.
///
/// A flush is quickest when it changes none of the file system's own records (journal/disk.md), so a removed segment's
/// file is kept for a later segment to overwrite, and a new file is allocated ahead of its contents.
class SegmentWriter {
 public:
  /// Deletes spare files left by an earlier process, whose segment numbers may have run ahead of this one's.
  explicit SegmentWriter(os::Descriptor folder);

  int folder() const { return *folder_; }
  const std::vector<std::uint64_t>& found_at_start() const { return found_; }

  /// Returns false if the disk is full. The same call must then be made again before any other append.
  [[nodiscard]] bool append(std::uint64_t segment, Bytes bytes);
  void remove(std::uint64_t segment);
  void sync();

  /// Gives up all space that holds no segment.
  void shed();
  /// Call it now and then. Returns the bytes that are free.
  std::uint64_t tend(Instant now);

 private:
  struct Spare {
    std::uint64_t segment;
    Instant since;
  };

  bool open_segment(std::uint64_t segment);
  void allocate(std::uint64_t bytes);
  void delete_oldest_spare();

  os::Descriptor folder_;
  std::vector<std::uint64_t> found_;
  std::deque<Spare> spares_;
  /// A nameless file that holds some space back. Removals wait behind appends, so a disk that has filled up can only
  /// be emptied if a little more can still be written.
  os::Descriptor ballast_;

  os::Descriptor file_;
  std::uint64_t segment_ = 0, length_ = 0, allocated_ = 0;
  bool file_dirty_ = false, folder_dirty_ = false;
};

}  // namespace weir::server
