#pragma once

/// Controls which of jemalloc's free memory is resident. In a build with sanitizers these functions do nothing.
namespace weir::heap {

/// From now on the main thread's free memory stays resident until give_back_spare() is called.
void keep_what_is_freed();

/// If much of the heap is free, as after a backlog, returns its large free ranges to the system.
void give_back_spare();

/// Calls keep_what_is_freed() and starts a thread that calls give_back_spare() regularly. While the process is busy,
/// the thread also faults in free memory before it is needed.
void start_prefaulting();

}  // namespace weir::heap
