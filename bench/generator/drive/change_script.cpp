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
    const std::size_t before = selectors_.size();
    LoadSubscriber::Change change = subscriber.prepare_next(selectors_);
    written_.push_back({&subscriber, std::move(change), selectors_.size() - before});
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
    prefetch(selectors_.data() + 256, 128);
    auto& [subscriber, change, selector_bytes] = written_.front();
    subscriber->send(std::move(change), selectors_.view().substr(0, selector_bytes), now);
    selectors_.consume(selector_bytes);
    written_.pop_front();
  }
}

}  // namespace weir::bench
