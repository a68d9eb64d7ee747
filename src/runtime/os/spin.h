#pragma once

#include "base/time.h"

namespace weir::os {

/// Polls until the condition holds, but for no longer than `most`. Returns whether it does. A thread that sleeps takes
/// a tenth of a millisecond to wake on a virtual machine, so this suits waits that are no longer than that.
template <class Condition>
bool spin_until(const Condition& condition, Duration most) {
  if (condition()) return true;
  for (const Instant end = Instant::clock::now() + most; Instant::clock::now() < end;) {
#if defined(__x86_64__)
    __builtin_ia32_pause();
#endif
    if (condition()) return true;
  }
  return false;
}

/// For how long a thread should spin. `slowdown` is that of loop::Contention. Where processors are short, it may have
/// the very one that it is waiting for.
inline Duration time_to_spin(double slowdown) { return slowdown < 1.5 ? 200us : 0us; }

}  // namespace weir::os
