#pragma once

#include <cstdint>
#include <utility>

#include "base/check.h"

namespace weir {

/// Adds some bytes to a total, and subtracts them again when it is destroyed. The total must outlive it.
class MemoryReservation {
 public:
  MemoryReservation() = default;
  MemoryReservation(std::uint64_t& total, std::uint64_t bytes) : total_(&total), bytes_(bytes) { total += bytes; }
  MemoryReservation(MemoryReservation&& other) noexcept
      : total_(std::exchange(other.total_, nullptr)), bytes_(other.bytes_) {}
  MemoryReservation& operator=(MemoryReservation other) noexcept {
    std::swap(total_, other.total_);
    std::swap(bytes_, other.bytes_);
    return *this;
  }
  ~MemoryReservation() {
    if (!total_) return;
    WEIR_CHECK(*total_ >= bytes_);
    *total_ -= bytes_;
  }

 private:
  std::uint64_t* total_ = nullptr;
  std::uint64_t bytes_ = 0;
};

}  // namespace weir
