#pragma once

#include <linux/aio_abi.h>

#include <optional>

#include "base/time.h"
#include "runtime/disk/recent_pages.h"

namespace weir::disk {

/// Has the kernel make one write at a time while the caller goes on (Linux AIO), so that no thread need be woken.
class AioWriter {
 public:
  /// `bell` is an eventfd, which is rung at the end of each write.
  explicit AioWriter(int event_fd);
  AioWriter(const AioWriter&) = delete;
  /// Waits for the write under way.
  ~AioWriter();

  /// Returns false if the write must be made in some other way. The file should be open for direct I/O.
  [[nodiscard]] bool start(int file, const Write& write);
  /// Once the write has ended: the bytes written, or minus the error's number.
  std::optional<std::int64_t> outcome();

 private:
  const int event_fd_;
  aio_context_t context_ = 0;
  bool was_slow_ = false;
  Instant disabled_until_;
};

}  // namespace weir::disk
