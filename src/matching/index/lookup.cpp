#include "matching/index/lookup.h"

#include <algorithm>
#include <numeric>

namespace weir::match {
namespace {

using Verdict = CheckObserver::Verdict;
using FourWords [[gnu::vector_size(16), gnu::may_alias]] = Word;

static_assert(Matches::kMaxEvents == kGroupSize);

constexpr std::size_t kChecksAhead = 24, kTreesPrefetched = 24;
/// With more layouts than this, a table's lookups are cheaper than finding out which events need them.
constexpr std::size_t kMaxBoxesTried = 24;
constexpr std::size_t kMaxObservedMatches = 1 << 18;
/// The mean work between two reports to a CheckObserver. Tenants are compared on a third of a millisecond of work, and
/// with fewer samples of it, chance could make one of two equals look several times as costly.
constexpr Work kWorkBetweenSamples = 4'000;

/// A long string is charged only to the filters that search it. For short strings it is not worth finding out which do.
std::size_t bytes_to_search(const Filter& filter, const EventView& event) {
  constexpr std::size_t kShortStringBytes = 128;
  std::size_t longest = 0;
  for (auto at = event.begin_values(); at != event.end(); ++at)
    if (at.type() == Type::string) longest = std::max(longest, event.text(at.index()).size());
  return longest <= kShortStringBytes ? longest : filter.longest_string_searched(event);
}

void prefetch_first(std::span<const Tree> trees) {
  trees = trees.first(std::min(trees.size(), kTreesPrefetched));
  for (std::size_t at = 0; at < trees.size(); at += Pool::kLineBytes / sizeof(Tree)) prefetch_line_far(&trees[at]);
  prefetch_line_far(&trees.back());
}

}  // namespace

void Lookup::match(std::span<const Bytes> events, Matches& matches, CheckObserver* observer) {
  observer_ = observer;
  for (count_ = events.size(); !walk(events.first(count_)); count_ = std::max<std::size_t>(count_ / 8, 1)) clear();
  break_ties();
  collect(matches);
  check_candidates(matches);
  matches.events_ = count_;
  counts_.events += count_;
  counts_.lookups += key_lookups_.size();
  counts_.visits += search_.inner.size() + search_.leaves.size();
  counts_.checks += candidates_.size();
  clear();
}

void Lookup::clear() {
  reader_.clear();
  key_lookups_.clear();
  search_.probes.clear();
  search_.inner.clear();
  search_.leaves.clear();
  search_.hits.clear();
  candidates_.clear();
}

bool Lookup::walk(std::span<const Bytes> events) {
  meter_.begin(observer_, /*may_give_up=*/count_ > 1);
  reader_.read(events);
  if (const Table* table = catalog_.everywhere()) enter(*table);
  for (const AttributeId attribute : reader_.attributes())
    for (const Table* table : catalog_.attributes()[attribute].tables) enter(*table);
  finish_key_lookups();
  search_.most_visits = meter_.visits_left();
  if (!meter_.has_given_up()) kernels_.search(pool_, search_);
  if (meter_.has_given_up() || search_.has_too_many_visits()) return false;
  meter_.add_visits(search_);
  return true;
}

// Where all the filters of a table ask for rare values, whatever their keys, most events need no lookup in it.
void Lookup::enter(const Table& table) {
  if (table.buckets.empty()) return;
  if (table.keys.empty()) return probe_unkeyed(table);
  EventSet open;
  if (table.layouts.size() > kMaxBoxesTried)
    open = EventSet::first(count_);
  else
    for (const Layout* layout : table.layouts) open |= events_within(*layout, layout->box);
  if (table.keys.front().facet == Facet::infix)
    start_infix_lookups(table, open);
  else
    start_key_lookups(table, open);
}

EventSet Lookup::events_within(const Layout& layout, const Row& box) {
  std::array<const Word*, kMaxColumns> columns;
  for (std::size_t c = 0; c < layout.geometry.columns; ++c) columns[c] = reader_.words(layout.columns[c]);
  return kernels_.admit(box, layout.geometry, columns.data(), count_);
}

// This writes the probe and its visit even if the event is outside the box, because a branch on that would often be
// mispredicted.
[[gnu::always_inline]] inline void Lookup::probe(const Tree& tree, std::size_t event) {
  const Layout& layout = catalog_.layout(tree.layout);
  Probe* probe = search_.probes.room(1);
  const auto gather = [&](std::size_t c) {
    const auto word = [&](std::size_t i) { return reader_.words(layout.columns[c + i])[event]; };
    return *reinterpret_cast<FourWords*>(&probe->words[c]) = FourWords{word(0), word(1), word(2), word(3)};
  };
  const FourWords words = gather(0), box = std::bit_cast<FourWords>(tree.box);
  const FourWords is_mask = std::bit_cast<FourWords>(layout.box_masks);
  const auto fails =
      std::bit_cast<std::array<std::uint64_t, 2>>((is_mask & ((box & words) == 0)) | (~is_mask & (box > words)));
  const bool is_open = (fails[0] | fails[1]) == 0;
  for (std::size_t c = kBoxColumns; c < layout.geometry.columns; c += kBoxColumns) gather(c);
  probe->layout = &layout;
  probe->width = layout.geometry;
  probe->event = event;
  probe->capacity = tree.root_capacity;

  WorkList<Visit>& queue = is_leaf(tree.root) ? search_.leaves : search_.inner;
  Visit* visit = queue.room(1);
  *visit = {tree.root, static_cast<std::uint32_t>(search_.probes.size())};
  queue.commit_to(visit + is_open);
  search_.probes.commit_to(probe + is_open);
}

void Lookup::probe_unkeyed(const Table& table) {
  const std::span<const Tree> trees = table.buckets.find(0).trees();
  if (!meter_.add_trees(trees, count_)) return;
  for (const Tree& tree : trees) {
    const Layout& layout = catalog_.layout(tree.layout);
    Row box = layout.box;
    std::ranges::copy(tree.box, box.begin());
    events_within(layout, box).for_each([&](std::size_t event) { probe(tree, event); });
    if (!meter_.has_room_for(search_.probes.size())) return;
  }
}

void Lookup::start_key_lookups(const Table& table, const EventSet& events) {
  std::array<Key, kGroupSize> keys;
  std::array<std::uint8_t, kGroupSize> numbers;
  std::size_t count = 0;
  events.for_each([&](std::size_t event) { numbers[count++] = event; });
  for (const Feature& feature : table.keys)
    reader_.with_key_function(
        feature, [&](auto key_of) __attribute__((always_inline)) {
          const bool is_first = &feature == table.keys.data();
          std::size_t kept = 0;
          for (std::size_t i = 0; i < count; ++i) {
            const Key key = key_of(numbers[i]);
            keys[kept] = is_first ? key : join_keys(keys[i], key);
            numbers[kept] = numbers[i];
            kept += key != kAbsentKey;
          }
          count = kept;
        });

  KeyLookup *const first = key_lookups_.room(count), *end = first;
  const KeyTable::Hasher hasher = table.buckets.hasher();
  for (std::size_t i = 0; i < count; ++i) {
    first[i] = {hasher.cursor_for(keys[i]), numbers[i]};
    prefetch_line(&first[i].cursor.sieve_word());
  }
  for (const KeyLookup lookup : std::span(first, count)) {
    *end = lookup;
    end += lookup.cursor.passes_sieve();
  }
  for (const KeyLookup& lookup : std::span(first, end)) prefetch_line_far(lookup.cursor.slots + lookup.cursor.home);
  key_lookups_.commit_to(end);
}

// An infix that recurs in the text is looked up once, or a long repetitive string would find the same rows many times.
void Lookup::start_infix_lookups(const Table& table, const EventSet& events) {
  const auto [attribute, facet, length, is_set] = table.keys.front();
  events.for_each([&, attribute = attribute, length = length](std::size_t event) {
    const Bytes text = reader_.text(attribute, event);
    infixes_.clear();
    if (text.size() < length) return;
    const auto sift = [&](std::size_t count, auto key_at) __attribute__((always_inline)) {
      const KeyTable::Hasher hasher = table.buckets.hasher();
      Key previous = kAbsentKey;
      for (std::size_t at = 0; at < count; ++at) {
        const Key key = key_at(at);
        if (hasher.cursor_for(key).passes_sieve() && key != std::exchange(previous, key)) [[unlikely]]
          infixes_.push(key);
      }
    };
    const std::size_t places = text.size() - length + 1;
    if (length <= kMaxPlainKeyBytes) {
      // A key is its bytes and its length, so the next follows from it by dropping a byte and taking one more.
      Key bytes = text_key(text.substr(0, length - 1)) << 8;
      sift(places, [&](std::size_t at) {
        bytes = bytes >> 8 | Key{static_cast<std::uint8_t>(text[at + length - 1])} << 8 * (length - 1);
        return bytes | Key{length} << event_format::kTopByte;
      });
    } else {
      sift(places, [&](std::size_t at) { return hashed_key({&text[at], length}); });
    }
    if (infixes_.size() > 1) {
      std::ranges::sort(infixes_);
      infixes_.commit_to(std::unique(infixes_.begin(), infixes_.end()));
    }
    for (const Key key : infixes_) key_lookups_.push({table.buckets.start(key), static_cast<std::uint8_t>(event)});
  });
}

void Lookup::finish_key_lookups() {
  const std::span<const KeyLookup> lookups(key_lookups_.begin(), key_lookups_.size());
  Bucket** buckets = buckets_.room(lookups.size());
  for (std::size_t i = 0; i < lookups.size(); ++i) buckets[i] = &lookups[i].cursor.guess();
  for (std::size_t i = 0; i < lookups.size(); ++i) {
    if (buckets[i]->key() != lookups[i].cursor.key && !buckets[i]->empty()) buckets[i] = &lookups[i].cursor.finish();
    if (buckets[i]->has_several()) prefetch_first(buckets[i]->trees());
  }
  for (std::size_t i = 0; i < lookups.size(); ++i) {
    const std::span<const Tree> trees = buckets[i]->trees();
    if (trees.size() > 1 && !meter_.add_trees(trees, /*events=*/1)) return;
    for (const Tree& tree : trees) probe(tree, lookups[i].event);
    if (!meter_.has_room_for(search_.probes.size())) return;
  }
}

void Lookup::break_ties() {
  Hit **first = hits_.room(search_.hits.size()), **end = first;
  for (Hit& hit : search_.hits) {
    *end = &hit;
    end += hit.tied != 0;
  }
  meter_.add_ties({first, end});
  for (const Hit* hit : std::span(first, end)) {
    const Probe& probe = search_.probes[hit->visit.probe];
    for (const int slot : {std::countr_zero(hit->tied), 15 - std::countl_zero(hit->tied)})
      prefetch_line(bounds_of(columns_of(pool_, hit->visit.node), probe.width.bounds, probe.capacity, slot));
  }
  for (Hit* hit : std::span(first, end)) hit->slots &= ~slots_failing(*hit);
}

/// Those of the tied slots that turn out not to accept the event by their exact bounds.
unsigned Lookup::slots_failing(const Hit& hit) {
  const Probe& probe = search_.probes[hit.visit.probe];
  const std::size_t bounds = probe.width.bounds, capacity = probe.capacity;
  const Word* columns = columns_of(pool_, hit.visit.node);
  std::array<double, kMaxColumns> values;
  for (const Layout::Place& place : probe.layout->places) {
    if (place.feature.is_set) break;
    const double value =
        number_of(place.feature.facet == Facet::number ? reader_.number(place.feature.attribute, hit.event)
                                                       : reader_.key(place.feature, hit.event));
    values[place.column] = value;
    if (place.has_high) values[place.column + place.has_low] = -value;
  }
  unsigned failing = 0;
  for (unsigned slots = hit.tied; slots; slots &= slots - 1) {
    const int slot = std::countr_zero(slots);
    const double* exact = bounds_of(columns, bounds, capacity, slot);
    bool fails = false;
    for (std::size_t c = 0; c < bounds; ++c) fails |= exact[c] > values[c];
    failing |= fails << slot;
  }
  return failing;
}

// Groups the hits by event with a counting sort, and writes out their links.
void Lookup::collect(Matches& matches) {
  std::array<std::uint32_t, kGroupSize + 1> places;
  std::fill_n(places.begin(), count_ + 1, 0);
  std::fill_n(matches.starts_.begin(), count_ + 1, 0);
  for (const Hit& hit : search_.hits) {
    ++places[hit.event + 1];
    matches.starts_[hit.event + 1] += count_bits(hit.slots);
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
  Link* links = matches.tags_.room(matches.starts_[count_] + kFanout);
  kernels_.collect({sorted, hits}, links);
  matches.tags_.commit_to(links + matches.starts_[count_]);
}

// Some of the collected links lead to checks. This replaces each with its filter's tag if the filter accepts the event
// and is not yet listed for it, and otherwise removes it.
void Lookup::check_candidates(Matches& matches) {
  WorkList<std::uint32_t>& tags = matches.tags_;
  if (std::accumulate(tags.begin(), tags.end(), 0u, std::bit_or()) < kCandidate) return;
  is_decided_.resize(records_.issued());
  Link *next = candidates_.room(tags.size()), *end = next;
  for (const Link link : tags) {
    *end = link;
    end += link >= kCandidate;
  }
  candidates_.commit_to(end);
  for (; next < std::min(end, candidates_.begin() + kChecksAhead); ++next) prefetch_check(pool_, *next);

  std::size_t from = 0, to = 0;
  for (std::size_t event = 0; event < count_; ++event) {
    for (; from < matches.starts_[event + 1]; ++from) {
      if (tags[from] < kCandidate) {
        tags[to++] = tags[from];
        continue;
      }
      if (next < end) prefetch_check(pool_, *next++);
      const Check& check = check_at(pool_, tags[from]);
      const Verdict verdict = decide(check, event);
      if (verdict == Verdict::stop) {
        count_ = event;
        to = matches.starts_[event];
        break;
      }
      tags[to] = check.tag;
      to += verdict == Verdict::accept;
    }
    for (const std::uint32_t handle : decided_) is_decided_[handle] = false;
    decided_.clear();
    matches.starts_[event + 1] = to;
  }
  tags.commit_to(tags.begin() + to);
}

[[gnu::always_inline]] inline Verdict Lookup::decide(const Check& check, std::size_t event) {
  Check::Outcome outcome = Check::Outcome::passes;
  if (check.may_repeat && is_decided_[check.handle]) return Verdict::reject;
  std::size_t searched = 0;
  if (!observer_) {
    outcome = check.run(reader_, event, searched);
  } else if (observer_->wants_only_some && !observer_->wants(check.tag)) {
    return may_check(check.tag, kWorkOfAMatch, event) ? Verdict::reject : Verdict::stop;
  } else {
    // A check is so short that it can be charged for afterwards.
    {
      const CheckObserver::Marker::Step step(observer_->check_marker, check.tag);
      outcome = check.run(reader_, event, searched);
    }
    if (!may_check(check.tag, check.work + check.scans * searched, event)) return Verdict::stop;
  }
  if (outcome == Check::Outcome::term_fails) return Verdict::reject;
  if (check.may_repeat) {
    is_decided_[check.handle] = true;
    decided_.push(check.handle);
  }
  if (outcome == Check::Outcome::remainder_fails) return Verdict::reject;
  if (outcome == Check::Outcome::passes && check.rest == Check::Rest::none) return Verdict::accept;
  return run_filter(check, outcome != Check::Outcome::term_undecided && check.rest != Check::Rest::all, event);
}

Verdict Lookup::run_filter(const Check& check, bool is_remainder_enough, std::size_t event) {
  const Filter& filter = records_[check.handle].filter;
  ++counts_.filters_run;
  const EventView& view = reader_.event(event);
  const auto run = [&] {
    return (is_remainder_enough ? filter.remainder_accepts(view) : filter.accepts(view)) ? Verdict::accept
                                                                                         : Verdict::reject;
  };
  if (!observer_) return run();
  const Footprint footprint = filter.footprint();
  const std::size_t bytes = footprint.scans_strings() ? bytes_to_search(filter, view) : 0;
  const bool is_long = bytes > kAssumedStringBytes;
  if (!may_check(check.tag, footprint.work_to_check(is_long ? 0 : bytes), event)) return Verdict::stop;
  if (is_long) return observer_->run_long_check(check.tag, LongCheck(filter, view, is_remainder_enough), event);
  const CheckObserver::Marker::Step step(observer_->check_marker, check.tag);
  return run();
}

// The gap between samples is random, so that no order of filters can get one tenant's work charged to another.
inline bool Lookup::may_check(std::uint32_t tag, Work work, std::size_t event) {
  if (work >= kWorkBetweenSamples) return observer_->on_check(tag, work, event);
  until_sample_ -= work;
  if (until_sample_ > 0) return true;
  until_sample_ += kWorkBetweenSamples / 2 + sampling_.next() % kWorkBetweenSamples;
  return observer_->on_check(tag, kWorkBetweenSamples, event);
}

}  // namespace weir::match
