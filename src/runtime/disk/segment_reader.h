#pragma once

#include <atomic>
#include <map>
#include <optional>

#include "base/time.h"
#include "runtime/os/descriptor.h"
#include "runtime/os/worker.h"

namespace weir::disk {

/// Reads segment files through the kernel's page cache, which a worker thread fills ahead of the reads so that the
/// event loop does not wait for the disk. FileDisk owns it, and only the loop's thread calls it.
class SegmentReader {
 public:
  explicit SegmentReader(int folder) : folder_(folder) {}

  /// Returns nothing after an error, which it logs. Only the end of the file makes it return fewer bytes.
  std::optional<std::string> read(std::uint64_t segment, std::uint64_t byte_offset, std::size_t length);
  /// Returns whether these bytes were recently prefetched, and starts prefetching them if not. It also reads ahead.
  bool fetch(std::uint64_t segment, std::uint64_t byte_offset, std::size_t length);
  /// The number of the request that the thread is working on, or zero.
  std::uint64_t read_in_progress() const {
    const std::uint64_t fetched = fetched_;
    return fetched < requested_ ? fetched + 1 : 0;
  }
  /// Call it before the segment is removed, since an open file keeps its space.
  void forget(std::uint64_t segment);

 private:
  using Piece = std::pair<std::uint64_t, std::uint64_t>;  ///< A segment, and which part of it.
  struct Request {
    std::uint64_t number = 0;
    Instant made;
  };

  std::nullopt_t fail();
  bool fetch(Piece piece, Instant now);

  const int folder_;
  os::Descriptor file_;
  std::uint64_t segment_ = 0, file_bytes_ = 0;
  Instant next_complaint_;

  std::map<Piece, Request> requests_;
  Piece ahead_of_;  ///< The piece from which the last read-ahead started.
  std::uint64_t requested_ = 0;
  std::atomic<std::uint64_t> fetched_ = 0;
  std::optional<os::Worker> worker_;  ///< It is started on demand, since most brokers never need it.
};

}  // namespace weir::disk
