#include "runtime/loop/fair_lock.h"

#include <gtest/gtest.h>

#include <thread>

namespace weir::loop {
namespace {

TEST(FairLock, LetsOneThreadInAtATimeAndLeavesNoneAsleep) {
  constexpr int kTimes = 1000;
  for (const Duration spin : std::initializer_list<Duration>{0us, 1us, 200us}) {
    FairLock lock;
    int count = 0;
    const auto add = [&] {
      for (int time = 0; time < kTimes; ++time) {
        lock.lock(spin);
        const int before = count;
        if (time % 16 == 0) std::this_thread::yield();
        count = before + 1;
        lock.unlock();
      }
    };
    std::thread other(add);
    add();
    other.join();
    EXPECT_EQ(count, 2 * kTimes);
  }
}

}  // namespace
}  // namespace weir::loop
