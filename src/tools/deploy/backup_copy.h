#pragma once

#include <atomic>

#include "base/time.h"
#include "tools/deploy/backup_cut.h"

namespace weir::deploy {

/// Copies one broker's part of a backup into a new folder, and verifies it. Each has a thread to itself.
class BackupCopy {
 public:
  struct Options {
    ClientOptions cluster;
    std::filesystem::path earlier, to;  ///< The folders of whole backups. The first may be empty.
    double bytes_per_second = 0;
  };

  /// It gives up once `is_in_vain` is set.
  BackupCopy(const Options& options, BrokersCut cut, const std::atomic<bool>& is_in_vain);

  [[nodiscard]] std::optional<Error> run();
  std::uint64_t bytes_fetched() const { return bytes_fetched_; }

 private:
  /// Returns whether the earlier backup had the file intact, and now shares it.
  bool link_unchanged(std::uint64_t segment, const Manifest& earlier);
  std::optional<Error> fetch_all();
  std::optional<Error> fetch(std::uint64_t segment, std::uint64_t bytes);
  boost::json::object request(std::string_view action) const;
  std::optional<Error> finish();

  const Options& options_;
  BrokersCut cut_;
  const std::atomic<bool>& is_in_vain_;
  const std::filesystem::path folder_, earlier_folder_;
  Loop loop_;
  std::optional<Client> client_;
  std::uint64_t bytes_fetched_ = 0;
  Instant next_read_;
};

}  // namespace weir::deploy
