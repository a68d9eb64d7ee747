#pragma once

#include <mutex>
#include <set>

#include "ports/disk.h"
#include "runtime/disk/aio_writer.h"
#include "runtime/disk/inspector.h"
#include "runtime/disk/pinned_segments.h"
#include "runtime/disk/segment_reader.h"
#include "runtime/disk/segment_writer.h"

namespace weir::disk {

/// Implements Disk with one file for each segment, all in one folder. The broker process owns it, and only the event
/// loop's thread calls it.
///
/// Requests are gathered into a batch, and one batch is in progress at a time. The usual batch is a single write into
/// space that is already allocated, which goes to the kernel's AIO. Any other batch goes to a worker thread. While the
/// disk is full, writes wait in order, and removals go ahead of them.
class FileDisk final : public Disk {
 public:
  struct Options {
    int event_fd;  ///< An eventfd that is signalled when take_flushed() should be called.
    std::uint64_t segment_bytes;
    /// The setting `flush_on_thread`, which server/config.h explains (journal/disk.md).
    bool always_on_thread = false;
    std::size_t recent_bytes = 32 << 20;  ///< This much of the latest data is read from memory.
    std::uint64_t reserve_bytes = 0;      ///< The setting `disk_reserve_bytes`.
    bool predates_seals = false;          ///< As in Label. Segments without a seal are otherwise taken for copies.
  };

  FileDisk(os::Descriptor folder, Options options);
  /// Finishes all outstanding requests, unless the disk is full.
  ~FileDisk() override;

  std::vector<std::uint64_t> segments() override { return writer_.found_at_start(); }
  std::uint64_t copy_id() const override { return writer_.copy_id(); }
  std::optional<std::string> read(std::uint64_t segment, std::uint64_t byte_offset, std::size_t length) override;
  bool fetch(std::uint64_t segment, std::uint64_t byte_offset, std::size_t length) override;
  std::uint64_t read_in_progress() const override { return reader_.read_in_progress(); }
  void inspect_bytes(std::uint64_t segment, std::uint64_t byte_offset, std::size_t length) override {
    inspector_.inspect_bytes(segment, byte_offset, length);
  }
  void inspect_segments() override { inspector_.inspect_segments(); }
  std::optional<Inspection> take_inspection() override { return inspector_.take(); }
  void append(std::uint64_t segment, Buffer bytes) override;
  Buffer take_buffer() override { return std::exchange(spare_buffer_, {}); }
  void remove(std::uint64_t segment) override;
  void flush(std::uint64_t token) override;
  std::uint64_t free_bytes() const override { return free_bytes_; }
  void hold_space(std::uint64_t bytes) override { bytes_to_hold_.store(bytes, std::memory_order_relaxed); }
  std::string file_system() const override { return file_system_; }

  /// Returns the token of a flush that has completed since the last call. It never waits.
  std::optional<std::uint64_t> take_flushed();

  using OnPinned = std::function<void(Result<std::vector<PinnedSegments::Segment>>)>;
  /// Begins no write from now on, until resume() or the first take_flushed() after that time. Once the write in
  /// progress has ended it pins the segments, which are then as a power cut would leave them. `done` is called once, on
  /// any thread.
  void pause(Instant until, OnPinned done);
  /// Returns whether it was still paused, and so has written nothing since the segments were pinned.
  bool resume();
  PinnedSegments& pinned_segments() { return pinned_; }

 private:
  struct Batch {
    std::vector<Write> writes;
    std::vector<std::uint64_t> removals;  ///< They follow the writes, and the flush does not wait for them.
    std::optional<std::uint64_t> token;
    bool is_busy = false;
  };
  enum class Executor { none, aio, thread };

  void begin_batch();
  void post_batch_to_thread();
  void keep_ahead_of(std::uint64_t batch_bytes);
  bool has_batch_ended();
  void pin_if_still();
  void post_removal(std::uint64_t segment);

  // These run on the worker thread.
  void remove_now(std::uint64_t segment);
  bool write_when_there_is_room(const Write& write);
  void do_housekeeping();
  void free_pinned_room_if_short();

  const int event_fd_;
  const std::string file_system_;
  SegmentWriter writer_;
  SegmentReader reader_;
  Inspector inspector_{writer_.folder()};
  RecentPages recent_;
  PinnedSegments pinned_{writer_.folder()};
  /// With less free, the files that are kept for a backup could soon make the broker refuse events.
  const std::uint64_t least_room_for_pins_;

  std::vector<std::pair<std::uint64_t, Buffer>> appends_;  ///< They belong to the next batch.
  Buffer spare_buffer_;
  Batch next_, current_;
  Executor executor_ = Executor::none;
  PinnedSegments::End end_;  ///< Of the batches that have been begun.
  std::optional<Instant> paused_until_;
  OnPinned on_pinned_;
  SegmentWriter::Space ready_;  ///< The worker may change this while it has the batch.
  Instant next_housekeeping_;
  std::uint64_t bytes_this_interval_ = 0, bytes_last_interval_ = 0;
  std::uint64_t bytes_to_prepare_ = 0;

  std::atomic<bool> thread_is_done_ = false, stopping_ = false;
  bool gave_up_ = false;
  std::mutex removals_mutex_;
  std::set<std::uint64_t> removals_to_do_;  ///< All that were asked for and have not been done, wherever they wait.
  std::atomic<std::uint64_t> bytes_to_hold_ = 0, free_bytes_;
  std::optional<AioWriter> aio_;
  os::Worker worker_;
};

}  // namespace weir::disk
