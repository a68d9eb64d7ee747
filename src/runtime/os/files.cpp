#include "runtime/os/files.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <vector>

#include "runtime/os/file_status.h"
#include "runtime/os/process.h"

#include "base/text.h"

namespace weir::os {
namespace {

std::optional<Error> flush(const std::filesystem::path& path) {
  const Descriptor opened(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!opened || fsync(*opened) != 0) return last_error("cannot flush " + path.string());
  return std::nullopt;
}

std::string draft_of(const std::filesystem::path& path) { return path.string() + ".new"; }

/// It sets the disk to work, but does not wait for it.
std::optional<Error> write_draft(const std::string& draft, const NewFile& contents) {
  const Descriptor file(open(draft.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, contents.mode));
  if (!file) return last_error("cannot create " + draft);
  for (std::string_view rest = contents.bytes; !rest.empty();) {
    const ssize_t count = write(*file, rest.data(), rest.size());
    if (count < 0) return last_error("cannot write " + draft);
    rest.remove_prefix(count);
  }
  sync_file_range(*file, 0, 0, SYNC_FILE_RANGE_WRITE);
  return std::nullopt;
}

}  // namespace

bool is_absent(const std::filesystem::path& path) {
  return access(path.c_str(), F_OK) != 0 && (errno == ENOENT || errno == ENOTDIR);
}

std::uint64_t identity_of(const std::filesystem::path& path) {
  const Result<FileStatus> status = status_of(AT_FDCWD, path);
  return status ? status->identity() : 0;
}

Result<std::string> read_file(const std::filesystem::path& path) {
  const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return last_error("cannot open " + path.string());
  std::string contents;
  for (char piece[16384];;) {
    const ssize_t count = read(*file, piece, sizeof piece);
    if (count < 0) return last_error("cannot read " + path.string());
    if (count == 0) return contents;
    contents.append(piece, count);
  }
}

Result<std::string> read_text_file(const std::filesystem::path& path) {
  const auto contents = read_file(path);
  if (!contents) return contents.error();
  return plain_text(*contents);
}

std::optional<Error> replace_file(const std::filesystem::path& path, std::string_view contents, mode_t mode) {
  return replace_files({{path, {std::string(contents), mode}}});
}

std::optional<Error> replace_files(const NewFiles& files) {
  for (const auto& [path, file] : files)
    if (auto error = write_draft(draft_of(path), file)) return error;
  for (const auto& [path, file] : files)
    if (auto error = flush(draft_of(path))) return error;
  std::map<std::filesystem::path, std::filesystem::path> one_in_each_folder;
  for (const auto& [path, file] : files) {
    if (rename(draft_of(path).c_str(), path.c_str()) != 0) return last_error("cannot replace " + path.string());
    one_in_each_folder.emplace(path.parent_path(), path);
  }
  for (const auto& [folder, path] : one_in_each_folder)
    if (auto error = flush_folder_of(path)) return error;
  return std::nullopt;
}

std::optional<Error> make_folder(const std::filesystem::path& path) {
  std::vector<std::filesystem::path> made;
  for (auto folder = path; !folder.empty() && is_absent(folder); folder = folder.parent_path()) made.push_back(folder);
  std::error_code failure;
  std::filesystem::create_directories(path, failure);
  if (failure) return Error{Code::io_error, "cannot make the folder " + path.string() + ": " + failure.message()};
  for (const auto& folder : made)
    if (auto error = flush_folder_of(folder)) return error;
  return std::nullopt;
}

std::optional<Error> flush_folder_of(const std::filesystem::path& path) {
  const std::filesystem::path parent = path.has_parent_path() ? path.parent_path() : ".";
  const Descriptor folder(open(parent.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!folder || fsync(*folder) != 0) return last_error("cannot flush the folder " + parent.string());
  return std::nullopt;
}

std::optional<Error> flush_tree(const std::filesystem::path& folder) {
  std::error_code failure;
  for (std::filesystem::recursive_directory_iterator at(folder, failure), end; at != end; at.increment(failure))
    if (auto error = flush(at->path())) return error;
  if (failure) return Error{Code::io_error, "cannot list " + folder.string() + ": " + failure.message()};
  return flush(folder);
}

Result<Descriptor> lock_folder(const std::filesystem::path& path) {
  if (auto error = make_folder(path)) return *error;
  Descriptor folder(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!folder) return last_error("cannot open " + path.string());
  if (flock(*folder, LOCK_EX | LOCK_NB) == 0) return folder;
  if (errno != EWOULDBLOCK) return last_error("cannot lock " + path.string());
  return Error{Code::invalid_config, "another process is using the folder " + path.string()};
}

}  // namespace weir::os
