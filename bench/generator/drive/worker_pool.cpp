#include "bench/generator/drive/worker_pool.h"

#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "bench/generator/drive/worker.h"

namespace weir::bench {

namespace {

/// Even a light load costs a write for each publisher in nearly every turn, so a small pool gives publishers more than
/// a fifth of its threads.
std::size_t threads_for_publishing(std::size_t threads) {
  return std::max(threads / 5, std::min<std::size_t>(threads / 2, 3));
}

/// Since Linux 6.12 a thread that asks for short slices runs sooner when it wakes, for the same share of the machine.
/// Older kernels ignore the request.
void ask_for_short_slices() {
  constexpr std::uint64_t kSliceNanoseconds = 400'000;
  struct {
    std::uint32_t size, policy;
    std::uint64_t flags;
    std::int32_t nice;
    std::uint32_t priority;
    std::uint64_t runtime, deadline, period;
  } attributes{.size = sizeof attributes,
               .policy = SCHED_OTHER,
               .nice = ::getpriority(PRIO_PROCESS, 0),
               .runtime = kSliceNanoseconds};
  if (::sched_getscheduler(0) == SCHED_OTHER) ::syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace

WorkerPool::WorkerPool(RunState& state, const Assignment& assignment, std::size_t threads) : state_(state) {
  // Publishers must send on time and reading can take long, so publishers have threads of their own.
  const bool apart = threads > 1 && !assignment.publishers.empty() && !assignment.subscribers.empty();
  const std::size_t publishing =
      apart ? std::min(threads_for_publishing(threads), assignment.publishers.size()) : threads;
  const std::size_t first_reading = apart ? publishing : 0;
  std::vector<Assignment> shares(threads);
  for (std::size_t p = 0; p < assignment.publishers.size(); ++p)
    shares[round_robin(p, publishing)].publishers.push_back(assignment.publishers[p]);
  for (std::size_t s = 0; s < assignment.subscribers.size(); ++s)
    shares[first_reading + round_robin(s, threads - first_reading)].subscribers.push_back(assignment.subscribers[s]);
  for (Assignment& share : shares)
    threads_.emplace_back([&state, share = std::move(share), &finished = phases_finished_.emplace_back(0)] {
      ask_for_short_slices();
      Worker(state, share).run(finished);
    });
}

WorkerPool::~WorkerPool() { state_.phase = Phase::over; }

bool WorkerPool::finished(Phase phase) const {
  return std::ranges::all_of(phases_finished_, [&](const auto& count) { return count > static_cast<int>(phase); });
}

}  // namespace weir::bench
