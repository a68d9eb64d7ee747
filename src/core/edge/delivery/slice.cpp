#include "core/edge/delivery/slice.h"

#include "base/prefetch.h"
#include "protocol/source.h"

namespace weir {
namespace {

using CountsOfAGroup = std::array<std::uint32_t, SliceScratch::kGroup>;

/// Such a value is only for a session's Diversion, which makes a leave of it or drops it.
bool is_replaced(const wire::SplitPublication& event) {
  return wire::Source(event.publisher).kind() == wire::Source::Kind::replaced;
}

/// The index reads an event in one piece.
void join_bodies(std::size_t count, SliceScratch& scratch) {
  const auto events = std::span(scratch.events).first(count);
  std::size_t bytes = 0;
  for (const wire::SplitPublication& event : events) bytes += event.shape.size() + event.values.size();
  char* to = scratch.joined.room(bytes);
  for (Bytes* body = scratch.bodies.data(); const wire::SplitPublication& event : events) {
    char* const end = store_bytes(store_bytes(to, event.shape), event.values);
    *body++ = {std::exchange(to, end), end};
  }
}

/// Looks up the versions that the matcher has found, keeps those whose sessions are to get the event, and counts them
/// for each event. It is one loop over all the events, since no branch could predict how many matches each has.
template <bool kIsLive, class IsServed>
std::span<Match> look_up_matches(SliceScratch& scratch, CountsOfAGroup& counts, IsServed is_served) {
  const FilterTable& filters = scratch.matcher.filters();
  const AddressTable& addresses = filters.addresses();
  const Matches& found = scratch.matcher.found();
  const Matches::Tags versions = found.all();
  // In loops as short as these, dozens of misses overlap.
  const std::span<Address> found_addresses(scratch.addresses.room(versions.size()), versions.size());
  addresses.read(versions, found_addresses.data());
  for (const Address address : found_addresses) {
    const Route& route = addresses.route_of(address);
    prefetch(kIsLive ? static_cast<const void*>(&route) : route.session);
  }
  scratch.event_starts.assign(versions.size() + 1, 0);
  std::uint8_t* const event_starts = scratch.event_starts.data();
  for (std::size_t event = 0; event < found.events(); ++event)
    event_starts[found[event].data() - versions.data()] = event;

  Match *const matches = scratch.matches.room(versions.size()), *end = matches;
  std::uint32_t event = 0;
  for (std::size_t at = 0; at < versions.size(); ++at) {
    event = std::max<std::uint32_t>(event, event_starts[at]);
    const Address address = found_addresses[at];
    if (!address.may_match()) continue;
    const Route route = addresses.route_of(address);
    if (!is_served(route, event)) continue;
    if (address.encoded_id_bytes() == 0) prefetch(&filters[versions[at]]);
    const bool is_holding = !route.is_direct && (route.session->is_holding() || route.session->is_diverted());
    *end++ = {event, route.connection, route.channel, is_holding, address, route.session};
    ++counts[event];
  }
  // One sample is enough to find a caller that has not updated a route.
  WEIR_CHECK(end == matches || addresses.route_of(matches->address).is_direct == matches->session->is_direct());
  return {matches, end};
}

}  // namespace

bool Slice::must_stop(const Matcher& matcher) const {
  return !matcher.must_match_one() && (matcher.is_out_of_time() || matches_left_ < 0 || is_out_of_bytes_);
}

template <bool kIsLive, class IsServed>
bool Slice::deliver(const Plan& plan, std::size_t index_of_first, std::size_t count, SliceScratch& scratch,
                    IsServed is_served) {
  Matcher& matcher = scratch.matcher;
  bool may_go_on = !must_stop(matcher);
  for (std::size_t first = 0, group = 0; first < count && may_go_on; first += group) {
    group = matcher.match(std::span(scratch.bodies).subspan(first, count - first), index_of_first + first);
    if (group == 0) return false;
    CountsOfAGroup counts{};
    const auto gets = [&](const Route& route, std::size_t event) { return is_served(route, first + event); };
    const auto gets_unless_replaced = [&](const Route& route, std::size_t event) {
      return (!is_replaced(scratch.events[first + event]) ||
              (route.session->is_diverted() && route.session->wants_sources)) &&
             gets(route, event);
    };
    const std::span<Match> matches = std::ranges::any_of(std::span(scratch.events).subspan(first, group), is_replaced)
                                         ? look_up_matches<kIsLive>(scratch, counts, gets_unless_replaced)
                                         : look_up_matches<kIsLive>(scratch, counts, gets);

    std::size_t at = 0, kept = 0;
    for (; at < group && may_go_on; ++at) {
      const Matches::Tags versions = matcher.found()[at];
      costs_.work.add_matches(versions.size(),
                              [&](std::size_t one) { return matcher.filters().account_of(versions[one]); });
      const wire::SplitPublication& event = scratch.events[first + at];
      wanted_ += !versions.empty();
      kept += counts[at];
      matches_left_ -= counts[at];
      bytes_ += counts[at] * (event.size() + kBytesOfAMatch);
      is_out_of_bytes_ = bytes_ > plan.most_bytes;
      // An event that nobody wants has been dealt with already.
      if (must_stop(matcher)) may_go_on = versions.empty();
    }
    if (plan.matches_left) matches_left_ = plan.matches_left->fetch_sub(kept, std::memory_order_relaxed) - kept;
    may_go_on = !must_stop(matcher);
    matched_ += at;
    costs_.work.count_undelivered(group - at);
    scratch.encoder.add(matches.first(kept), std::span(scratch.events).subspan(first, at), counts.data(), deliveries_);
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
    if (!deliver</*kIsLive=*/true>(plan, 0, count, scratch, is_served)) break;
  }
  if (scratch.joined.capacity() > kMostBytesKeptBetweenRounds) scratch.joined.release();
}

void Slice::run_replay(const Plan& plan, SliceScratch& scratch) {
  std::array<Offset, SliceScratch::kGroup> offsets;
  const auto is_served = [&](const Route& route, std::size_t event) {
    const Session& session = *route.session;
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
    if (!deliver</*kIsLive=*/false>(plan, events_.first + matched_, count, scratch, is_served)) break;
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
