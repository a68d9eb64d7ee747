#pragma once

#include <linux/aio_abi.h>

#include <optional>

#include "base/time.h"
#include "runtime/disk/recent_pages.h"

namespace weir::disk {

/// Makes one write at a time with Linux AIO, so that the caller continues and no other thread has to be woken. FileDisk
/// owns it. The memory of a write must stay unchanged until outcome() has reported it.
class AioWriter {
 public:
  /// `event_fd` is signalled when each write completes.
  explicit AioWriter(int event_fd);
  AioWriter(const AioWriter&) = delete;
  /// Waits for the write under way.
  ~AioWriter();

  /// Returns false if the write must be made in some other way. The file should be open for direct I/O.
  [[nodiscard]] bool start(int file, const Write& write);
  /// Returns the bytes written or a negated errno, or nothing while the write is in progress.
  std::optional<std::int64_t> outcome();

 private:
  const int event_fd_;
  aio_context_t context_ = 0;
  bool was_slow_ = false;
  Instant disabled_until_;
};

}  // namespace weir::disk
