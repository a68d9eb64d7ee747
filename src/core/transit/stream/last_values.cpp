#include "core/transit/stream/last_values.h"

#include "base/check.h"
#include "base/time.h"

namespace weir {
namespace {

/// An edge asks for values as of an offset that is a few round trips old.
constexpr wire::EventTime kHistoryTime = 2s / 1ns;
constexpr std::uint64_t kMostHistoryBytes = 64 << 20, kMostKeptBytes = 256 << 20;
/// So much is kept however old it is, which lets an edge that lags read a quiet stream.
constexpr std::uint64_t kLeastHistoryBytes = 64 << 10;
/// It is a cache miss.
constexpr std::int64_t kWorkOfAStepBack = 100;

void note_first_attribute(LastValues::Table& table, EventView event, Bytes positions, Bytes key) {
  int position = -1;
  for (auto at = event.begin_values(); at != event.end() && !positions.empty(); ++at) {
    position += !at.is_second_value();
    if (position > static_cast<std::uint8_t>(positions.front())) return;
    if (position < static_cast<std::uint8_t>(positions.front())) continue;
    if (table.first_attribute.empty()) table.first_attribute = at.name();
    // The name has taken another key, and a reader may still want the values of the old one.
    if (!same_bytes(table.first_attribute, at.name())) table.is_indexed_by_text = table.is_indexed_by_reading = false;
    const Key prefix = load<Key>(key.data());
    if (at.type() == Type::string) {
      table.is_indexed_by_text &= text_key(event.text(at.index())) == prefix;
    } else {
      table.is_indexed_by_reading &= wire::key_prefix((*at).value) == prefix;
    }
  }
}

std::uint32_t add_to_share(std::vector<LastValues::Share>& shares, LastValues::Owner owner) {
  auto share = std::ranges::find_if(shares, [&](const LastValues::Share& each) {
    return same_bytes(each.tenant, owner.tenant) && each.deletions == owner.deletions;
  });
  if (share == shares.end()) {
    share = std::ranges::find(shares, 0u, &LastValues::Share::values);
    if (share == shares.end()) share = shares.emplace(share);
    *share = {std::string(owner.tenant), owner.deletions};
  }
  ++share->values;
  return share - shares.begin();
}

}  // namespace

void LastValues::Prefetcher::add(const Table& table, std::uint64_t hash_of_key) {
  sought_.push_back({&table, hash_of_key});
  table.values.prefetch(hash_of_key);
  if (sought_.size() == sought_.capacity()) fetch();
}

void LastValues::Prefetcher::fetch() {
  constexpr std::size_t kMostBytesFetched = 256;
  for (Sought& sought : sought_) {
    sought.entry = sought.table->values.guess(sought.hash);
    if (sought.entry) prefetch(sought.entry, sizeof *sought.entry);
  }
  for (const Sought& sought : sought_) {
    if (!sought.entry) continue;
    const auto& [key, value] = *sought.entry;
    prefetch(key.data());
    prefetch(value.stored.data(), std::min(value.stored.size(), kMostBytesFetched));
  }
  sought_.clear();
}

Bytes LastValues::find(Bytes publisher, Bytes key) const {
  const auto table = tables_.find(publisher);
  if (table == tables_.end()) return {};
  const Value* found = table->second.values.find(key);
  return found ? found->stored : Bytes();
}

std::vector<std::string> LastValues::other_forms_of(Bytes publisher, Bytes key) const {
  std::vector<std::string> others;
  const auto table = wire::has_other_forms(key) ? tables_.find(publisher) : tables_.end();
  if (table == tables_.end()) return others;
  const auto& values = table->second.values;
  const Bytes stem = wire::stem_of(key);
  for (auto next = values.lower_bound(stem); next != values.end() && next->first.starts_with(stem); ++next)
    if (next->first != key) others.push_back(next->first);
  return others;
}

std::optional<std::string> LastValues::form_to_replace(Bytes publisher, Bytes key) const {
  std::vector<std::string> others = other_forms_of(publisher, key);
  std::erase_if(others, [&](Bytes other) { return !wire::are_same_key(other, key) || find(publisher, other).empty(); });
  return others.size() == 1 ? std::optional(std::move(others.front())) : std::nullopt;
}

bool LastValues::is_late(Offset offset) const {
  if (offset < forgotten_) return true;
  const auto oldest_needed = std::ranges::upper_bound(history_, offset, {}, &Replaced::replaced_at);
  return oldest_needed != history_.end() && oldest_needed->time < time_ - kHistoryTime / 2;
}

LastValues::Version LastValues::version_at(Bytes publisher, Bytes key, const Value& value, Offset offset) const {
  WEIR_CHECK(can_read_at(offset));
  if (value.offset <= offset) return {value.stored, value.offset};
  std::int64_t work = 0;
  for (std::uint64_t previous = value.previous; previous >= first_in_history_; work += kWorkOfAStepBack) {
    const Replaced& then = history_.at(previous - first_in_history_);
    if (then.offset <= offset) return {then.stored, then.offset, work};
    previous = then.previous;
  }
  for (auto [next, end] = kept_.equal_range({std::string(publisher), std::string(key)}); next != end; ++next)
    if (next->second.offset <= offset && offset < next->second.replaced_at)
      return {next->second.stored, next->second.offset, work};
  return {{}, offset, work};
}

void LastValues::pin(std::set<Offset> offsets) const {
  std::erase_if(offsets, [this](Offset offset) { return !can_read_at(offset); });
  // Nothing is kept for an offset that the history still covers.
  has_lost_a_pin_ |= !std::includes(offsets.begin(), offsets.end(), pinned_.begin(), pinned_.lower_bound(forgotten_));
  pinned_ = std::move(offsets);
}

LastValues::Tables::value_type& LastValues::prepare(const wire::Publication& event, Tables::value_type* likely) {
  const wire::Source source(event.publisher);
  if (!likely || !same_bytes(likely->first, source.name())) {
    const auto found = tables_.find(source.name());
    likely = found == tables_.end() ? &*tables_.try_emplace(std::string(source.name())).first : &*found;
  }
  wire::write_key(key_, event.event, source.key_positions());
  note_first_attribute(likely->second, event.event, source.key_positions(), key_);
  return *likely;
}

bool LastValues::put(Tables::value_type& named, Bytes key, std::uint64_t hash_of_key, Bytes stored, Offset offset,
                     Owner owner) {
  constexpr std::size_t kMostSpareBytes = 32;
  auto& [publisher, table] = named;
  Value& value = table.values.find_or_add(key, hash_of_key);
  const bool had_value = !value.stored.empty();
  const std::uint64_t growth = bytes_of(key, stored.size()) - bytes_of(key, value.stored.size());
  table.bytes += growth;
  bytes_ += growth;
  const std::uint32_t share = stored.empty() ? 0 : add_to_share(table.shares, owner);
  if (had_value) --table.shares[value.share].values;
  const std::uint64_t previous = offset ? first_in_history_ + history_.size() : 0;
  if (offset) remember(value, publisher, key, /*is_deletion=*/stored.empty());
  if (stored.size() <= value.stored.capacity() && value.stored.capacity() <= stored.size() + kMostSpareBytes)
    value.stored.assign(stored);
  else
    std::string(stored).swap(value.stored);
  value.offset = offset;
  value.previous = previous;
  value.share = share;
  return had_value;
}

void LastValues::queue(Offset offset, const wire::SplitPublication& event, Owner owner) {
  constexpr std::size_t kMostBytes = 32 << 10;
  const std::size_t start = queued_bytes_.size();
  event.write_whole(queued_bytes_);
  const Bytes whole = queued_bytes_.view().substr(start);
  auto& table = prepare(wire::Publication::read(whole), queued_.empty() ? nullptr : queued_.back().table);
  const bool is_value = wire::Source(event.publisher).kind() == wire::Source::Kind::value;
  queued_.push_back({&table, offset, owner, whole.size(), key_.size(), keyed_hash(key_), is_value});
  queued_bytes_.append(key_);
  if (queued_.size() == Prefetcher::kTogether || queued_bytes_.size() > kMostBytes) apply_queued();
}

void LastValues::apply_queued() {
  if (queued_.empty()) return;
  restored_forms_.clear();
  Prefetcher prefetcher;
  for (const Queued& each : queued_) prefetcher.add(each.table->second, each.hash_of_key);
  prefetcher.fetch();
  Reader in(queued_bytes_.view());
  for (const Queued& each : queued_) {
    const Bytes event = in.bytes(each.event_bytes), key = in.bytes(each.key_bytes);
    changed_at_ = each.offset;
    // A key has a value in only one form at a time.
    if (put(*each.table, key, each.hash_of_key, each.is_value ? event : Bytes(), each.offset, each.owner)) continue;
    if (const auto other = form_to_replace(each.table->first, key))
      put(*each.table, *other, keyed_hash(*other), {}, each.offset, {});
  }
  queued_.clear();
  queued_bytes_.clear();
  queued_bytes_.release_spare();
}

void LastValues::remember(Value& old, Bytes publisher, Bytes key, bool is_deletion) {
  history_bytes_ += sizeof(Replaced) + old.stored.size();
  Replaced& replaced = history_.emplace_back(Replaced{old.offset, old.previous, changed_at_, time_, is_deletion});
  if (old.stored.size() <= ByteQueue::kLongest)
    replaced.stored = short_values_.push(old.stored);
  else
    replaced.take(std::exchange(old.stored, {}));
  if (!is_deletion) return;
  deletions_.push_back({std::string(publisher), std::string(key)});
  history_bytes_ += 2 * bytes_of(key, 1);
}

/// Format 5 kept a value for each form of a key, and its snapshots have them in any order. The outcome must be that of
/// the order in which they were published, so the events of a key that has several forms are kept until all is read.
void LastValues::restore(const wire::Publication& event, Owner owner) {
  const Bytes name = wire::Source(event.publisher).name();
  wire::write_key(key_, event.event, wire::Source(event.publisher).key_positions());
  std::vector<std::string> forms = other_forms_of(name, key_);
  if (forms.empty() && restored_forms_.empty()) return restore_latest(event, owner);
  std::pair stem(std::string(name), std::string(wire::stem_of(key_)));
  if (forms.empty() && !restored_forms_.contains(stem)) return restore_latest(event, owner);

  forms.push_back(key_);
  const auto [found, is_new] = restored_forms_.try_emplace(std::move(stem));
  std::map<std::uint64_t, Restored>& events = found->second;
  for (const std::string& form : forms) {
    if (!is_new || find(name, form).empty()) continue;
    const Table& table = tables_.find(name)->second;
    const Value& value = *table.values.find(form);
    events[wire::Publication::read(value.stored).number] = {value.stored, table.shares[value.share]};
  }
  const bool is_latest = events.empty() || events.rbegin()->first < event.number;
  stored_.clear();
  event.write(stored_);
  events[event.number] = {std::string(stored_.view()), {std::string(owner.tenant), owner.deletions}};
  if (is_latest) return restore_latest(event, owner);
  for (const std::string& form : forms) drop_key(name, form);
  for (const auto& [number, each] : events)
    restore_latest(wire::Publication::read(each.stored), {each.owner.tenant, each.owner.deletions});
}

void LastValues::restore_latest(const wire::Publication& event, Owner owner) {
  const wire::Source source(event.publisher);
  auto& table = prepare(event);
  stored_.clear();
  if (source.kind() == wire::Source::Kind::value) event.write(stored_);
  if (!put(table, key_, keyed_hash(key_), stored_.view(), /*offset=*/0, owner))
    if (const auto other = form_to_replace(source.name(), key_)) drop_key(source.name(), *other);
  if (source.kind() != wire::Source::Kind::value) drop_key(source.name(), key_);
}

void LastValues::doubt_all() {
  for (auto& [publisher, table] : tables_)
    for (const auto& [key, value] : table.values)
      if (!value.stored.empty())
        table.doubted_through = std::max(table.doubted_through, wire::Publication::read(value.stored).number);
}

void LastValues::advance_to(wire::EventTime time) {
  time_ = time;
  const std::uint64_t least_bytes = std::clamp(lengthened_bytes_, kLeastHistoryBytes, kMostHistoryBytes);
  for (; !history_.empty(); history_.pop_front()) {
    Replaced& oldest = history_.front();
    if (history_bytes_ <= (oldest.time > time - kHistoryTime ? kMostHistoryBytes : least_bytes)) break;
    ++first_in_history_;
    forgotten_ = oldest.replaced_at;
    history_bytes_ -= sizeof(Replaced) + oldest.stored.size();
    const std::size_t short_bytes = oldest.own ? 0 : oldest.stored.size();
    const bool was_deleted = oldest.was_deleted;
    if (!oldest.stored.empty() && is_pinned(oldest)) keep(std::move(oldest));
    short_values_.pop(short_bytes);
    if (!was_deleted) continue;
    erase_if_forgotten(deletions_.front().publisher, deletions_.front().key);
    history_bytes_ -= 2 * bytes_of(deletions_.front().key, 1);
    deletions_.pop_front();
  }
  // One reader needs at most the table as it was, so the oldest always gets to its end.
  if (kept_bytes_ > kMostKeptBytes + bytes_ && !has_lost_a_pin_ && pinned_.size() > 1) pin({*pinned_.begin()});
  if (std::exchange(has_lost_a_pin_, false)) release_unpinned();
}

bool LastValues::is_pinned(const Replaced& replaced) const {
  const auto first = pinned_.lower_bound(replaced.offset);
  return first != pinned_.end() && *first < replaced.replaced_at;
}

void LastValues::keep(Replaced replaced) {
  if (!replaced.own) replaced.take(std::string(replaced.stored));
  const wire::Publication event = wire::Publication::read(replaced.stored);
  const wire::Source source(event.publisher);
  wire::write_key(key_, event.event, source.key_positions());
  kept_bytes_ += bytes_of(key_, replaced.stored.size());
  std::pair place(std::string(source.name()), key_);
  kept_.emplace(std::move(place), std::move(replaced));
}

void LastValues::release_unpinned() {
  for (auto next = kept_.begin(); next != kept_.end();) {
    const auto each = next++;
    if (is_pinned(each->second)) continue;
    const auto released = kept_.extract(each);
    const auto& [publisher, key] = released.key();
    kept_bytes_ -= bytes_of(key, released.mapped().stored.size());
    erase_if_forgotten(publisher, key);
  }
}

void LastValues::erase_if_forgotten(const std::string& publisher, const std::string& key) {
  if (kept_.contains({publisher, key})) return;  // A scan finds a kept value by way of its key's entry.
  const auto table = tables_.find(publisher);
  if (table == tables_.end()) return;
  auto& values = table->second.values;
  const Value* found = values.find(key);
  if (found && found->stored.empty() && found->offset <= forgotten_) values.erase(values.lower_bound(key));
  if (values.empty()) tables_.erase(table);
}

void LastValues::drop(Bytes publisher, Bytes before_key) {
  std::erase_if(restored_forms_, [&](const auto& forms) { return forms.first.first == publisher; });
  const auto table = tables_.find(publisher);
  if (table == tables_.end()) return;
  auto& values = table->second.values;
  const auto end = before_key.empty() ? values.end() : values.lower_bound(before_key);
  for (auto next = values.begin(); next != end;) next = erase(table->second, next);
  if (values.empty()) tables_.erase(table);
}

void LastValues::drop_key(Bytes publisher, Bytes key) {
  const auto table = tables_.find(publisher);
  if (table == tables_.end()) return;
  auto& values = table->second.values;
  if (values.find(key)) erase(table->second, values.lower_bound(key));
  if (values.empty()) tables_.erase(table);
}

CachedMap<LastValues::Value>::Iterator LastValues::erase(Table& table, CachedMap<Value>::Iterator value) {
  const std::uint64_t bytes = bytes_of(value->first, value->second.stored.size());
  table.bytes -= bytes;
  bytes_ -= bytes;
  if (!value->second.stored.empty()) --table.shares[value->second.share].values;
  return table.values.erase(value);
}

}  // namespace weir
