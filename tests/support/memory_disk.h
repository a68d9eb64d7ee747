#pragma once

#include <map>
#include <string>
#include <vector>

#include "ports/disk.h"

namespace weir {

/// A disk that keeps its segments in memory. A flush ends only when the test passes `asked` to the journal.
struct MemoryDisk : Disk {
  std::vector<std::uint64_t> segments() override {
    std::vector<std::uint64_t> numbers;
    for (const auto& [number, bytes] : files) numbers.push_back(number);
    return numbers;
  }
  std::string read(std::uint64_t segment, std::uint64_t byte_offset, std::size_t length) override {
    return files.at(segment).substr(byte_offset, length);
  }
  bool fetch(std::uint64_t, std::uint64_t, std::size_t) override { return true; }
  std::uint64_t read_in_progress() const override { return 0; }
  void append(std::uint64_t segment, Buffer bytes) override { files[segment] += bytes.view(); }
  void remove(std::uint64_t segment) override { files.erase(segment); }
  void flush(std::uint64_t token) override { asked = token; }
  std::uint64_t free_bytes() const override { return is_full ? 128 << 20 : ~0ull; }

  std::map<std::uint64_t, std::string> files;
  bool is_full = false;     ///< Only half of the default reserve is free.
  std::uint64_t asked = 0;  ///< The token of the latest flush.
};

}  // namespace weir
