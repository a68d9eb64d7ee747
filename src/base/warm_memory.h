#pragma once

#include <cstddef>
#include <new>

namespace weir {

inline constexpr std::size_t kWarmBlockBytes = 1 << 20;
inline constexpr std::align_val_t kWarmBlockAlignment{64};

/// A block from operator new that has, as a rule, been touched already. The first touch of a huge page can stall a
/// virtual machine for several milliseconds, so the first call starts a thread that keeps a few blocks ready.
/// Never waits for that thread.
void* take_warm_block();

}  // namespace weir
