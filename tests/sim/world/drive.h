#pragma once

#include <deque>
#include <optional>
#include <set>

#include "ports/disk.h"
#include "tests/sim/world/world.h"

namespace weir::sim {

/// The last backup is `rolled_back` block for block, which leaves its seal intact, or `put_back` as copies of its
/// files.
enum class Damage { emptied, rolled_back, truncated, bits_flipped, segment_missing, put_back };

/// A broker's simulated disk. Its Machine owns it, so it outlives the broker's processes. It behaves as badly as
/// ports/disk.h allows.
class Drive : public Disk {
 public:
  /// The last two arguments are the broker's settings `disk_reserve_bytes` and `segment_bytes`.
  Drive(World& world, Duration flush_time, std::uint64_t reserve_bytes = 0, std::uint64_t segment_bytes = 1 << 30)
      : world_(world), flush_time_(flush_time), reserve_bytes_(reserve_bytes), segment_bytes_(segment_bytes) {}

  /// Attaches a process that is starting. `flushed` is called whenever one of its flushes ends.
  void mount(std::function<void(std::uint64_t token)> flushed);
  /// Detaches a process that has died, with some of its writes made. If power was lost, any write that was not flushed
  /// may be undone or torn.
  void unmount(bool power_lost);

  // ---- Faults ----

  void set_slow(Duration extra_flush_time) { extra_flush_time_ = extra_flush_time; }
  /// Every flush takes at least this much longer, and longer still for each KiB that it writes.
  void set_crawling(Duration for_each_flush, Duration for_each_kib = {}) {
    crawl_for_each_flush_ = for_each_flush;
    crawl_for_each_kib_ = for_each_kib;
  }
  /// Whether a flush that set_slow() or set_crawling() delayed has yet to end. It may outlast the fault itself.
  bool has_slowed_flush() const { return world_.now() < slowed_until_; }
  /// While writes hang no flush ends. Those that were held back end when the fault does.
  void hang_writes(bool hung);
  /// While reads hang fetch() never succeeds.
  void hang_reads(bool hung);
  /// While reads fail, each returns an error. Nothing on the disk is harmed.
  void fail_reads(bool failing) { reads_fail_ = failing; }
  /// Other files keep the free space down to this. A flush that needs more than is free waits until it fits.
  void set_free(std::uint64_t bytes) { free_bytes_ = bytes; }
  /// Other files take all the room, and half of the broker's reserve.
  void set_full(bool full) { set_free(full ? reserve_bytes_ / 2 : kPlenty); }
  /// From now on, what is free falls and rises with what is stored.
  void set_capacity(std::uint64_t bytes) { capacity_ = bytes; }
  void make_roomy() { capacity_.reset(); }
  /// Takes the copy that Damage::rolled_back and Damage::put_back restore.
  void back_up() { backup_ = {files_, copy_id_}; }
  /// Clones it block for block. No process may have the disk mounted.
  void restore_backup_of(const Drive& other);
  /// Rolls back, and keeps what that replaces as the next backup. No process may have the disk mounted.
  void swap_with_backup();
  /// Replaces the files by copies of themselves. No process may have the disk mounted.
  void copy_files();
  /// Damages the files. No process may have the disk mounted.
  void damage(Damage damage);
  /// These four may be used while a process has the disk mounted. What it goes on writing to a deleted file is lost.
  void flip_bit(std::uint64_t segment, std::uint64_t byte_offset);
  void erase(std::uint64_t segment, std::uint64_t byte_offset, std::size_t length);
  void overwrite(std::uint64_t segment, std::uint64_t byte_offset, Bytes bytes);
  void delete_file(std::uint64_t segment);

  /// What would survive a power cut, by segment.
  const std::map<std::uint64_t, std::string>& files() const { return files_; }

  std::uint64_t used_bytes() const;
  std::size_t segment_count() const;
  /// Whether a flush is waiting for free space.
  bool has_run_out() const { return has_run_out_; }
  /// How often read() was called while reads hung. Each call would have stopped a real broker's event loop.
  std::uint64_t blocking_reads() const { return blocking_reads_; }

  // ---- Disk ----

  std::vector<std::uint64_t> segments() override { return found_; }
  std::uint64_t copy_id() const override { return copy_id_; }
  std::optional<std::string> read(std::uint64_t segment, std::uint64_t byte_offset, std::size_t length) override;
  bool fetch(std::uint64_t segment, std::uint64_t byte_offset, std::size_t length) override;
  std::uint64_t read_in_progress() const override { return has_hung_read_ ? 1 : 0; }
  void inspect_bytes(std::uint64_t segment, std::uint64_t byte_offset, std::size_t length) override;
  void inspect_segments() override;
  std::optional<Inspection> take_inspection() override;
  void append(std::uint64_t segment, Buffer bytes) override;
  void remove(std::uint64_t segment) override;
  void flush(std::uint64_t token) override;
  std::uint64_t free_bytes() const override;
  void hold_space(std::uint64_t bytes) override { held_bytes_ = bytes; }
  std::uint64_t held_bytes() const { return held_bytes_; }

 private:
  static constexpr std::uint64_t kPlenty = std::uint64_t{1} << 40;

  using Files = std::map<std::uint64_t, std::string>;
  struct Backup {
    Files files;
    std::uint64_t copy_id = 0;
  };
  struct Write {
    std::uint64_t segment;
    bool removal;
    std::string bytes;
  };

  struct Flush {
    std::uint64_t token;
    std::uint64_t through;  ///< How many writes, since the drive was made, are on disk once it has ended.
  };

  void end_flush_after(Duration delay, Flush flush);
  void end_flush(Flush flush);
  bool has_room_for(Flush flush);
  void perform(const Write& write);
  bool is_being_removed(std::uint64_t segment) const;
  void tear(Write& write);

  World& world_;
  Duration flush_time_, extra_flush_time_{}, busy_until_{}, slowed_until_{};
  const std::uint64_t reserve_bytes_, segment_bytes_;
  Duration crawl_for_each_flush_{}, crawl_for_each_kib_{};
  bool writes_hang_ = false, reads_hang_ = false, has_hung_read_ = false, has_run_out_ = false;
  bool reads_fail_ = false;
  std::optional<Inspection> inspection_;
  std::set<std::uint64_t> deleted_;  ///< Since the disk was mounted.
  std::optional<Flush> hung_flush_;  ///< The latest flush that is being held back.
  std::uint64_t blocking_reads_ = 0;
  std::uint64_t free_bytes_ = kPlenty;
  std::optional<std::uint64_t> capacity_;
  Files files_;  ///< Only what would survive a power cut.
  std::uint64_t copy_id_ = 0;
  Backup backup_;
  std::deque<Write> unflushed_;
  std::uint64_t flushed_writes_ = 0, mounts_ = 0, lowest_appendable_ = 0, write_byte_offset_ = 0;
  std::vector<std::uint64_t> found_;
  std::string recycled_;  ///< The file of the last segment to be removed, which has been erased.
  std::function<void(std::uint64_t)> flushed_;
  std::uint64_t held_bytes_ = 0;
};

}  // namespace weir::sim
