#include "runtime/os/files.h"

#include <fcntl.h>
#include <sys/file.h>

#include "runtime/os/process.h"

#include "base/text.h"

namespace weir::os {

bool is_absent(const std::filesystem::path& path) {
  return access(path.c_str(), F_OK) != 0 && (errno == ENOENT || errno == ENOTDIR);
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
  const std::string draft = path.string() + ".new";
  const Descriptor file(open(draft.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, mode));
  if (!file) return last_error("cannot create " + draft);
  while (!contents.empty()) {
    const ssize_t count = write(*file, contents.data(), contents.size());
    if (count < 0) return last_error("cannot write " + draft);
    contents.remove_prefix(count);
  }
  if (rename(draft.c_str(), path.c_str()) != 0) return last_error("cannot replace " + path.string());
  return std::nullopt;
}

std::optional<Error> make_folder(const std::filesystem::path& path) {
  std::error_code failure;
  std::filesystem::create_directories(path, failure);
  if (failure) return Error{Code::io_error, "cannot make the folder " + path.string() + ": " + failure.message()};
  return std::nullopt;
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
