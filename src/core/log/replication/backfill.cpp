#include "core/log/replication/backfill.h"

#include <algorithm>
#include <boost/range/adaptor/reversed.hpp>

#include "base/check.h"
#include "core/cluster/settings.h"

namespace weir {

using namespace replication;

constexpr std::size_t kRepliesAhead = 16;
constexpr Duration kPauseForReading = 2ms;

namespace {
/// History comes at one reply for each round trip, so on a long path a reply has several small chunks.
std::uint64_t reply_bytes(std::uint64_t chunk_bytes, Duration round_trip) {
  constexpr Duration kRoundTripForEachChunk = 8ms;
  constexpr std::int64_t kMostChunks = 16;
  constexpr std::uint64_t kEnoughBytes = 128 << 10;
  const std::uint64_t chunks = std::min<std::int64_t>(round_trip / kRoundTripForEachChunk, kMostChunks);
  return std::max(chunk_bytes, std::min(chunks * chunk_bytes, kEnoughBytes));
}
}  // namespace

void Backfill::work(std::array<BrokerId, 2> holders) {
  const LogServices& services = storage_.services();
  lower_target(holders[0]);
  const std::optional<LocalLog::Hole> hole = storage_.local_log().wanted();
  if (!hole || services.peers.is_alive(asked_) || !services.context.clock.due(ask_again_at_)) return;
  if (!allowance_.may_write()) return;
  asked_ = choose_whom_to_ask(holders);
  if (!asked_) return;
  asked_for_ = hole->newest;
  WEIR_CHECK(hole->after < hole->newest);
  services.peers.send(asked_, Fetch{storage_.id(), hole->newest, hole->after});
}

/// An entry that nobody has may never have been saved, and must not keep us from the saved ones below it.
void Backfill::lower_target(BrokerId partner) {
  Context& context = storage_.services().context;
  LocalLog& local_log = storage_.local_log();
  if (!local_log.wants_to_advance() || !was_refused_by(partner) || !has_asked_everyone()) return;
  if (context.clock.now < lower_target_at_) return;
  local_log.lower_target(std::ranges::find(refusals_, partner, &Refusal::holder)->newest_below);
  if (local_log.has_tried_every_target())
    lower_target_at_ = context.clock.now + context.settings[setting::heartbeat_timeout];
  context.clock.wake_at(context.clock.now);
}

bool Backfill::has_asked_everyone() const {
  const std::optional<LocalLog::Hole> hole = storage_.local_log().wanted();
  return hole && sought_in_vain_ == hole->newest;
}

std::map<BrokerId, Offset> Backfill::newest_below_elsewhere() const {
  std::map<BrokerId, Offset> newest;
  for (const Refusal& refusal : refusals_)
    if (refusal.offset == sought_in_vain_ && refusal.newest_below < refusal.offset)
      newest[refusal.holder] = refusal.newest_below;
  return newest;
}

Link Backfill::choose_whom_to_ask(std::array<BrokerId, 2> holders) {
  const Context& context = storage_.services().context;
  Peers& peers = storage_.services().peers;
  bool is_dialling = false;
  const auto first_that_may_have_it = [&](std::vector<BrokerId> brokers, bool awaits_retired) {
    std::stable_partition(brokers.begin(), brokers.end(),
                          [&](BrokerId broker) { return !peers.gossip().disk_of(broker).is_slow(); });
    for (const BrokerId broker : brokers) {
      if (broker == context.cluster.self || !context.cluster.membership.has(broker) || was_refused_by(broker)) continue;
      if (const Link link = peers.reach_by_any_path(broker)) return link;
      is_dialling |=
          (awaits_retired || !context.cluster.membership[broker].retired) && !peers.detector().is_down(broker);
    }
    return Link{};
  };
  // If it took a search to find the last entries, the next are probably in the same place.
  if (const Link link = first_that_may_have_it({found_on_, holders[0], holders[1]}, /*awaits_retired=*/false);
      link || is_dialling)
    return link;

  // Any broker may have been a backup for a while, and have the only other copy of what was saved then. That
  // includes one that has been retired since, and runs again.
  std::vector<BrokerId> everyone;
  for (std::uint32_t id = 0; id < context.cluster.membership.members.size(); ++id) everyone.push_back(BrokerId{id});
  if (const Link link = first_that_may_have_it(std::move(everyone), /*awaits_retired=*/true); link || is_dialling) {
    found_on_ = link ? link.peer : kNoBroker;
    return link;
  }
  found_on_ = kNoBroker;
  sought_in_vain_ = storage_.local_log().wanted()->newest;

  // They may be fetching too, so each is asked again from time to time, the one that refused longest ago first.
  for (const Refusal& refusal : refusals_)
    if (context.clock.now - refusal.at >= context.settings[setting::heartbeat_timeout])
      if (const Link link = peers.reach_by_any_path(refusal.holder)) return link;
  return {};
}

bool Backfill::was_refused_by(BrokerId holder) const {
  const auto refusal = std::ranges::find(refusals_, holder, &Refusal::holder);
  const std::optional<LocalLog::Hole> hole = storage_.local_log().wanted();
  return refusal != refusals_.end() && hole && refusal->offset == hole->newest;
}

void Backfill::on(Link from, const Fetch& fetch) {
  LocalLog& local_log = storage_.local_log();
  // A recovery from nothing trims all the old log, but it may have been abandoned if no entry has followed.
  Fetched reply{storage_.id(), local_log.is_bare_restart() ? 0 : local_log.trimmed()};
  // Entries that we have set aside will do too. They may be cut off from our head by damage of our own.
  if (const EntryIndex* run = local_log.run_with(fetch.offset)) {
    const LogServices& services = storage_.services();
    const std::uint64_t most_bytes =
        reply_bytes(services.context.settings[setting::chunk_bytes], services.peers.round_trip(from));
    std::size_t bytes = 0;
    auto entry = run->after(fetch.offset);
    for (Offset next = fetch.offset; next > std::max(run->start(), fetch.trimmed) && bytes < most_bytes;) {
      if (!local_log.fetch(*--entry)) {
        reply.is_still_reading = reply.entries.empty();
        break;
      }
      WEIR_CHECK(entry->offset == next);  // The run has no hole.
      const std::optional<Bytes> body = local_log.try_body(*entry);
      if (!body) break;
      reply.entries.push_back({entry->previous, entry->offset, std::string(*body)});
      bytes += entry->location.length;
      next = entry->previous;
    }
    // Prefetch older entries for the next requests. These go backward through the log, and the disk reads only forward
    // by itself.
    const std::ptrdiff_t older = entry - run->begin(), coming = kRepliesAhead * reply.entries.size();
    if (coming > 0) local_log.fetch(*(entry - std::min(older, coming)));
  }
  if (reply.entries.empty()) reply.newest_below = local_log.newest_below(fetch.offset);
  if (!reply.entries.empty()) reply.history_bytes = local_log.history_bytes();
  storage_.services().peers.send(from, reply);
}

bool Backfill::has_room_for(const Fetched& fetched) const {
  const LocalLog& local_log = storage_.local_log();
  // Unsaved entries and those that mend damage are few, and the log may be unable to go on without them.
  if (fetched.entries.empty() || asked_for_ != local_log.start() || local_log.start() > local_log.saved()) return true;
  // The two copies are sized at different moments, and ours may have other branches, so this is only an estimate.
  std::uint64_t chunk = 0;
  for (const auto& entry : fetched.entries) chunk += entry.body.size();
  const std::uint64_t missing = fetched.history_bytes - std::min(fetched.history_bytes, local_log.history_bytes());
  return std::max(missing, chunk) <= storage_.services().journal.room_for_history();
}

void Backfill::on(Link from, const Fetched& fetched) {
  if (from != asked_) return;
  for (const auto& entry : fetched.entries)
    if (!storage_.state_machine().can_read(entry.body))
      return storage_.services().peers.disconnect(from, "it sent a malformed entry");
  asked_ = {};
  // A broker that was down, or lacked the entries before, may have brought them back. They are not lost then, even if
  // we cannot store them yet.
  const bool has_entries = !fetched.entries.empty() || fetched.is_still_reading;
  if (has_entries) sought_in_vain_ = 0;
  std::erase_if(refusals_, [&](const Refusal& refusal) { return refusal.holder == from.peer; });
  LocalLog& local_log = storage_.local_log();
  // We may be the primary by now, and then no other broker may tell us what is saved or trimmed.
  if (!local_log.is_complete() && fetched.trimmed <= local_log.head()) local_log.trim(fetched.trimmed);
  Context& context = storage_.services().context;
  if (!local_log.is_complete() && !has_room_for(fetched)) {
    if (!lacks_room())
      context.telemetry.notice("no_room_for_history", context.cluster.membership.name_of(storage_.id()));
    stopped_at_ = local_log.start();
    ask_again_at_ = context.clock.now + context.settings[setting::heartbeat_timeout];
    return;
  }
  for (const auto& entry : fetched.entries) local_log.fill(entry.previous, entry.offset, entry.body);
  for (const auto& entry : boost::adaptors::reverse(fetched.entries))
    local_log.replace(entry.previous, entry.offset, entry.body);
  for (const auto& entry : fetched.entries) allowance_.on_written(entry.body.size());
  if (fetched.is_still_reading) {
    ask_again_at_ = context.clock.now + kPauseForReading;
    context.clock.wake_at(ask_again_at_);
  }
  if (!has_entries) refusals_.push_back({from.peer, asked_for_, context.clock.now, fetched.newest_below});
}

}  // namespace weir
