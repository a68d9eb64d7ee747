#include "runtime/disk/folder.h"

#include <dirent.h>
#include <fcntl.h>
#include <fmt/core.h>

#include <algorithm>
#include <memory>
#include <random>

#include "runtime/os/descriptor.h"
#include "runtime/os/process.h"

namespace weir::disk {

std::string segment_file_name(std::uint64_t segment) { return fmt::format("{:016x}.segment", segment); }

Result<std::vector<std::string>> names_in(int folder) {
  os::Descriptor opened(openat(folder, ".", O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  const std::unique_ptr<DIR, int (*)(DIR*)> listing(opened ? fdopendir(*opened) : nullptr, closedir);
  if (!listing) return os::last_error("cannot list the data folder");
  opened.release();
  for (std::vector<std::string> names;;) {
    errno = 0;  // Nothing else tells an error from the end.
    const dirent* entry = readdir(listing.get());
    if (!entry && errno != 0) return os::last_error("cannot list the data folder");
    if (!entry) return names;
    names.emplace_back(entry->d_name);
  }
}

std::vector<std::uint64_t> numbers_among(const std::vector<std::string>& names, std::string (*name_of)(std::uint64_t)) {
  std::vector<std::uint64_t> numbers;
  for (const std::string& name : names)
    if (const std::uint64_t number = std::strtoull(name.c_str(), nullptr, 16); name == name_of(number))
      numbers.push_back(number);
  std::ranges::sort(numbers);
  return numbers;
}

std::uint64_t random_id() {
  std::random_device random;
  return std::uniform_int_distribution<std::uint64_t>(1)(random);
}

std::optional<Error> create_empty_file(int folder, const std::string& name) {
  if (os::Descriptor(openat(folder, name.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600))) return std::nullopt;
  return os::last_error("cannot create " + name);
}

std::optional<Error> remove_file(int folder, const std::string& name) {
  if (unlinkat(folder, name.c_str(), 0) == 0 || errno == ENOENT) return std::nullopt;
  return os::last_error("cannot remove " + name);
}

std::optional<Error> flush_folder(int folder) {
  return fsync(folder) == 0 ? std::nullopt : std::optional(os::last_error("cannot flush the data folder"));
}

}  // namespace weir::disk
