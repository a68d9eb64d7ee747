#include "bench/generator/workload/table_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>

namespace weir::bench {

Result<TableFile> TableFile::open(const std::filesystem::path& path) {
  const int fd = ::open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (fd < 0) return Error{Code::io_error, fmt::format("{}: {}", path.string(), std::strerror(errno))};
  const std::size_t size = std::max<off_t>(0, ::lseek(fd, 0, SEEK_END));
  void* const memory = ::mmap(nullptr, size, PROT_READ, MAP_SHARED, fd, 0);
  ::close(fd);
  if (memory == MAP_FAILED) return Error{Code::io_error, fmt::format("{}: empty, or not a file", path.string())};
  TableFile file;
  file.path_ = path;
  file.mapping_ = {memory, [size](void* start) { ::munmap(start, size); }};
  file.text_ = {static_cast<const char*>(memory), size};
  return file;
}

Error TableFile::error_at(std::size_t offset, std::string_view what) const {
  const auto line = 1 + std::ranges::count(text_.substr(0, offset), '\n');
  return {Code::invalid_request, fmt::format("{}:{}: {}", path_.string(), line, what)};
}

}  // namespace weir::bench
