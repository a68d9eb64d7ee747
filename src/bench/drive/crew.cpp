#include "bench/drive/crew.h"

#include "bench/drive/worker.h"

namespace weir::bench {

Crew::Crew(Stage& stage, const Placement& placement, std::size_t threads) : stage_(stage) {
  std::vector<Placement> shares(threads);
  std::size_t turn = 0;
  for (const Seat& seat : placement.publishers) shares[deal(turn++, threads)].publishers.push_back(seat);
  for (const Seat& seat : placement.subscribers) shares[deal(turn++, threads)].subscribers.push_back(seat);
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
