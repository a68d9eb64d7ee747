// The part of NameResolver that reads and writes the directory: bindings, and the ranks of deleted sessions.

#include "base/check.h"
#include "core/broker/clients/deleted_ranks.h"
#include "core/broker/clients/name_binding.h"
#include "core/broker/clients/name_resolver.h"
#include "core/cluster/known_write.h"
#include "protocol/directory_value.h"

namespace weir {
namespace {

/// Whether an Open of a name that its log does not know is the first of the two steps that create a session.
bool needs_invitation(const wire::Open& open, NameResolver::Binding binding) {
  return open.role == wire::Role::subscriber && !open.erase && !open.resuming && !binding.predates_loss;
}

}  // namespace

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

bool NameResolver::is_listing_complete(wire::Role role) const {
  return role == wire::Role::publisher ? context_.listing.has_all_publishers() : context_.listing.has_all_sessions();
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

/// A gateway may go on asking for a client that has gone, so every deletion of its sessions is listed, whoever makes
/// it.
bool NameResolver::needs_rank_checked(const wire::Open& open, LogId log, bool is_known) const {
  if (open.role != wire::Role::subscriber) return false;
  if (open.rank != wire::kNoRank) return open.erase || !is_known;
  if (!open.erase || log == kNoLog || !logs_.knows(log, open.name)) return false;
  const NameHolder holder = logs_.holder_of(log, open.name);
  return holder.rank != wire::kNoRank && holder.judge(open) == NameHolder::Verdict::obey;
}

void NameResolver::check_rank(Request request, DirectoryLimiter::Operation operation) {
  const std::string key =
      DeletedRanks::key_of(tenant_of(context_.tenants.accounts.owner_of(request.name)), request.name);
  operation.key = key;
  submit(std::move(request), std::move(operation),
         [this, key](const Request& asked, const Directory::Answer& answer) { on_deleted_ranks(asked, key, answer); });
}

/// A deletion goes on only once its rank is listed, so that no lower rank can create the session after it. One that
/// has no rank writes the list twice, since the revision of the first write outranks every earlier connection.
void NameResolver::on_deleted_ranks(Request request, const std::string& key, const Directory::Answer& answer) {
  if (!answer.reached) return redirect(request.key, kNoLog);
  DeletedRanks listed;
  if (!answer.value.bytes.empty()) {
    auto stored = read_directory_value<DeletedRanks>(directory_, key, answer.value.bytes);
    if (!stored) return redirect(request.key, kNoLog);
    listed = std::move(*stored);
  }
  const wire::Open open = request.open();
  const wire::Rank deleted_by = listed.rank_of(open.name);
  if (open.rank != wire::kNoRank && open.rank < deleted_by)
    return refuse(request.key, {Code::fenced, "the session was deleted after this connection was made: connect again"});
  if (open.erase && !listed.deletions.empty()) {
    // Only the highest rank is kept for a rebuild, so that a tenant takes little of each broker's disk.
    const wire::Rank highest = std::ranges::max(listed.deletions, {}, &DeletedRanks::Deletion::rank).rank;
    const DeletedRanks dropped{.highest_dropped = std::max(highest, listed.highest_dropped)};
    directory_.remember(key, {encode_directory_value(dropped), answer.value.revision});
  }
  // Only an Open that quotes its invitation creates a session. A rebuild of etcd may have dropped deletions.
  const bool creates = !open.erase && invitations_.find(open.name, open.claim);
  if (creates && open.rank < std::max(listed.highest_dropped, directory_.rebuilt_at()))
    return refuse(request.key, {Code::fenced, "this connection is too old to create a session: connect again"});
  if (request.rank == wire::kNoRank && answer.swapped) request.rank = answer.value.revision;
  const bool is_listed = request.rank != wire::kNoRank && request.rank <= deleted_by;
  if (!open.erase || is_listed) return route(request.key, open, /*is_rank_checked=*/true);
  listed.note(open.name, std::max(request.rank, deleted_by));
  check_rank(request, {.expected = answer.value.revision, .bytes = encode_directory_value(listed)});
}

/// Returns the log for a new name, or kNoLog for a session if this broker leads no session group.
LogId NameResolver::choose_log(ConnectionId connection, wire::Role role) {
  const Account* account = connections_.account_of(connection);
  if (role == wire::Role::publisher) return chooser_.choose_stream(account);
  LogId& group = channels_.at(connection).group;
  if (!logs_.leads(group)) group = chooser_.choose_group(account, logs_.session_groups());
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
  LogId choice = may_bind ? choose_log(key.connection, role) : kNoLog;
  // A binding that no stream takes counts against the quota, and only the stream's primary can tell which those are.
  // Any other broker sends the client there.
  if (may_bind && role == wire::Role::publisher && account && account->tenant.quotas.most.publishers != 0) {
    if (is_log_for(role, open.log)) choice = open.log;
    if (!logs_.leads(choice)) request.bound_by = choice;
  }
  if (may_bind)
    request.over_limit = open.erase ? limits_.check_freeing(account) : limits_.check_new_binding(account, role, choice);
  // Each write takes room in the journal, so clients that keep trying must not write while their group lacks room.
  const bool must_wait = choice != kNoLog && needs_invitation(open, {}) && !logs_.takes_new_session(choice);
  const bool only_reads =
      choice == kNoLog || request.over_limit.code != Code::ok || must_wait || request.bound_by != kNoLog;
  // The reservation is made while etcd answers, so that the name need not wait for it afterwards.
  if (!only_reads && !open.erase && logs_.leads(choice)) limits_.must_await_reservation(account, role);
  const bool is_counted = account && role == wire::Role::publisher && !only_reads;
  if (is_counted) ++account->publishers_bound;
  pending_bytes += request.bytes();
  if (role == wire::Role::subscriber) invitations_.on_write_begun(request.name);

  DirectoryLimiter::Operation operation{.key = key_of(role, request.name), .is_wanted = while_wanted(key)};
  operation.is_second_step = role == wire::Role::publisher && is_log_for(role, open.log);
  if (!only_reads) {
    WEIR_CHECK(is_log_for(role, choice));
    request.epoch = placements_.of(choice).epoch;
    operation.expected = 0;
    operation.bytes = new_binding(choice);
  }
  operation.done = [=, this, &pending_bytes, request = std::move(request)](const Directory::Answer& answer) {
    WEIR_CHECK(pending_bytes >= request.bytes());
    pending_bytes -= request.bytes();
    if (is_counted && !answer.swapped && account->publishers_bound > 0) --account->publishers_bound;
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
  const KnownBreaks known{stored->known_break, stored->log_start};
  const bool is_too_old = generation_of(answer.value.revision) < trusted_since ||
                          (could_be_a_lost_name(open) && (answer.value.revision <= membership.names_lost_at ||
                                                          context_.restores.has_lost_sessions_since(known)));
  // After a lone break, only the names that were bound before it may be lost.
  const bool predates_break = open.role == wire::Role::subscriber && !is_temporary(open) && logs_.leads(log) &&
                              known.log_start < logs_.break_that_kept_names(log);
  const bool is_suspect = predates_break || (answer.swapped ? request.may_be_lost : is_too_old);
  const Binding binding{answer.value.revision, stored->reset_count < placements_.of(log).reset_count,
                        is_suspect && !open.must_be_new(), known};
  if (!logs_.leads(log) || logs_.knows(log, open.name)) return open_or_redirect(key, open, log, binding);
  // The binding may be from an old copy, and a log that is away may have a later one.
  if (!request.is_listing_complete) return redirect(key, kNoLog);
  // A tenant's deletion cannot list the sessions that were lost, so their bindings outlive it.
  const Account* owner = open.role == wire::Role::subscriber ? context_.tenants.accounts.owner_of(open.name) : nullptr;
  if (owner && owner->tenant.is_newer_than(answer.value.revision))
    return submit(request, {.key = key_of(open.role, open.name), .expected = answer.value.revision},
                  [this](const Request& asked, const Directory::Answer& erased) {
                    if (!erased.swapped) return redirect(asked.key, kNoLog);
                    ask_directory(asked);
                  });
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
  if (needs_invitation(open, binding) && !logs_.takes_new_session(log)) return redirect(key, log);
  Request again = request;
  again.may_be_lost = binding.may_be_lost;
  rewrite_binding(std::move(again), log, answer.value, binding.predates_loss);
}

/// The name has no binding, and the request was not allowed to make one.
void NameResolver::on_unbound(const Request& request) {
  const ChannelKey key = request.key;
  const wire::Open open = request.open();
  if (!request.is_listing_complete) return redirect(key, kNoLog);
  if (request.over_limit.code != Code::ok) return refuse_for_limit(key, open, request.over_limit);
  const bool has_nothing_to_delete = open.erase && !request.may_be_lost;
  if (open.must_exist() || (has_nothing_to_delete && open.claim == wire::kUnclaimed))
    return refuse(key, {Code::no_such_session, "there is no session of that name"});
  if (has_nothing_to_delete) return refuse(key, {Code::session_deleted, "the session was deleted"});
  if (request.may_be_lost && !open.erase && !open.must_be_new())
    return refuse(key, {Code::data_lost, std::string(wire::kNameMayBeLost)});
  redirect(key, request.bound_by);  // Without that, this broker leads no log for it, or none that has room.
}

std::string NameResolver::new_binding(LogId log) {
  const Placement& placement = placements_.of(log);
  return encode_directory_value(
      NameBinding{log, placement.reset_count, context_.cluster.membership.last_reported_break, placement.start.id});
}

void NameResolver::delete_with_new_binding(const Request& request, LogId log, Directory::Revision expected) {
  submit(request,
         {.key = key_of(wire::Role::subscriber, request.name), .expected = expected, .bytes = new_binding(log)},
         [this, log](const Request& asked, const Directory::Answer& answer) {
           const bool must_stay = could_be_a_lost_name(asked.open());
           if ((must_stay && !answer.reached) || !logs_.leads(log) || !logs_.knows(log, asked.name))
             return redirect(asked.key, log);
           const auto stored = decode_directory_value<NameBinding>(answer.value.bytes);
           if (answer.reached && !answer.swapped && (answer.value.revision == 0 || (stored && stored->log == log)))
             return delete_with_new_binding(asked, log, answer.value.revision);
           open_or_redirect(asked.key, asked.open(), log, {});
           if (answer.swapped && !must_stay) logs_.release_if_unused(log, asked.name, answer.value.revision);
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
  directory_.submit(account, {key_of(request.fields.role, request.name), value.revision, value.bytes, is_wanted, done,
                              /*is_second_step=*/request.fields.role == wire::Role::publisher});
}

void NameResolver::on_bound_here(ChannelKey key, const wire::Open& open, LogId log, Binding binding) {
  if (!needs_invitation(open, binding)) return open_new_name(key, open, log, binding);
  if (const Error error = limits_.check_new_name(connections_.account_of(key.connection), open.role, log);
      error.code != Code::ok)
    return refuse(key, error);
  const wire::Claim claim =
      wire::next_claim(wire::kUnclaimed, context_.tenants.claim_generators.of(connections_.account_of(key.connection)));
  invitations_.add(open.name, {claim, log, placements_.of(log).epoch, binding.revision,
                               context_.clock.now + Invitations::kLifetime, binding.known});
  wire::write(network_.output(key.connection), wire::Redirect{key.channel, log, {}, claim});
}

bool NameResolver::share_invitation(ChannelKey key, std::string_view name, LogId log) {
  const Invitations::Invitation* standing = invitations_.standing(name);
  if (!standing || standing->log != log || standing->epoch != placements_.of(log).epoch) return false;
  wire::write(network_.output(key.connection), wire::Redirect{key.channel, log, {}, standing->claim});
  return true;
}

}  // namespace weir
