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
  file.header_ = file.skip_blank_lines(0);
  // In each of these cases, rows would pass for the header.
  if (file.header().empty()) return file.error_at(0, "there is no header line");
  for (Fields fields = file.header(); !fields.empty();) {
    const std::string_view name = fields.text();
    if (printable(name) != name)
      return file.error_at(file.header_, "expected UTF-8 text whose lines end in LF or CRLF");
    if (!name.empty() && name.find_first_not_of("-0123456789") == name.npos)
      return file.error_at(file.header_, "there is no header line");
  }
  return file;
}

std::size_t TableFile::next_line(std::size_t offset) const {
  return skip_blank_lines(std::min(text_.find('\n', std::max(offset, header_)), size() - 1) + 1);
}

std::size_t TableFile::skip_blank_lines(std::size_t offset) const {
  while (offset < size()) {
    const std::size_t end = std::min(text_.find('\n', offset), size());
    if (!is_blank_line(text_.substr(offset, end - offset))) return offset;
    offset = end + 1;
  }
  return size();
}

Error TableFile::error_at(std::size_t offset, std::string_view what) const {
  const auto line = 1 + std::ranges::count(text_.substr(0, offset), '\n');
  return {Code::invalid_request, fmt::format("{}:{}: {}", path_.string(), line, what)};
}

}  // namespace weir::bench
