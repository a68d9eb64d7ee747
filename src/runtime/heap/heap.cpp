// A broker's tables are large and visited at random, so with small pages most visits also miss the TLB. But the first
// touch of a huge page can stop a virtual machine's thread for tens of milliseconds, and a burst is just when buffers
// grow. So jemalloc only hands out addresses, oldest first, and a thread here decides which free ones are resident
// (journal/memory.md has the measurements).

#include "runtime/heap/heap.h"

#include <jemalloc/jemalloc.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <memory>
#include <thread>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/time.h"
#include "runtime/os/process.h"

const char* malloc_conf = "thp:always,narenas:2,oversize_threshold:0,dirty_decay_ms:30000";

// Null in a build with sanitizers, which bring their own allocator.
#pragma weak mallocx
#pragma weak dallocx
#pragma weak mallctl

namespace weir::heap {
namespace {

constexpr std::size_t kPageBytes = 4096, kHugePageBytes = 2 << 20;
constexpr std::size_t kPrefaultBlockBytes = 4 << 20, kPrefaultBlocks = 6;
constexpr std::size_t kSpareBlockBytes = 16 << 20, kSpareBlocksKept = 2;
constexpr int kFlags = MALLOCX_LG_ALIGN(12) | MALLOCX_TCACHE_NONE | MALLOCX_ARENA(0);
constexpr Duration kWhileBusy = 50ms, kWhileIdle = 1s, kBetweenGivingBack = 30s;

bool is_resident(void* block) {
  std::array<unsigned char, kPrefaultBlockBytes / kPageBytes> pages;
  return mincore(block, kPrefaultBlockBytes, pages.data()) != 0 ||
         std::ranges::all_of(pages, [](auto page) { return page & 1; });
}

/// jemalloc gives this thread the blocks that the main thread would get next, so it is enough to allocate them, fault
/// them in and free them.
void prefault() {
  std::array<void*, kPrefaultBlocks> blocks;
  for (void*& block : blocks) block = mallocx(kPrefaultBlockBytes, kFlags);
  for (void*& block : blocks)
    if (block && is_resident(block)) dallocx(std::exchange(block, nullptr), kFlags);
  for (void* block : blocks) {
    if (!block) continue;
    madvise(block, kPrefaultBlockBytes, MADV_POPULATE_WRITE);
    dallocx(block, kFlags);
  }
}

void drop_whole_huge_pages(void* block, std::size_t bytes) {
  if (std::align(kHugePageBytes, kHugePageBytes, block, bytes))
    madvise(block, bytes / kHugePageBytes * kHugePageBytes, MADV_DONTNEED);
}

[[noreturn]] void work() {
  os::name_this_thread("weir-heap");
  for (Duration pause = kWhileIdle, since_giving_back{};;) {
    const std::clock_t before = std::clock();
    std::this_thread::sleep_for(pause);
    since_giving_back += pause;
    if (since_giving_back >= kBetweenGivingBack) {
      give_back_spare();
      since_giving_back = {};
    }
    const bool is_busy = 30 * (std::clock() - before) * 1s > CLOCKS_PER_SEC * pause;
    if (is_busy) prefault();
    pause = is_busy ? kWhileBusy : std::min(2 * pause, kWhileIdle);
  }
}

}  // namespace

// By default jemalloc purges any range that has been free for a while, which splits its huge page, and it prefers more
// recently freed memory to that range. These hooks make it keep all free memory, unpurged, in one list.
void keep_what_is_freed() {
  if (!mallctl) return;
  static extent_hooks_t ours;
  extent_hooks_t* hooks = nullptr;
  std::size_t size = sizeof(void*);
  WEIR_CHECK(mallctl("arena.0.extent_hooks", &hooks, &size, nullptr, 0) == 0);
  ours = *hooks;
  hooks = &ours;
  ours.dalloc = nullptr;
  ours.decommit = nullptr;
  ours.purge_lazy = ours.purge_forced = nullptr;
  // This agrees to every merge, as jemalloc's own hook does. But when that one is called through a table like ours, on
  // a thread that has never allocated, it allocates the thread's cache under a lock that it holds, and deadlocks.
  ours.merge = [](extent_hooks_t*, void*, std::size_t, void*, std::size_t, bool, unsigned) { return false; };
  WEIR_CHECK(mallctl("arena.0.extent_hooks", nullptr, nullptr, &hooks, size) == 0);
  ssize_t at_once = 0;
  WEIR_CHECK(mallctl("arena.0.dirty_decay_ms", nullptr, nullptr, &at_once, sizeof at_once) == 0);
}

void give_back_spare() {
  const std::size_t allocated = os::allocated_bytes();
  if (!mallocx || os::resident_bytes() < allocated + allocated / 4 + kSpareBlocksKept * kSpareBlockBytes) return;
  // Allocate enough blocks to fill the heap to its peak size. Any beyond that take only address space.
  std::vector<void*> blocks((std::max(os::peak_resident_bytes(), allocated) - allocated) / kSpareBlockBytes);
  for (void*& block : blocks) block = mallocx(kSpareBlockBytes, kFlags);
  for (std::size_t i = 0; i < blocks.size() && blocks[i]; ++i) {
    if (i >= kSpareBlocksKept) drop_whole_huge_pages(blocks[i], kSpareBlockBytes);
    dallocx(blocks[i], kFlags);
  }
}

void start_prefaulting() {
  keep_what_is_freed();
  if (mallocx) std::thread(work).detach();
}

}  // namespace weir::heap
