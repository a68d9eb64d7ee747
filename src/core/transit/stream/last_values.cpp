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

void note_first_attribute(LastValues::Table& table, EventView event, Bytes positions, Bytes key) {
  int position = -1;
  for (auto at = event.begin_values(); at != event.end() && !positions.empty(); ++at) {
    position += !at.is_second_value();
    if (position > static_cast<std::uint8_t>(positions.front())) return;
    if (position < static_cast<std::uint8_t>(positions.front())) continue;
    if (table.first_attribute.empty()) table.first_attribute = at.name();
    // The name has taken another key, and a reader may still want the values of the old one.
    if (table.first_attribute != at.name()) table.is_indexed_by_text = table.is_indexed_by_reading = false;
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
    return each.tenant == owner.tenant && each.deletions == owner.deletions;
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

std::optional<std::string> LastValues::form_to_replace(Bytes publisher) const {
  std::vector<std::string> others = other_forms_of(publisher, key_);
  std::erase_if(others,
                [&](Bytes other) { return !wire::are_same_key(other, key_) || find(publisher, other).empty(); });
  return others.size() == 1 ? std::optional(std::move(others.front())) : std::nullopt;
}

Bytes LastValues::stored_at(Bytes publisher, Bytes key, const Value& value, Offset offset) const {
  WEIR_CHECK(can_read_at(offset));
  const Value* then = &value;
  while (then->offset > offset && then->previous >= first_in_history_)
    then = &history_.at(then->previous - first_in_history_).value;
  if (then->offset <= offset) return then->stored;
  for (auto [next, end] = kept_.equal_range({std::string(publisher), std::string(key)}); next != end; ++next)
    if (next->second.value.offset <= offset && offset < next->second.replaced_at) return next->second.value.stored;
  return {};
}

void LastValues::pin(std::set<Offset> offsets) const {
  std::erase_if(offsets, [this](Offset offset) { return !can_read_at(offset); });
  // Nothing is kept for an offset that the history still covers.
  has_lost_a_pin_ |= !std::includes(offsets.begin(), offsets.end(), pinned_.begin(), pinned_.lower_bound(forgotten_));
  pinned_ = std::move(offsets);
}

LastValues::Value LastValues::put(const wire::Publication& event, Offset offset, std::uint64_t previous, Owner owner) {
  const wire::Source source(event.publisher);
  auto found = tables_.find(source.name());
  if (found == tables_.end()) found = tables_.try_emplace(std::string(source.name())).first;
  Table& table = found->second;
  wire::write_key(key_, event.event, source.key_positions());
  note_first_attribute(table, event.event, source.key_positions(), key_);
  stored_.clear();
  if (source.kind() == wire::Source::Kind::value) event.write(stored_);
  const std::uint32_t share = stored_.empty() ? 0 : add_to_share(table.shares, owner);
  return exchange(table, key_, {offset, previous, std::string(stored_.view()), share});
}

LastValues::Value LastValues::exchange(Table& table, const std::string& key, Value value) {
  const std::uint64_t bytes = bytes_of(key, value.stored.size());
  Value old = std::exchange(table.values[key], std::move(value));
  if (!old.stored.empty()) --table.shares[old.share].values;
  const std::uint64_t growth = bytes - bytes_of(key, old.stored.size());
  table.bytes += growth;
  bytes_ += growth;
  return old;
}

void LastValues::apply(Offset offset, const wire::Publication& event, Owner owner) {
  const wire::Source source(event.publisher);
  const bool is_deletion = source.kind() == wire::Source::Kind::deletion;
  changed_at_ = offset;
  restored_forms_.clear();
  const auto next_in_history = [this] { return first_in_history_ + history_.size(); };
  remember(put(event, offset, next_in_history(), owner), source.name(), key_, is_deletion);
  if (!history_.back().value.stored.empty()) return;  // A key has a value in only one form at a time.
  if (const auto other = form_to_replace(source.name())) {
    Table& table = tables_.find(source.name())->second;
    remember(exchange(table, *other, {offset, next_in_history()}), source.name(), *other, /*is_deletion=*/true);
  }
}

void LastValues::remember(Value old, Bytes publisher, const std::string& key, bool is_deletion) {
  history_bytes_ += sizeof(Replaced) + old.stored.size();
  history_.push_back({std::move(old), changed_at_, time_, is_deletion});
  if (!is_deletion) return;
  deletions_.push_back({std::string(publisher), key});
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
  if (put(event, 0, 0, owner).stored.empty())
    if (const auto other = form_to_replace(source.name())) drop_key(source.name(), *other);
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
  for (; !history_.empty(); history_.pop_front()) {
    Replaced& oldest = history_.front();
    if (history_bytes_ <= (oldest.time > time - kHistoryTime ? kMostHistoryBytes : kLeastHistoryBytes)) break;
    ++first_in_history_;
    forgotten_ = oldest.replaced_at;
    history_bytes_ -= sizeof(Replaced) + oldest.value.stored.size();
    const bool was_deleted = oldest.was_deleted;
    if (!oldest.value.stored.empty() && is_pinned(oldest)) keep(std::move(oldest));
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
  const auto first = pinned_.lower_bound(replaced.value.offset);
  return first != pinned_.end() && *first < replaced.replaced_at;
}

void LastValues::keep(Replaced replaced) {
  const wire::Publication event = wire::Publication::read(replaced.value.stored);
  const wire::Source source(event.publisher);
  wire::write_key(key_, event.event, source.key_positions());
  kept_bytes_ += bytes_of(key_, replaced.value.stored.size());
  std::pair place(std::string(source.name()), key_);
  kept_.emplace(std::move(place), std::move(replaced));
}

void LastValues::release_unpinned() {
  for (auto next = kept_.begin(); next != kept_.end();) {
    const auto each = next++;
    if (is_pinned(each->second)) continue;
    const auto released = kept_.extract(each);
    const auto& [publisher, key] = released.key();
    kept_bytes_ -= bytes_of(key, released.mapped().value.stored.size());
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
