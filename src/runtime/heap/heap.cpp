// A broker's tables are large and visited at random, so with small pages most visits also miss the TLB. But the first
// touch of a huge page can stop a virtual machine's thread for tens of milliseconds, and a burst is just when buffers
// grow. So jemalloc only hands out addresses, oldest first, and a thread here decides which free ones are resident
// (journal/memory.md has the measurements).

#include "runtime/heap/heap.h"

#include <jemalloc/jemalloc.h>
#include <sys/mman.h>
#include <sys/prctl.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <ctime>
#include <memory>
#include <mutex>
#include <thread>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/time.h"
#include "runtime/os/memory.h"
#include "runtime/os/process.h"

// There is one arena, so that every thread gets the memory that has been faulted in.
const char* malloc_conf = "thp:always,narenas:1,oversize_threshold:0,dirty_decay_ms:30000";

// Null in a build with sanitizers, which bring their own allocator.
#pragma weak mallocx
#pragma weak dallocx
#pragma weak mallctl

namespace weir::heap {
namespace {

constexpr std::size_t kPageBytes = 4096, kHugePageBytes = 2 << 20;
constexpr std::size_t kPrefaultBlockBytes = 4 << 20, kPrefaultBlocks = 6, kMostPrefaultBlocks = 32;
constexpr std::size_t kSpareBlockBytes = 16 << 20, kSpareBlocksKept = 2;
constexpr int kFlags = MALLOCX_LG_ALIGN(12) | MALLOCX_TCACHE_NONE | MALLOCX_ARENA(0);
constexpr Duration kWhileBusy = 50ms, kWhileIdle = 1s, kBetweenGivingBack = 30s;

constexpr std::int64_t kNoLimit = std::int64_t{1} << 60;
std::atomic<std::int64_t> most_spare = kNoLimit;
/// How much more may be freed and stay resident. Each free lowers it, and each measurement sets it afresh.
std::atomic<std::int64_t> room_for_spare = kNoLimit;
/// Held while prefault() or give_back_spare() has allocated free memory, which would pass for memory in use.
std::mutex borrowing;
/// What this thread allocates and frees is free memory that it has only borrowed.
thread_local bool is_borrowing = false;
/// It may not add to the heap's address space, which counts towards `ulimit -v` and `-d` and is never given back.
thread_local bool may_not_grow = false;
extent_alloc_t* grow = nullptr;  ///< jemalloc's own way to add to it.

/// Returns whether there is room for more spare memory.
bool measure_spare() {
  if (most_spare == kNoLimit) return true;
  const std::int64_t room = most_spare + std::int64_t(os::allocated_bytes()) - std::int64_t(os::resident_bytes());
  room_for_spare = room;
  // Otherwise the kernel would make huge pages again around the gaps, and so fill them.
  const bool has_room = room > std::int64_t{kPrefaultBlocks * kPrefaultBlockBytes};
  static std::atomic<bool> had_room = true;
  if (had_room.exchange(has_room) != has_room) prctl(PR_SET_THP_DISABLE, has_room ? 0UL : 1UL, 0UL, 0UL, 0UL);
  return has_room;
}

/// jemalloc calls this for each range of pages that becomes free. It is always told that the range was not purged.
bool on_freed(extent_hooks_t*, void* start, std::size_t, std::size_t offset, std::size_t length, unsigned) {
  if (!is_borrowing && (room_for_spare -= std::int64_t(length)) < 0)
    madvise(static_cast<char*>(start) + offset, length, MADV_DONTNEED);
  return true;
}

bool is_resident(void* block) {
  std::array<unsigned char, kPrefaultBlockBytes / kPageBytes> pages;
  return mincore(block, kPrefaultBlockBytes, pages.data()) != 0 ||
         std::ranges::all_of(pages, [](auto page) { return page & 1; });
}

/// jemalloc gives this thread the blocks that the others would get next, so it is enough to allocate them, fault
/// them in and free them. A larger broker has larger bursts.
void prefault() {
  const std::size_t wanted =
      std::min<std::size_t>(os::allocated_bytes() / 8, std::max<std::int64_t>(room_for_spare, 0) / 2);
  std::vector<void*> blocks(std::clamp(wanted / kPrefaultBlockBytes, kPrefaultBlocks, kMostPrefaultBlocks));
  const std::lock_guard lock(borrowing);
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
  is_borrowing = true;
  for (Duration pause = kWhileIdle, since_giving_back{};;) {
    const std::clock_t before = std::clock();
    std::this_thread::sleep_for(pause);
    since_giving_back += pause;
    if (since_giving_back >= kBetweenGivingBack) {
      give_back_spare();
      since_giving_back = {};
    }
    const bool is_busy = 30 * (std::clock() - before) * 1s > CLOCKS_PER_SEC * pause;
    if (measure_spare() && is_busy) prefault();
    pause = is_busy ? kWhileBusy : std::min(2 * pause, kWhileIdle);
  }
}

}  // namespace

// By default jemalloc purges any range that has been free for a while, which splits its huge page, and it prefers more
// recently freed memory to that range. These hooks make it keep all free memory in one list, and purge it only beyond
// limit_spare().
void keep_what_is_freed() {
  if (!mallctl || grow) return;
  static extent_hooks_t ours;
  extent_hooks_t* hooks = nullptr;
  std::size_t size = sizeof(void*);
  WEIR_CHECK(mallctl("arena.0.extent_hooks", &hooks, &size, nullptr, 0) == 0);
  ours = *hooks;
  hooks = &ours;
  ours.dalloc = nullptr;
  ours.decommit = nullptr;
  ours.purge_lazy = nullptr;
  ours.purge_forced = on_freed;
  grow = ours.alloc;
  ours.alloc = [](auto... arguments) -> void* { return may_not_grow ? nullptr : grow(arguments...); };
  // This agrees to every merge, as jemalloc's own hook does. But when that one is called through a table like ours, on
  // a thread that has never allocated, it allocates the thread's cache under a lock that it holds, and deadlocks.
  ours.merge = [](extent_hooks_t*, void*, std::size_t, void*, std::size_t, bool, unsigned) { return false; };
  WEIR_CHECK(mallctl("arena.0.extent_hooks", nullptr, nullptr, &hooks, size) == 0);
  ssize_t at_once = 0;
  WEIR_CHECK(mallctl("arena.0.dirty_decay_ms", nullptr, nullptr, &at_once, sizeof at_once) == 0);
}

void limit_spare(std::uint64_t bytes) {
  if (!mallctl) return;
  most_spare = std::int64_t(std::min<std::uint64_t>(bytes, kNoLimit - 1));
  measure_spare();
}

/// Pages that are partly in use cannot be given back, so they have to be counted.
std::uint64_t bytes_in_use() {
  static std::atomic<std::uint64_t> last = 0;
  const std::unique_lock lock(borrowing, std::try_to_lock);
  if (!lock) return last;
  const std::int64_t beyond_limit = std::int64_t(os::resident_bytes()) - most_spare;
  return last = std::max<std::int64_t>(os::memory_in_use(), beyond_limit);
}

void give_back_spare() {
  const std::size_t allocated = os::allocated_bytes();
  if (!mallocx || os::resident_bytes() < allocated + allocated / 4 + kSpareBlocksKept * kSpareBlockBytes) return;
  // Allocate as many blocks as the heap has room for, up to its peak size.
  std::vector<void*> blocks((std::max(os::peak_resident_bytes(), allocated) - allocated) / kSpareBlockBytes);
  const std::lock_guard lock(borrowing);
  may_not_grow = true;
  for (void*& block : blocks) block = mallocx(kSpareBlockBytes, kFlags);
  may_not_grow = false;
  std::erase(blocks, nullptr);
  for (std::size_t i = 0; i < blocks.size(); ++i) {
    if (i >= kSpareBlocksKept) drop_whole_huge_pages(blocks[i], kSpareBlockBytes);
    dallocx(blocks[i], kFlags);
  }
}

void start_prefaulting() {
  keep_what_is_freed();
  if (mallocx) std::thread(work).detach();
}

}  // namespace weir::heap
