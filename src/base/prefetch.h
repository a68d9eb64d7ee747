#pragma once

#include <cstddef>
#include <cstdint>

namespace weir {

/// Starts to load the cache lines that hold `bytes` from `address`, which need not be valid. It does not use
/// __builtin_prefetch, because GCC drops calls to a function that does nothing else. It is an object because
/// argument-dependent lookup would offer a function to Boost's calls of its own prefetch().
inline constexpr auto prefetch = [](const void* address, std::size_t bytes = 1) {
  constexpr std::uintptr_t kLineBytes = 64;
  if (__builtin_constant_p(bytes) && bytes == 1) {
    asm volatile("prefetcht0 (%0)" : : "r"(address));
    return;
  }
  const auto first = reinterpret_cast<std::uintptr_t>(address);
  for (std::uintptr_t line = first / kLineBytes * kLineBytes; line < first + bytes; line += kLineBytes)
    asm volatile("prefetcht0 (%0)" : : "r"(line));
};

/// The same for lines that are about to be written, and that another core may have.
inline void prefetch_to_write(const void* address, std::size_t bytes = 1) {
  constexpr std::uintptr_t kLineBytes = 64;
  if (__builtin_constant_p(bytes) && bytes == 1) {
    asm volatile("prefetchw (%0)" : : "r"(address));
    return;
  }
  const auto first = reinterpret_cast<std::uintptr_t>(address);
  for (std::uintptr_t line = first / kLineBytes * kLineBytes; line < first + bytes; line += kLineBytes)
    asm volatile("prefetchw (%0)" : : "r"(line));
}

/// Starts to load one line.
inline void prefetch_line(const void* address) { asm volatile("prefetcht0 (%0)" : : "r"(address)); }

}  // namespace weir
