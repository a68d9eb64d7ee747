#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <string>

namespace weir::launcher {

using KeyValues = std::map<std::string, std::string>;

/// Reads the latest values of the wanted keys from an etcd member's database file, on which no etcd may be running.
/// Returns nothing if the file cannot be read, or if its structure is damaged. etcd keeps no checksums of the values.
std::optional<KeyValues> read_database(const std::filesystem::path& file,
                                       const std::function<bool(std::string_view key)>& is_wanted);

/// The revision of the last change in such a file, or zero if none can be read.
std::uint64_t last_revision_in(const std::filesystem::path& file);

}  // namespace weir::launcher
