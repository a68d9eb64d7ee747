#include "core/edge/rounds/matcher.h"

namespace weir {

using Kind = MatchingWork::Kind;

void Matcher::begin(const Job& job, WorkClock* clock) {
  job_ = job;
  clock_ = clock;
  dropped_sessions_.clear();
  dropped_tenants_.clear();
  must_match_one_ = job.replay && job.replay->must_match_one;
  wants_only_some = job.skips_unserved;
  events_begun_ = 0;
  if (job.replay) return;
  const bool has_borrowed = filters_.borrowed().for_live_events != BorrowedIndexes::kOwn;
  for (const EdgeIndexes::Tenant& tenant : filters_.indexes().tenants()) {
    if (tenant.may_be_live || !(tenant.is_in_shared_index() || has_borrowed)) continue;
    dropped_tenants_.insert(tenant.account);
    wants_only_some = true;
  }
}

void Matcher::teach(EdgeIndexes& indexes) {
  for (std::size_t index = 0; index < scratches_.size(); ++index)
    indexes.all()[index].index().absorb(scratches_[index]);
}

/// Events are matched in groups, because most of the index is out of the cache and the misses can then overlap.
std::size_t Matcher::match(std::span<const Bytes> events, std::size_t first) {
  first_ = first;
  const std::size_t count = std::min(group_size_, events.size());
  events_begun_ += count;
  ++job_.costs->groups;
  const std::size_t matched = match_group(events.first(count));
  // Small groups are dear, so one that has only run out of time does not make the next smaller.
  if (!must_stop())
    group_size_ = std::clamp<std::size_t>(matched < count ? matched : 2 * group_size_, 1, Matches::kMaxEvents);
  if (matched > 0) must_match_one_ = false;
  return matched;
}

void Matcher::match_in(std::size_t index, std::span<const Bytes> events, Matches& found) {
  if (index >= scratches_.size()) scratches_.resize(index + 1);
  const MatchCounts before = scratches_[index].counts();
  filters_.indexes().all()[index].index().match(events, found, scratches_[index], this);
  const MatchCounts after = scratches_[index].counts();
  job_.costs->checks += after.checks - before.checks;
  job_.costs->bit_programs += after.bit_programs - before.bit_programs;
}

void Matcher::add_matches_of_separated(std::span<const Bytes> events) {
  EdgeIndexes::Sources unread = job_.sources;
  for (const EdgeIndexes::Tenant& tenant : filters_.indexes().tenants()) {
    const EdgeIndexes::Sources source = EdgeIndexes::source_of(tenant.index);
    if (!(unread & source) || has_dropped(tenant.account) || found_.events() == 0) continue;
    unread &= ~source;
    const bool is_alone = filters_.indexes().tenants_in(tenant.index) == 1;
    owner_of_index_ = is_alone ? tenant.account : nullptr;
    match_in(tenant.index, events.first(found_.events()), more_);
    owner_of_index_ = nullptr;
    attribute_samples();
    if (is_alone && has_dropped(tenant.account)) continue;
    merged_.merge(found_, more_, {});
    std::swap(found_, merged_);
  }
}

/// Other time that the estimates have missed still counts toward the end of the turn. Nothing says whose filters took
/// it, so no tenant is charged. Only half of that counts, since a busy machine's processors and caches are slower.
std::size_t Matcher::match_group(std::span<const Bytes> events) {
  MatchingWork& work = job_.costs->work;
  if (job_.replay && !finish_deferred_checks(events.front())) return 0;
  has_deferred_ = false;
  const Work before = work.total();
  measured_long_checks_ = 0;
  walks_.clear();
  Stopwatch stopwatch(clock_);
  if (job_.sources & BorrowedIndexes::kOwn)
    match_in(0, events, found_);
  else
    found_.clear(events.size());
  add_matches_of_separated(events);
  borrowed_.add_matches(job_.sources, events, found_);
  attribute_samples();
  const Work measured = stopwatch.lap() - measured_long_checks_, estimated = work.total() - before;
  charge_for_slow_walks(std::max<std::size_t>(found_.events(), 1), measured, estimated);
  work.add(measured / 2 - std::min(measured / 2, work.total() - before));
  job_.costs->missed_by_estimates += work.total() - before - estimated;
  return has_deferred_ ? 0 : found_.events();
}

/// A long walk waits for memory, and can take several times its estimate. A tenant whose walk is long even by the
/// estimate pays its part of the difference. That has a limit, since some of the time may have gone on something else.
void Matcher::charge_for_slow_walks(std::size_t events, Work measured, Work estimated) {
  constexpr double kMostSlowdown = 6;
  if (measured <= estimated) return;
  for (const auto& [account, walk] : walks_) {
    if (walk <= events * MatchingWork::kMostOrdinaryWork) continue;
    const Work more = walk * (std::min(double(measured) / estimated, kMostSlowdown) - 1);
    job_.costs->work.add(more);
    attribute(account, more, Kind::walk);
  }
}

bool Matcher::on_check(std::uint32_t version, Work work, std::size_t event) {
  const MatchingWork& totals = job_.costs->work;
  note_sample(version, work, Kind::check);
  if (is_pausing() || (owner_of_index_ && has_dropped(owner_of_index_))) return false;
  if (totals.total() <= job_.work_limit) return true;
  if (!must_match_one_ || event > 0) return false;
  // A replay's first event is taking too long. It is abandoned only if the filters to blame are retired, or if their
  // tenant will be shed for it. Otherwise the replay would meet the same event in every turn.
  attribute_samples();
  Account* const account = filters_.account_of(version);
  if (!filters_.is_void(version) && !(account && account->has_time_quota())) return true;
  if ((account ? totals.part_of(account) : totals.total()) <= job_.work_limit + job_.replay->most_work_of_an_event)
    return true;
  job_.costs->too_slow = account;
  return false;
}

/// Lets the index skip the filters of sessions that would not be sent the event. A replay would otherwise pay for
/// the checks of all the others in its index.
bool Matcher::wants(std::uint32_t version) const {
  const Session* const session = filters_.addresses()[version].may_match() ? filters_.session_of(version) : nullptr;
  if (!session || dropped_sessions_.contains(session) || has_dropped(session->account)) return false;
  return job_.replay ? session->progress().replayed == job_.replay->cursor : session->state == Session::State::live;
}

/// Each pass reads what the one before has prefetched.
void Matcher::prefetch_wants(std::span<const std::uint32_t> versions) const {
  const AddressTable& addresses = filters_.addresses();
  for (const FilterVersion version : versions) prefetch(addresses.place_of(version));
  for (const FilterVersion version : versions)
    if (const Address address = addresses[version]; address.may_match()) prefetch(&addresses.route_of(address));
  for (const FilterVersion version : versions)
    if (const Address address = addresses[version]; address.may_match()) {
      const Session& session = *addresses.route_of(address).session;
      prefetch(&session.state);
      if (job_.replay) prefetch(&session.progress().replayed);
    }
}

/// A tenant that is dropped goes on in a replay of its own, and the others go on without waiting for it. It cannot hide
/// among others like it, since they have one allowance between them.
void Matcher::attribute(Account* account, Work work, Kind kind) {
  MatchingCosts& costs = *job_.costs;
  const Work ordinary = std::max(MatchingWork::kLeastEvidence, events_begun_ * job_.most_ordinary_work);
  if (costs.work.attribute(account, work, kind) <= ordinary || !filters_.is_limited(account)) return;
  if (has_dropped(account) || std::ranges::count(costs.costly, account) > 0) return;
  Work of_the_costly = 0;
  for (const MatchingWork::Part& part : costs.work.parts())
    if (part.work > ordinary && filters_.is_limited(part.account)) of_the_costly += part.work;
  if (of_the_costly <= job_.most_costly_work) return;
  costs.costly.push_back(account);
  if (job_.replay && !job_.replay->is_shared) return;
  costs.dropped.tenants.push_back(account);
  dropped_tenants_.insert(account);
  wants_only_some = true;
}

/// The matches of a tenant that has been dropped are only looked at, which takes a small part of the work.
void Matcher::sample_matches(Matches::Tags versions) {
  constexpr std::int64_t kPartForLooking = 8;
  for (; until_match_sample_ < 0; until_match_sample_ += kWorkOfASample) {
    Account* const account = filters_.account_of(versions[random_.next() % versions.size()]);
    if (has_dropped(account))
      job_.costs->work.take_off(kWorkOfASample - kWorkOfASample / kPartForLooking);
    else
      attribute(account, kWorkOfASample, Kind::match);
  }
}

void Matcher::on_walk(std::uint32_t version, Work work) { note_sample(version, work, Kind::walk); }

/// Finding a version's tenant takes two cache misses, so that is left until those of many samples can overlap.
void Matcher::note_sample(FilterVersion version, Work work, Kind kind) {
  constexpr std::size_t kMostSamples = 256;
  constexpr Work kMostWork = 200'000;
  job_.costs->work.add(work);
  prefetch(filters_.addresses().place_of(version));
  samples_.push_back({version, kind, work});
  work_of_samples_ += work;
  if (samples_.size() == kMostSamples || work_of_samples_ > kMostWork) attribute_samples();
}

void Matcher::attribute_samples() {
  const AddressTable& addresses = filters_.addresses();
  for (const Sample& sample : samples_) prefetch(addresses.route_of(addresses[sample.version]).session);
  for (const auto& [version, kind, work] : samples_) {
    Account* const account = filters_.account_of(version);
    attribute(account, work, kind);
    if (kind != Kind::walk) continue;
    if (filters_.is_void(version)) job_.costs->walk_of_retired += work;
    const auto walk = std::ranges::find(walks_, account, &std::pair<Account*, Work>::first);
    if (walk == walks_.end())
      walks_.emplace_back(account, work);
    else
      walk->second += work;
  }
  samples_.clear();
  work_of_samples_ = 0;
}

/// A search is left out if its session would not be sent the event anyway, so a tenant that has fallen behind through
/// long strings costs the live events no more than short strings would.
Matcher::Verdict Matcher::run_long_check(std::uint32_t version, const LongCheck& check, std::size_t event) {
  if (has_deferred_ && event > 0) return Verdict::stop;
  if (!wants(version)) return Verdict::reject;
  // Matching resumes at the event where it stopped, so only progress on the first event of a group need be remembered.
  LongCheck::Progress afresh;
  LongCheck::Progress& progress = job_.replay && event == 0 ? job_.replay->results->of(first_, version) : afresh;
  if (advance(version, check, progress)) return *progress.accepts ? Verdict::accept : Verdict::reject;

  // The tenant has had its share. A replay for that tenant alone can wait for the next turn. Live events and shared
  // replays cannot, so the session falls behind.
  if (job_.replay && !job_.replay->is_shared) {
    if (event > 0) return Verdict::stop;
    job_.replay->results->deferred(first_).push_back({version, check});
    has_deferred_ = true;
    return Verdict::reject;  // match_group() discards this group's matches.
  }
  dropped_sessions_.insert(job_.costs->dropped.sessions.emplace_back(filters_[version].session));
  return Verdict::reject;
}

bool Matcher::advance(FilterVersion version, const LongCheck& check, LongCheck::Progress& progress) {
  constexpr Work kWorkOfASlice = 500'000;
  const Account* account = filters_[version].session->account;
  LongSearchShares& shares = job_.costs->long_searches;
  Stopwatch stopwatch(clock_);
  while (!progress.accepts && !shares.is_used_up(account, job_.long_search_share)) {
    const Marker::Step step(check_marker, version);
    const Work estimated = check.advance(progress, kWorkOfASlice), measured = stopwatch.lap();
    shares.add(account, std::max(estimated, measured));
    measured_long_checks_ += measured;
  }
  return progress.accepts.has_value();
}

bool Matcher::finish_deferred_checks(Bytes event) {
  for (auto& deferred = job_.replay->results->deferred(first_); !deferred.empty(); deferred.pop_back()) {
    const auto& [version, check] = deferred.back();
    if (wants(version) && !advance(version, check.on(EventView(event)), job_.replay->results->of(first_, version)))
      return false;
  }
  return true;
}

const Session* Matcher::session_at_work() const {
  std::optional<FilterVersion> version = check_marker.subject();
  if (!version) version = borrowed_.version_at_work();
  return version ? filters_.session_of(*version) : nullptr;
}

}  // namespace weir
