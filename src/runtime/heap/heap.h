#pragma once

#include <cstdint>

/// Controls which of jemalloc's free memory is resident. In a build with sanitizers these functions do nothing.
namespace weir::heap {

/// From now on free memory stays resident until give_back_spare() is called.
void keep_what_is_freed();

/// From now on, while about this much memory is resident without being allocated, whatever is freed goes straight back
/// to the system. That is slower, but it works however small the pieces are.
void limit_spare(std::uint64_t bytes);

/// What the process has allocated, and any other resident memory beyond the limit on spare memory.
std::uint64_t bytes_in_use();

/// If much of the heap is free, as after a backlog, returns its large free ranges to the system.
void give_back_spare();

/// Calls keep_what_is_freed() and starts a thread that calls give_back_spare() regularly. While the process is busy,
/// the thread also faults in free memory before it is needed.
void start_prefaulting();

}  // namespace weir::heap
