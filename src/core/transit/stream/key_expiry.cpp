#include "core/transit/stream/key_expiry.h"

#include "core/transit/stream/metrics.h"

namespace weir {
namespace {

constexpr std::size_t kMostVisited = 2000, kMostExpired = 200;
/// After each step it waits so long for each value that it has read, and that has expired. A stream can carry 100,000
/// expiries a second beside its feed.
constexpr Duration kWaitForAVisit = 1us, kWaitForAnExpiry = 10us;
/// Some value of a busy table is always about to expire. Its walks then take a tenth of the time that they could.
constexpr Duration kRestForEachValue = 10us;

/// The time up to which the name's values have expired, if any do. A name that a recovery has lost does not know its
/// IDs.
std::optional<wire::EventTime> expired_through(const PublisherTable::Publisher* publisher, wire::EventTime now) {
  if (!publisher || publisher->is_lost) return std::nullopt;
  if (publisher->is_deleted) return std::numeric_limits<wire::EventTime>::max();
  if (publisher->key_ttl_ms == 0) return std::nullopt;
  return now - static_cast<wire::EventTime>(publisher->key_ttl_ms) * (1ms / 1ns);
}

}  // namespace

/// An expiry cannot be undone, so a value must be too old by the clocks of both holders.
void KeyExpiry::work() {
  if (table_.last_values().tables().empty() || (under_way_.empty() && !context_.clock.housekeeping)) return;
  const std::optional<Duration> now = replica_.earliest_time_of_day();
  if (!now || replica_.is_disk_nearly_full() || entry_.is_backed_up()) return;
  if (context_.clock.housekeeping) begin_walks(*now / 1ns);
  if (under_way_.empty() || !context_.clock.due(next_step_)) return;
  entry_.append();
  if (!replica_.can_append()) return;  // The table may not be up to date.
  std::string name = std::move(under_way_.front());
  under_way_.pop_front();
  Walk& walk = walks_.at(name);
  next_step_ = context_.clock.now;
  walk.is_under_way = !advance(name, walk, *now / 1ns);
  if (walk.is_under_way)
    under_way_.push_back(std::move(name));
  else
    walk.rests_until = context_.clock.now + static_cast<std::int64_t>(walk.visited) * kRestForEachValue;
  if (!under_way_.empty()) context_.clock.wake_at(next_step_);
}

void KeyExpiry::begin_walks(wire::EventTime now) {
  const LastValues::Tables& tables = table_.last_values().tables();
  std::erase_if(walks_, [&](const auto& walk) { return !walk.second.is_under_way && !tables.contains(walk.first); });
  for (const auto& [name, values] : tables) {
    const std::optional<wire::EventTime> through = expired_through(table_.find(name), now);
    if (!through || values.bytes == 0) continue;
    Walk& walk = walks_[name];
    if (walk.is_under_way || context_.clock.now < walk.rests_until || walk.oldest > *through) continue;
    walk = {.is_under_way = true, .oldest = now};
    under_way_.push_back(name);
  }
}

bool KeyExpiry::advance(const std::string& name, Walk& walk, wire::EventTime now) {
  const PublisherTable::Publisher* const publisher = table_.find(name);
  const std::optional<wire::EventTime> through = expired_through(publisher, now);
  const auto table = table_.last_values().tables().find(name);
  if (!through || table == table_.last_values().tables().end()) {
    walk.oldest = 0;
    return true;
  }
  // After a start from disks, subscribers may have seen IDs that the log has lost.
  const std::uint64_t last_id = std::max(publisher->id_base + publisher->outcomes.taken, replica_.least_unused_id());
  std::uint64_t expired = 0;
  std::string source;
  const auto& values = table->second.values;
  auto next = values.lower_bound(walk.next_key);
  for (const std::size_t end = walk.visited + kMostVisited;
       next != values.end() && walk.visited < end && expired < kMostExpired && !entry_.is_full(); ++next) {
    ++walk.visited;
    next_step_ += kWaitForAVisit;
    if (next->second.stored.empty()) continue;
    const wire::Publication value = wire::Publication::read(next->second.stored);
    const wire::Source stored(value.publisher);
    if (stored.time() > *through) {
      walk.oldest = std::min(walk.oldest, stored.time());
      continue;
    }
    wire::Source::write(source, name, entry_.stamp(), wire::Source::Kind::replaced, stored.key_positions());
    const Bytes attributes = value.event.substr(0, value.event.size() - EventView(value.event).payload().size());
    next_step_ += kWaitForAnExpiry;
    entry_.add_expired_value({source, last_id + ++expired, attributes});
  }
  const bool is_at_end = next == values.end();
  if (!is_at_end) walk.next_key = next->first;
  if (expired == 0) return is_at_end;

  const std::uint64_t id_base = last_id + expired - publisher->outcomes.taken;
  if (const auto holder = channels_.holder_of(name)) channels_.at(*holder).id_base = id_base;
  wire::write(entry_.notes(), PublisherTable::IdsSkipped{name, id_base});
  entry_.append();
  context_.telemetry.counters[metric::keys_expired] += expired;
  return is_at_end;
}

}  // namespace weir
