#include "client/wait_graph.h"

#include <mutex>

#include "client/forks.h"

namespace weir::client {
namespace {

std::mutex graph_mutex;

}  // namespace

WaitEdge::WaitEdge(WaitNode* from, const WaitNode& to) : from_(from) {
  if (!from_) return;
  const ForkGuard guard;
  const std::lock_guard lock(graph_mutex);
  for (const WaitNode* node = &to; node; node = node->waits_for_) may_wait_ &= node != from_;
  if (may_wait_) from_->waits_for_ = &to;
}

WaitEdge::~WaitEdge() {
  if (!from_) return;
  const ForkGuard guard;
  const std::lock_guard lock(graph_mutex);
  from_->waits_for_ = nullptr;
}

}  // namespace weir::client
