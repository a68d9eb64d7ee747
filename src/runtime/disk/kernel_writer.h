#pragma once

#include <linux/aio_abi.h>

#include <optional>

#include "base/time.h"
#include "runtime/disk/recent_pages.h"

namespace weir::disk {

/// Has the kernel make one write at a time while the caller goes on (Linux AIO), so that no thread need be woken.
class KernelWriter {
 public:
  /// `bell` is an eventfd, which is rung at the end of each write.
  explicit KernelWriter(int bell);
  KernelWriter(const KernelWriter&) = delete;
  /// Waits for the write under way.
  ~KernelWriter();

  /// Returns false if the write must be made in some other way. The file should be open for direct I/O.
  [[nodiscard]] bool start(int file, const Write& write);
  /// Once the write has ended: the bytes written, or minus the error's number.
  std::optional<std::int64_t> outcome();

 private:
  const int bell_;
  aio_context_t context_ = 0;
  bool was_slow_ = false;
  Instant shunned_until_;
};

}  // namespace weir::disk
