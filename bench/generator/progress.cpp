#include "bench/generator/progress.h"

#include "bench/generator/measure/report.h"

namespace weir::bench {

void Progress::collect() {
  const Tally fresh = state_.tallies.take();
  total_.add(fresh);
  recent_.add(fresh);
  if (fresh.subscriptions + fresh.events_acked + fresh.changes_acked + fresh.deliveries + fresh.refused)
    reset_timeout();

  const Micros now = state_.clock.now(), elapsed = local_time() - last_line_;
  const bool loading = state_.phase == Phase::loading;
  if (!loading && now < 0) last_line_ += elapsed;
  if (elapsed < kSecond || (!loading && now < 0)) return;
  say(loading ? fmt::format("Loading: {} subscriptions", total_.subscriptions)
              : progress_line(now, recent_, elapsed, total_.findings.total() + total_.refused));
  recent_ = {};
  last_line_ += elapsed;
}

void Progress::say(std::string_view line) {
  if (!quiet_) std::fprintf(stderr, "%.*s\n", static_cast<int>(line.size()), line.data());
}

}  // namespace weir::bench
