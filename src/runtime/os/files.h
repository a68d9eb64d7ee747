#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>

#include "runtime/os/descriptor.h"
#include "weir/error.h"

namespace weir::os {

/// Whether there is certainly no such file. It is false if that cannot be found out, as after an I/O error.
bool is_absent(const std::filesystem::path& path);

Result<std::string> read_file(const std::filesystem::path& path);
/// Reads a file that an editor may have saved, as plain_text() in base/text.h.
Result<std::string> read_text_file(const std::filesystem::path& path);

/// Readers see the old contents or the new, never a part.
[[nodiscard]] std::optional<Error> replace_file(const std::filesystem::path& path, std::string_view contents,
                                                mode_t mode = 0644);

[[nodiscard]] std::optional<Error> make_folder(const std::filesystem::path& path);

/// Makes the folder if need be, and keeps other processes out while the descriptor is open.
/// The lock is on the folder itself, so it adds no file and needs no space.
Result<Descriptor> lock_folder(const std::filesystem::path& path);

}  // namespace weir::os
