#include "base/warm_memory.h"

#include <array>
#include <atomic>
#include <cstdint>
#include <thread>

namespace weir {
namespace {

constinit std::array<std::atomic<void*>, 3> stock{};
constinit std::atomic<std::uint32_t> takings{0};

void* new_block() { return ::operator new(kWarmBlockBytes, kWarmBlockAlignment); }

void* touched(void* block) {
  constexpr std::size_t kPageBytes = 4096;
  auto* bytes = static_cast<volatile char*>(block);
  for (std::size_t at = 0; at < kWarmBlockBytes; at += kPageBytes) bytes[at] = 0;
  bytes[kWarmBlockBytes - 1] = 0;
  return block;
}

[[noreturn]] void keep_stocked() {
  for (;;) {
    const std::uint32_t seen = takings;
    for (std::atomic<void*>& place : stock)
      if (!place) place = touched(new_block());
    takings.wait(seen);
  }
}

}  // namespace

void* take_warm_block() {
  void* block = nullptr;
  for (std::atomic<void*>& place : stock)
    if (!block) block = place.exchange(nullptr);
  if (takings++ == 0) std::thread(keep_stocked).detach();
  takings.notify_one();
  return block ? block : new_block();
}

}  // namespace weir
