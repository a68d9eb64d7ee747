#include "core/edge/rounds/slice.h"

#include "base/prefetch.h"
#include "protocol/source.h"

namespace weir {
namespace {

/// Such a value is only for a session's Diversion, which makes a leave of it or drops it.
bool is_replaced(const wire::SplitPublication& event) {
  return wire::Source(event.publisher).kind() == wire::Source::Kind::replaced;
}

bool may_be_told_of_leaves(const Route& route) {
  return !route.is_direct && route.session->is_diverted() && route.session->connection->wants_sources;
}

/// The index reads an event in one piece. One that came with its shape is that already.
void join_bodies(std::size_t count, SliceScratch& scratch) {
  const auto events = std::span(scratch.events).first(count);
  std::size_t bytes = 0;
  for (const wire::SplitPublication& event : events) bytes += event.shape.size() + event.values.size();
  char* to = scratch.joined.room(bytes);
  for (Bytes* body = scratch.bodies.data(); const wire::SplitPublication& event : events) {
    if (event.shape.data() + event.shape.size() == event.values.data()) {
      *body++ = {event.shape.data(), event.shape.size() + event.values.size()};
      continue;
    }
    char* const end = store_bytes(store_bytes(to, event.shape), event.values);
    *body++ = {std::exchange(to, end), end};
  }
}

/// In loops as short as these, dozens of misses overlap.
Address* fetch_addresses(SliceScratch& scratch, bool needs_sessions, bool has_diversions) {
  const AddressTable& table = scratch.matcher.filters().addresses();
  const Matches::Tags versions = scratch.matcher.found().all();
  const std::span<Address> addresses(scratch.addresses.room(versions.size()), versions.size());
  table.read(versions, addresses.data());
  for (const Address address : addresses) {
    const Route& route = table.route_of(address);
    prefetch(needs_sessions ? static_cast<const void*>(route.session) : &route);
    if (address.encoded_id_bytes() == 0 && address.may_match()) prefetch(&scratch.matcher.filters()[address.version()]);
  }
  if (has_diversions && !needs_sessions)
    for (const Address address : addresses)
      if (const Route& route = table.route_of(address); !route.is_direct) prefetch(route.session);
  return addresses.data();
}

/// Most subscriptions that accept a replaced value accept the new one too. A Diversion would find that they have not
/// been left, but it is cheaper to drop them before any session is read. `addresses` are those of `of_old`.
void drop_those_that_stay(Matches::Tags of_new, Matches::Tags of_old, Address* addresses) {
  constexpr std::size_t kMostCompared = 64;
  if (of_new.size() > kMostCompared) return;
  for (std::size_t at = 0; at < of_old.size(); ++at)
    if (addresses[at].phase() == VersionPhase::steady && std::ranges::count(of_new, of_old[at]) > 0) addresses[at] = {};
}

bool is_new_value_of(const wire::SplitPublication& event, const wire::SplitPublication& replaced) {
  const wire::Source source(event.publisher);
  return event.number == replaced.number && source.kind() == wire::Source::Kind::value &&
         source.name() == wire::Source(replaced.publisher).name();
}

/// Keeps those of one event's addresses whose sessions are to get it.
template <class IsServed>
std::span<Match> keep_served(std::span<const Address> addresses, SliceScratch& scratch, IsServed is_served) {
  const AddressTable& table = scratch.matcher.filters().addresses();
  Match *const matches = scratch.matches.room(addresses.size() + 1), *end = matches;
  for (Address address : addresses) {
    if (!address.may_match()) continue;
    const Route& route = table.route_of(address);
    if (!is_served(route)) continue;
    if (!route.is_direct && (route.session->is_holding() || route.session->is_diverted()))
      address = address.marked_as_held();
    *end++ = {address, route.connection, route.channel};
  }
  return {matches, end};
}

}  // namespace

bool Slice::must_stop(const Matcher& matcher) const {
  return !matcher.must_match_one() && (matcher.must_stop() || matches_left_ < 0 || is_out_of_bytes_);
}

void Slice::encode_at_once() {
  Stopwatch stopwatch(clock_);
  encoder_->write(deliveries_, costs_.dropped);
  deliveries_.clear();
  encoding_ += stopwatch.lap();
}

WorkSample Slice::describe(const Plan& plan, const wire::SplitPublication& event, const Account* subscriber) const {
  return {plan.replayed ? plan.stream : events_.stream_of(event.publisher),
          std::string(wire::Source(event.publisher).name()), subscriber};
}

template <class IsServed>
bool Slice::deliver(const Plan& plan, std::size_t index_of_first, std::size_t count, SliceScratch& scratch,
                    IsServed is_served) {
  Matcher& matcher = scratch.matcher;
  bool may_go_on = !must_stop(matcher);
  for (std::size_t first = 0, group = 0; first < count && may_go_on; first += group) {
    const Work before = costs_.work.total();
    group = matcher.match(std::span(scratch.bodies).subspan(first, count - first), index_of_first + first);
    if (group == 0) return false;
    const Work work_of_each = (std::max(costs_.work.total(), before) - before) / group;
    Address* addresses = fetch_addresses(scratch, /*needs_sessions=*/plan.replayed, plan.has_diversions);
    std::size_t at = 0, kept = 0;
    for (; at < group && may_go_on; ++at) {
      const Matches::Tags versions = matcher.found()[at];
      const wire::SplitPublication& event = scratch.events[first + at];
      scratch.sampler.add(WorkSampler::work_of_an_event(event.size()), [&] { return describe(plan, event, nullptr); });
      scratch.sampler.add(work_of_each, [&] { return describe(plan, event, costs_.work.main_cause()); });
      if (versions.empty()) continue;
      matcher.count_matches(versions);
      const bool is_for_leaves = is_replaced(event);
      // In a replay, an earlier entitlement may have kept the new value from a session.
      if (is_for_leaves && !plan.replayed && at > 0 && is_new_value_of(scratch.events[first + at - 1], event))
        drop_those_that_stay(matcher.found()[at - 1], versions, addresses);
      const std::span<Match> matches = keep_served({addresses, versions.size()}, scratch, [&](const Route& route) {
        return is_served(route, first + at) && !matcher.has_dropped_tenant_of(route) &&
               (!is_for_leaves || may_be_told_of_leaves(route));
      });
      addresses += versions.size();
      if (!matches.empty()) scratch.encoder.add(event, matches, deliveries_);
      scratch.sampler.add(matches.size() * WorkSampler::work_of_a_delivery(event.size()), [&] {
        return describe(plan, event, matcher.filters().account_of(versions[scratch.sampler.any_of(versions.size())]));
      });
      ++wanted_;
      kept += matches.size();
      matches_left_ -= matches.size();
      bytes_ += matches.size() * (event.size() + kBytesOfAMatch);
      is_out_of_bytes_ = bytes_ > plan.most_bytes;
      may_go_on = !must_stop(matcher);
    }
    if (encoder_) encode_at_once();
    if (plan.matches_left) matches_left_ = plan.matches_left->fetch_sub(kept, std::memory_order_relaxed) - kept;
    may_go_on = !must_stop(matcher);
    matched_ += at;
    if (matcher.found().all().size() * sizeof(Match) > kMostBytesKeptBetweenRounds) {
      scratch.matches = {};
      scratch.addresses = {};
    }
  }
  return may_go_on;
}

void Slice::run_live(const Plan& plan, SliceScratch& scratch) {
  const auto is_served = [](const Route& route, std::size_t) {
    return route.is_direct || route.session->state == Session::State::live;
  };
  events_.wants_replaced = plan.has_diversions;
  for (GatheredBatches::Cursor cursor(events_); cursor.left() > 0;) {
    const std::size_t count = cursor.read(scratch.events);
    size_ = matched_ + count + cursor.left();  // Duplicates do not count.
    join_bodies(count, scratch);
    if (!deliver(plan, 0, count, scratch, is_served)) break;
  }
  if (scratch.joined.capacity() > kMostBytesKeptBetweenRounds) scratch.joined.release();
}

void Slice::run_replay(const Plan& plan, SliceScratch& scratch) {
  std::array<Offset, SliceScratch::kGroup> offsets;
  const auto is_served = [&](const Route& route, std::size_t event) {
    const Session& session = *route.session;
    const wire::SplitPublication& publication = scratch.events[event];
    if (const ExactStart* start = session.changes().exact_start.get();
        start && start->excludes(plan.stream, offsets[event], wire::Source(publication.publisher), publication.number))
      return false;
    return session.is_active() && session.progress().replayed == plan.job.replay->cursor &&
           offsets[event] > (*session.progress().sent)[plan.stream] &&
           (!session.earlier_entitlements ||
            session.earlier_entitlements->accept(plan.stream, offsets[event], EventView(scratch.bodies[event])));
  };
  while (matched_ < size_) {
    const std::size_t count = std::min(size_ - matched_, SliceScratch::kGroup);
    for (std::size_t at = 0; at < count; ++at) {
      const flow::Event event = (*plan.replayed)[events_.first + matched_ + at];
      offsets[at] = event.offset;
      scratch.events[at] = wire::SplitPublication::of(event.publication, event.dictionary_ids.shape_bytes);
      scratch.bodies[at] = event.publication.event;
    }
    if (!deliver(plan, events_.first + matched_, count, scratch, is_served)) break;
  }
}

void Slice::assign(const GatheredBatches* live, std::size_t first, std::size_t end) {
  size_ = end - first;
  events_.first = first;
  if (live) live->copy_range(first, end, events_);
}

void Slice::run(const Plan& plan, bool is_first, SliceScratch& scratch, WorkClock* clock, FrameEncoder* encoder) {
  encoder_ = encoder;
  clock_ = clock;
  costs_.long_searches = plan.job.costs->long_searches;
  Matcher::Job job = plan.job;
  job.costs = &costs_;
  if (job.replay && !is_first) {
    job.replay->results = &long_searches_;
    job.replay->must_match_one = false;
  }
  scratch.matcher.begin(job, clock);
  matches_left_ = plan.matches_left ? plan.matches_left->load(std::memory_order_relaxed) : PTRDIFF_MAX;
  deliveries_.shares = plan.shares;
  if (plan.replayed)
    run_replay(plan, scratch);
  else
    run_live(plan, scratch);
}

void Slice::clear() {
  deliveries_.clear();
  costs_.clear();
  long_searches_.clear();
  size_ = matched_ = wanted_ = bytes_ = encoding_ = 0;
  is_out_of_bytes_ = false;
}

}  // namespace weir
