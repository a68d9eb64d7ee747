#pragma once

/// A program that uses this is linked with jemalloc, but for a build with sanitizers, in which these do nothing.
namespace weir::heap {

/// From now on the main thread's free memory stays resident until give_back_spare() is called.
void keep_what_is_freed();

/// If much of the heap is free, as after a backlog, returns its long free stretches to the system.
void give_back_spare();

/// Starts a thread that touches memory ahead of need while the process is busy, and that does both of the above.
void start_prefaulting();

}  // namespace weir::heap
