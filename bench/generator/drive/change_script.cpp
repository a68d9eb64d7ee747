#include "bench/generator/drive/change_script.h"

namespace weir::bench {
namespace {

constexpr int kChangesInASlice = 48, kMaxChangesInOneTurn = 2'000;
constexpr std::size_t kChangesAhead = 2;

}  // namespace

bool ChangeScript::prepare(Micros until) {
  int count = 0;
  for (; count < kChangesInASlice && first_unwritten() < until; ++count) {
    LoadSubscriber& subscriber = *unwritten_.top().subscriber;
    unwritten_.pop();
    if (subscriber.due() == kEndOfTime) continue;
    selector_.clear();
    LoadSubscriber::Change change = subscriber.prepare_next(selector_);
    written_.push_back({&subscriber, std::move(change), selector_.size()});
    selectors_.append(selector_.view());
    add(subscriber);
  }
  return count > 0;
}

void ChangeScript::send(Micros until, Micros now) {
  for (int count = 0; count < kMaxChangesInOneTurn && due() <= until; ++count) {
    if (written_.empty()) {
      prepare(until + 1);
      continue;
    }
    if (written_.size() > kChangesAhead) prefetch(written_[kChangesAhead].subscriber);
    auto& [subscriber, change, selector_bytes] = written_.front();
    subscriber->send(std::move(change), selectors_.front().substr(0, selector_bytes), now);
    selectors_.pop(selector_bytes);
    written_.pop_front();
  }
}

}  // namespace weir::bench
