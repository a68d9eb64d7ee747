#include "core/broker/clients/name_resolver.h"

#include "base/check.h"
#include "core/broker/clients/deleted_ranks.h"
#include "core/broker/clients/metrics.h"
#include "core/broker/clients/name_binding.h"
#include "core/cluster/known_write.h"
#include "core/tenant/credential.h"
#include "protocol/directory_value.h"
#include "protocol/event_key.h"

namespace weir {
namespace {

constexpr std::size_t kMostResolving = 65'536;

bool is_valid_name(std::string_view name) {
  const auto is_printable = [](char letter) { return letter > ' ' && letter < 0x7f; };
  return !name.empty() && name.size() <= wire::kMaxNameBytes && std::ranges::all_of(name, is_printable);
}

/// An administrator may delete TENANT/NAME, but not even an administrator may open it. So a name that the sender has
/// had open is its own.
bool is_deleting_by_tenant(const Account& account, const wire::Open& open) {
  return open.erase && !open.resuming && !open.is_own_name && account.tenant.rights.administer &&
         open.name.find('/') != open.name.npos;
}

/// The limit on a name's length does not count the tenant's name before it.
bool has_valid_name(const Account* account, const wire::Open& open) {
  if (is_valid_name(open.name)) return true;
  if (!account || !is_deleting_by_tenant(*account, open)) return false;
  const std::size_t slash = open.name.find('/');
  return is_tenant_name(open.name.substr(0, slash)) && is_valid_name(open.name.substr(slash + 1));
}

/// Checks the tenant's rights, and returns the name under which the cluster keeps its publisher or session.
Result<std::string> cluster_name(const Account& account, const wire::Open& open) {
  const Rights& rights = account.tenant.rights;
  if (open.role == wire::Role::publisher) {
    if (!rights.publish) return Error{Code::forbidden, account.name + " has no right to publish"};
    return account.publisher_name(open.name);
  }
  if (is_deleting_by_tenant(account, open)) return std::string(open.name);
  if (!rights.subscribe) return Error{Code::forbidden, account.name + " has no right to subscribe"};
  return account.session_name(open.name);
}

/// Whether an Open of a name that its log does not know is the first of the two steps that create a session.
bool needs_invitation(const wire::Open& open, NameResolver::Binding binding) {
  return open.role == wire::Role::subscriber && !open.erase && !open.resuming && !binding.predates_loss;
}

Error check_options(const wire::Open& open) {
  if (open.sequence.size() > kMaxAttributeNameBytes)
    return {Code::invalid_request, "the name of the sequence attribute is too long"};
  if ((open.takes_leaves || open.conflate_ms > 0) && !open.wants_sources)
    return {Code::invalid_request, "leaves and conflation need wants_sources"};
  if (open.replayed_changes > wire::kMaxReplayedChanges)
    return {Code::invalid_request, "a replay may begin with at most 256 filters"};
  if (open.replayed_changes > 0 && open.mode != wire::OpenMode::create)
    return {Code::invalid_request, "only a new session can replay the past"};
  if (open.from_publisher.size() > wire::kMaxQualifiedNameBytes)
    return {Code::invalid_request, "the ID to replay from is too long"};
  return wire::check_key_attributes(open.key);
}

}  // namespace

wire::Open NameResolver::Request::open() const {
  wire::Open whole = fields;
  whole.name = name;
  whole.advertisement = advertisement;
  whole.sequence = sequence;
  whole.key = key_attributes;
  whole.from_publisher = from_publisher;
  return whole;
}

/// The estimate allows for the copies that the directory makes.
std::size_t NameResolver::Request::bytes() const { return 1024 + 2 * advertisement.size(); }

NameResolver::NameResolver(Context& context, Network& network, Placements& placements, DirectoryLimiter& directory,
                           ConnectionTable& connections, NameLimits& limits, Logs& logs)
    : context_(context),
      network_(network),
      placements_(placements),
      directory_(directory),
      connections_(connections),
      limits_(limits),
      logs_(logs) {}

void NameResolver::open(ConnectionId connection, const wire::Open& open) {
  const ChannelKey key{connection, open.channel};
  Channels& channels = channels_[connection];
  if (open.channel <= channels.last || open.role > wire::Role::subscriber || open.mode > wire::OpenMode::resume ||
      open.instance == 0 || (open.erase && open.role == wire::Role::publisher) ||
      channels.resolving.size() >= kMostResolving)
    return connections_.close_for_protocol_error(connection, "that channel cannot be opened");
  channels.last = open.channel;
  if (open.claim == wire::kNoClaim)
    return refuse(key, {Code::invalid_request, "an Open must quote the name's claim, or 1 if none is known"});
  const Account* account = connections_.account_of(connection);
  if (!has_valid_name(account, open))
    return refuse(key, {Code::invalid_name, "a name is 1 to 128 printable ASCII characters, without spaces"});
  if (const Error error = check_options(open); error.code != Code::ok) return refuse(key, error);
  if (!account) return route(key, open);
  const auto name = cluster_name(*account, open);
  if (!name) return refuse(key, name.error());
  if (has_been_renamed(*account, open, *name))
    return refuse(key, {Code::forbidden, "the right to public names has changed, and with it this publisher's name"});
  wire::Open renamed = open;
  renamed.name = *name;
  route(key, renamed);
}

/// Such a publisher cannot resume, and its stream would take the unknown name for a sign of lost data. The instance
/// must match, or a tenant could find out which public names exist.
bool NameResolver::has_been_renamed(const Account& account, const wire::Open& open, std::string_view name) const {
  if (open.role != wire::Role::publisher || !open.resuming) return false;
  if (!is_log_for(open.role, open.log) || !logs_.leads(open.log)) return false;
  const auto taken = logs_.taken_from(open.log, account.other_publisher_name(open.name), open.instance);
  // One that was still opening when the right changed has opened both names, and has published under only one.
  return taken && (*taken > 0 || !logs_.taken_from(open.log, name, open.instance));
}

bool NameResolver::cancel(ChannelKey key) {
  const auto channels = channels_.find(key.connection);
  return channels != channels_.end() && channels->second.resolving.erase(key.channel);
}

bool NameResolver::is_resolving(ChannelKey key) const {
  const auto channels = channels_.find(key.connection);
  return channels != channels_.end() && channels->second.resolving.contains(key.channel);
}

/// If etcd is rebuilt while an operation waits for its turn, what the operation relied on may no longer be there.
std::function<bool()> NameResolver::while_wanted(ChannelKey key) const {
  return [this, key, generation = context_.listing.generation] {
    return is_resolving(key) && generation == context_.listing.generation;
  };
}

void NameResolver::unbind(const std::string& name, std::uint64_t revision) {
  if (revision == 0) return;
  directory_.erase(context_.tenants.accounts.owner_of(name), key_of(wire::Role::subscriber, name), revision);
}

bool NameResolver::is_temporary(const wire::Open& open) const {
  return open.role == wire::Role::subscriber && wire::is_temporary(open.name, context_.tenants.is_secure());
}

bool NameResolver::is_listing_complete(wire::Role role) const {
  return role == wire::Role::publisher ? context_.listing.has_all_publishers() : context_.listing.has_all_sessions();
}

bool NameResolver::could_be_a_lost_name(const wire::Open& open) const {
  return context_.cluster.membership.names_lost_in != 0 && open.role == wire::Role::subscriber && !is_temporary(open);
}

bool NameResolver::is_log_for(wire::Role role, LogId log) const {
  const Membership& membership = context_.cluster.membership;
  return raw(log) < membership.log_count() && membership.is_stream(log) == (role == wire::Role::publisher);
}

void NameResolver::route(ChannelKey key, const wire::Open& open, bool is_rank_checked) {
  const LogId log = is_log_for(open.role, open.log) ? open.log : logs_.find(open.role, open.name);
  if (log != kNoLog && !logs_.leads(log)) {
    const bool is_held =
        open.resuming && logs_.is_taking_over(log) &&
        hold({key, open, std::string(open.name), std::string(open.advertisement)}, awaiting_takeover_[log]);
    if (!is_held) redirect(key, log);
    return;
  }
  if (!limits_.allow_advertising(connections_.account_of(key.connection), open)) return redirect(key, log);
  const bool is_known = log != kNoLog && (open.resuming || logs_.knows(log, open.name));
  if (open.role == wire::Role::subscriber && open.rank != wire::kNoRank && !is_rank_checked &&
      (open.erase || !is_known))
    return check_rank({key, open, std::string(open.name)});
  if (is_known) {
    if (!limits_.allow_reopening(connections_.account_of(key.connection), open)) return redirect(key, log);
    if (open.erase && could_be_a_lost_name(open) && logs_.knows(log, open.name))
      return delete_leaving_binding({key, open, std::string(open.name)}, log);
    return open_or_redirect(key, open, log, {});
  }
  if (log != kNoLog && accept_invitation(key, open)) return;
  // The name has been deleted since the client heard of it, so only a client that is still there may create it again.
  if (log != kNoLog && !open.erase && wire::is_held(open.claim))
    return wire::write(network_.output(key.connection), wire::Redirect{key.channel, log, {}, wire::kUnclaimed});
  if (log != kNoLog && open.role == wire::Role::subscriber) channels_.at(key.connection).group = log;
  // A session has no use for an advertisement, so none is kept in memory while its request waits. Of one that is
  // too long, one byte too many is enough for the parser to refuse it.
  const Bytes advertisement =
      open.advertisement.substr(0, open.role == wire::Role::publisher ? kMaxTranslatedBytes + 1 : 0);
  Request request{key, open, std::string(open.name), std::string(advertisement)};
  const bool may_be_new_session =
      log == kNoLog && open.role == wire::Role::subscriber && !open.erase && !open.resuming && !open.must_exist();
  if (may_be_new_session && balancer_.add_session() && hold(request, awaiting_loads_)) return;
  ask_directory(std::move(request));
}

bool NameResolver::hold(const Request& request, std::deque<HeldOpen>& queue) {
  const ChannelKey key = request.key;
  std::uint64_t& pending_bytes = context_.tenants.accounts.pending_bytes_of(connections_.account_of(key.connection));
  if (pending_bytes + request.bytes() > context_.most_pending_bytes() / 2) return false;
  const Instant until = context_.clock.now + 2 * context_.settings[setting::heartbeat];
  queue.push_back({request, until, {pending_bytes, request.bytes()}});
  channels_.at(key.connection).resolving.insert(key.channel);
  return true;
}

void NameResolver::work() {
  release_those_awaiting_takeover();
  release_those_awaiting_loads();
}

void NameResolver::release_those_awaiting_takeover() {
  for (auto& [log, held] : awaiting_takeover_) {
    for (; !held.empty() && (!logs_.is_taking_over(log) || context_.clock.due(held.front().until)); held.pop_front()) {
      const Request& request = held.front().request;
      if (!cancel(request.key)) continue;
      if (logs_.leads(log))
        route(request.key, request.open());
      else
        redirect(request.key, log);
      context_.clock.wake_at(context_.clock.now);  // What the Open has appended is sent in the next turn.
    }
  }
  std::erase_if(awaiting_takeover_, [](const auto& entry) { return entry.second.empty(); });
}

/// If the name is not new after all, the other broker finds it in the directory as this one would have.
void NameResolver::release_those_awaiting_loads() {
  for (; !awaiting_loads_.empty() && context_.clock.due(awaiting_loads_.front().until); awaiting_loads_.pop_front()) {
    Request& request = awaiting_loads_.front().request;
    const ChannelKey key = request.key;
    if (!cancel(key)) continue;
    BrokerId& elsewhere = channels_.at(key.connection).elsewhere;
    const BrokerId broker = balancer_.place_session(elsewhere);
    if (broker == context_.cluster.self) {
      ask_directory(std::move(request));
      continue;
    }
    elsewhere = broker;
    ++context_.telemetry.counters[metric::sessions_sent_elsewhere];
    wire::write(network_.output(key.connection),
                wire::Redirect{key.channel, kNoLog, context_.cluster.membership[broker].client_address});
  }
}

BrokerLoad NameResolver::update_loads(LoadBalancer::Reading own, LoadBalancer::Loads others) {
  const ClusterView& cluster = context_.cluster;
  own.takes_sessions = !cluster.membership[cluster.self].draining && context_.tenants.shedder.shed().empty() &&
                       std::ranges::any_of(logs_.session_groups(), [&](LogId group) {
                         return cluster.layout.home_of(group) == cluster.self && logs_.is_accepting(group);
                       });
  own.is_dedicated_relay =
      cluster.layout.relay_tiers(cluster.self) > 0 && cluster.layout.is_dedicated_relay(cluster.self);
  own.sessions += invitations_.size();
  for (const auto& [connection, channels] : channels_) own.sessions += channels.resolving.size();
  return balancer_.update(own, std::move(others), context_.clock.now);
}

void NameResolver::submit(Request request, DirectoryLimiter::Operation operation, Then then) {
  const ChannelKey key = request.key;
  Account* const account = connections_.account_of(key.connection);
  std::uint64_t& pending_bytes = context_.tenants.accounts.pending_bytes_of(account);
  if (const Error error = directory_.check_backlog(account); error.code != Code::ok) return refuse(key, error);
  if (pending_bytes > context_.most_pending_bytes()) return redirect(key, kNoLog);
  channels_.at(key.connection).resolving.insert(key.channel);
  const std::size_t bytes = request.bytes() + 2 * operation.bytes.size();
  pending_bytes += bytes;
  operation.is_wanted = while_wanted(key);
  operation.done = [this, &pending_bytes, bytes, then = std::move(then),
                    request = std::move(request)](const Directory::Answer& answer) {
    pending_bytes -= bytes;
    if (cancel(request.key)) then(request, answer);
  };
  directory_.submit(account, std::move(operation));
}

void NameResolver::check_rank(Request request, DirectoryLimiter::Operation operation) {
  const std::string key =
      DeletedRanks::key_of(tenant_of(connections_.account_of(request.key.connection)), request.name);
  operation.key = key;
  submit(std::move(request), std::move(operation),
         [this, key](const Request& asked, const Directory::Answer& answer) { on_deleted_ranks(asked, key, answer); });
}

/// A deletion goes on only once its rank is listed, so that no lower rank can create the session after it.
void NameResolver::on_deleted_ranks(const Request& request, const std::string& key, const Directory::Answer& answer) {
  if (!answer.reached) return redirect(request.key, kNoLog);
  DeletedRanks listed;
  if (!answer.value.bytes.empty()) {
    auto stored = read_directory_value<DeletedRanks>(directory_, key, answer.value.bytes);
    if (!stored) return redirect(request.key, kNoLog);
    listed = std::move(*stored);
  }
  const wire::Open open = request.open();
  const wire::Rank deleted_by = listed.rank_of(open.name);
  if (open.rank < deleted_by)
    return refuse(request.key, {Code::fenced, "a later connection of this client-id has deleted the session"});
  // Only an Open that quotes its invitation creates a session. A rebuild of etcd drops every deletion before it.
  const bool creates = !open.erase && invitations_.find(open.name, open.claim);
  if (creates && open.rank < std::max(listed.highest_dropped, directory_.rebuilt_at()))
    return refuse(request.key, {Code::fenced, "this connection is too old to create a session: connect again"});
  if (!open.erase || open.rank == deleted_by) return route(request.key, open, /*is_rank_checked=*/true);
  listed.note(open.name, open.rank);
  check_rank(request, {.expected = answer.value.revision, .bytes = encode_directory_value(listed)});
}

/// The site's streams take turns, but one whose primary is clearly busier than another's misses its turn.
LogId NameResolver::choose_stream(std::uint32_t& turn) {
  const ClusterView& cluster = context_.cluster;
  const std::uint32_t streams = cluster.membership.shape.streams;  // No rotation is longer.
  const auto primary_at = [&](std::uint32_t nth) {
    return placements_.of(cluster.layout.stream_for(cluster.self, nth)).primary;
  };
  const auto is_busier_than_another = [&](std::uint32_t nth) {
    for (std::uint32_t other = 0; other < streams; ++other)
      if (balancer_.has_busier_streams(primary_at(nth), primary_at(other))) return true;
    return false;
  };
  while (is_busier_than_another(turn)) ++turn;  // The least busy never is.
  return cluster.layout.stream_for(cluster.self, turn++);
}

/// Returns the log for a new name, or kNoLog for a session if this broker leads no session group.
LogId NameResolver::choose_log(ConnectionId connection, wire::Role role) {
  const ClusterView& cluster = context_.cluster;
  const Account* account = connections_.account_of(connection);
  // Tenants start at different logs, or all those with a single connection would have the same one.
  const std::uint32_t start = account ? std::hash<std::string>()(account->name) % 1024 : 0;
  RoundRobin& next = round_robins_.try_emplace(account, RoundRobin{start, start}).first->second;
  if (role == wire::Role::publisher) return choose_stream(next.streams);

  LogId& group = channels_.at(connection).group;
  if (logs_.leads(group)) return group;
  // Groups that we lead in another broker's place will move back to it with their sessions, so our own are preferred.
  std::vector<LogId> own, taken_over;
  for (const LogId log : logs_.session_groups()) {
    if (cluster.layout.home_of(log) == cluster.self) {
      own.push_back(log);
    } else {
      taken_over.push_back(log);
    }
  }
  const std::vector<LogId>& choices = own.empty() ? taken_over : own;
  group = choices.empty() ? kNoLog : choices[next.groups++ % choices.size()];
  return group;
}

/// One compare-and-swap both looks the name up and, if it has no binding, binds it. Where no binding may be made, a
/// read takes its place.
void NameResolver::ask_directory(Request request) {
  const ChannelKey key = request.key;
  Account* const account = connections_.account_of(key.connection);
  std::uint64_t& pending_bytes = context_.tenants.accounts.pending_bytes_of(account);
  if (const Error error = directory_.check_backlog(account); error.code != Code::ok) return refuse(key, error);
  if (pending_bytes > context_.most_pending_bytes()) return redirect(key, kNoLog);
  const bool is_new_channel = channels_.at(key.connection).resolving.insert(key.channel).second;
  WEIR_CHECK(is_new_channel);
  const wire::Role role = request.fields.role;
  const wire::Open open = request.open();
  // A name that its client has just generated is in no log, listed or not.
  const bool is_generated = is_temporary(open) && !open.erase && !open.resuming && !open.must_exist();
  request.is_listing_complete = is_generated || is_listing_complete(role);
  request.may_be_lost = could_be_a_lost_name(open);
  const bool wants_binding = request.may_be_lost ? open.erase || open.must_be_new() : !open.erase && !open.must_exist();
  const bool may_bind = wants_binding && request.is_listing_complete;
  const LogId choice = may_bind ? choose_log(key.connection, role) : kNoLog;
  if (may_bind)
    request.over_limit = open.erase ? limits_.check_freeing(account) : limits_.check_new_binding(account, role, choice);
  const bool only_reads = choice == kNoLog || request.over_limit.code != Code::ok;
  const bool is_counted = account && role == wire::Role::publisher && !only_reads;
  if (is_counted) ++account->publishers_bound;
  pending_bytes += request.bytes();
  if (role == wire::Role::subscriber) invitations_.on_write_begun(request.name);

  DirectoryLimiter::Operation operation{.key = key_of(role, request.name), .is_wanted = while_wanted(key)};
  if (!only_reads) {
    WEIR_CHECK(is_log_for(role, choice));
    request.epoch = placements_.of(choice).epoch;
    operation.expected = 0;
    operation.bytes = encode_directory_value(NameBinding{choice, placements_.of(choice).reset_count});
  }
  operation.done = [=, this, &pending_bytes, request = std::move(request)](const Directory::Answer& answer) {
    WEIR_CHECK(pending_bytes >= request.bytes() && (!is_counted || account->publishers_bound > 0));
    pending_bytes -= request.bytes();
    if (is_counted && !answer.swapped) --account->publishers_bound;
    if (request.fields.erase && answer.swapped) limits_.on_freed(account);
    on_binding(request, answer);
    // If no session was created, nothing else would ever delete the binding. Deleting it is safe, because any other
    // request that has found it must write it again before using it.
    const bool is_new_session_binding = answer.swapped && role == wire::Role::subscriber;
    if (is_new_session_binding && !(logs_.leads(choice) && logs_.knows(choice, request.name)) &&
        !invitations_.covers(request.name, answer.value.revision))
      unbind(request.name, answer.value.revision);
  };
  directory_.submit(account, std::move(operation));
}

void NameResolver::on_binding(const Request& request, const Directory::Answer& answer) {
  const ChannelKey key = request.key;
  const bool is_overtaken = request.fields.role == wire::Role::subscriber &&
                            invitations_.on_write_answered(request.name, answer.swapped ? answer.value.revision : 0);
  const bool was_resolving = cancel(key);
  if (!was_resolving) return;
  const wire::Open open = request.open();
  if (!answer.reached) return redirect(key, kNoLog);
  if (answer.value.bytes.empty()) return on_unbound(request);
  const auto stored = read_directory_value<NameBinding>(directory_, key_of(open.role, open.name), answer.value.bytes);
  if (stored && open.role == wire::Role::subscriber && raw(stored->log) >= context_.cluster.membership.log_count())
    return check_unknown_group(request, stored->log, answer.value.revision);
  if (!stored || !is_log_for(open.role, stored->log)) return redirect(key, kNoLog);
  const LogId log = stored->log;
  const Membership& membership = context_.cluster.membership;
  // A binding that is older than its group was for a lost group that had the same number.
  const std::uint64_t trusted_since =
      std::max(membership.first_generation_of(log), could_be_a_lost_name(open) ? membership.names_lost_in : 0);
  const bool is_suspect = answer.swapped ? request.may_be_lost : generation_of(answer.value.revision) < trusted_since;
  const Binding binding{answer.value.revision, stored->reset_count < placements_.of(log).reset_count,
                        is_suspect && !open.must_be_new()};
  if (!logs_.leads(log) || logs_.knows(log, open.name)) return open_or_redirect(key, open, log, binding);
  // The binding may be from an old copy, and a log that is away may have a later one.
  if (!request.is_listing_complete) return redirect(key, kNoLog);
  // The name is free already, and the binding that says so must stay.
  if (open.erase && could_be_a_lost_name(open) && !binding.predates_loss && !binding.may_be_lost)
    return open_or_redirect(key, open, log, {});
  // The log gives the refusal, since it must first show that this broker has not been deposed.
  if (!open.erase && !binding.predates_loss && (binding.may_be_lost || open.must_exist()))
    return open_or_redirect(key, open, log, binding);
  // If the log has moved away and back since the write, another primary may have had the binding deleted.
  const bool has_log_moved = answer.swapped && request.epoch != placements_.of(log).epoch;
  if (is_overtaken || has_log_moved) return redirect(key, log);
  if (answer.swapped) return on_bound_here(key, open, log, binding);
  if (needs_invitation(open, binding) && share_invitation(key, open.name, log)) return;
  Request again = request;
  again.may_be_lost = binding.may_be_lost;
  rewrite_binding(std::move(again), log, answer.value, binding.predates_loss);
}

/// The name has no binding, and the request was not allowed to make one.
void NameResolver::on_unbound(const Request& request) {
  const ChannelKey key = request.key;
  const wire::Open open = request.open();
  if (!request.is_listing_complete) return redirect(key, kNoLog);
  if (request.over_limit.code != Code::ok) return refuse(key, request.over_limit);
  const bool has_nothing_to_delete = open.erase && !request.may_be_lost;
  if (open.must_exist() || (has_nothing_to_delete && open.claim == wire::kUnclaimed))
    return refuse(key, {Code::no_such_session, "there is no session of that name"});
  if (has_nothing_to_delete) return refuse(key, {Code::session_deleted, "the session was deleted"});
  if (request.may_be_lost && !open.erase && !open.must_be_new())
    return refuse(key, {Code::data_lost, std::string(wire::kNameMayBeLost)});
  redirect(key, kNoLog);  // This broker leads no log for it.
}

void NameResolver::delete_leaving_binding(const Request& request, LogId log, Directory::Revision expected) {
  const std::string bytes = encode_directory_value(NameBinding{log, placements_.of(log).reset_count});
  submit(request, {.key = key_of(wire::Role::subscriber, request.name), .expected = expected, .bytes = bytes},
         [this, log](const Request& asked, const Directory::Answer& answer) {
           if (!answer.reached || !logs_.leads(log) || !logs_.knows(log, asked.name)) return redirect(asked.key, log);
           const auto stored = decode_directory_value<NameBinding>(answer.value.bytes);
           if (!answer.swapped && (answer.value.revision == 0 || (stored && stored->log == log)))
             return delete_leaving_binding(asked, log, answer.value.revision);
           open_or_redirect(asked.key, asked.open(), log, {});
         });
}

/// This broker may merely be late to hear of a new member. A group is in the membership before any name is bound to it,
/// so a read that follows the binding's tells. If the group is not there, the brokers have gone back to before it was
/// made, and the session is lost.
void NameResolver::check_unknown_group(const Request& request, LogId group, Directory::Revision binding) {
  submit(request, {.key = Membership::kKey}, [=, this](const Request& asked, const Directory::Answer& answer) {
    const auto membership = answer.reached ? decode_directory_value<Membership>(answer.value.bytes) : std::nullopt;
    if (!membership || raw(group) < membership->log_count()) return redirect(asked.key, kNoLog);
    if (asked.fields.erase) return erase_binding(asked, binding);
    refuse(asked.key, {Code::data_lost, "the session's log is no longer in the cluster; delete it to start afresh"});
  });
}

void NameResolver::erase_binding(const Request& request, Directory::Revision binding) {
  submit(request, {.key = key_of(wire::Role::subscriber, request.name), .expected = binding},
         [this](const Request& asked, const Directory::Answer& answer) {
           if (!answer.swapped) return redirect(asked.key, kNoLog);
           refuse(asked.key, {Code::session_deleted, "the session was deleted"});
         });
}

/// The name is bound to a log here that does not know it, and this request did not write the binding. It is written
/// again for two reasons. It may belong to a deleted session and be about to be deleted itself, and a new revision
/// makes that deletion fail. And only for a write of our own does the directory ensure that its loss would be noticed.
void NameResolver::rewrite_binding(Request request, LogId log, const Directory::Value& value, bool predates_loss) {
  const ChannelKey key = request.key;
  request.epoch = placements_.of(log).epoch;
  if (request.fields.role == wire::Role::subscriber) {
    invitations_.withdraw(request.name);
    invitations_.on_write_begun(request.name);
  }
  channels_.at(key.connection).resolving.insert(key.channel);
  const auto is_wanted = while_wanted(key);
  Account* const account = connections_.account_of(key.connection);
  // The request goes on counting against its tenant, which keeps new ones out for as long as too many are waiting.
  std::uint64_t& pending_bytes = context_.tenants.accounts.pending_bytes_of(account);
  pending_bytes += request.bytes();
  const auto done = [=, this, &pending_bytes](const Directory::Answer& answer) {
    WEIR_CHECK(pending_bytes >= request.bytes());
    pending_bytes -= request.bytes();
    const bool will_be_deleted = request.fields.erase && is_wanted();
    on_binding(request, answer);
    // If no session was created, nothing else would delete the binding now. One that predates the loss of its log must
    // stay, because it is the only evidence that the session was lost.
    if (answer.swapped && !will_be_deleted && !predates_loss &&
        !invitations_.covers(request.name, answer.value.revision))
      logs_.release_if_unused(log, request.name, answer.value.revision);
  };
  directory_.submit(account, {key_of(request.fields.role, request.name), value.revision, value.bytes, is_wanted, done});
}

void NameResolver::on_bound_here(ChannelKey key, const wire::Open& open, LogId log, Binding binding) {
  if (!needs_invitation(open, binding)) return open_new_name(key, open, log, binding);
  if (const Error error = limits_.check_new_name(connections_.account_of(key.connection), open.role, log);
      error.code != Code::ok)
    return refuse(key, error);
  const wire::Claim claim = wire::next_claim(wire::kUnclaimed, context_.random);
  invitations_.add(open.name, {claim, log, placements_.of(log).epoch, binding.revision,
                               context_.clock.now + Invitations::kLifetime});
  wire::write(network_.output(key.connection), wire::Redirect{key.channel, log, {}, claim});
}

bool NameResolver::share_invitation(ChannelKey key, std::string_view name, LogId log) {
  const Invitations::Invitation* standing = invitations_.standing(name);
  if (!standing || standing->log != log || standing->epoch != placements_.of(log).epoch) return false;
  wire::write(network_.output(key.connection), wire::Redirect{key.channel, log, {}, standing->claim});
  return true;
}

bool NameResolver::accept_invitation(ChannelKey key, const wire::Open& open) {
  if (open.role != wire::Role::subscriber || open.erase) return false;
  const Invitations::Invitation* found = invitations_.find(open.name, open.claim);
  if (!found || found->log != open.log || found->epoch != placements_.of(found->log).epoch) return false;
  const Invitations::Invitation invitation = *found;
  invitations_.remove(open.name);
  open_new_name(key, open, invitation.log, {invitation.binding_revision});
  logs_.release_if_unused(invitation.log, std::string(open.name), invitation.binding_revision);
  return true;
}

void NameResolver::open_new_name(ChannelKey key, const wire::Open& open, LogId log, Binding binding) {
  WEIR_CHECK(logs_.leads(log) && !logs_.knows(log, open.name));
  // No limit applies to these, because they create no name, or only a record that says that the name's log was lost.
  if (open.erase || open.resuming || binding.predates_loss) return open_or_redirect(key, open, log, binding);
  Account* account = connections_.account_of(key.connection);
  if (const Error error = limits_.check_new_name(account, open.role, log); error.code != Code::ok)
    return refuse(key, error);
  if (account && open.role == wire::Role::subscriber) ++account->here.sessions;
  open_or_redirect(key, open, log, binding);
}

void NameResolver::open_or_redirect(ChannelKey key, const wire::Open& open, LogId log, Binding binding) {
  Account* const account = connections_.account_of(key.connection);
  WEIR_CHECK(is_log_for(open.role, log));
  // A tenant reaches only its own sessions, except that an administrator may delete any.
  if (account && open.role == wire::Role::subscriber)
    WEIR_CHECK(context_.tenants.accounts.owner_of(open.name) == account ||
               (open.erase && account->tenant.rights.administer));
  if (account && open.role == wire::Role::publisher) WEIR_CHECK(account->tenant.rights.publish);
  if (!logs_.is_accepting(log)) return redirect(key, log);
  if (account && open.erase && context_.tenants.accounts.owner_of(open.name) != account)
    context_.telemetry.audit(connections_.caller_of(key.connection).describe() + " deletes " + std::string(open.name));

  // A tenant that has been unloaded may still publish and delete sessions, but may not open one.
  const LoadShedder& shedder = context_.tenants.shedder;
  if (open.role == wire::Role::subscriber && !open.erase && shedder.is_unloaded(tenant_of(account)))
    return connections_.close(key.connection, {Code::unavailable, shedder.find(tenant_of(account))->reason()});
  logs_.open(log, key, open, account, binding);
}

void NameResolver::refuse(ChannelKey key, const Error& why) {
  if (why.code == Code::unavailable) return redirect(key, kNoLog);
  if (why.code == Code::quota_exceeded) context_.telemetry.notice("name_refused", why.message);
  wire::write(network_.output(key.connection), wire::Ended{key.channel, why.code, why.message});
}

void NameResolver::redirect(ChannelKey key, LogId log) {
  const ClusterView& cluster = context_.cluster;
  Bytes address;
  if (log != kNoLog) {
    if (placements_.is_refresh_due(log) && directory_.allow_placement_read(connections_.account_of(key.connection)))
      placements_.refresh(log);
    // The client can connect to the backup while that takes over. If the primary is well, the backup will say so.
    const Placement& placement = placements_.of(log);
    const bool is_failing_over =
        logs_.is_down(placement.primary) && !logs_.is_down(placement.backup) && placement.backup != cluster.self;
    const BrokerId target = is_failing_over ? placement.backup : placement.primary;
    if (cluster.membership.has(target) && target != cluster.self) address = cluster.membership[target].client_address;
  }
  wire::write(network_.output(key.connection), wire::Redirect{key.channel, log, address});
}

}  // namespace weir
