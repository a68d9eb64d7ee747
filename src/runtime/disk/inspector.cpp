#include "runtime/disk/inspector.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "runtime/disk/folder.h"
#include "runtime/disk/recent_pages.h"
#include "runtime/os/descriptor.h"

namespace weir::disk {
namespace {

struct alignas(kBlockBytes) Block {
  char bytes[kBlockBytes];
};

}  // namespace

Disk::Inspection read_from_device(const os::Descriptor& file, std::uint64_t byte_offset, std::size_t length) {
  struct stat status {};
  if (fstat(*file, &status) != 0) return {.has_failed = true};
  const std::uint64_t end = std::min<std::uint64_t>(byte_offset + length, status.st_size);
  if (end <= byte_offset) return {};

  const std::uint64_t start = byte_offset / kBlockBytes * kBlockBytes;
  std::vector<Block> blocks((end - start + kBlockBytes - 1) / kBlockBytes);
  char* const bytes = reinterpret_cast<char*>(blocks.data());
  bool is_direct = fcntl(*file, F_SETFL, O_DIRECT) == 0;
  for (std::uint64_t filled = 0; start + filled < end;) {
    const ssize_t count = pread(*file, bytes + filled, blocks.size() * kBlockBytes - filled, start + filled);
    if (count > 0) {
      filled += count;
      continue;
    }
    // The device may have larger blocks than ours, and then only the cache can read for us.
    if (count == 0 || errno != EINVAL || !std::exchange(is_direct, false)) return {.has_failed = true};
    fcntl(*file, F_SETFL, 0);
  }
  return {.bytes = std::string(bytes + (byte_offset - start), end - byte_offset)};
}

void Inspector::inspect_bytes(std::uint64_t segment, std::uint64_t byte_offset, std::size_t length) {
  start([=, this]() -> Disk::Inspection {
    const os::Descriptor file(openat(folder_, segment_file_name(segment).c_str(), O_RDONLY | O_CLOEXEC));
    if (!file) return {.has_failed = errno != ENOENT};
    return read_from_device(file, byte_offset, length);
  });
}

void Inspector::inspect_segments() {
  start([this]() -> Disk::Inspection {
    const auto names = names_in(folder_);
    if (!names) return {.has_failed = true};
    return {.segments = segments_among(*names)};
  });
}

void Inspector::start(std::function<Disk::Inspection()> inspect) {
  worker_.post([this, inspect = std::move(inspect)] {
    result_ = inspect();
    has_ended_ = true;
  });
}

std::optional<Disk::Inspection> Inspector::take() {
  if (!has_ended_.exchange(false)) return std::nullopt;
  return std::move(result_);
}

}  // namespace weir::disk
