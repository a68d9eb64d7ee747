#include "bench/generator/drive/change_script.h"

namespace weir::bench {
namespace {

constexpr int kChangesInASlice = 48, kMostChangesInOneTurn = 2'000;
constexpr std::size_t kChangesAhead = 2;

}  // namespace

bool ChangeScript::prepare(Micros until) {
  int count = 0;
  for (; count < kChangesInASlice && first_unwritten() < until; ++count) {
    Watcher& watcher = *unwritten_.top().watcher;
    unwritten_.pop();
    if (watcher.due() == kEndOfTime) continue;
    const std::size_t before = selectors_.size();
    Watcher::Change change = watcher.prepare_next(selectors_);
    written_.push_back({&watcher, std::move(change), selectors_.size() - before});
    add(watcher);
  }
  return count > 0;
}

void ChangeScript::send(Micros until, Micros now) {
  for (int count = 0; count < kMostChangesInOneTurn && due() <= until; ++count) {
    if (written_.empty()) {
      prepare(until + 1);
      continue;
    }
    if (written_.size() > kChangesAhead) prefetch(written_[kChangesAhead].watcher);
    prefetch(selectors_.data() + 256, 128);
    auto& [watcher, change, selector_bytes] = written_.front();
    watcher->send(std::move(change), selectors_.view().substr(0, selector_bytes), now);
    selectors_.consume(selector_bytes);
    written_.pop_front();
  }
}

}  // namespace weir::bench
