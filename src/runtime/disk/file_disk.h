#pragma once

#include "ports/disk.h"
#include "runtime/disk/kernel_writer.h"
#include "runtime/disk/segment_reader.h"
#include "runtime/disk/segment_writer.h"

namespace weir::disk {

/// The Disk as files in one folder. All that has been asked for is done as one round, and the next begins when it ends.
/// The usual round, a single write into space that is ready, is left to the kernel; the others go to a thread.
/// On a full disk everything waits, in order, until there is room.
class FileDisk final : public Disk {
 public:
  struct Options {
    int bell;  ///< An eventfd, rung when take_flushed() should be called.
    std::uint64_t segment_bytes;
    bool always_on_thread = false;
    std::size_t recent_bytes = 32 << 20;  ///< So much of what was last written is read from memory.
  };

  FileDisk(os::Descriptor folder, Options options);
  /// Finishes what was asked, unless the disk is full.
  ~FileDisk() override;

  std::vector<std::uint64_t> segments() override { return writer_.found_at_start(); }
  std::string read(std::uint64_t segment, std::uint64_t byte_offset, std::size_t length) override;
  bool fetch(std::uint64_t segment, std::uint64_t byte_offset, std::size_t length) override;
  std::uint64_t read_in_progress() const override { return reader_.read_in_progress(); }
  void append(std::uint64_t segment, Buffer bytes) override;
  void remove(std::uint64_t segment) override;
  void flush(std::uint64_t token) override;
  std::uint64_t free_bytes() const override { return free_bytes_; }

  /// The token of a flush that has ended since the last call. Never waits.
  std::optional<std::uint64_t> take_flushed();

 private:
  struct Round {
    std::vector<Write> writes;
    std::vector<std::uint64_t> removals;  ///< Made after the writes, and nobody waits for them.
    std::optional<std::uint64_t> token;
    bool is_busy = false;
  };
  enum class With { nobody, kernel, thread };

  void begin_round();
  void give_round_to_thread();
  bool has_round_ended();
  void give_removal(std::uint64_t segment);

  // On the thread:
  bool write_when_there_is_room(const Write& write);
  void tend();

  const int bell_;
  SegmentWriter writer_;
  SegmentReader reader_;
  RecentPages recent_;

  std::vector<std::pair<std::uint64_t, Buffer>> appends_;  ///< Of the next round.
  Round next_, round_;
  With with_ = With::nobody;
  SegmentWriter::Space ready_;  ///< The thread's to change while it has the round.
  Instant next_tending_;
  std::uint64_t bytes_since_tending_ = 0, bytes_before_tending_ = 0;

  std::atomic<bool> thread_is_done_ = false, stopping_ = false;
  bool gave_up_ = false;
  std::atomic<std::uint64_t> free_bytes_;
  std::optional<KernelWriter> kernel_;
  Worker worker_;
};

}  // namespace weir::disk
