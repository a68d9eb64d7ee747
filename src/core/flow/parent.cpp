#include "core/flow/parent.h"

namespace weir {

/// A new primary is sent every site's whole summary, and all changes and failovers would wait while it indexed them.
/// But it sends everything meanwhile, which is all that a fence asks.
bool Parent::must_wait(Child& child, const flow::Fence&) {
  if (!is_flooded(child)) return !child.deferred.empty();
  child.overtaken = child.mark();
  return false;
}

void Parent::handle_deferred() {
  using namespace flow;
  const Settings& settings = context_.settings;
  const auto& children = downstream().children();
  const std::ptrdiff_t budget = settings.chunk_bytes / 4;
  entry_budget_ = budget;
  for (std::size_t step = 0; step < children.size(); ++step) {
    Child* child = children[(next_deferred_ + step) % children.size()].get();
    if (!child || child->deferred.empty()) continue;
    Bytes frames = child->deferred.view();
    // None may use up our memory by sending faster than we index.
    for (Bytes frame; (entry_budget_ > 0 || frames.size() > settings.link_backlog_bytes) &&
                      wire::split_frame(frames, frame, frames.size()) == wire::Split::frame;)
      wire::dispatch<Entries, Fence, SummarySynced, More, LowWatermarks, Sublanes>(
          frame, [&](const auto& read) { handle(*child, read); });
    child->deferred_bytes_handled += child->deferred.size() - frames.size();
    frames.empty() ? child->deferred.release() : child->deferred.consume(child->deferred.size() - frames.size());
    context_.clock.wake_at(context_.clock.now);
  }
  ++next_deferred_;
  entry_budget_ = budget;
}

}  // namespace weir
