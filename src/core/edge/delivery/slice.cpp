#include "core/edge/delivery/slice.h"

#include "base/prefetch.h"
#include "protocol/source.h"

namespace weir {
namespace {

/// Such a value is only for a session's Diversion, which makes a leave of it or drops it.
bool is_replaced(const wire::SplitPublication& event) {
  return wire::Source(event.publisher).kind() == wire::Source::Kind::replaced;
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
const Address* fetch_addresses(SliceScratch& scratch, bool needs_sessions) {
  const AddressTable& table = scratch.matcher.filters().addresses();
  const Matches::Tags versions = scratch.matcher.found().all();
  const std::span<Address> addresses(scratch.addresses.room(versions.size()), versions.size());
  table.read(versions, addresses.data());
  for (const Address address : addresses) {
    const Route& route = table.route_of(address);
    prefetch(needs_sessions ? static_cast<const void*>(route.session) : &route);
    if (address.encoded_id_bytes() == 0 && address.may_match()) prefetch(&scratch.matcher.filters()[address.version()]);
  }
  return addresses.data();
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
  return !matcher.must_match_one() && (matcher.is_out_of_time() || matches_left_ < 0 || is_out_of_bytes_);
}

template <class IsServed>
bool Slice::deliver(const Plan& plan, std::size_t index_of_first, std::size_t count, SliceScratch& scratch,
                    IsServed is_served) {
  Matcher& matcher = scratch.matcher;
  bool may_go_on = !must_stop(matcher);
  for (std::size_t first = 0, group = 0; first < count && may_go_on; first += group) {
    group = matcher.match(std::span(scratch.bodies).subspan(first, count - first), index_of_first + first);
    if (group == 0) return false;
    const Address* addresses = fetch_addresses(scratch, /*needs_sessions=*/plan.replayed);
    std::size_t at = 0, kept = 0;
    for (; at < group && may_go_on; ++at) {
      const Matches::Tags versions = matcher.found()[at];
      if (versions.empty()) continue;
      costs_.work.add_matches(versions.size(),
                              [&](std::size_t one) { return matcher.filters().account_of(versions[one]); });
      const wire::SplitPublication& event = scratch.events[first + at];
      const bool is_for_leaves = is_replaced(event);
      const std::span<Match> matches = keep_served({addresses, versions.size()}, scratch, [&](const Route& route) {
        return (!is_for_leaves || (!route.is_direct && route.session->is_diverted() && route.session->wants_sources)) &&
               is_served(route, first + at);
      });
      addresses += versions.size();
      if (!matches.empty()) scratch.encoder.add(event, matches, deliveries_);
      ++wanted_;
      kept += matches.size();
      matches_left_ -= matches.size();
      bytes_ += matches.size() * (event.size() + kBytesOfAMatch);
      is_out_of_bytes_ = bytes_ > plan.most_bytes;
      may_go_on = !must_stop(matcher);
    }
    if (plan.matches_left) matches_left_ = plan.matches_left->fetch_sub(kept, std::memory_order_relaxed) - kept;
    may_go_on = !must_stop(matcher);
    matched_ += at;
    costs_.work.count_undelivered(group - at);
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

void Slice::run(const Plan& plan, bool is_first, SliceScratch& scratch, WorkClock* clock) {
  costs_.long_searches = plan.job.costs->long_searches;
  Matcher::Job job = plan.job;
  job.costs = &costs_;
  if (job.replay && !is_first) {
    job.replay->results = &long_searches_;
    job.replay->must_match_one = false;
  }
  scratch.matcher.begin(job, clock);
  matches_left_ = plan.matches_left ? plan.matches_left->load(std::memory_order_relaxed) : PTRDIFF_MAX;
  deliveries_.shards = plan.shards;
  if (plan.replayed)
    run_replay(plan, scratch);
  else
    run_live(plan, scratch);
  scratch.encoder.finish(deliveries_);
}

void Slice::clear() {
  deliveries_.clear();
  costs_.clear();
  long_searches_.clear();
  size_ = matched_ = wanted_ = bytes_ = 0;
  is_out_of_bytes_ = false;
}

}  // namespace weir
