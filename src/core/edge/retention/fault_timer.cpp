#include "core/edge/retention/fault_timer.h"

#include <algorithm>

namespace weir {

void FaultTimer::add(const Round& round) {
  // In the first round we cannot know whose fault any backlog is, so it is excused.
  const bool is_first = !has_begun_;
  has_begun_ = true;
  const std::uint64_t newly_unsent = round.unsent - std::min(round.unsent, unsent_);
  unsent_ = round.unsent;
  if (is_first || !round.was_at_fault) excused_ += newly_unsent;
  excused_ = std::min(excused_, round.unconfirmed);

  if (round.was_present) away_ = {};
  const bool is_keeping_up = round.unconfirmed == 0 || (round.has_advanced && round.unconfirmed == excused_);
  behind_ = is_keeping_up ? Duration{} : std::min(behind_, round.lag);
  proven_ = {};
  if (!round.was_at_fault) return;

  proven_ = round.was_present ? behind_ : away_;
  if (!round.was_present) away_ += round.length;
  if (!is_keeping_up) behind_ = std::min(behind_ + round.length, round.lag);
}

}  // namespace weir
