#include "bench/drive/crew.h"

#include "bench/drive/worker.h"

namespace weir::bench {

constexpr std::size_t kThreadsForOnePublishing = 5;

Crew::Crew(Stage& stage, const Placement& placement, std::size_t threads) : stage_(stage) {
  // Reading takes as long as there is to read, so publishers, who must be punctual, have threads of their own.
  const bool apart = threads > 1 && !placement.publishers.empty() && !placement.subscribers.empty();
  const std::size_t publishing =
      apart ? std::clamp<std::size_t>(threads / kThreadsForOnePublishing, 1, placement.publishers.size()) : threads;
  const std::size_t first_reading = apart ? publishing : 0;
  std::vector<Placement> shares(threads);
  for (std::size_t p = 0; p < placement.publishers.size(); ++p)
    shares[deal(p, publishing)].publishers.push_back(placement.publishers[p]);
  for (std::size_t s = 0; s < placement.subscribers.size(); ++s)
    shares[first_reading + deal(s, threads - first_reading)].subscribers.push_back(placement.subscribers[s]);
  for (Placement& share : shares)
    threads_.emplace_back([&stage, share = std::move(share), &finished = phases_finished_.emplace_back(0)] {
      Worker(stage, share).run(finished);
    });
}

Crew::~Crew() { stage_.phase = Phase::over; }

bool Crew::finished(Phase phase) const {
  return std::ranges::all_of(phases_finished_, [&](const auto& count) { return count > static_cast<int>(phase); });
}

}  // namespace weir::bench
