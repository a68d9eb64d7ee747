#pragma once

// Names, lists and makes the files of a data folder. docs/internals/disk.md says what they are for.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "weir/error.h"

namespace weir::disk {

std::string segment_file_name(std::uint64_t segment);
/// Lists the whole folder, or fails.
Result<std::vector<std::string>> names_in(int folder);
/// The numbers for which `name_of` gives one of those names, in rising order. It begins them in hexadecimal.
std::vector<std::uint64_t> numbers_among(const std::vector<std::string>& names, std::string (*name_of)(std::uint64_t));
inline std::vector<std::uint64_t> segments_among(const std::vector<std::string>& names) {
  return numbers_among(names, segment_file_name);
}

/// It is never zero.
std::uint64_t random_id();
[[nodiscard]] std::optional<Error> create_empty_file(int folder, const std::string& name);
/// It succeeds if there is no such file.
[[nodiscard]] std::optional<Error> remove_file(int folder, const std::string& name);
[[nodiscard]] std::optional<Error> flush_folder(int folder);

}  // namespace weir::disk
