#include "core/edge/delivery/matcher.h"

namespace weir {

/// Events are matched in groups, because most of the index is out of the cache and the misses can then overlap.
std::size_t Matcher::match(std::span<const Bytes> events, std::size_t first) {
  first_ = first;
  const std::size_t count = std::min(group_size_, events.size());
  events_begun_ += count;
  const std::size_t matched = match_group(events.first(count));
  group_size_ = std::clamp<std::size_t>(matched < count ? matched : 2 * group_size_, 1, Matches::kMaxEvents);
  if (matched > 0) must_match_one_ = false;
  return matched;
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
  const BorrowedIndexes::Sources sources = job_.replay ? job_.replay->sources : filters_.borrowed().for_live_events;
  if (sources & BorrowedIndexes::kOwn)
    filters_.match(events, found_, scratch_, *this);
  else
    found_.clear(events.size());
  borrowed_.add_matches(sources, events, found_);
  attribute_samples();
  const Work measured = stopwatch.lap() - measured_long_checks_, estimated = work.total() - before;
  charge_for_slow_walks(std::max<std::size_t>(found_.events(), 1), measured, estimated);
  work.add(nullptr, measured / 2 - std::min(measured / 2, work.total() - before));
  job_.costs->missed_by_estimates += work.total() - before - estimated;
  return has_deferred_ ? 0 : found_.events();
}

/// A long walk waits for memory, and can take several times its estimate. A tenant whose walk is long even by the
/// estimate pays its part of the difference. That has a limit, since some of the time may have gone on something else.
void Matcher::charge_for_slow_walks(std::size_t events, Work measured, Work estimated) {
  constexpr double kMostSlowdown = 6;
  if (measured <= estimated) return;
  for (const auto& [account, walk] : walks_)
    if (walk > events * MatchingWork::kMostOrdinaryWork)
      job_.costs->work.add(account, walk * (std::min(double(measured) / estimated, kMostSlowdown) - 1));
}

bool Matcher::on_check(std::uint32_t version, Work work, std::size_t event) {
  const MatchingWork& totals = job_.costs->work;
  note_sample(version, work, /*is_walk=*/false);
  if (totals.total() <= job_.work_limit) return true;
  if (!must_match_one_ || event > 0) return false;
  // A replay's first event is taking too long. It is abandoned only if the filters to blame are retired, or if their
  // tenant will be shed for it. Otherwise the replay would meet the same event in every turn.
  attribute_samples();
  const Work work_to_blame = filters_.is_void(version) ? totals.total() : totals.part_of(filters_.account_of(version));
  return work_to_blame <= job_.replay->most_work_of_a_tenant;
}

/// Lets the index skip the filters of sessions that would not be sent the event. All sessions share the index, so every
/// replay would otherwise pay for the most expensive tenant's filters.
bool Matcher::wants(std::uint32_t version) const {
  Session* const owner = filters_.addresses()[version].may_match() ? filters_.session_of(version) : nullptr;
  if (!owner) return false;
  Session& session = *owner;
  const bool is_served =
      job_.replay ? session.progress().replayed == job_.replay->cursor : session.state == Session::State::live;
  if (dropped_.contains(&session)) return false;
  if (!costly_.contains(session.account)) return is_served;
  // One that has a replay of its own has been dealt with, and may be behind only for a publisher's long strings.
  if (!session.needs_own_replay()) job_.costs->left_behind.push_back(session.account);
  if (is_served) job_.costs->dropped.push_back(&session);
  dropped_.insert(&session);
  return false;
}

/// Each pass reads what the one before has prefetched.
void Matcher::prefetch_wants(std::span<const std::uint32_t> versions) const {
  const AddressTable& addresses = filters_.addresses();
  for (const Version version : versions) prefetch(addresses.place_of(version));
  for (const Version version : versions)
    if (const Address address = addresses[version]; address.may_match()) prefetch(&addresses.route_of(address));
  for (const Version version : versions)
    if (const Address address = addresses[version]; address.may_match()) {
      const Session& session = *addresses.route_of(address).session;
      prefetch(&session.state);
      if (job_.replay) prefetch(&session.progress().replayed);
    }
}

/// Such a tenant goes on in a replay of its own, which it pays for, and the others go on without waiting for it.
void Matcher::leave_behind_if_costly(Account* account, Work part) {
  if (part <= std::max(job_.most_work_of_a_tenant, events_begun_ * job_.most_ordinary_work)) return;
  if (!std::ranges::binary_search(job_.limited_tenants, account)) return;
  costly_.insert(account);
  wants_only_some = true;
}

void Matcher::on_walk(std::uint32_t version, Work work) { note_sample(version, work, /*is_walk=*/true); }

/// Finding a version's tenant takes two cache misses, so that is left until those of many samples can overlap.
void Matcher::note_sample(Version version, Work work, bool is_walk) {
  constexpr std::size_t kMostSamples = 256;
  constexpr Work kMostWork = 200'000;
  job_.costs->work.add(nullptr, work);
  prefetch(filters_.addresses().place_of(version));
  samples_.push_back({version, is_walk, work});
  work_of_samples_ += work;
  if (samples_.size() == kMostSamples || work_of_samples_ > kMostWork) attribute_samples();
}

void Matcher::attribute_samples() {
  const AddressTable& addresses = filters_.addresses();
  for (const Sample& sample : samples_) prefetch(addresses.route_of(addresses[sample.version]).session);
  for (const auto& [version, is_walk, work] : samples_) {
    Account* const account = filters_.account_of(version);
    leave_behind_if_costly(account, job_.costs->work.attribute(account, work));
    if (!is_walk) continue;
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
  dropped_.insert(job_.costs->dropped.emplace_back(filters_[version].session));
  return Verdict::reject;
}

bool Matcher::advance(Version version, const LongCheck& check, LongCheck::Progress& progress) {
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
  std::optional<Version> version = check_marker.subject();
  if (!version) version = borrowed_.version_at_work();
  return version ? filters_.session_of(*version) : nullptr;
}

}  // namespace weir
