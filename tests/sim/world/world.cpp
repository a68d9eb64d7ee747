#include "tests/sim/world/world.h"

#include <xxhash.h>

#include <algorithm>
#include <cstdio>

namespace weir::sim {

Random& World::random(std::string_view choice) {
  const std::uint64_t seed = XXH3_64bits_withSeed(choice.data(), choice.size(), SplitMix::scramble(seed_));
  return choices_.try_emplace(std::string(choice), seed).first->second;
}

void World::after(Duration delay, std::function<void()> action) {
  queue_.push_back({now_ + delay, asked_++, std::move(action)});
  std::ranges::push_heap(queue_, later);
}

void World::run_for(Duration time) {
  const Duration end = now_ + time;
  while (!queue_.empty() && queue_.front().time <= end) {
    std::ranges::pop_heap(queue_, later);
    const Due due = std::move(queue_.back());
    queue_.pop_back();
    now_ = due.time;
    due.action();
  }
  now_ = end;
}

bool World::run_until(const std::function<bool()>& done, Duration limit, Duration step) {
  for (const Duration end = now_ + limit; !done(); run_for(step))
    if (now_ >= end) return false;
  return true;
}

void World::add_to_digest(Bytes bytes) {
  digest_ = XXH3_64bits_withSeed(bytes.data(), bytes.size(), digest_ + now_.count());
}

void World::print(std::string_view who, std::string_view text) const {
  fmt::print("{:10.6f} {:<10} {}\n", seconds(now_), who, text);
  std::fflush(stdout);  // The next thing to happen may be an abort.
}

}  // namespace weir::sim
