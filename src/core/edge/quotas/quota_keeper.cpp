#include "core/edge/quotas/quota_keeper.h"

#include "core/cluster/settings.h"

namespace weir {
namespace {

constexpr std::size_t kOrdinarySelectorBytes = 4096;

/// `session` is null if no client has it open. One that has stopped has retired its filters, but its record has them.
Usage usage_of(const SessionTable::Session& record, const Session* session) {
  Cost cost = record.cost;
  std::size_t subscriptions = 0;
  if (session && session->has_its_filters() && session->is_active()) {
    cost = session->loaded();
    subscriptions = session->changes().versions.size() + session->changes().unsaved_removals;
    if (const auto& left = session->left_to_load()) {
      cost += left->charged;
      subscriptions += left->filters;
    }
  } else {
    subscriptions = record.selectors.size();
  }
  return {.sessions = 1, .subscriptions = subscriptions, .filter_bytes = cost.bytes, .filter_work = cost.work};
}

Error too_many_forms(const Account& account) {
  return {Code::quota_exceeded, account.name + " may have filters of at most " +
                                    std::to_string(FormCounts::kMostTerms) +
                                    " forms at one broker; test fewer different sets of attributes"};
}

Error too_many_expressions(const Account& account) {
  return {Code::quota_exceeded, account.name + " may have at most " + std::to_string(FormCounts::kMostExpressions) +
                                    " different arithmetic expressions at one broker; let filters share them"};
}

Error too_much_stored(const Account& account) {
  return {Code::quota_exceeded, "the selectors that " + account.name +
                                    " has stored at this broker take its whole share of the memory for them; remove "
                                    "some subscriptions or sessions"};
}

Error too_expensive(Work work) {
  return {Code::quota_exceeded, "the filter could take an estimated " + std::to_string(work) +
                                    " nanoseconds for one event, and the limit is " +
                                    std::to_string(kMaxWorkOfAFilter) + "; use fewer tests that cannot be indexed"};
}

}  // namespace

QuotaKeeper::QuotaKeeper(Context& context, const SessionRegistry& sessions, const FilterTable& filters,
                         LoadPacer& load_pacer)
    : context_(context), sessions_(sessions), filters_(filters), load_pacer_(load_pacer) {}

/// Sessions that are away count too, since they take memory and could all come back.
void QuotaKeeper::count_usage() {
  counted_at_ = context_.clock.now;
  // While some record is out of date, a count could be too low, so it may only raise the accounts.
  const bool is_exact = std::ranges::none_of(
      sessions_.groups(), [](const auto& group) { return group.second.hides_changes_of_stopped_session(); });
  if (is_exact) turnover_at_count_ = sessions_.turnover();
  std::vector<std::pair<Account*, Usage>> at_least;
  context_.tenants.accounts.has_unreported_usage = true;
  for (auto& [name, account] : context_.tenants.accounts) {
    if (!is_exact) at_least.emplace_back(&account, account.here);
    account.here.sessions = account.here.subscriptions = account.here.filter_work = 0;
    account.here.filter_bytes = account.summary_bytes;
  }
  if (is_exact) stored_.clear();
  for (const auto& [id, group] : sessions_.groups()) {
    for (const auto& [number, record] : group.session_table().sessions()) {
      const Session* const session = group.attached(number);
      Account* const account = session ? session->account : context_.tenants.accounts.owner_of(record.name);
      if (!account) continue;
      account->here += usage_of(record, session);
      if (is_exact) stored_.add(account, record.bytes_held() + (session ? session->changes().record_growth : 0));
    }
  }
  for (const auto& [account, least] : at_least)
    for (const Resource& resource : {kSubscriptions, kFilterBytes, kFilterWork})
      account->here.*resource.amount = std::max(account->here.*resource.amount, least.*resource.amount);
}

Error QuotaKeeper::check_room(const Account& account, const Resource& resource, std::uint64_t more) {
  const auto has_room = [&] { return context_.tenants.accounts.has_room(account, resource, more); };
  const bool may_have_fallen = sessions_.turnover() != turnover_at_count_;
  if (!has_room() && may_have_fallen && counted_at_ < context_.clock.now) count_usage();
  return has_room() ? Error{} : account.refusal(resource);
}

Error QuotaKeeper::check_room(Account& account, const Change& change, const Resource& resource, std::uint64_t more) {
  Error error = check_room(account, resource, more);
  if (error.code != Code::ok && context_.tenants.accounts.awaits_census(account, resource, more, change.arrived))
    return {Code::unavailable, "the other brokers' counts may be out of date"};
  return error;
}

/// A session that is away holds only its record. One that is being loaded counts in full already, so that
/// lighter tenants are not shed to make room for it.
void QuotaKeeper::weigh_tenants(LoadShedder::Weights& weights) const {
  if (!context_.tenants.is_secure()) weights[tenant_of(nullptr)] += filters_.axis_bytes();
  for (const auto& [id, group] : sessions_.groups()) {
    for (const auto& [number, record] : group.session_table().sessions()) {
      const Account* const account = context_.tenants.accounts.owner_of(record.name);
      if (StoredBytes::has_share(account) && !group.attached(number)) continue;
      auto& weight = weights[tenant_of(account)];
      std::uint64_t bytes = record.bytes_held();
      if (const Session* session = group.attached(number)) {
        // The cost of a filter includes its text in the record.
        bytes = std::max({bytes, session->loaded().bytes, record.cost.bytes});
        bytes += sizeof(Session) + session->held().capacity();
      }
      weight += bytes;
    }
  }
}

std::uint64_t QuotaKeeper::unused_record_bytes(LogId log, const SessionTable& table) const {
  const auto led = sessions_.groups().find(log);
  std::uint64_t bytes = 0;
  for (const auto& [number, record] : table.sessions()) {
    const bool is_open = led != sessions_.groups().end() && led->second.attached(number);
    if (!is_open && StoredBytes::has_share(context_.tenants.accounts.owner_of(record.name)))
      bytes += record.bytes_held();
  }
  return bytes;
}

/// Back-pressure cannot be used here, because the confirmation that would free the memory comes on the same connection.
Error QuotaKeeper::reserve(const Session& session, Change& change) {
  static const Error kTooMuch{Code::quota_exceeded, "too many bytes of changes are unanswered"};
  const std::uint64_t most = context_.most_pending_bytes();
  std::uint64_t& pending = context_.tenants.accounts.pending_bytes_of(session.account);
  const bool is_only_change = session.changes().pending.empty();
  // A refused change takes memory too, until it has been answered.
  if (pending > 2 * most && !is_only_change) return kTooMuch;

  // Whatever its tenant's other sessions do, a session can always make one ordinary change at a time, or unsubscribe.
  const std::size_t bytes = change.selector.size();
  const bool is_exempt = bytes == 0 || (is_only_change && bytes <= kOrdinarySelectorBytes);
  if (!is_exempt && pending + bytes > most) {
    change.refuse(kTooMuch);
    std::string().swap(change.selector);
  }
  change.reservation = MemoryReservation(pending, change.bytes_held());
  return {};
}

/// Records that shrink are refunded only by a new count.
bool QuotaKeeper::has_room_to_store(const Account* account) {
  const auto has_room = [&] { return stored_.has_room(account, context_.settings[setting::memory_limit]); };
  if (has_room()) return true;
  if (context_.clock.now - counted_at_ >= context_.settings[setting::heartbeat]) count_usage();
  return has_room();
}

bool QuotaKeeper::takes_more_bytes(const Account* account, const CompiledFilter& compiled,
                                   FilterVersion replaces) const {
  const std::int64_t before = replaces == kNoVersion ? 0 : filters_.cost(replaces).bytes;
  return std::int64_t(compiled.cost.bytes) + filters_.growth_of_summaries(account, compiled, replaces) > before;
}

std::uint32_t QuotaKeeper::growth_of_record(Bytes selector, FilterVersion replaces) const {
  constexpr std::uint32_t kBytesOfIdAndLength = 4;
  if (replaces == kNoVersion) return kBytesOfIdAndLength + selector.size();
  return selector.size() - std::min<std::size_t>(selector.size(), filters_[replaces].text_bytes);
}

bool QuotaKeeper::lacks_disk_room(const Session& session, const CompiledFilter& compiled,
                                  FilterVersion replaces) const {
  return session.group->reserve_allowance().lacks_room() && takes_more_bytes(session.account, compiled, replaces);
}

/// A client that never confirms could pile up versions of one subscription. Beyond the quota they count as pending.
Error QuotaKeeper::check_bytes(Account& account, Change& change, const CompiledFilter& compiled, FilterVersion replaces,
                               std::uint64_t& to_reserve) {
  const Accounts& accounts = context_.tenants.accounts;
  const std::uint64_t bytes = compiled.cost.bytes;
  const std::uint64_t at_most =
      bytes + KeyCounts::most_growth(compiled.keys) + filters_.forms().growth(account, compiled.form, compiled.filter);
  if (accounts.has_room(account, kFilterBytes, at_most) && accounts.is_reserved(account, kFilterBytes, at_most))
    return {};
  const std::int64_t in_summaries = filters_.growth_of_summaries(&account, compiled, replaces);
  const std::uint64_t growth = bytes + std::max<std::int64_t>(in_summaries, 0);
  Error no_room = check_room(account, kFilterBytes, growth);
  const bool piles_up = replaces != kNoVersion && filters_.phase(replaces) != FilterTable::Phase::steady;
  // A broker that is short may wait long for a reservation. Half of `pending_bytes` is left for other changes.
  const bool skips_reservation = account.reservation.is_short() &&
                                 !accounts.is_reserved(account, kFilterBytes, growth) &&
                                 account.pending_bytes + bytes <= context_.most_pending_bytes() / 2;
  if (takes_more_bytes(&account, compiled, replaces) || (piles_up && no_room.code == Code::ok && !skips_reservation)) {
    to_reserve = growth;
    return check_room(account, change, kFilterBytes, growth);
  }
  if (!piles_up) return {};
  if (account.pending_bytes + bytes > context_.most_pending_bytes()) return no_room;
  change.reservation = MemoryReservation(account.pending_bytes, sizeof(Change) + bytes);
  return {};
}

/// A modify that raises no cost is allowed whatever the quota, since that is how a tenant gets back within it.
Error QuotaKeeper::charge(const Session& session, Change& change, const CompiledFilter& compiled,
                          FilterVersion replaces) {
  const Cost cost = compiled.cost;
  const bool is_new = replaces == kNoVersion;
  const bool takes_more_work = cost.work > (is_new ? 0 : filters_.cost(replaces).work);
  if (takes_more_work && cost.work > kMaxWorkOfAFilter) return too_expensive(cost.work);
  const auto* shed = context_.tenants.shedder.find(tenant_of(session.account));
  if (shed && takes_more_bytes(session.account, compiled, replaces)) return {Code::quota_exceeded, shed->reason()};
  if (!session.account) return {};

  Account& account = *session.account;
  context_.tenants.accounts.has_unreported_usage = true;
  // Changes are saved in order, so a new subscription can take the place of one that its own session is removing.
  const bool is_one_more = is_new && session.changes().unsaved_removals == 0;
  if (is_one_more)
    if (Error error = check_room(account, change, kSubscriptions, 1); error.code != Code::ok) return error;
  if (account.has_time_quota() && !filters_.forms().has_room(account, compiled.form)) return too_many_forms(account);
  if (account.has_time_quota() && !filters_.forms().has_room_for_expressions(account, compiled.form, compiled.filter))
    return too_many_expressions(account);
  Usage more{.subscriptions = is_one_more, .filter_work = takes_more_work ? cost.work : 0};
  if (Error error = check_bytes(account, change, compiled, replaces, more.filter_bytes); error.code != Code::ok)
    return error;
  if (takes_more_work)
    if (Error error = check_room(account, change, kFilterWork, cost.work); error.code != Code::ok) return error;
  const std::uint32_t record_growth = growth_of_record(change.selector, replaces);
  if (record_growth > 0 && !has_room_to_store(&account)) return too_much_stored(account);
  bool is_reserved = true;
  for (const Resource& resource : {kSubscriptions, kFilterBytes, kFilterWork})
    is_reserved &= context_.tenants.accounts.reserve(account, resource, more.*resource.amount);
  if (!is_reserved) return {Code::unavailable, "the room is not yet reserved"};
  // The broker has asked for such a one, and stops asking when it has been made.
  const auto& reminders = session.changes().reminders;
  const bool is_owed = change.is_renewal && change.wants_snapshot && reminders.contains(change.id) &&
                       reminders.at(change.id) == SessionChanges::Reminder::sent &&
                       session.record().has_outdated_snapshot(change.id) &&
                       filters_.phase(replaces) == FilterTable::Phase::steady &&
                       Selectors::Iterator(session.record().selectors.run_from(change.id, 1).records)->selector ==
                           Bytes(change.selector);
  if (!is_owed && !pay_for(account, change)) {
    const std::string most = std::to_string(account.tenant.quotas.changes_per_second);
    return {Code::quota_exceeded, account.name + " may make at most " + most + " changes a second"};
  }
  change.record_growth = record_growth;
  stored_.add(&account, record_growth);
  account.here += {.subscriptions = is_one_more, .filter_bytes = cost.bytes, .filter_work = cost.work};
  return {};
}

/// Changes that came steadily and have waited are no burst, so each is paid for as of its arrival if it can be.
bool QuotaKeeper::pay_for(Account& account, Change& change) {
  context_.tenants.accounts.has_unreported_usage = true;
  change.is_paid_for =
      change.is_paid_for || account.spend_change(change.arrived) || account.spend_change(context_.clock.now);
  return change.is_paid_for;
}

/// A renewal may turn out to be free.
void QuotaKeeper::note_held_up(const Session& session, Change& change) {
  change.is_held_up = true;
  if (change.needs_compiling() && !change.is_renewal) pay_for(*session.account, change);
}

bool QuotaKeeper::charge_for_bookmark(const Session& session, std::size_t bytes) {
  const std::size_t before = session.record().bookmark.size();
  if (bytes <= before) return true;
  if (!stored_.has_room(session.account, context_.settings[setting::memory_limit])) return false;
  stored_.add(session.account, bytes - before);
  return true;
}

void QuotaKeeper::refund_subscription(const Session& session) {
  if (!session.account) return;
  --session.account->here.subscriptions;
  context_.tenants.accounts.has_unreported_usage = true;
}

void QuotaKeeper::refund_version(const Session& session, FilterVersion version) {
  if (!session.account) return;
  const Cost cost = filters_.cost(version);
  session.account->here.filter_bytes -= cost.bytes;
  session.account->here.filter_work -= cost.work;
  context_.tenants.accounts.has_unreported_usage = true;
}

int QuotaKeeper::charge_for_loading(const Session& session, Cost cost, Work measured) {
  bytes_loaded_ += cost.bytes;
  const Work work = std::max(cost.work_to_load() * FormCounts::surcharge(session.account), measured);
  Accounts& accounts = context_.tenants.accounts;
  if (accounts.has_several_in_use) load_pacer_.charge(session, work, accounts.shared_time, context_.clock.now);
  return share_of_turn(std::max(cost.work_to_load(), measured));
}

/// The filter may have been stored by a broker with another cost model, and its removal will refund what it costs here.
void QuotaKeeper::on_borrowed_loaded(const Session& session, Cost cost, Cost& charged) {
  const Cost covered{std::min(cost.bytes, charged.bytes), std::min(cost.work, charged.work)};
  charged -= covered;
  cost -= covered;
  if (session.account) session.account->here += {.filter_bytes = cost.bytes, .filter_work = cost.work};
}

void QuotaKeeper::on_borrowing_ended(const Session& session, Cost charged) {
  if (!session.account) return;
  session.account->here.filter_bytes -= charged.bytes;
  session.account->here.filter_work -= charged.work;
  context_.tenants.accounts.has_unreported_usage = true;
}

/// The stored cost is that of the filters plus the session's share of summary entries. KeyCounts has now charged for
/// those entries directly, so the share is taken off. If the figures do not fit that, they were stored by a broker with
/// another cost model, and everything is counted afresh.
void QuotaKeeper::on_loaded(const Session& session) {
  const Cost stored = session.logged_cost(), loaded = session.loaded();
  if (stored.bytes < loaded.bytes || stored.work != loaded.work)
    count_usage();
  else if (session.account)
    session.account->here.filter_bytes -= stored.bytes - loaded.bytes;
}

}  // namespace weir
