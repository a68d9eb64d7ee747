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
  std::uint64_t copy_id() const override { return 0; }
  std::optional<std::string> read(std::uint64_t segment, std::uint64_t byte_offset, std::size_t length) override {
    if (do_reads_fail || !files.contains(segment)) return std::nullopt;
    const std::string& file = files.at(segment);
    return file.substr(std::min<std::size_t>(byte_offset, file.size()), length);
  }
  void inspect_bytes(std::uint64_t segment, std::uint64_t byte_offset, std::size_t length) override {
    inspection = {.has_failed = do_reads_fail, .bytes = read(segment, byte_offset, length).value_or("")};
  }
  void inspect_segments() override { inspection = {.segments = segments()}; }
  std::optional<Inspection> take_inspection() override { return std::exchange(inspection, std::nullopt); }
  bool fetch(std::uint64_t, std::uint64_t, std::size_t) override { return true; }
  std::uint64_t read_in_progress() const override { return 0; }
  void append(std::uint64_t segment, Buffer bytes) override { files[segment] += bytes.view(); }
  void remove(std::uint64_t segment) override { files.erase(segment); }
  void flush(std::uint64_t token) override { asked = token; }
  std::uint64_t free_bytes() const override { return free.value_or(is_full ? 128 << 20 : ~0ull); }
  void hold_space(std::uint64_t bytes) override { held_bytes = bytes; }

  std::map<std::uint64_t, std::string> files;
  std::optional<Inspection> inspection;
  bool is_full = false;               ///< Only half of the default reserve is free.
  std::optional<std::uint64_t> free;  ///< If it is set, exactly so many bytes are.
  std::uint64_t held_bytes = 0;
  bool do_reads_fail = false;
  std::uint64_t asked = 0;  ///< The token of the latest flush.
};

}  // namespace weir
