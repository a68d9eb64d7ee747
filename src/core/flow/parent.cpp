#include "core/flow/parent.h"

#include "core/cluster/settings.h"

namespace weir {

/// A fence may overtake deferred entries if the child gets every event anyway, since that is all that the fence has to
/// ensure. Otherwise every change and failover would wait while a new primary indexed the whole summary of every site.
bool Parent::must_defer(Child& child, const flow::Fence&) {
  if (!gets_every_event(child)) return !child.deferred.empty();
  child.overtaken_until = child.deferred_end();
  return false;
}

void Parent::handle_deferred() {
  using namespace flow;
  const Settings& settings = context_.settings;
  const auto& children = downstream().children();
  // Turns follow one another at once while entries are left. So a small budget delays them only when events make the
  // turns long, and events then go first. That lasts only as long as a burst might, or changes would starve.
  const bool do_events_go_first =
      downstream().is_selecting() && context_.clock.now - up_to_date_at_ < 2 * settings[setting::heartbeat];
  const std::ptrdiff_t budget = settings[setting::chunk_bytes] / (do_events_go_first ? 64 : 4);
  entry_budget_ = budget;
  for (std::size_t step = 0; step < children.size(); ++step) {
    Child* child = children[(next_deferred_ + step) % children.size()].get();
    if (!child || child->deferred.empty()) continue;
    Bytes frames = child->deferred.view();
    // A child that has too much deferred is handled beyond the budget, so that it cannot use up our memory by sending
    // faster than we index.
    for (Bytes frame; (entry_budget_ > 0 || frames.size() > settings[setting::link_backlog_bytes]) &&
                      wire::split_frame(frames, frame, frames.size()) == wire::Split::frame;)
      wire::dispatch<Entries, Fence, SummarySynced, ReplayCredit, LowWatermarks, Streams>(
          frame, [&](const auto& read) { handle(*child, read); });
    child->deferred_bytes_handled += child->deferred.size() - frames.size();
    if (frames.empty())
      child->deferred.release();
    else
      child->deferred.consume(child->deferred.size() - frames.size());
    context_.clock.wake_at(context_.clock.now);
  }
  ++next_deferred_;
  if (entry_budget_ > 0) {
    up_to_date_at_ = context_.clock.now;
    downstream().use_spare_time();
  }
  entry_budget_ = budget;
}

}  // namespace weir
