#include "core/transit/stream/key_writer.h"

#include "core/log/settings.h"
#include "core/transit/stream/settings.h"

namespace weir {
namespace {

/// The key that the name's values were published with, if it has any. A recovery may have lost the entry that named it.
std::optional<std::string> key_of_values(const LastValues::Tables& tables, Bytes name) {
  const auto table = tables.find(name);
  if (table == tables.end() || table->second.bytes == 0) return std::nullopt;
  for (const auto& [key, value] : table->second.values) {
    if (value.stored.empty()) continue;
    const wire::Publication event = wire::Publication::read(value.stored);
    const std::string names = wire::key_attributes(event.event, wire::Source(event.publisher).key_positions());
    return names.substr(0, names.size() - 1);
  }
  return std::nullopt;
}

}  // namespace

Result<KeyWriter::Key> KeyWriter::key_for(const wire::Open& open) const {
  const PublisherTable::Publisher* known = table_.find(open.name);
  const std::optional<std::string> in_use = key_of_values(table_.last_values().tables(), open.name);
  if (open.key.empty()) return Key{known ? in_use.value_or(known->key) : ""};
  if (known && known->key != open.key && in_use && *in_use != open.key)
    return Error{Code::invalid_request, "this name's key is '" + *in_use + "'; use another name for another key"};
  return Key{std::string(open.key), /*is_required=*/true};
}

void KeyWriter::prefetch(Bytes publisher, Bytes events, const Key& key) {
  const auto table = table_.last_values().tables().find(publisher);
  if (table == table_.last_values().tables().end()) return;
  LastValues::Prefetcher prefetcher;
  for (Reader in(events); !in.empty();) {
    const Bytes event = in.sized_bytes();
    if (validate_event(event, /*may_have_key=*/true).code != Code::ok ||
        wire::find_key(event, key.attributes, positions_).code != Code::ok)
      continue;
    wire::write_key(key_, event, positions_);
    prefetcher.add(table->second, keyed_hash(key_));
  }
  prefetcher.fetch();
}

Error KeyWriter::read(const wire::Publication& event, const Key& key) {
  using enum wire::Source::Kind;
  event_ = event;
  kind_ = unkeyed;
  if (Error error = wire::find_key(event.event, key.attributes, positions_); error.code != Code::ok) {
    positions_.clear();
    return key.is_required || is_deletion(event.event) ? error : Error{};
  }
  wire::write_key(key_, event.event, positions_);
  if (key_.size() > wire::kMaxKeyBytes) return {Code::invalid_event, "the event's key is longer than about 1 KB"};
  kind_ = is_deletion(event.event) ? deletion : value;
  replaced_ = value_of(key_);
  replaced_form_.clear();
  return replaced_.empty() && wire::has_other_forms(key_) ? find_other_form() : Error{};
}

Bytes KeyWriter::value_of(Bytes key) const {
  if (const std::optional<Bytes> value = unapplied_.find(event_.publisher, key)) return *value;
  return table_.last_values().find(event_.publisher, key);
}

/// A key that has a value is not checked, so two that look alike, which earlier releases stored, stay writable.
Error KeyWriter::find_other_form() {
  constexpr std::size_t kMostForms = 256;  // Each new one is compared with all the others.
  std::set<std::string> forms;
  for (std::string& key : table_.last_values().other_forms_of(event_.publisher, key_)) forms.insert(std::move(key));
  for (std::string& key : unapplied_.forms_of(event_.publisher, key_)) forms.insert(std::move(key));
  if (forms.size() >= kMostForms) return {Code::invalid_event, "this key has been spelled in too many ways"};
  for (const Bytes form : forms) {
    if (value_of(form).empty()) continue;
    if (!wire::are_same_key(form, key_)) {
      const wire::Publication other = wire::Publication::read(value_of(form));
      if (!wire::do_keys_look_alike(event_.event, positions_, other.event,
                                    wire::Source(other.publisher).key_positions()))
        continue;
      return {Code::invalid_event,
              "subscribers could not tell this key from another that is the same number or boolean, as with 1.1 and "
              "1.10; spell it as that one, or give such keys as strings, with --types NAME:string or STOMP's "
              "strings:NAME"};
    }
    // Subscribers can be told of only one value that an event replaces.
    if (!replaced_form_.empty())
      return {Code::invalid_event,
              "this key is equal to two that differ, such as a string and a number, or 1.1 and 1.10; "
              "give it as the one that it is to replace was given"};
    replaced_form_ = form;
    replaced_ = value_of(form);
  }
  return {};
}

std::int64_t KeyWriter::growth() const {
  if (kind_ != wire::Source::Kind::value) return 0;
  const std::size_t trailer_bytes = positions_.size() + sizeof(wire::EventTime) + 1;
  return LastValues::bytes_of(key_, event_.size() + trailer_bytes) - LastValues::bytes_of(key_, replaced_.size());
}

std::uint64_t KeyWriter::bytes_of_tenant(Bytes tenant) const {
  if (applied_bytes_.empty())
    for (const auto& [name, values] : table_.last_values().tables())
      if (const PublisherTable::Publisher* known = table_.find(name)) applied_bytes_[known->tenant] += values.bytes;
  const auto found = applied_bytes_.find(tenant);
  return found == applied_bytes_.end() ? 0 : found->second;
}

/// The streams that a broker may come to hold share a part of its memory and of its disk equally, so a failover always
/// finds room. A disk needs room for the values' snapshot, for the next one, and for the entries in between. The next
/// one does not count against `retention_bytes`.
Error KeyWriter::check_room(std::uint64_t disk_capacity) const {
  constexpr std::uint64_t kShareOfMemory = 4, kShareOfDisk = 4, kShareOfRetention = 2;
  constexpr std::string_view kMoreDisk = "give its brokers more free disk";
  if (growth() <= 0) return {};
  // A disk's capacity falls while another program uses it. That must not stop a feed whose values only vary a little.
  constexpr std::int64_t kLittleGrowth = 64;
  const bool grows_little = !replaced_.empty() && growth() <= kLittleGrowth + std::ssize(replaced_) / 8;
  if (grows_little) disk_capacity = UINT64_MAX;
  const std::uint64_t streams = context_.cluster.layout.most_streams_held();
  const std::uint64_t memory = context_.settings[setting::memory_limit];
  const std::uint64_t retention = grows_little ? UINT64_MAX : context_.settings[setting::retention_bytes];
  using Limit = std::pair<std::uint64_t, std::string_view>;
  auto [limit, remedy] =
      std::min({Limit{context_.settings[setting::last_value_bytes], "raise `last_value_bytes`"},
                Limit{memory ? memory / kShareOfMemory / streams : UINT64_MAX, "raise `memory_limit`"},
                Limit{std::max(retention / kShareOfRetention / streams, StateMachine::kSmallBulkBytes),
                      "raise `retention_bytes`"},
                Limit{std::max(disk_capacity / kShareOfDisk / streams, StateMachine::kSmallBulkBytes), kMoreDisk}});
  // The values of known keys vary a little in size, and should not be refused because new keys have filled the table.
  if (!replaced_.empty()) limit += limit / 8;
  const std::uint64_t more = unapplied_growth_ + growth();
  std::uint64_t needed = table_.last_values().bytes() + more;
  // A tenant must leave as much free as it has itself, so that none can keep the others out.
  if (context_.tenants.is_secure() && 2 * needed > limit)
    needed += bytes_of_tenant(table_.find(event_.publisher)->tenant) + more;
  if (needed <= limit) return {};
  return {remedy == kMoreDisk ? Code::disk_full : Code::quota_exceeded,
          "the stream's table of keys is full; delete keys, or " + std::string(remedy)};
}

std::span<const wire::Publication> KeyWriter::take(wire::EventTime time) {
  using enum wire::Source::Kind;
  taken_[0] = {wire::Source::write(sources_[0], event_.publisher, time, kind_, positions_), event_.number,
               event_.event};
  if (kind_ == unkeyed) return {taken_, 1};
  unapplied_growth_ += std::max<std::int64_t>(growth(), 0);
  stored_.clear();
  if (kind_ == value) taken_[0].write(stored_);
  unapplied_.put(event_.publisher, key_, stored_.view());
  if (!replaced_form_.empty()) unapplied_.put(event_.publisher, replaced_form_, {});
  if (replaced_.empty()) return {taken_, 1};

  const wire::Publication old = wire::Publication::read(replaced_);
  const Bytes attributes = old.event.substr(0, old.event.size() - EventView(old.event).payload().size());
  if (kind_ == value && event_.event.starts_with(attributes)) return {taken_, 1};  // No filter can tell them apart.
  const Bytes old_positions = wire::Source(old.publisher).key_positions();
  taken_[1] = {wire::Source::write(sources_[1], event_.publisher, time, replaced, old_positions), event_.number,
               attributes};
  return taken_;
}

std::optional<PublisherTable::KeysDropped> KeyWriter::next_to_drop() {
  constexpr std::size_t kMostAtOnce = 4096, kMostBytes = 64 << 10;  // Each holder frees them in one turn.
  const Accounts& accounts = context_.tenants.accounts;
  std::set<Bytes> ownerless_dropped;
  for (const auto& [tenant, account] : accounts)
    ownerless_dropped.insert(account.tenant.ownerless_dropped.begin(), account.tenant.ownerless_dropped.end());
  for (const auto& [name, table] : table_.last_values().tables()) {
    const auto is_deleted = [&, &name = name](const LastValues::Share& share) {
      if (share.values == 0) return false;
      if (share.tenant.empty()) return ownerless_dropped.contains(name);
      const auto account = accounts.find(share.tenant);
      return account != accounts.end() && account->second.tenant.deletions > share.deletions;
    };
    if (std::ranges::none_of(table.shares, is_deleted)) continue;
    if (std::exchange(dropping_name_, name) != name) dropping_from_.clear();
    PublisherTable::KeysDropped note{name};
    auto next = table.values.lower_bound(dropping_from_);
    for (std::size_t visited = 0, bytes = 0; next != table.values.end() && visited < kMostAtOnce && bytes < kMostBytes;
         ++next) {
      ++visited;
      const auto& [key, value] = *next;
      if (value.stored.empty() || !is_deleted(table.shares[value.share])) continue;
      if (unapplied_.find(name, key)) continue;  // Another tenant's value is on its way.
      note.keys.push_back(key);
      bytes += key.size();
    }
    dropping_from_ = next == table.values.end() ? "" : next->first;
    return note.keys.empty() ? std::nullopt : std::optional(std::move(note));
  }
  return std::nullopt;
}

void KeyWriter::on_applied() {
  applied_bytes_.clear();
  unapplied_.clear();
  unapplied_growth_ = 0;
}

}  // namespace weir
