#include "core/flow/parent.h"

#include "core/cluster/settings.h"

namespace weir {
namespace {

template <class... Others>
void dispatch_deferred(Bytes frame, const auto& handle) {
  using namespace flow;
  wire::dispatch<Others..., Fence, SummarySynced, ReplayCredit, LowWatermarks, Streams>(frame, handle);
}

/// Whatever a child has deferred beyond this is indexed at once, for which the whole broker may have to stand still. If
/// it were taken for dead, its children would send their summaries to another relay, and stop that one too. So entries
/// may wait in as much memory as the child's summary may take once it is indexed (journal/summaries-that-wait.md).
std::uint64_t most_deferred_by_each(std::size_t children, const Settings& settings) {
  constexpr std::size_t kOtherShares = 4;
  return std::max(settings[setting::link_backlog_bytes], settings[setting::memory_limit] / (children + kOtherShares));
}

}  // namespace

/// A fence may overtake deferred entries if the child gets every event anyway, since that is all that the fence has to
/// ensure. Otherwise every change and failover would wait while a new primary indexed the whole summary of every site.
bool Parent::must_defer(Child& child, const flow::Fence&) {
  if (!gets_every_event(child)) return !child.deferred.empty() || is_busy();
  child.overtaken_until = child.deferred_end();
  return false;
}

void Parent::share_out_budget(auto take, auto done) {
  const auto& children = downstream().children();
  const std::uint64_t most_deferred = most_deferred_by_each(children.size(), context_.settings);
  for (std::size_t step = 0; step < children.size(); ++step) {
    Child* child = children[(next_deferred_ + step) % children.size()].get();
    if (!child || child->deferred.empty()) continue;
    Bytes frames = child->deferred.view();
    // A child that has too much deferred is handled beyond the budget, so that it cannot use up our memory by sending
    // faster than we index.
    for (Bytes frame; (entry_budget_ > 0 || frames.size() > most_deferred) &&
                      wire::split_frame(frames, frame, frames.size()) == wire::Split::frame;)
      take(*child, frame);
    done(*child, child->deferred.size() - frames.size());
  }
  ++next_deferred_;
}

void Parent::forget_deferred(Child& child, std::size_t bytes) {
  child.deferred_bytes_handled += bytes;
  if (bytes == child.deferred.size()) return child.deferred.release();
  child.deferred.consume(bytes);
  context_.clock.wake_at(context_.clock.now);
}

void Parent::handle_deferred() {
  const Settings& settings = context_.settings;
  // Turns follow one another at once while entries are left. So a small budget delays them only when events make the
  // turns long, and events then go first. That lasts only as long as a burst might, or changes would starve.
  const bool do_events_go_first =
      downstream().is_selecting() && context_.clock.now - up_to_date_at_ < 2 * settings[setting::heartbeat];
  const std::ptrdiff_t budget = settings[setting::chunk_bytes] / (do_events_go_first ? 64 : 4);
  entry_budget_ = budget;
  share_out_budget(
      [this](Child& child, Bytes frame) {
        dispatch_deferred<flow::Entries>(frame, [&](const auto& message) { handle(child, message); });
      },
      std::bind_front(&Parent::forget_deferred, this));
  if (entry_budget_ > 0) {
    up_to_date_at_ = context_.clock.now;
    downstream().use_spare_time();
  }
  entry_budget_ = budget;
}

std::int64_t Parent::deferred_bytes() {
  std::int64_t bytes = 0;
  for (const auto& child : downstream().children()) bytes += child ? std::ssize(child->deferred) : 0;
  return bytes;
}

bool Parent::handle_deferred_unless_worth_a_job() {
  constexpr Duration kWorkOfAByte = 60ns;
  const Workers& workers = context_.workers;
  const bool is_worth_a_job = workers.count() > 1 && kWorkOfAByte * deferred_bytes() >= 2 * workers.least_part();
  if (!is_worth_a_job) handle_deferred();
  if (workers.count() > 1) entry_budget_ = 0;  // Entries that arrive wait for this decision.
  return is_worth_a_job;
}

std::unique_ptr<IndexingJob> Parent::start_indexing() {
  std::vector<IndexingJob::Share> shares;
  // Events wait for about a millisecond, or up to eight while the entries are far behind.
  const std::int64_t chunk_bytes = context_.settings[setting::chunk_bytes];
  entry_budget_ = std::clamp(deferred_bytes() / 4, chunk_bytes / 8, chunk_bytes);
  share_out_budget([this](Child&, Bytes frame) { entry_budget_ -= frame.size(); },
                   [&](Child& child, std::size_t bytes) {
                     if (bytes > 0) shares.push_back({&child, std::string(child.deferred.view().substr(0, bytes))});
                   });
  entry_budget_ = 0;
  return std::make_unique<IndexingJob>(context_.workers, downstream(), std::move(shares));
}

void Parent::finish_indexing(const IndexingJob& indexing) {
  for (const auto& [child, copied, is_well_formed] : indexing.shares()) {
    if (downstream().children()[child->slot].get() != child) continue;  // It has left.
    downstream().on_indexed(*child, is_well_formed);
    Bytes frames = copied;
    for (Bytes frame; wire::split_frame(frames, frame, frames.size()) == wire::Split::frame;)
      dispatch_deferred(frame, [this, each = child](const auto& message) { handle(*each, message); });
    forget_deferred(*child, copied.size());
  }
}

}  // namespace weir
