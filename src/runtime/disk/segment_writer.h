#pragma once

#include <deque>
#include <vector>

#include "base/time.h"
#include "runtime/disk/blank_file.h"
#include "runtime/disk/folder.h"
#include "runtime/disk/held_space.h"
#include "runtime/disk/recent_pages.h"
#include "runtime/disk/seal.h"
#include "runtime/os/descriptor.h"

namespace weir::disk {

/// Writes and removes the segment files of one folder, with blocking calls. FileDisk owns it and makes those calls on
/// its worker thread. Any error other than a full disk ends the process.
///
/// A flush is quickest when it changes none of the file system's own records (journal/disk.md), so a removed segment's
/// file is kept for a later segment to overwrite, and while there is none, a blank one is prepared. Failing that, a new
/// file is allocated ahead of its contents.
class SegmentWriter {
 public:
  /// The allocated part of the open segment, which AIO may write without going through this class. The file is opened
  /// with O_DSYNC, so such a write is durable once it completes.
  struct Space {
    int file = -1;
    std::uint64_t segment = 0, bytes = 0;

    bool covers(const Write& write) const { return write.segment == segment && write.end() <= bytes; }
  };

  /// Deletes spare files left by an earlier process, whose segment numbers may have run ahead of this one's.
  /// Throws DiskError if it cannot list the folder or open a segment.
  SegmentWriter(os::Descriptor folder, std::uint64_t segment_bytes, std::uint64_t reserve_bytes = 0,
                bool predates_seals = false);

  int folder() const { return *folder_; }
  const std::vector<std::uint64_t>& found_at_start() const { return found_; }
  /// As in Disk. It never changes, so any thread may ask.
  std::uint64_t copy_id() const { return copy_id_; }
  /// Each new segment does this too. It does nothing before the first write.
  void renew_seal();

  /// Returns false if the disk is full. The same call must then be made again before any other write.
  /// A busy broker's file is given all its space at once, unless room is short.
  [[nodiscard]] bool write(const Write& write, bool is_busy);
  /// The result is valid until the next write.
  Space ready_space() const { return is_direct_ ? Space{*file_, segment_, allocated_} : Space{}; }
  /// `outcome` is a count of bytes or a negated errno. If this returns false, the write must be made again.
  static bool is_complete(const Write& write, std::int64_t outcome);
  void remove(std::uint64_t segment, bool may_reuse = true);
  /// Writes another piece of a blank spare file, if there is none and room is ample.
  void prepare_spare();

  /// Keeps about so much of the free space from other processes, but leaves them half of the reserve. Call it again
  /// whenever more may be free.
  void hold_space(std::uint64_t bytes);
  /// Frees the ballast and the spare files.
  void free_spare_space();
  /// Deletes spare files that are old or take too much space, and restores the ballast. It should be called regularly.
  /// Returns the free bytes on the disk.
  std::uint64_t do_housekeeping(Instant now);
  /// It includes the space that is held.
  std::uint64_t free_bytes() const { return bytes_free_to_all() + held_.bytes(); }

 private:
  struct Spare {
    std::uint64_t segment;
    Instant since;
  };

  bool open_segment(std::uint64_t segment);
  void allocate(std::uint64_t bytes, bool is_busy);
  void use_held_space_for(std::uint64_t bytes);
  bool write_once(const Write& write);
  std::uint64_t bytes_free_to_all() const;
  /// What is left of `free` beside the reserve and the space that is to be held.
  std::uint64_t room_for_events(std::uint64_t free) const {
    return free - std::min(free, reserve_bytes_ + bytes_to_hold_);
  }
  bool has_room_for_blank(std::uint64_t free) const;
  void use_spare_as(const std::string& name);
  bool erase_contents(const std::string& name);
  void sync_folder();
  void delete_oldest_spare();

  os::Descriptor folder_;
  Seal seal_;
  std::uint64_t copy_id_ = 0;
  bool is_seal_due_ = false;  ///< The last attempt to renew it failed.
  const std::uint64_t segment_bytes_, reserve_bytes_;
  std::vector<std::uint64_t> found_;
  std::deque<Spare> spares_;
  BlankFile blank_;
  /// An unlinked file that reserves some space. A trimmed segment goes only once a snapshot has replaced it, so a disk
  /// that other files have filled can give it up only if a little more can still be written.
  os::Descriptor ballast_;
  HeldSpace held_;
  std::uint64_t bytes_to_hold_ = 0;

  os::Descriptor file_;
  std::uint64_t segment_ = 0, allocated_ = 0;
  std::uint64_t claimed_ = 0;  ///< The latest segment whose name was seen to be free. No other file is written to.
  bool is_direct_ = false, folder_dirty_ = false;
};

}  // namespace weir::disk
