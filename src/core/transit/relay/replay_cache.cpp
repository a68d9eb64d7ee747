#include "core/transit/relay/replay_cache.h"

#include <algorithm>

#include "base/check.h"

namespace weir {
namespace {
constexpr std::uint64_t kLogEntriesWorthWaitingFor = 1024;
}

std::size_t ReplayCache::Stretch::bytes() const {
  std::size_t bytes = sizeof *this + events.size();
  for (const auto& byte_offsets : picks) bytes += byte_offsets.capacity() * sizeof(std::uint32_t);
  return bytes;
}

ReplayCache::Stretch* ReplayCache::after(Offset cursor, Offset until) {
  const auto next = stretches_.upper_bound(cursor);
  const bool is_here = next != stretches_.begin() && std::prev(next)->second.head.to > cursor;
  if (next != stretches_.end()) until = std::min(until, next->first);
  Stretch* const stretch = is_here ? &std::prev(next)->second : fetch(cursor, until);
  WEIR_CHECK(!stretch || (stretch->head.from <= cursor && cursor < stretch->head.to));
  if (stretch) stretch->used_at = flows_.context.clock.now;
  return stretch;
}

/// Children's cursors differ a little, and a fetch for each would waste its whole window when it met the next.
std::list<ReplayCache::Fetch>::iterator ReplayCache::fetch_for(Offset cursor, Offset until) {
  const auto will_soon_pass = [&](const Fetch& fetch) {
    return fetch.cursor <= cursor && cursor < fetch.replay->until() &&
           count_of(cursor) <= count_of(fetch.cursor) + kLogEntriesWorthWaitingFor;
  };
  if (const auto found = std::ranges::find_if(fetches_, will_soon_pass); found != fetches_.end()) return found;
  for (const Fetch& other : fetches_)
    if (other.cursor > cursor) until = std::min(until, other.cursor);
  return fetches_.insert(fetches_.end(), {std::make_unique<Replay>(flows_, stream_, cursor, until), cursor, {}});
}

/// A fetch runs only a window ahead of whoever is reading it.
ReplayCache::Stretch* ReplayCache::fetch(Offset cursor, Offset until) {
  const auto fetch = fetch_for(cursor, until);
  fetch->used_at = flows_.context.clock.now;
  while (const auto batch = fetch->replay->take()) {
    WEIR_CHECK(batch->head.from == fetch->cursor);
    flows_.context.telemetry.counters.replay_bytes_fetched += batch->events.size();
    // So that each cursor lies in the last stretch to start at or before it.
    for (auto inner = stretches_.upper_bound(fetch->cursor);
         inner != stretches_.end() && inner->second.head.to <= batch->head.to;)
      inner = stretches_.erase(inner);
    Stretch& stretch = stretches_.insert_or_assign(fetch->cursor, Stretch(batch->get())).first->second;
    stretch.used_at = flows_.context.clock.now;
    if ((fetch->cursor = batch->head.to) <= cursor) continue;
    if (fetch->replay->is_done()) fetches_.erase(fetch);
    return &stretch;
  }
  return nullptr;
}

void ReplayCache::trim(std::size_t most_bytes) {
  const Context& context = flows_.context;
  fetches_.remove_if([&](const Fetch& fetch) { return context.clock.now - fetch.used_at > context.settings.settle; });
  // After an outage, children come asking for the same range over many seconds.
  const Instant stale = context.clock.now - 10 * context.settings.settle;
  std::vector<const Stretch*> by_use;
  for (const auto& [from, stretch] : stretches_) by_use.push_back(&stretch);
  std::ranges::stable_sort(by_use, std::greater<>{}, &Stretch::used_at);
  std::size_t bytes = 0;
  for (const Stretch* stretch : by_use)
    if (bytes += stretch->bytes(); bytes > most_bytes || stretch->used_at < stale)
      stretches_.erase(Offset{stretch->head.from});
}

}  // namespace weir
