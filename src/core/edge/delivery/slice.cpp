#include "core/edge/delivery/slice.h"

#include "base/prefetch.h"
#include "protocol/source.h"

namespace weir {

template <class IsServed>
void Slice::match(const Plan& plan, std::size_t first, Matcher& matcher, IsServed is_served) {
  using Phase = FilterTable::Phase;
  const FilterTable& filters = matcher.filters();
  const Matches& found = matcher.found();
  const auto must_stop = [&] {
    return !matcher.must_match_one() && (matcher.is_out_of_time() || kept_ > plan.most_matches || is_out_of_bytes_);
  };
  while (matched_ < size_ && !must_stop()) {
    const std::size_t group = matcher.match(*events_, first + matched_, first + size_);
    if (group == 0) return;
    for (const Version version : found.all()) prefetch(&filters[version]);
    for (const Version version : found.all())
      if (const Session* session = filters[version].session) prefetch(&session->state);
    for (std::size_t at = 0; at < group; ++at) {
      const auto index = static_cast<std::uint32_t>(first + matched_++);
      const Matches::Tags versions = found[at];
      if (versions.empty()) continue;
      ++wanted_;
      costs_.work.add_matches(versions.size(), [&](std::size_t one) { return filters.account_of(versions[one]); });
      const flow::Event event = (*events_)[index];
      const std::size_t kept_before = kept_;
      const bool is_replaced = wire::Source(event.publication.publisher).kind() == wire::Source::Kind::replaced;
      for (const Version version : versions) {
        const FilterTable::Entry& entry = filters[version];
        if (entry.phase == Phase::waiting || entry.phase == Phase::retired || !is_served(*entry.session, event))
          continue;
        Session& session = *entry.session;
        if (is_replaced && !(session.is_diverted() && session.wants_sources)) continue;
        matches_[shard_of(session.connection_slot, plan.shards)].push_back(
            {entry.id, &session, index, session.channel, session.connection_slot, entry.phase,
             session.is_holding() || session.is_diverted()});
        ++kept_;
      }
      bytes_ += (kept_ - kept_before) * (event.publication.size() + kBytesOfAMatch);
      is_out_of_bytes_ = bytes_ > plan.most_bytes;
      if (must_stop()) return costs_.work.count_undelivered(group - at - 1);
    }
  }
}

void Slice::run(const Plan& plan, std::size_t first, std::size_t end, bool is_first, Matcher& matcher,
                WorkClock* clock) {
  if (matches_.size() < plan.shards) matches_.resize(plan.shards);
  costs_.long_searches = plan.job.costs->long_searches;
  Matcher::Job job = plan.job;
  job.costs = &costs_;
  if (job.replay && !is_first) {
    job.replay->results = &long_searches_;
    job.replay->must_match_one = false;
  }
  matcher.begin(job, clock);
  if (plan.live) {
    plan.live->decode(first, end, decoded_);
    events_ = &decoded_;
    size_ = decoded_.size();
    match(plan, 0, matcher,
          [](const Session& session, const flow::Event&) { return session.state == Session::State::live; });
  } else {
    events_ = plan.replayed;
    size_ = end - first;
    match(plan, first, matcher, [&](const Session& session, const flow::Event& event) {
      return session.is_active() && session.progress().replayed == job.replay->cursor &&
             event.offset > (*session.progress().sent)[plan.stream];
    });
  }
}

void Slice::clear() {
  decoded_.clear();
  for (std::vector<Match>& of_a_shard : matches_) clear_for_next_round(of_a_shard, matches_.size());
  costs_.clear();
  long_searches_.clear();
  size_ = matched_ = wanted_ = kept_ = bytes_ = 0;
  is_out_of_bytes_ = false;
}

}  // namespace weir
