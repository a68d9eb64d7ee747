#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <thread>

#include "ports/disk.h"
#include "server/segment_writer.h"

namespace weir::server {

/// The Disk as files in one folder, written by a thread of its own. Flushes that queue up share one fdatasync.
/// On a full disk everything waits, in order, until there is room.
class FileDisk final : public Disk {
 public:
  /// `flushed` is called on the writing thread.
  FileDisk(os::Descriptor folder, std::function<void(std::uint64_t token)> flushed);
  /// Finishes what was asked, unless the disk is full.
  ~FileDisk() override;

  std::vector<std::uint64_t> segments() override { return writer_.found_at_start(); }
  std::string read(std::uint64_t segment, std::uint64_t offset, std::size_t length) override;
  void append(std::uint64_t segment, Buffer bytes) override;
  void remove(std::uint64_t segment) override;
  void flush(std::uint64_t token) override;
  std::uint64_t free_bytes() const override { return free_bytes_; }

 private:
  struct Order {
    enum { append, remove, flush } kind;
    std::uint64_t number;  ///< A segment's, or a token.
    Buffer bytes;
  };

  void give(Order order);
  void work();
  bool carry_out(const std::vector<Order>& orders);
  bool append_when_there_is_room(const Order& order);

  SegmentWriter writer_;
  const std::function<void(std::uint64_t)> flushed_;
  std::atomic<std::uint64_t> free_bytes_;

  os::Descriptor reading_;
  std::uint64_t reading_segment_ = 0;

  std::mutex mutex_;
  std::condition_variable wake_;
  std::vector<Order> orders_;
  std::size_t queued_bytes_ = 0;
  bool urgent_ = false;
  std::atomic<bool> stopping_ = false;
  std::thread thread_;
};

}  // namespace weir::server
