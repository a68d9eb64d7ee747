#pragma once

#include <cstdint>
#include <string>

#include "runtime/os/descriptor.h"

namespace weir::disk {

/// Fills a new file with zeros, a piece at a time, with blocking calls. A flush that overwrites those changes none of
/// the file system's records, and takes half as long as one into space that is merely allocated (journal/disk.md). The
/// SegmentWriter owns it. Failure costs only speed, so it just discards the file.
class BlankFile {
 public:
  static constexpr std::size_t kPieceBytes = 256 << 10;

  BlankFile(int folder, std::string name, std::uint64_t bytes)
      : folder_(folder), name_(std::move(name)), bytes_(bytes) {}
  BlankFile(const BlankFile&) = delete;
  ~BlankFile() { discard(); }

  /// Returns true if that completes the file, which is then the caller's. The next call begins another, over any file
  /// that has the name by then.
  [[nodiscard]] bool write_piece();
  bool has_begun() const { return bool(file_); }
  /// Deletes a file that is not complete.
  void discard();

 private:
  const int folder_;
  const std::string name_;
  const std::uint64_t bytes_;  ///< A whole number of blocks.
  os::Descriptor file_;
  std::uint64_t written_ = 0;
};

}  // namespace weir::disk
