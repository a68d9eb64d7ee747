#include "core/broker/led_logs.h"

#include "core/cluster/settings.h"

namespace weir {

bool LedLogs::leads(LogId log) const { return streams_.contains(log) || edge_.groups().contains(log); }

bool LedLogs::is_accepting(LogId log) const {
  if (leads(log) && replicas_.at(log)->are_names_in_doubt()) return false;
  if (streams_.contains(log)) return streams_.at(log).stream_writer.is_accepting();
  return edge_.groups().contains(log) && edge_.groups().at(log).is_accepting();
}

/// Only a broker that has found a learner can take over. One that is cut off must not keep clients waiting.
bool LedLogs::is_taking_over(LogId log) const {
  const auto found = replicas_.find(log);
  if (found == replicas_.end()) return false;
  const Replica& replica = *found->second;
  if (replica.is_trusted() && detector_.is_about_to_time_out(replica.placement().primary)) return true;
  return !replica.is_leading() && replica.learner() != kNoBroker && is_down(replica.placement().primary);
}

bool LedLogs::knows(LogId log, std::string_view name) const {
  if (streams_.contains(log)) return streams_.at(log).stream_writer.knows(name);
  return edge_.groups().at(log).session_table().find(name);
}

bool LedLogs::is_deleted(LogId stream, std::string_view name) const {
  const PublisherTable::Publisher* const known = streams_.at(stream).stream_writer.publisher_table().find(name);
  return known && known->is_deleted;
}

NameHolder LedLogs::holder_of(LogId group, std::string_view name) const {
  return edge_.groups().at(group).session_table().find(name)->holder();
}

LogId LedLogs::find(wire::Role role, std::string_view name) const {
  const auto search = [&](const auto& led) {
    for (const auto& entry : led)
      if (knows(entry.first, name)) return entry.first;
    return kNoLog;
  };
  return role == wire::Role::publisher ? search(streams_) : search(edge_.groups());
}

std::vector<LogId> LedLogs::session_groups() const {
  std::vector<LogId> groups;
  for (const auto& [log, group] : edge_.groups()) groups.push_back(log);
  return groups;
}

bool LedLogs::show_receipt(LogId stream, Bytes receipt) {
  const std::optional<LogPosition> position = replicas_.at(stream)->read_receipt(receipt);
  if (!position) return replicas_.at(stream)->is_of_another_branch(receipt);
  streams_.at(stream).stream_sender.breaks().note(*position);
  return history_of(stream).start_that_lacks(*position);
}

std::uint64_t LedLogs::break_that_kept_names(LogId log) const {
  return context_.restores.break_that_kept_names(log, history_of(log));
}

void LedLogs::open(LogId log, ChannelKey key, const wire::Open& open, Account* account, NameResolver::Binding binding) {
  const bool may_have_lost_name = context_.restores.may_have_lost_name(
      log, history_of(log), binding.revision != 0 ? std::optional(binding.known) : std::nullopt);
  if (streams_.contains(log)) {
    show_receipt(log, open.receipt);
    streams_.at(log).stream_writer.open(key, open, account, may_have_lost_name || binding.predates_loss);
  } else {
    if (!open.erase && !open.must_be_new() && !wire::is_temporary(open.name, context_.tenants.is_secure()))
      binding.may_be_lost |= may_have_lost_name;
    edge_.open(log, key, open, {binding.revision, binding.predates_loss, binding.may_be_lost});
  }
}

bool LedLogs::takes_new_session(LogId group) const {
  return edge_.groups().at(group).reserve_allowance().allows_new_session();
}

void LedLogs::release_if_unused(LogId group, const std::string& name, std::uint64_t binding_revision) {
  edge_.release_if_unused(group, name, binding_revision);
}

std::size_t LedLogs::sessions() const {
  std::size_t sessions = 0;
  for (const auto& [log, group] : edge_.groups()) sessions += group.session_table().size();
  return sessions;
}

std::size_t LedLogs::publishers_in(LogId stream) const {
  return streams_.contains(stream) ? streams_.at(stream).stream_writer.publisher_table().names() : 0;
}

std::size_t LedLogs::publishers_of(const Account& account) const {
  std::size_t publishers = 0;
  for (const auto& [log, stream] : streams_)
    publishers += stream.stream_writer.publisher_table().usage_of(account.name, account.tenant.deletions).names();
  return publishers;
}

Error LedLogs::check_quota(const Account& account, const Resource& resource) {
  return edge_.check_room(account, resource, 1);
}

/// Changes of filter keep the accounts exact, except for the memory of records. So they bring a new count only once
/// they have logged a small share of the memory.
std::uint64_t LedLogs::fingerprint(std::uint64_t seed) const {
  const std::uint64_t bytes_between_counts = context_.settings[setting::memory_limit] / 256;
  std::uint64_t hash = seed * 31 + edge_.turnover();
  for (const auto& [log, group] : edge_.groups()) {
    const SessionTable& table = group.session_table();
    hash = hash * 31 + raw(log) + table.turnover();
    if (bytes_between_counts) hash += table.bytes_applied() / bytes_between_counts;
  }
  for (const auto& [log, stream] : streams_)
    hash = hash * 31 + raw(log) + stream.stream_writer.publisher_table().names();
  return hash;
}

void LedLogs::recount_sessions() { edge_.count_usage(); }

std::uint64_t LedLogs::bytes_loaded() const { return edge_.bytes_loaded(); }

/// The tables keep some of the memory of filters and summary entries that have been removed, to reuse it. The journal's
/// index has a limit of its own, and shedding a tenant would only make it grow. Last values have their own limit too.
std::uint64_t LedLogs::unsheddable_bytes() const {
  std::uint64_t bytes = edge_.spare_filter_bytes() + context_.tenants.downstream_spare_bytes + journal_.index_bytes();
  for (const auto& [log, replica] : replicas_)
    if (context_.cluster.membership.is_stream(log))
      bytes += static_cast<const PublisherTable&>(replica->state_machine()).last_values().bytes_held();
  return bytes;
}

/// This takes in the groups that this broker holds without leading them. Each primary keeps within one pool, and a
/// broker usually holds as many copies for others as for itself. If it holds more than two pools, the rest has to count
/// as in use, or it could be killed for memory.
std::uint64_t LedLogs::unused_record_bytes() const {
  if (!context_.tenants.is_secure()) return 0;
  std::uint64_t bytes = 0;
  for (const auto& [log, replica] : replicas_)
    if (!context_.cluster.membership.is_stream(log))
      bytes += edge_.unused_record_bytes(log, static_cast<const SessionTable&>(replica->state_machine()));
  return std::min(bytes, 2 * StoredBytes::pool(context_.settings[setting::memory_limit]));
}

void LedLogs::weigh_sessions(LoadShedder::Weights& weights) const { edge_.weigh_tenants(weights); }

bool LedLogs::has_sessions(ConnectionId connection) const { return edge_.has_sessions(connection); }

}  // namespace weir
