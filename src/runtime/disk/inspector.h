#pragma once

#include <atomic>

#include "ports/disk.h"
#include "runtime/os/descriptor.h"
#include "runtime/os/worker.h"

namespace weir::disk {

/// Reads past the page cache where it can, and so leaves nothing there that a direct write may be about to change.
Disk::Inspection read_from_device(const os::Descriptor& file, std::uint64_t byte_offset, std::size_t length);

/// Carries out the inspections of ports/disk.h on a thread of its own. It opens each file by name and reads past the
/// kernel's cache, so it sees what a restart after a power cut would see. FileDisk owns it, and only the loop's thread
/// calls it.
class Inspector {
 public:
  explicit Inspector(int folder) : folder_(folder) {}

  void inspect_bytes(std::uint64_t segment, std::uint64_t byte_offset, std::size_t length);
  void inspect_segments();
  std::optional<Disk::Inspection> take();

 private:
  void start(std::function<Disk::Inspection()> inspect);

  const int folder_;
  Disk::Inspection result_;  ///< It belongs to the worker until `has_ended_` is set.
  std::atomic<bool> has_ended_ = false;
  os::Worker worker_{"weir-scrub"};
};

}  // namespace weir::disk
