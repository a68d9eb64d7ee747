// The edge: holding firms to their entitlements and quotas.

#include "session/edge.h"

namespace weir {
namespace {

constexpr std::size_t kOrdinaryFilterBytes = 4096;

/// `session` is null if it is away.
Usage usage_of(const Registry::Session& record, const Session* session) {
  Usage usage{.sessions = 1, .subscriptions = record.selectors.size(), .filter_bytes = record.selectors.text_bytes()};
  if (session && session->join_fence) {
    usage.subscriptions = session->versions.size();
    for (const Change& change : std::span(session->changes).first(session->admitted))
      if (change.error.code == Code::ok) usage.filter_bytes += change.selector.size();
  }
  usage.filter_bytes += usage.subscriptions * kBytesOfASubscription;
  return usage;
}

bool is_longer(const Change& change, const Registry::Session& record) {
  const auto old = record.selectors.find(change.id);
  return !old || change.selector.size() > old->size();
}

}  // namespace

/// A session lives under one entitlement. Under another, a replay would bring events that it was never entitled to or
/// pass over some that it was owed, so it is ended in a way that its owner cannot miss.
bool Edge::check_entitlement(Session& session, const Registry::Session& record) {
  const std::uint64_t current = session.account->firm.entitlement_version;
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
  const std::size_t own_name = context_.operator_hash.empty() ? 0 : name.find('/') + 1;
  return name.substr(own_name).starts_with(wire::kTemporaryMark);
}

/// Not reading the connection would be kinder than refusing, but the confirmation that would free the memory comes on
/// it.
bool Edge::queue_change(Session& session, Change request) {
  static const Error kTooMuch{Code::quota_exceeded, "too many bytes of changes are unanswered"};
  const std::uint64_t most = context_.most_pending_bytes();
  std::uint64_t& pending = context_.accounts.pending_bytes_of(session.account);
  // A refusal takes memory too, until its turn comes.
  if (pending > 2 * most && !session.changes.empty()) return end(session, kTooMuch), false;

  const Bytes selector = request.selector;
  // Whatever the others do, a session can always make an ordinary change at a time, or let go of a subscription.
  const bool is_modest = selector.empty() || (session.changes.empty() && selector.size() <= kOrdinaryFilterBytes);
  const bool is_refused = !is_modest && pending + selector.size() > most;
  Change& change = session.changes.emplace_back(std::move(request));
  if (is_refused) change.error = kTooMuch, std::string().swap(change.selector);
  change.loan = Loan(pending, sizeof(Change) + change.selector.size() + change.error.message.size());
  return true;
}

/// Sessions that are away count too, since they cost memory and could all come back.
void Edge::count_usage() {
  usage_counted_at_ = context_.now;
  context_.accounts.have_news = true;
  for (auto& [name, account] : context_.accounts)
    account.here.sessions = account.here.subscriptions = account.here.filter_bytes = 0;
  for (const auto& [id, group] : groups_)
    for (const auto& [number, record] : group.registry().sessions())
      if (Account* account = context_.accounts.owner_of(record.name))
        account->here += usage_of(record, group.attached(number));
}

Error Edge::check_room(const Account& account, const Resource& resource, std::uint64_t more) {
  const auto has_room = [&] { return context_.accounts.has_room(account, resource, more, context_.now); };
  // Between counts usage is only ever raised, so it is never trusted for a refusal.
  if (!has_room() && usage_counted_at_ < context_.now) count_usage();
  return has_room() ? Error{} : account.refusal(resource);
}

Error Edge::charge(const Session& session, const Change& change) {
  Account& account = *session.account;
  context_.accounts.have_news = true;
  if (change.op == wire::Op::unsubscribe) {  // Letting go is always allowed.
    if (account.here.subscriptions) --account.here.subscriptions;
    return {};
  }
  const bool is_new = change.op == wire::Op::subscribe;
  const std::uint64_t bytes = change.selector.size() + (is_new ? kBytesOfASubscription : 0);
  if (is_new)
    if (Error error = check_room(account, kSubscriptions, 1); error.code != Code::ok) return error;
  if (!context_.accounts.has_room(account, kFilterBytes, bytes, context_.now) &&
      (is_new || is_longer(change, session.record())))
    if (Error error = check_room(account, kFilterBytes, bytes); error.code != Code::ok) return error;
  if (!account.spend_change(context_.now)) {
    const std::string most = std::to_string(account.firm.quotas.changes_per_second);
    return {Code::quota_exceeded, account.name + " may make at most " + most + " changes a second"};
  }
  account.here += {.subscriptions = is_new, .filter_bytes = bytes};
  return {};
}

}  // namespace weir
