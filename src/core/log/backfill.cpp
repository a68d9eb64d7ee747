#include "core/log/backfill.h"

#include <algorithm>

#include "base/check.h"

namespace weir {

using namespace replication;

constexpr std::size_t kRepliesAhead = 16;
constexpr Duration kPauseForReading = 2ms;

void Backfill::work(std::array<BrokerId, 2> holders) {
  const Host& host = copy_.host();
  const LocalLog& local_log = copy_.local_log();
  if (local_log.is_complete() || host.peers.is_alive(asked_) || !host.context.clock.due(ask_again_at_)) return;
  // History must not crowd the live tail out of the disk.
  if (host.journal.unflushed_bytes() > 8 * host.context.settings.chunk_bytes) return;
  if (host.peers.disk_of(holders[0]).is_slow() && !host.peers.disk_of(holders[1]).is_slow())
    std::swap(holders[0], holders[1]);
  for (const BrokerId holder : holders) {
    const auto refusal = std::ranges::find(refusals_, holder, &Refusal::holder);
    const bool just_refused =
        was_refused_by(holder) && host.context.clock.now - refusal->at < host.context.settings.heartbeat_timeout;
    if (holder == host.context.cluster.self || just_refused || !(asked_ = host.peers.reach_by_any_path(holder)))
      continue;
    WEIR_CHECK(local_log.trimmed() < local_log.start());
    return host.peers.send(asked_, Fetch{copy_.id(), asked_for_ = local_log.start(), local_log.trimmed()});
  }
}

bool Backfill::was_refused_by(BrokerId holder) const {
  const auto refusal = std::ranges::find(refusals_, holder, &Refusal::holder);
  return refusal != refusals_.end() && refusal->offset == copy_.local_log().start();
}

void Backfill::on(Link from, const Fetch& fetch) {
  LocalLog& local_log = copy_.local_log();
  Fetched reply{copy_.id(), local_log.trimmed()};
  if (local_log.passes_through(fetch.offset)) {
    std::size_t bytes = 0;
    auto entry = local_log.after(fetch.offset);
    for (Offset next = fetch.offset;
         next > std::max(local_log.start(), fetch.trimmed) && bytes < copy_.host().context.settings.chunk_bytes;) {
      if (!local_log.fetch(*--entry)) {
        reply.is_still_reading = reply.entries.empty();
        break;
      }
      WEIR_CHECK(entry->offset == next);  // The run has no hole.
      reply.entries.push_back({entry->previous, entry->offset, std::string(local_log.body(*entry))});
      bytes += entry->location.length;
      next = entry->previous;
    }
    // The disk reads ahead of what is fetched, and these requests go backward.
    const std::ptrdiff_t older = entry - local_log.after(0), coming = kRepliesAhead * reply.entries.size();
    if (coming > 0) local_log.fetch(*(entry - std::min(older, coming)));
  }
  copy_.host().peers.send(from, reply);
}

void Backfill::on(Link from, const Fetched& fetched) {
  if (from != asked_) return;
  asked_ = {};
  LocalLog& local_log = copy_.local_log();
  if (local_log.is_complete())
    return;  // We may be the primary by now, and then nobody else says what is saved or trimmed.
  if (fetched.trimmed <= local_log.head()) local_log.trim(fetched.trimmed);
  for (const auto& entry : fetched.entries)
    if (entry.offset == local_log.start() && entry.previous < entry.offset && !local_log.is_complete())
      local_log.prepend(entry.previous, entry.body);
  Context& context = copy_.host().context;
  if (fetched.is_still_reading) context.clock.wake_at(ask_again_at_ = context.clock.now + kPauseForReading);
  if (!fetched.entries.empty() || fetched.is_still_reading) return;
  std::erase_if(refusals_, [&](const Refusal& refusal) { return refusal.holder == from.peer; });
  refusals_.push_back({from.peer, asked_for_, context.clock.now});
}

}  // namespace weir
