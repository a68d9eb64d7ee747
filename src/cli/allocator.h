#pragma once

namespace weir::cli {

/// Starts a thread that keeps some of the main thread's free memory resident for as long as the process is busy.
void keep_heap_warm();

}  // namespace weir::cli
