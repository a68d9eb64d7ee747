// The edge: holding tenants to their entitlements and quotas.

#include "core/edge/edge.h"

namespace weir {
namespace {

constexpr std::size_t kOrdinaryFilterBytes = 4096;

/// `session` is null if it is away.
Usage usage_of(const SessionTable::Session& record, const Session* session) {
  const bool is_loaded = session && session->join_fence;
  const Cost cost = is_loaded ? session->loaded : record.cost;
  return {.sessions = 1,
          .subscriptions = is_loaded ? session->versions.size() : record.selectors.size(),
          .filter_bytes = cost.bytes,
          .filter_work = cost.work};
}

Error too_many_forms(const Account& account) {
  return {Code::quota_exceeded, account.name + " may have filters of at most " +
                                    std::to_string(FormCounts::kMostTerms) +
                                    " forms at one broker; test fewer different sets of attributes"};
}

Error too_dear(Work work) {
  return {Code::quota_exceeded, "the filter could take an estimated " + std::to_string(work) +
                                    " nanoseconds for one event, and the limit is " +
                                    std::to_string(kMostWorkOfAFilter) + "; use fewer tests that cannot be indexed"};
}

}  // namespace

/// A session lives under one entitlement. Under another, a replay would bring events that it was never entitled to or
/// pass over some that it was owed, so it is ended in a way that its owner cannot miss.
bool Edge::check_entitlement(Session& session, const SessionTable::Session& record) {
  const std::uint64_t current = session.account->tenant.entitlement_version;
  if (record.entitlement == current) return true;
  Group& group = *session.group;
  if (record.entitlement > current) {  // It is this broker that is behind.
    wire::write(network_.output(session.line->connection), wire::Redirect{session.channel, group.id()});
    return remove(session), false;
  }
  end_for_good(group, record, Code::entitlement_changed);
  end(session, reason_for(Code::entitlement_changed));
  return group.flush(), false;
}

bool Edge::is_temporary(std::string_view name) const {
  const std::size_t own_name = context_.tenants.operator_hash.empty() ? 0 : name.find('/') + 1;
  return name.substr(own_name).starts_with(wire::kTemporaryMark);
}

/// Not reading the connection would be kinder than refusing, but the confirmation that would free the memory comes on
/// it.
bool Edge::queue_change(Session& session, Change request) {
  static const Error kTooMuch{Code::quota_exceeded, "too many bytes of changes are unanswered"};
  const std::uint64_t most = context_.most_pending_bytes();
  std::uint64_t& pending = context_.tenants.accounts.pending_bytes_of(session.account);
  // A refusal takes memory too, until its turn comes.
  if (pending > 2 * most && !session.changes.empty()) return end(session, kTooMuch), false;

  const Bytes selector = request.selector;
  // Whatever the others do, a session can always make an ordinary change at a time, or let go of a subscription.
  const bool is_modest = selector.empty() || (session.changes.empty() && selector.size() <= kOrdinaryFilterBytes);
  const bool is_refused = !is_modest && pending + selector.size() > most;
  Change& change = session.changes.emplace_back(std::move(request));
  if (is_refused) change.error = kTooMuch, std::string().swap(change.selector);
  change.reservation =
      MemoryReservation(pending, sizeof(Change) + change.selector.size() + change.error.message.size());
  return true;
}

/// Sessions that are away count too, since they cost memory and could all come back.
void Edge::count_usage() {
  usage_counted_at_ = context_.clock.now;
  usage_may_have_fallen_ = false;
  context_.tenants.accounts.have_news = true;
  for (auto& [name, account] : context_.tenants.accounts) {
    account.here.sessions = account.here.subscriptions = account.here.filter_work = 0;
    account.here.filter_bytes = account.summary_bytes;
  }
  for (const auto& [id, group] : groups_)
    for (const auto& [number, record] : group.session_table().sessions())
      if (Account* account = context_.tenants.accounts.owner_of(record.name))
        account->here += usage_of(record, group.attached(number));
}

Error Edge::check_room(const Account& account, const Resource& resource, std::uint64_t more) {
  const auto has_room = [&] { return context_.tenants.accounts.has_room(account, resource, more, context_.clock.now); };
  // Changes keep the usage exact. Sessions that go do not, so then it is not trusted for a refusal.
  if (!has_room() && usage_may_have_fallen_ && usage_counted_at_ < context_.clock.now) count_usage();
  return has_room() ? Error{} : account.refusal(resource);
}

/// A modify that makes nothing dearer is allowed at any quota, since that is how a tenant gets back within it.
Error Edge::charge(const Session& session, Change& change, const Filter& filter, Cost cost, Version replaces) {
  const bool is_new = replaces == kNoVersion;
  const Cost before = is_new ? Cost{} : dispatcher_.cost(replaces);
  const std::int64_t in_summaries = session.account ? dispatcher_.keys().growth(*session.account, filter, replaces) : 0;
  const bool takes_more_bytes = std::int64_t(cost.bytes) + in_summaries > std::int64_t(before.bytes);
  const bool takes_more_work = cost.work > before.work;
  if (takes_more_work && cost.work > kMostWorkOfAFilter) return too_dear(cost.work);
  if (const auto* shed = context_.tenants.shedder.find(tenant_of(session.account)); shed && takes_more_bytes)
    return {Code::quota_exceeded, shed->reason()};
  if (!session.account) return {};

  Account& account = *session.account;
  context_.tenants.accounts.have_news = true;
  if (is_new)
    if (Error error = check_room(account, kSubscriptions, 1); error.code != Code::ok) return error;
  if (account.has_time_quota() && !dispatcher_.forms().has_room(account, filter)) return too_many_forms(account);
  // A client that never confirms could pile up versions of one subscription. Beyond the quota they count as pending.
  const bool piles_up = !is_new && dispatcher_.phase(replaces) != Dispatcher::Phase::steady;
  const bool may_borrow = !piles_up || account.pending_bytes + cost.bytes <= context_.most_pending_bytes();
  Error error = check_room(account, kFilterBytes, cost.bytes + std::max<std::int64_t>(in_summaries, 0));
  const bool borrows = error.code != Code::ok;
  if (borrows && (takes_more_bytes || !may_borrow)) return error;
  if (takes_more_work && (error = check_room(account, kFilterWork, cost.work)).code != Code::ok) return error;
  if (!account.spend_change(context_.clock.now)) {
    const std::string most = std::to_string(account.tenant.quotas.changes_per_second);
    return {Code::quota_exceeded, account.name + " may make at most " + most + " changes a second"};
  }
  if (borrows && piles_up) change.reservation = MemoryReservation(account.pending_bytes, sizeof(Change) + cost.bytes);
  account.here += {.subscriptions = is_new, .filter_bytes = cost.bytes, .filter_work = cost.work};
  return {};
}

}  // namespace weir
