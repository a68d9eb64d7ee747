#pragma once

#include <filesystem>
#include <map>
#include <optional>

#include "weir/error.h"

namespace weir::deploy {

/// What `weir backup` put into one broker's folder. It lies beside that folder, as BROKER.manifest.
struct Manifest {
  struct File {
    std::uint64_t bytes = 0;
    std::string version;  ///< See disk::PinnedSegments::Segment.
    std::string hash = {};
  };

  std::uint64_t backup = 0;  ///< The same for all brokers of one backup.
  std::map<std::uint64_t, File> segments;

  static constexpr std::string_view kExtension = ".manifest";
  static std::filesystem::path path_for(const std::filesystem::path& folder);
  static Result<Manifest> read(const std::filesystem::path& path);
  [[nodiscard]] std::optional<Error> write(const std::filesystem::path& path) const;

  /// Reads the folder's segments, and returns how they differ from these.
  [[nodiscard]] std::optional<Error> check(const std::filesystem::path& folder) const;
};

Result<std::string> hash_of_file(const std::filesystem::path& path);

}  // namespace weir::deploy
