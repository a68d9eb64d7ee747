#include "core/transit/relay/replay_cache.h"

#include <algorithm>

#include "base/check.h"
#include "core/cluster/settings.h"
#include "core/flow/metrics.h"

namespace weir {
namespace {
constexpr std::uint64_t kLogEntriesWorthWaitingFor = 1024;
}

std::size_t ReplayCache::Chunk::bytes() const {
  std::size_t bytes = sizeof *this + events.size();
  for (const auto& indexes : matches) bytes += indexes.capacity() * sizeof(std::uint32_t);
  return bytes;
}

ReplayCache::Chunk* ReplayCache::after(Offset cursor, Offset until) {
  const auto next = chunks_.upper_bound(cursor);
  const bool is_here = next != chunks_.begin() && std::prev(next)->second.head.to > cursor;
  if (next != chunks_.end()) until = std::min(until, next->first);
  Chunk* const chunk = is_here ? &std::prev(next)->second : fetch(cursor, until);
  WEIR_CHECK(!chunk || (chunk->head.from <= cursor && cursor < chunk->head.to));
  if (chunk) chunk->used_at = flows_.context.clock.now;
  return chunk;
}

/// Returns a fetch that will soon reach the cursor, and starts one if there is none. Children's cursors differ a
/// little, and a separate fetch for each would waste a whole window when it ran into the next one's range.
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

/// Takes batches only as far as the cursor, so that a fetch stays at most one window ahead of its readers.
ReplayCache::Chunk* ReplayCache::fetch(Offset cursor, Offset until) {
  const auto fetch = fetch_for(cursor, until);
  fetch->used_at = flows_.context.clock.now;
  while (const auto batch = fetch->replay->take()) {
    WEIR_CHECK(batch->head.from == fetch->cursor);
    flows_.context.telemetry.counters[metric::replay_bytes_fetched] += batch->events.size();
    // Erase the chunks that the new one contains, so that a cursor always lies in the last chunk that starts at or
    // before it.
    for (auto inner = chunks_.upper_bound(fetch->cursor);
         inner != chunks_.end() && inner->second.head.to <= batch->head.to;)
      inner = chunks_.erase(inner);
    Chunk& chunk = chunks_.insert_or_assign(fetch->cursor, Chunk(batch->get())).first->second;
    chunk.used_at = flows_.context.clock.now;
    fetch->cursor = batch->head.to;
    if (fetch->cursor <= cursor) continue;
    if (fetch->replay->is_done()) fetches_.erase(fetch);
    return &chunk;
  }
  return nullptr;
}

void ReplayCache::trim(std::size_t most_bytes) {
  const Context& context = flows_.context;
  fetches_.remove_if([&](const Fetch& fetch) {
    return context.clock.now - fetch.used_at > context.settings[setting::failback_delay];
  });
  // Chunks are kept this long because, after an outage, children ask for the same range over many seconds.
  const Instant stale = context.clock.now - 10 * context.settings[setting::failback_delay];
  std::vector<const Chunk*> by_use;
  for (const auto& [from, chunk] : chunks_) by_use.push_back(&chunk);
  std::ranges::stable_sort(by_use, std::greater<>{}, &Chunk::used_at);
  std::size_t bytes = 0;
  for (const Chunk* chunk : by_use) {
    bytes += chunk->bytes();
    if (bytes > most_bytes || chunk->used_at < stale) chunks_.erase(Offset{chunk->head.from});
  }
}

}  // namespace weir
