// The program is linked with jemalloc, and this is how it is set up (journal/cpu.md has the measurements).
//
// A broker's tables are large and visited at random, so with small pages most visits also miss the TLB. But the first
// touch of a huge page can stop a virtual machine's thread for tens of milliseconds, and a burst is just when buffers
// grow.

#include "cli/allocator.h"

#include <jemalloc/jemalloc.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <thread>
#include <utility>

#include "base/time.h"
#include "os/process.h"

// The last lets a small request be cut from a large resident block, rather than from memory that is yet to be touched.
const char* malloc_conf = "thp:always,narenas:2,oversize_threshold:0,dirty_decay_ms:30000,lg_extent_max_active_fit:32";

// Null in a build with sanitizers, which bring their own allocator.
#pragma weak mallocx
#pragma weak dallocx
#pragma weak mallctl

namespace weir::cli {
namespace {

constexpr std::size_t kPageBytes = 4096, kBlockBytes = 4 << 20, kBlocks = 6;
constexpr int kFlags = MALLOCX_LG_ALIGN(12) | MALLOCX_TCACHE_NONE | MALLOCX_ARENA(0);
constexpr Duration kWhileBusy = 50ms, kWhileIdle = 1s;

/// The first arena is made before the setting is read, and would give back at once any 8 MiB that came free together.
void keep_large_blocks() {
  std::size_t threshold = ~std::size_t{0};
  mallctl("arena.0.oversize_threshold", nullptr, nullptr, &threshold, sizeof threshold);
}

bool is_resident(void* block) {
  std::array<unsigned char, kBlockBytes / kPageBytes> pages;
  return mincore(block, kBlockBytes, pages.data()) != 0 ||
         std::ranges::all_of(pages, [](auto page) { return page & 1; });
}

/// The allocator hands out what was freed lately before anything else, so touching and freeing is all it takes.
void top_up() {
  std::array<void*, kBlocks> blocks;
  for (void*& block : blocks) block = mallocx(kBlockBytes, kFlags);
  for (void*& block : blocks)
    if (block && is_resident(block)) dallocx(std::exchange(block, nullptr), kFlags);
  for (void* block : blocks)
    if (block) madvise(block, kBlockBytes, MADV_POPULATE_WRITE), dallocx(block, kFlags);
}

[[noreturn]] void work() {
  os::name_this_thread("weir-heap");
  for (Duration rest = kWhileIdle;;) {
    const std::clock_t before = std::clock();
    std::this_thread::sleep_for(rest);
    const bool is_busy = 30 * (std::clock() - before) * 1s > CLOCKS_PER_SEC * rest;
    if (is_busy) top_up();
    rest = is_busy ? kWhileBusy : std::min(2 * rest, kWhileIdle);
  }
}

}  // namespace

void keep_heap_warm() {
  if (!mallocx) return;
  keep_large_blocks();
  std::thread(work).detach();
}

}  // namespace weir::cli
