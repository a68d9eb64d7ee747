#include "route/reel.h"

#include <algorithm>

namespace weir {

std::size_t Reel::Stretch::bytes() const {
  std::size_t bytes = sizeof *this + events.size();
  for (const auto& offsets : picks) bytes += offsets.capacity() * sizeof(std::uint32_t);
  return bytes;
}

Reel::Stretch* Reel::after(Position cursor, Position until) {
  const auto next = stretches_.upper_bound(cursor);
  const bool is_here = next != stretches_.begin() && std::prev(next)->second.head.to > cursor;
  if (next != stretches_.end()) until = std::min(until, next->first);
  Stretch* const stretch = is_here ? &std::prev(next)->second : fetch(cursor, until);
  if (stretch) stretch->used_at = board_.context.now;
  return stretch;
}

/// A fetch runs only a window ahead of whoever is reading it.
Reel::Stretch* Reel::fetch(Position cursor, Position until) {
  auto fetch = std::ranges::find(fetches_, cursor, &Fetch::cursor);
  if (fetch == fetches_.end()) {
    for (const Fetch& other : fetches_)
      if (other.cursor > cursor) until = std::min(until, other.cursor);
    fetch = fetches_.insert(fetch, {std::make_unique<Replay>(board_, stream_, cursor, until), cursor, {}});
  }
  fetch->used_at = board_.context.now;
  const auto batch = fetch->replay->take();
  if (!batch) return nullptr;
  fetch->cursor = batch->head.to;
  if (fetch->replay->is_done()) fetches_.erase(fetch);
  return &stretches_.insert_or_assign(cursor, Stretch(batch->get())).first->second;
}

void Reel::trim(std::size_t most_bytes) {
  const Context& context = board_.context;
  fetches_.remove_if([&](const Fetch& fetch) { return context.now - fetch.used_at > context.settings.settle; });
  // After an outage, children come asking for the same range over many seconds.
  const Instant stale = context.now - 10 * context.settings.settle;
  std::vector<const Stretch*> by_use;
  for (const auto& [from, stretch] : stretches_) by_use.push_back(&stretch);
  std::ranges::stable_sort(by_use, std::greater<>{}, &Stretch::used_at);
  std::size_t bytes = 0;
  for (const Stretch* stretch : by_use)
    if (bytes += stretch->bytes(); bytes > most_bytes || stretch->used_at < stale)
      stretches_.erase(Position{stretch->head.from});
}

}  // namespace weir
