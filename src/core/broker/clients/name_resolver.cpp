#include "core/broker/clients/name_resolver.h"

#include "base/check.h"
#include "core/broker/clients/metrics.h"
#include "core/broker/clients/open_checks.h"
#include "core/edge/sessions/time_limit.h"

namespace weir {
namespace {

constexpr std::size_t kMostResolving = 65'536;
constexpr int kHeartbeatsForATakeover = 2;
/// A load is read a heartbeat before it is sent, and a broker that was idle until now sends only every other one.
constexpr int kHeartbeatsForLoads = 4;
/// A deletion is counted and reported within two, and then passes up and down the tiers of the usage tree.
constexpr int kHeartbeatsForCounts = 6;

}  // namespace

wire::Open NameResolver::Request::open() const {
  wire::Open whole = fields;
  whole.name = name;
  whole.advertisement = advertisement;
  whole.sequence = sequence;
  whole.key = key_attributes;
  whole.from_publisher = from_publisher;
  whole.position = position;
  whole.evidence = evidence;
  whole.receipt = receipt;
  whole.id_name = {};  // It has been checked.
  return whole;
}

/// The estimate allows for the copies that the directory makes.
std::size_t NameResolver::Request::bytes() const {
  return 1024 + 2 * advertisement.size() + position.size() + evidence.size();
}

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
      open.instance == 0 || ((open.erase || open.is_lost) && open.role == wire::Role::publisher) ||
      (open.is_lost && !open.resuming) || channels.resolving.size() >= kMostResolving)
    return connections_.close_for_protocol_error(connection, "that channel cannot be opened");
  channels.last = open.channel;
  if (open.claim == wire::kNoClaim)
    return refuse(key, {Code::invalid_request, "an Open must quote the name's claim, or 1 if none is known"});
  const Account* account = connections_.account_of(connection);
  if (!has_valid_name(account, open))
    return refuse(key, {Code::invalid_name, "a name is 1 to 128 printable ASCII characters, without spaces"});
  if (const Error error = check_options(open, time_limit_for(account, context_.settings)); error.code != Code::ok)
    return refuse(key, error);
  if (!account) return route(key, open);
  wire::Open renamed = open;
  if (const SessionScope& scope = connections_.scope_of(connection); !scope.patterns.empty()) {
    if (open.role == wire::Role::publisher || !scope.allows(open.name)) return refuse(key, kOutOfScope);
    renamed.is_own_name = true;
  }
  const auto name = cluster_name(*account, renamed);
  if (!name) return refuse(key, name.error());
  // Its stream would take the unknown name for a sign of lost data, and a standby would find no last sequence number.
  if (open.role == wire::Role::publisher && !open.id_name.empty() && open.id_name != *name)
    return refuse(key, {Code::forbidden, "the right to public names has changed, and with it this publisher's name"});
  renamed.name = *name;
  route(key, renamed);
}

bool NameResolver::cancel(ChannelKey key) {
  const auto channels = channels_.find(key.connection);
  return channels != channels_.end() && channels->second.resolving.erase(key.channel);
}

bool NameResolver::is_resolving(ChannelKey key) const {
  const auto channels = channels_.find(key.connection);
  return channels != channels_.end() && channels->second.resolving.contains(key.channel);
}

bool NameResolver::is_temporary(const wire::Open& open) const {
  return open.role == wire::Role::subscriber && wire::is_temporary(open.name, context_.tenants.is_secure());
}

bool NameResolver::could_be_a_lost_name(const wire::Open& open) const {
  return context_.cluster.membership.has_lost_names() && open.role == wire::Role::subscriber && !is_temporary(open);
}

bool NameResolver::is_log_for(wire::Role role, LogId log) const {
  const Membership& membership = context_.cluster.membership;
  return raw(log) < membership.log_count() && membership.is_stream(log) == (role == wire::Role::publisher);
}

void NameResolver::route(ChannelKey key, const wire::Open& open, bool is_rank_checked) {
  const LogId log = is_log_for(open.role, open.log) ? open.log : logs_.find(open.role, open.name);
  if (log != kNoLog && !logs_.leads(log)) {
    const bool is_held = open.resuming && logs_.is_taking_over(log) &&
                         hold({key, open, std::string(open.name), std::string(open.advertisement)},
                              awaiting_takeover_[log], kHeartbeatsForATakeover);
    if (!is_held) redirect(key, log);
    return;
  }
  if (!limits_.allow_advertising(connections_.account_of(key.connection), open)) return redirect(key, log);
  // The record of a loss needs a binding, as any other does.
  const bool is_known = log != kNoLog && ((open.resuming && !open.is_lost) || logs_.knows(log, open.name));
  if (!is_rank_checked && needs_rank_checked(open, log, is_known))
    return check_rank({key, open, std::string(open.name)});
  if (is_known) {
    if (!limits_.allow_reopening(connections_.account_of(key.connection), open)) return redirect(key, log);
    if (open.erase && logs_.knows(log, open.name) &&
        (could_be_a_lost_name(open) || (!is_temporary(open) && logs_.break_that_kept_names(log) != 0)))
      return delete_with_new_binding({key, open, std::string(open.name)}, log);
    return open_or_redirect(key, open, log, {});
  }
  // The directory might bind a standby's lost name to another stream, which could not read its receipt.
  if (log != kNoLog && open.role == wire::Role::publisher && logs_.show_receipt(log, open.receipt))
    return refuse(key, {Code::data_lost, "the stream has lost this publisher's name and its last sequence number"});
  if (log != kNoLog && awaits_reservation(key, open)) return;
  if (log != kNoLog && accept_invitation(key, open)) return;
  // The name has been deleted since the client heard of it, so only a client that is still there may create it again.
  if (log != kNoLog && !open.erase && !open.resuming && wire::is_held(open.claim))
    return wire::write(network_.output(key.connection), wire::Redirect{key.channel, log, {}, wire::kUnclaimed});
  if (log != kNoLog && open.role == wire::Role::subscriber) channels_.at(key.connection).group = log;
  // A session has no use for an advertisement, so none is kept in memory while its request waits. Of one that is
  // too long, one byte too many is enough for the parser to refuse it.
  const Bytes advertisement =
      open.advertisement.substr(0, open.role == wire::Role::publisher ? kMaxTranslatedBytes + 1 : 0);
  Request request{key, open, std::string(open.name), std::string(advertisement)};
  const bool may_be_new_session =
      log == kNoLog && open.role == wire::Role::subscriber && !open.erase && !open.resuming && !open.must_exist();
  if (may_be_new_session && balancer_.add_session() && hold(request, awaiting_loads_, kHeartbeatsForLoads)) return;
  ask_directory(std::move(request));
}

bool NameResolver::hold(const Request& request, std::deque<HeldOpen>& queue, int heartbeats) {
  const ChannelKey key = request.key;
  std::uint64_t& pending_bytes = context_.tenants.accounts.pending_bytes_of(connections_.account_of(key.connection));
  if (pending_bytes + request.bytes() > context_.most_pending_bytes() / 2) return false;
  const Instant until = context_.clock.now + heartbeats * context_.settings[setting::heartbeat];
  queue.push_back({request, until, {pending_bytes, request.bytes()}});
  channels_.at(key.connection).resolving.insert(key.channel);
  return true;
}

void NameResolver::work() {
  release_those_awaiting_takeover();
  release_those_awaiting_loads();
  release_those_awaiting_reservation();
  if (context_.clock.housekeeping) release_those_awaiting_counts();
}

void NameResolver::refuse_for_limit(ChannelKey key, const wire::Open& open, const Error& why) {
  const Account* const account = connections_.account_of(key.connection);
  const bool is_held = NameLimits::may_be_out_of_date(account, open.role, why) &&
                       hold({key, open, std::string(open.name), std::string(open.advertisement)},
                            awaiting_counts_[account->name], kHeartbeatsForCounts);
  if (!is_held) refuse(key, why);
}

void NameResolver::release_those_awaiting_counts() {
  for (auto& [tenant, held] : std::exchange(awaiting_counts_, {})) {
    for (HeldOpen& open : held) {
      const Error refusal =
          limits_.check_new_name(context_.tenants.accounts.named(tenant), open.request.fields.role, kNoLog);
      if (refusal.code != Code::ok && context_.clock.now < open.until)
        awaiting_counts_[tenant].push_back(std::move(open));
      else if (!cancel(open.request.key))
        continue;
      else if (refusal.code == Code::ok)
        route(open.request.key, open.request.open());
      else
        refuse(open.request.key, refusal);
    }
    context_.clock.wake_at(context_.clock.now);  // What an Open has appended is sent in the next turn.
  }
}

bool NameResolver::awaits_reservation(ChannelKey key, const wire::Open& open, std::optional<Written> written) {
  Account* const account = connections_.account_of(key.connection);
  if (open.erase || (open.resuming && !open.is_lost) || !limits_.must_await_reservation(account, open.role))
    return false;
  // No other broker could do better, so this queue has no time limit. `pending_bytes` bounds it.
  std::deque<HeldOpen>& queue = awaiting_reservation_[account->name];
  if (!hold({key, open, std::string(open.name), std::string(open.advertisement)}, queue, 0)) {
    redirect(key, kNoLog);
    return true;
  }
  queue.back().round = account->reservation.round();
  // A session's binding is deleted if it is not used at once.
  if (open.role == wire::Role::publisher) queue.back().written = written;
  return true;
}

void NameResolver::withdraw_invitations() {
  invitations_.withdraw_all();
  for (auto& [tenant, queue] : awaiting_reservation_)
    for (HeldOpen& held : queue) held.written.reset();
}

void NameResolver::release_those_awaiting_reservation() {
  for (auto& [tenant, queue] : awaiting_reservation_) {
    if (queue.empty() || queue.front().round == context_.tenants.accounts.at(tenant).reservation.round()) continue;
    for (auto held = std::exchange(queue, {}); !held.empty(); held.pop_front()) {
      const Request& request = held.front().request;
      const std::optional<Written>& written = held.front().written;
      if (!cancel(request.key)) continue;
      if (written && logs_.leads(written->log) && placements_.of(written->log).epoch == written->epoch &&
          !logs_.knows(written->log, request.name) && is_listing_complete(wire::Role::publisher))
        open_new_name(request.key, request.open(), written->log, written->binding);
      else
        route(request.key, request.open());
    }
    context_.clock.wake_at(context_.clock.now);  // What an Open has appended is sent in the next turn.
  }
  std::erase_if(awaiting_reservation_, [](const auto& entry) { return entry.second.empty(); });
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
    const BrokerId broker = balancer_.place_session(elsewhere, /*later=*/awaiting_loads_.size() - 1);
    if (broker == context_.cluster.self) {
      ask_directory(std::move(request));
      continue;
    }
    elsewhere = broker;
    ++context_.telemetry.counters[metric::sessions_sent_elsewhere];
    wire::write(network_.output(key.connection),
                wire::Redirect{key.channel, kNoLog, connections_.address_for(key.connection, broker)});
  }
}

BrokerLoad NameResolver::update_loads(LoadBalancer::Reading own, LoadBalancer::Loads others) {
  const ClusterView& cluster = context_.cluster;
  own.takes_sessions = !cluster.membership[cluster.self].draining && context_.tenants.shedder.shed().empty() &&
                       std::ranges::any_of(logs_.session_groups(), [&](LogId group) {
                         return cluster.layout.home_of(group) == cluster.self && logs_.is_accepting(group);
                       });
  own.dedicated_lane = cluster.layout.dedicated_lane(cluster.self);
  own.sessions += invitations_.size();
  for (const auto& [connection, channels] : channels_) own.sessions += channels.resolving.size();
  return balancer_.update(own, std::move(others), context_.clock.now);
}

bool NameResolver::accept_invitation(ChannelKey key, const wire::Open& open) {
  if (open.role != wire::Role::subscriber || open.erase) return false;
  const Invitations::Invitation* found = invitations_.find(open.name, open.claim);
  if (!found || found->log != open.log || found->epoch != placements_.of(found->log).epoch) return false;
  const Invitations::Invitation invitation = *found;
  invitations_.remove(open.name);
  // A break that has been found since makes the binding the only sign of a lost session, so it must not be released.
  if (!open.must_be_new() && !is_temporary(open) &&
      invitation.known.log_start < logs_.break_that_kept_names(invitation.log))
    return false;
  open_new_name(key, open, invitation.log, {.revision = invitation.binding_revision, .known = invitation.known});
  logs_.release_if_unused(invitation.log, std::string(open.name), invitation.binding_revision);
  return true;
}

void NameResolver::open_new_name(ChannelKey key, const wire::Open& open, LogId log, Binding binding) {
  WEIR_CHECK(logs_.leads(log) && !logs_.knows(log, open.name));
  // No limit applies to these, because they create no name, or only a record that says that the name's log was lost.
  if (open.erase || (open.resuming && !open.is_lost) || binding.predates_loss)
    return open_or_redirect(key, open, log, binding);
  Account* account = connections_.account_of(key.connection);
  if (const Error error = limits_.check_new_name(account, open.role, log); error.code != Code::ok)
    return refuse_for_limit(key, open, error);
  if (awaits_reservation(key, open, Written{log, placements_.of(log).epoch, binding})) return;
  if (account && open.role == wire::Role::subscriber) ++account->here.sessions;
  open_or_redirect(key, open, log, binding);
  if (account && open.role == wire::Role::publisher && logs_.knows(log, open.name) && account->publishers_bound > 0)
    --account->publishers_bound;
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
  if (open.role == wire::Role::publisher && !open.resuming && logs_.is_deleted(log, open.name)) {
    if (const Error error = limits_.check_new_name(account, open.role, log); error.code != Code::ok)
      return refuse_for_limit(key, open, error);
    if (awaits_reservation(key, open)) return;
  }
  if (account && open.erase && context_.tenants.accounts.owner_of(open.name) != account) {
    const std::string line = connections_.caller_of(key.connection).describe() + " deletes " + std::string(open.name);
    if (!context_.telemetry.audit.has_written(line, context_.clock.now)) return redirect(key, log);
    if (open.claim != wire::kUnclaimed) context_.telemetry.audit.use_up(line);
  }

  // A tenant that has been unloaded may still publish and delete sessions, but may not open one.
  const LoadShedder& shedder = context_.tenants.shedder;
  if (open.role == wire::Role::subscriber && !open.erase && shedder.is_unloaded(tenant_of(account)))
    return connections_.close(key.connection, {Code::unavailable, shedder.find(tenant_of(account))->reason()});
  if (open.role == wire::Role::subscriber && !open.erase && account && account->is_in_quarantine()) {
    context_.telemetry.notice("tenant_quarantined", account->name);
    return connections_.close(key.connection, account->reason_for_quarantine());
  }
  logs_.open(log, key, open, account, binding);
}

void NameResolver::refuse(ChannelKey key, const Error& why) {
  if (why.code == Code::unavailable) return redirect(key, kNoLog);
  if (why.code == Code::quota_exceeded) context_.telemetry.notice("name_refused", why.message);
  wire::write(network_.output(key.connection), wire::Ended{key.channel, why.code, why.message});
}

void NameResolver::redirect(ChannelKey key, LogId log) {
  const ClusterView& cluster = context_.cluster;
  std::string address;
  if (log != kNoLog) {
    if (placements_.is_refresh_due(log) && directory_.allow_placement_read(connections_.account_of(key.connection)))
      placements_.refresh(log);
    // The client can connect to the backup while that takes over. If the primary is well, the backup will say so.
    const Placement& placement = placements_.of(log);
    const bool is_failing_over =
        logs_.is_down(placement.primary) && !logs_.is_down(placement.backup) && placement.backup != cluster.self;
    const BrokerId target = is_failing_over ? placement.backup : placement.primary;
    if (cluster.membership.has(target) && target != cluster.self)
      address = connections_.address_for(key.connection, target);
  }
  wire::write(network_.output(key.connection), wire::Redirect{key.channel, log, address});
}

}  // namespace weir
