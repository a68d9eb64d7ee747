#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <optional>

#include "runtime/os/descriptor.h"
#include "weir/error.h"

namespace weir::os {

/// Whether there is certainly no such file. It is false if that cannot be found out, as after an I/O error.
bool is_absent(const std::filesystem::path& path);

/// A number that stays with the file or folder, also through a reboot, and that a copy of it does not share. It is zero
/// if that cannot be found out.
std::uint64_t identity_of(const std::filesystem::path& path);

Result<std::string> read_file(const std::filesystem::path& path);
/// Reads a file that an editor may have saved, as plain_text() in base/text.h.
Result<std::string> read_text_file(const std::filesystem::path& path);

/// Readers see the old contents or the new, never a part. Once it has returned, the new survive a power cut.
[[nodiscard]] std::optional<Error> replace_file(const std::filesystem::path& path, std::string_view contents,
                                                mode_t mode = 0644);

struct NewFile {
  std::string bytes;
  mode_t mode = 0644;
};
using NewFiles = std::map<std::filesystem::path, NewFile>;
/// Does the same for many files, in no particular order. They share most of the waiting for the disk.
[[nodiscard]] std::optional<Error> replace_files(const NewFiles& files);

/// Makes its parents too. Once it has returned, they all survive a power cut.
[[nodiscard]] std::optional<Error> make_folder(const std::filesystem::path& path);

/// A new name, or the loss of an old one, survives a power cut only once the folder that holds it has been flushed.
[[nodiscard]] std::optional<Error> flush_folder_of(const std::filesystem::path& path);

/// Flushes a folder and all that is in it. Unlike syncfs(), it does not wait for what other programs have written.
[[nodiscard]] std::optional<Error> flush_tree(const std::filesystem::path& folder);

/// Makes the folder if need be, and keeps other processes out while the descriptor is open.
/// The lock is on the folder itself, so it adds no file and needs no space.
Result<Descriptor> lock_folder(const std::filesystem::path& path);

}  // namespace weir::os
