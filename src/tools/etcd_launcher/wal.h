#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>

namespace weir::launcher {

/// How far the Raft log on a member's disk goes.
struct LogEnd {
  std::uint64_t member = 0;  ///< The ID of the member that wrote it, or zero if that cannot be read.
  std::uint64_t index = 0, term = 0;
  std::uint64_t commit = 0;
  /// By index, for the entries of the newest files. Members that have the same entry have the same fingerprint.
  std::map<std::uint64_t, std::uint64_t> fingerprints;
  std::uint64_t latest_term =
      0;  ///< The latest that the member has heard of, which may be later than its last entry's.

  /// Zero if it is not known.
  std::uint64_t fingerprint_at(std::uint64_t entry) const {
    const auto found = fingerprints.find(entry);
    return found == fingerprints.end() ? 0 : found->second;
  }
};

/// Reads the write-ahead log in an etcd data folder. Returns nothing if there is no log, or one without entries.
/// It stops at the first record that it cannot read, and leaves the checksums to etcd.
std::optional<LogEnd> read_log_end(const std::filesystem::path& data);

}  // namespace weir::launcher
