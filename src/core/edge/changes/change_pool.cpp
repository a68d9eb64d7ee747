#include "core/edge/changes/change_pool.h"

namespace weir {
namespace {

/// Nobody is charged for spare changes, so they are few and small.
constexpr std::size_t kMostSpareChanges = 2048, kMostBytesOfASpareChange = 2048;
/// A session that stops with more pending changes leaves them to be freed later, since a tenant may have millions.
constexpr std::size_t kMostDroppedAtOnce = 64, kMostFreedInATurn = 32'768;

}  // namespace

ChangePtr ChangePool::make() {
  if (spare_.empty()) return std::make_unique<Change>();
  ChangePtr change = std::move(spare_.back());
  spare_.pop_back();
  return change;
}

void ChangePool::prefetch(std::size_t count) const {
  const auto next = std::span(spare_).last(std::min(count, spare_.size()));
  for (const ChangePtr& change : next) prefetch_to_write(change.get(), sizeof(Change));
  for (const ChangePtr& change : next) change->prefetch_selector();
}

void ChangePool::recycle(ChangePtr change) {
  if (spare_.size() == kMostSpareChanges || change->bytes_held() > kMostBytesOfASpareChange) return;
  *change = {.selector = std::move(change->selector)};
  spare_.push_back(std::move(change));
}

void ChangePool::drop(SessionChanges::Pending& pending) {
  if (pending.size() > kMostDroppedAtOnce) dropped_.push_back(std::exchange(pending, {}));
  pending.clear();
  pending.shrink_to_fit();
}

void ChangePool::free_some_dropped() {
  for (std::size_t freed = 0; !dropped_.empty() && freed < kMostFreedInATurn; dropped_.pop_back())
    freed += dropped_.back().size();
}

}  // namespace weir
