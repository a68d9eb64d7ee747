#include "matching/index/lookup.h"

#include <emmintrin.h>

#include <algorithm>
#include <numeric>

namespace weir::match {

namespace {

using Verdict = CheckObserver::Verdict;

constexpr std::size_t kChecksApart = 8, kTreesPrefetched = 24;
constexpr std::size_t kMaxObservedMatches = 1 << 18;
/// The mean work between two reports to a CheckObserver.
constexpr Work kWorkBetweenSamples = 20'000;

/// A long string is charged only to the filters that search it. For short strings it is not worth finding out which do.
std::size_t bytes_to_search(const Filter& filter, const EventView& event) {
  constexpr std::size_t kShortStringBytes = 128;
  std::size_t longest = 0;
  for (auto at = event.begin_values(); at != event.end(); ++at)
    if (at.type() == Type::string) longest = std::max(longest, event.text(at.index()).size());
  return longest <= kShortStringBytes ? longest : filter.longest_string_searched(event);
}

/// Whether rounding has changed nothing, as with flags, short codes and small integers. A tie is then a pass.
bool is_unrounded(const Probe& probe, const Positions* const* positions) {
  if (probe.layout->has_residuals) return false;
  for (std::size_t c = 0; c < probe.columns; ++c)
    if (const Positions& at = *positions[probe.layout->positions[c]]; at.exact[probe.event] != at.rounded[probe.event])
      return false;
  return true;
}

/// Those of a leaf's `slots` that turn out not to accept the event when bounds and values are doubles again.
unsigned slots_failing(const float* bounds, const Probe& probe, unsigned slots, const Positions* const* positions) {
  const std::size_t columns = probe.columns, capacity = probe.capacity;
  std::array<double, kMaxColumns> values;
  for (std::size_t c = 0; c < columns; ++c)
    values[c] = positions[probe.layout->positions[c]]->exact[probe.event] * probe.layout->signs[c];
  unsigned failing = 0;
  for (; slots; slots &= slots - 1) {
    const int slot = std::countr_zero(slots);
    const Residual* residuals = residuals_of(bounds, columns, capacity, slot);
    bool fails = false;
    for (std::size_t c = 0; c < columns; ++c) fails |= restored(bounds[c * capacity + slot], residuals[c]) > values[c];
    failing |= fails << slot;
  }
  return failing;
}

void prefetch_first(std::span<const Tree> trees) {
  trees = trees.first(std::min(trees.size(), kTreesPrefetched));
  for (std::size_t at = 0; at < trees.size(); at += Pool::kLineBytes / sizeof(Tree)) prefetch_line_far(&trees[at]);
  prefetch_line_far(&trees.back());
}

}  // namespace

void Lookup::match(std::span<const Bytes> events, Matches& matches, CheckObserver* observer) {
  observer_ = observer;
  std::ranges::copy(events, events_.begin());
  for (count_ = events.size(); !walk(); count_ = std::max<std::size_t>(count_ / 8, 1)) clear();
  if (!catalog_.balloted().empty()) test_ticks();
  break_ties();
  collect(matches);
  check_candidates(matches);
  matches.events_ = count_;
  clear();
}

void Lookup::clear() {
  reader_.clear();
  search_.probes.clear();
  search_.inner.clear();
  search_.leaves.clear();
  search_.hits.clear();
}

bool Lookup::walk() {
  meter_.begin(observer_, /*may_give_up=*/count_ > 1);
  reader_.read(std::span(events_).first(count_));
  probe_unkeyed(catalog_.everywhere());
  for (Axis* axis : reader_.axes()) probe_unkeyed(axis->unkeyed);
  probe_keyed();
  search_.most_visits = meter_.visits_left();
  if (!meter_.has_given_up()) kernels_.search(pool_, search_);
  if (meter_.has_given_up() || search_.has_too_many_visits()) return false;
  meter_.add_visits(search_);
  return true;
}

// This writes the probe and its visit even if the event is outside the bounding box, because a branch on that would
// often be mispredicted.
[[gnu::always_inline]] inline void Lookup::probe(const Tree& tree, std::size_t event) {
  const Layout& layout = catalog_[tree.layout];
  const auto value = [&](std::size_t c) { return reader_.positions()[layout.positions[c]]->rounded[event]; };
  const auto four_values = [&](std::size_t c) {
    return _mm_mul_ps(_mm_setr_ps(value(c), value(c + 1), value(c + 2), value(c + 3)), _mm_loadu_ps(&layout.signs[c]));
  };
  Probe* probe = search_.probes.room(1);
  const __m128 first = four_values(0);
  _mm_store_ps(probe->values.data(), first);
  __m128 passed = _mm_cmple_ps(_mm_load_ps(tree.box.data()), first);
  for (std::size_t c = kBoxColumns; c < layout.geometry.columns; c += 4) {
    const __m128 more = four_values(c);
    _mm_store_ps(&probe->values[c], more);
    passed = _mm_and_ps(passed, _mm_cmpord_ps(more, more));
  }
  const bool open = _mm_movemask_ps(passed) == 0xf;
  probe->layout = &layout;
  probe->event = event;
  probe->columns = layout.geometry.columns;
  probe->capacity = tree.root_capacity;

  Scratch<Visit>& queue = is_leaf(tree.root) ? search_.leaves : search_.inner;
  Visit* visit = queue.room(1);
  *visit = {tree.root, static_cast<std::uint32_t>(search_.probes.size())};
  queue.commit_to(visit + open);
  search_.probes.commit_to(probe + open);
}

void Lookup::probe_unkeyed(const Bucket& bucket) {
  if (!meter_.add_trees(bucket.trees(), count_)) return;
  for (const Tree& tree : bucket.trees()) {
    EventSet open;
    open.admit(catalog_[tree.layout], tree.box, count_, reader_.positions());
    open.for_each([&](std::size_t event) { probe(tree, event); });
    if (!meter_.has_room_for(search_.probes.size())) return;
  }
}

void Lookup::probe_keyed() {
  const std::span<const KeyLookup> key_lookups = reader_.key_lookups();
  Bucket** buckets = buckets_.room(key_lookups.size());
  for (std::size_t i = 0; i < key_lookups.size(); ++i) buckets[i] = &key_lookups[i].cursor.guess();
  for (std::size_t i = 0; i < key_lookups.size(); ++i) {
    if (buckets[i]->key() != key_lookups[i].cursor.key && !buckets[i]->empty())
      buckets[i] = &key_lookups[i].cursor.finish();
    if (buckets[i]->has_several()) prefetch_first(buckets[i]->trees());
  }
  for (std::size_t i = 0; i < key_lookups.size(); ++i) {
    if (const std::span<const Tree> trees = buckets[i]->trees(); trees.size() < Screen::kFewestTrees)
      for (const Tree& tree : trees) probe(tree, key_lookups[i].event);
    else if (meter_.add_trees(trees, /*events=*/1))
      for (const Tree* tree : screen_.pass(trees, reader_.axes(), reader_.positions(), key_lookups[i].event))
        probe(*tree, key_lookups[i].event);
    if (!meter_.has_room_for(search_.probes.size())) return;
  }
}

void Lookup::test_ticks() {
  for (Hit& hit : search_.hits) {
    const Probe& probe = search_.probes[hit.visit.probe];
    const std::uint32_t* column = hit.links - probe.layout->ballots.size() * probe.capacity;
    for (const Ballot* ballot : probe.layout->ballots) {
      const __m128i tick = _mm_set1_epi32(reader_.ticks(*ballot, hit.event));
      for (std::size_t first = 0; first < probe.capacity; first += 4, column += 4) {
        const __m128i met = _mm_and_si128(_mm_loadu_si128(reinterpret_cast<const __m128i*>(column)), tick);
        hit.slots &= ~(_mm_movemask_ps(_mm_castsi128_ps(_mm_cmpeq_epi32(met, _mm_setzero_si128()))) << first);
      }
    }
    hit.tied &= hit.slots;
  }
}

void Lookup::break_ties() {
  Hit **first = hits_.room(search_.hits.size()), **end = first;
  for (Hit& hit : search_.hits) {
    *end = &hit;
    end += hit.tied != 0;
  }
  end = std::remove_if(
      first, end, [&](const Hit* hit) { return is_unrounded(search_.probes[hit->visit.probe], reader_.positions()); });

  meter_.add_ties({first, end});

  for (const Hit* hit : std::span(first, end)) {
    const Probe& probe = search_.probes[hit->visit.probe];
    const float* bounds = columns_of(pool_, hit->visit.node);
    for (const int slot : {std::countr_zero(hit->tied), 15 - std::countl_zero(hit->tied)})
      prefetch_line(residuals_of(bounds, probe.columns, probe.capacity, slot));
  }
  for (Hit* hit : std::span(first, end))
    hit->slots &= ~slots_failing(columns_of(pool_, hit->visit.node), search_.probes[hit->visit.probe], hit->tied,
                                 reader_.positions());
}

// Groups the hits by event with a counting sort, and writes out their tags.
void Lookup::collect(Matches& matches) {
  std::array<std::uint32_t, Matches::kMaxEvents + 1> places;
  std::fill_n(places.begin(), count_ + 1, 0);
  std::fill_n(matches.starts_.begin(), count_ + 1, 0);
  for (const Hit& hit : search_.hits) {
    ++places[hit.event + 1];
    matches.starts_[hit.event + 1] += count_slots(hit.slots);
  }
  for (std::size_t event = 0; event < count_; ++event) {
    places[event + 1] += places[event];
    matches.starts_[event + 1] += matches.starts_[event];
  }
  while (observer_ && count_ > 1 && matches.starts_[count_] > kMaxObservedMatches) --count_;
  const std::size_t hits = places[count_];
  Hit** sorted = hits_.room(search_.hits.size());
  for (Hit& hit : search_.hits) sorted[places[hit.event]++] = &hit;

  matches.tags_.clear();
  std::uint32_t* tags = matches.tags_.room(matches.starts_[count_] + kFanout);
  kernels_.collect({sorted, hits}, tags);
  matches.tags_.commit_to(tags + matches.starts_[count_]);
}

// A check needs its record, then the start of its filter, and then the rest. Each is prefetched kChecksApart checks
// after the one before. A step below zero wraps round, and so falls outside the span.
void Lookup::prefetch_checks(std::span<const std::uint32_t> handles, std::size_t step) {
  if (step < handles.size()) records_.prefetch(handles[step]);
  step -= kChecksApart;
  if (step < handles.size()) records_[handles[step]].prefetch_check();
  step -= kChecksApart;
  if (step < handles.size()) records_[handles[step]].check.prefetch_long_remainder();
}

// The gap between samples is random, so that no order of filters can get one tenant's work charged to another.
bool Lookup::may_check(std::uint32_t tag, Work work, std::size_t event) {
  if (work >= kWorkBetweenSamples) return observer_->on_check(tag, work, event);
  until_sample_ -= work;
  if (until_sample_ > 0) return true;
  until_sample_ += kWorkBetweenSamples / 2 + sampling_.next() % kWorkBetweenSamples;
  return observer_->on_check(tag, kWorkBetweenSamples, event);
}

inline Verdict Lookup::check(const Record& record, std::size_t event) {
  if (observer_->wants_only_some && !observer_->wants(record.tag))
    return may_check(record.tag, kWorkOfAMatch, event) ? Verdict::reject : Verdict::stop;
  const Footprint footprint = record.check.footprint();
  const std::size_t bytes = footprint.scans_strings() ? bytes_to_search(record.check, events_[event]) : 0;
  const bool is_long = bytes > kAssumedStringBytes;
  const Work work = footprint.work_to_check(is_long ? 0 : bytes);
  if (!may_check(record.tag, work, event)) return Verdict::stop;
  if (is_long) {
    const LongCheck long_check(record.check, events_[event], record.recheck == Record::Recheck::remainder);
    return observer_->run_long_check(record.tag, long_check, event);
  }
  const CheckObserver::Marker::Step step(observer_->check_marker, record.tag);
  return record.passes_recheck(events_[event]) ? Verdict::accept : Verdict::reject;
}

// Some of the collected tags are the handles of candidate entries. This replaces each with its filter's tag if the
// filter accepts the event and is not yet listed for it, and otherwise removes it.
void Lookup::check_candidates(Matches& matches) {
  Scratch<std::uint32_t>& tags = matches.tags_;
  if (std::accumulate(tags.begin(), tags.end(), 0u, std::bit_or()) < Entry::kCandidate) return;
  decided_.resize(records_.issued());
  std::uint32_t *first = candidates_.room(tags.size()), *end = first;
  for (const std::uint32_t link : tags) {
    *end = link - Entry::kCandidate;
    end += link >= Entry::kCandidate;
  }
  const std::span<const std::uint32_t> handles(first, end);
  for (std::size_t step = 0; step < 3 * kChecksApart; ++step) prefetch_checks(handles, step);

  std::size_t from = 0, to = 0;
  for (std::size_t event = 0; event < count_; ++event) {
    for (end = first; from < matches.starts_[event + 1]; ++from) {
      if (tags[from] < Entry::kCandidate) {
        tags[to++] = tags[from];
        continue;
      }
      prefetch_checks(handles, end - handles.data() + 3 * kChecksApart);
      if (const std::uint32_t handle = *end++; !decided_[handle]) {
        decided_[handle] = true;
        const Record& record = records_[handle];
        if (!observer_ || record.recheck == Record::Recheck::none) {
          if (record.passes_recheck(events_[event])) tags[to++] = record.tag;
          continue;
        }
        const Verdict verdict = check(record, event);
        if (verdict == Verdict::stop) {
          count_ = event;
          to = matches.starts_[event];
          break;
        }
        if (verdict == Verdict::accept) tags[to++] = record.tag;
      }
    }
    for (; first != end; ++first) decided_[*first] = false;
    matches.starts_[event + 1] = to;
  }
  tags.commit_to(tags.begin() + to);
}

}  // namespace weir::match
