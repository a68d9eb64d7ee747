#include "gateway/stomp/send_order.h"

namespace weir::stomp {

SendOrder::Place::Place(SendOrder& order, const std::string& client_id, std::function<void()> wake)
    : order_(order),
      line_(order.lines_.try_emplace(client_id).first),
      number_(++order.last_number_),
      wake_(std::move(wake)) {
  ++line().places;
}

SendOrder::Place::~Place() {
  set_waiting(false, false);
  set_busy(false);
  if (--line().places == 0) order_.lines_.erase(line_);
}

void SendOrder::Place::set_busy(bool is_busy) {
  if (is_busy) {
    line().busy.try_emplace(number_, wake_);
    return;
  }
  if (line().busy.erase(number_) == 0 || !is_first()) return;
  for (const auto& [number, wake] : line().waiting) {
    if (!line().busy.empty() && line().busy.begin()->first < number) break;
    wake();
  }
  if (!line().busy.empty()) line().busy.begin()->second();
}

void SendOrder::Place::set_waiting(bool is_waiting, bool is_urgent) {
  if (is_waiting) {
    line().waiting.try_emplace(number_, wake_);
  } else {
    line().waiting.erase(number_);
  }
  if (!is_urgent) {
    line().urgent.erase(number_);
  } else if (line().urgent.insert(number_).second && !is_first()) {
    line().busy.begin()->second();
  }
}

bool SendOrder::Place::is_awaited() const {
  return is_first() && line().busy.contains(number_) && line().urgent.upper_bound(number_) != line().urgent.end();
}

}  // namespace weir::stomp
