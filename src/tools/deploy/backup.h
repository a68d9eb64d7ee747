#pragma once

// What `weir backup` does. The folder has either the earlier backup or the new one, and only ever a whole one.

#include <filesystem>

#include "weir/client.h"

namespace weir::deploy {

struct BackupOptions {
  ClientOptions cluster;
  std::filesystem::path folder;
  double bytes_per_second = 0;  ///< From each broker.
  std::function<void(const Error&)> on_retry;
};

struct BackupReport {
  std::size_t brokers = 0;
  std::uint64_t bytes = 0, bytes_fetched = 0;
};

Result<BackupReport> back_up(const BackupOptions& options);

}  // namespace weir::deploy
