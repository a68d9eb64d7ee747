#pragma once

#include <deque>
#include <vector>

#include "base/time.h"
#include "runtime/disk/recent_pages.h"
#include "runtime/os/descriptor.h"

namespace weir::disk {

std::string segment_file_name(std::uint64_t segment);

/// Writes segment files in one folder, and waits as long as that takes. Any error but a full disk ends the process.
///
/// A flush is quickest when it changes none of the file system's own records (journal/disk.md), so a removed segment's
/// file is kept for a later segment to overwrite, and a new file is allocated ahead of its contents.
class SegmentWriter {
 public:
  /// Where anyone may write directly, with no more ado. Such a write survives a power cut once it has ended.
  struct Space {
    int file = -1;
    std::uint64_t segment = 0, bytes = 0;

    bool takes(const Write& write) const { return write.segment == segment && write.end() <= bytes; }
  };

  /// Deletes spare files left by an earlier process, whose segment numbers may have run ahead of this one's.
  SegmentWriter(os::Descriptor folder, std::uint64_t segment_bytes);

  int folder() const { return *folder_; }
  const std::vector<std::uint64_t>& found_at_start() const { return found_; }

  /// Returns false if the disk is full. The same call must then be made again before any other write.
  /// A busy broker's file is given all its space at once.
  [[nodiscard]] bool write(const Write& write, bool is_busy);
  /// Good until the next write.
  Space ready_space() const { return is_direct_ ? Space{*file_, segment_, allocated_} : Space{}; }
  /// Judges a write by its outcome, a count of bytes or minus an error's number. If not whole, it is to be made again.
  static bool was_whole(const Write& write, std::int64_t outcome);
  void remove(std::uint64_t segment);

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
  void allocate(std::uint64_t bytes, bool is_busy);
  void sync_folder();
  void delete_oldest_spare();
  std::uint64_t free_bytes() const;

  os::Descriptor folder_;
  const std::uint64_t segment_bytes_;
  std::vector<std::uint64_t> found_;
  std::deque<Spare> spares_;
  /// A nameless file that holds some space back. Removals wait behind appends, so a disk that has filled up can only
  /// be emptied if a little more can still be written.
  os::Descriptor ballast_;

  os::Descriptor file_;
  std::uint64_t segment_ = 0, allocated_ = 0;
  bool is_direct_ = false, folder_dirty_ = false;
};

}  // namespace weir::disk
