#include "matching/index/lookup.h"

#include <algorithm>
#include <numeric>

#include "matching/index/burst_prefetcher.h"
#include "matching/index/infixes.h"

namespace weir::match {
namespace {

using Verdict = CheckObserver::Verdict;

static_assert(Matches::kMaxEvents == Bitmaps::kMostEvents);

constexpr std::size_t kMaxObservedCandidates = 1 << 18;
/// The checks of a group run without asking the observer until they have taken this much.
constexpr Work kMostWorkUnasked = 400'000;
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

/// The search for pieces of text cannot be interrupted, so long strings make a group shorter.
std::size_t events_to_scan(std::span<const Bytes> events) {
  constexpr std::size_t kMostBytes = 512 << 10, kShortEvent = kMostBytes / Matches::kMaxEvents;
  std::size_t count = 0;
  for (std::size_t bytes = 0; count < events.size() && bytes < kMostBytes; ++count)
    if (const Bytes event = events[count]; event.size() > kShortEvent)
      bytes += event.size() - EventView(event).payload().size();
  return count;
}

}  // namespace

void Lookup::match(std::span<const Bytes> events, Matches& matches, CheckObserver* observer) {
  observer_ = observer;
  is_for_routing_ = matches.is_for_routing;
  matches.clear(0);
  const bool has_bits = bits_.size() > 0 && !events.empty();
  if (has_bits) events = events.first(scan_bits(observer ? events.first(events_to_scan(events)) : events));
  for (first_ = 0; first_ < events.size() && first_ == matches.events(); first_ += kGroupSize) {
    if (observer && matches.all().size() > kMaxObservedCandidates / 2) break;
    const std::span<const Bytes> group = events.subspan(first_, std::min(events.size() - first_, kGroupSize));
    reader_ = &readers_[has_bits ? first_ / kGroupSize : 0];
    if (!has_bits) reader_->read(group);
    match_group(group.size(), matches);
    reader_->clear();
  }
  counts_.matches += matches.all().size();
  if (!has_bits) return;
  for (EventReader& reader : readers_) reader.clear();
  scan_.clear();
}

std::size_t Lookup::scan_bits(std::span<const Bytes> events) {
  for (std::size_t first = 0; first < events.size(); first += kGroupSize)
    readers_[first / kGroupSize].read(events.subspan(first, std::min(events.size() - first, kGroupSize)));
  meter_.begin(observer_, /*may_give_up=*/false);
  std::size_t count = events.size();
  while (!scan_.run(readers_, count, observer_ && count > 1 ? kMaxObservedCandidates / 2 : SIZE_MAX, meter_))
    count = std::max<std::size_t>(count / 8, 1);
  counts_.bit_programs = scan_.programs_run();
  counts_.constant_visits = scan_.nodes_read();
  return count;
}

void Lookup::match_group(std::size_t count, Matches& matches) {
  for (count_ = count; !walk(); count_ = std::max<std::size_t>(count_ / 8, 1)) clear();
  const std::size_t from_rows = candidates_.links.size();
  add_bit_candidates();
  run_checks();
  const auto from_bits = std::count_if(candidates_.links.begin() + from_rows, candidates_.links.end(),
                                       [&](Link link) { return !check_at(pool_, link).is_empty(); });
  if (observer_ && observer_->wants_only_some) prefetch_wants();
  prefetch_filters();
  collect(matches);
  counts_.events += count_;
  counts_.lookups += cursors_.size();
  counts_.visits += search_.all_visits();
  counts_.checks += from_rows + from_bits;
  counts_.bit_checks += from_bits;
  clear();
}

void Lookup::add_bit_candidates() {
  const Candidates& found = scan_.candidates(first_ / kGroupSize);
  Link* const links = candidates_.links.room(found.links.size());
  std::uint8_t* const events = candidates_.events.room(found.links.size());
  std::size_t kept = 0;
  for (std::size_t i = 0; i < found.links.size(); ++i) {
    links[kept] = found.links[i];
    events[kept] = found.events[i];
    kept += found.events[i] < count_;
  }
  candidates_.links.commit_to(links + kept);
  candidates_.events.commit_to(events + kept);
}

void Lookup::clear() {
  entered_.clear();
  cursors_.clear();
  events_of_cursors_.clear();
  signatures_.clear();
  digests_.clear();
  search_.pages.clear();
  search_.lines_of_digests = 0;
  search_.probes.clear();
  search_.inner.clear();
  search_.leaves.clear();
  search_.visits.clear();
  search_.matches.links.clear();
  search_.matches.events.clear();
  candidates_.links.clear();
  candidates_.events.clear();
  findings_.clear();
}

bool Lookup::walk() {
  const bool may_give_up = observer_ && count_ > 1;
  meter_.begin(observer_, may_give_up);
  if (const Table* table = catalog_.uncut()) enter(*table);
  for (const AttributeId attribute : reader_->attributes())
    for (const Table* table : catalog_.attributes()[attribute].tables) enter(*table);
  for (const KeyTable::Cursor& cursor : cursors_) cursor.look_ahead();
  for (std::size_t first = 0; const auto [table, end] : entered_) {
    const KeyLookups lookups{&cursors_[first], {&events_of_cursors_[first], end - first}};
    const std::size_t sifted = search_.pages.size();
    if (table->has_trees())
      list_probes(*table, lookups);
    else
      list_visits(*table, lookups);
    if (meter_.has_given_up()) break;
    write_signatures(*table, lookups);
    Digest* const digests = digests_.room(lookups.size());
    digests_.commit_to(digests + lookups.size());
    for (std::size_t i = 0; i < lookups.size() && search_.pages.size() > sifted; ++i)
      digests[i] = table->digester.of(signatures_[first + i]);
    first = end;
  }
  if (meter_.has_given_up()) return false;
  search_.most_visits = meter_.visits_left();
  kernels_.sift(search_, digests_.begin());
  kernels_.search(pool_, search_);
  if (search_.has_too_many_visits()) return false;
  kernels_.scan({search_.visits.begin(), search_.visits.end()}, signatures_.begin(), candidates_, search_.matches);
  meter_.add_visits(search_);
  return !may_give_up || candidates_.links.size() + search_.matches.links.size() <= kMaxObservedCandidates;
}

void Lookup::enter(const Table& table) {
  if (table.rows == 0 || meter_.has_given_up()) return;
  Open open;
  apply_screens(table, open);
  std::fill_n(open.hashes.begin(), open.count, 0);
  const bool has_infix = table.has_infix();
  for (std::size_t i = 0; i + has_infix < table.cuts.size() && open.count > 0; ++i)
    if (table.cuts[i].is_hashed()) apply(table.cuts[i], *table.axes[i], open);
  const std::size_t before = cursors_.size();
  if (has_infix)
    start_infix_lookups(table, open);
  else if (table.has_gates())
    start_gate_lookups(table, open);
  else
    start_key_lookups(table, open);
  if (cursors_.size() > before) entered_.push({&table, cursors_.size()});
  meter_.add_table(table, open.count);
}

// Numbers are screened as floats, 16 events at a time. Rounding may let an event through, but never stops one.
void Lookup::apply_screens(const Table& table, Open& open) {
  constexpr std::size_t kAtOnce = 16;
  const std::size_t parts = (count_ + kAtOnce - 1) / kAtOnce;
  std::array<std::uint16_t, kGroupSize / kAtOnce> passing;
  for (std::size_t part = 0; part < parts; ++part)
    passing[part] = (1u << std::min(count_ - part * kAtOnce, kAtOnce)) - 1;
  open.count = 0;
  for (const Screen& screen : table.screens) {
    if (screen.axis->feature.is_set || !screen.is_worth_testing) continue;
    const float* numbers = reader_->floats(*screen.axis);
    const auto low = float(screen.interval.low), high = float(screen.interval.high);
    unsigned any = 0;
    for (std::size_t part = 0; part < parts; ++part) {
      passing[part] &= lanes::between(numbers + part * kAtOnce, low, high);
      any |= passing[part];
    }
    if (any == 0) return;
  }
  std::size_t count = 0;
  for (std::size_t first = 0; first < count_; first += 8) {
    const unsigned eight = (passing[first / kAtOnce] >> first % kAtOnce) % 256;
    store(reinterpret_cast<char*>(&open.events[count]), kLanes[eight].numbers + first * 0x0101'0101'0101'0101);
    count += kLanes[eight].count;
  }
  for (const Screen& screen : table.screens) {
    if (!screen.axis->feature.is_set || count == 0 || !screen.is_worth_testing) continue;
    const EventReader::Events before(open.events.data(), std::exchange(count, 0));
    const std::uint8_t* bytes = reader_->bytes(*screen.axis, before);
    for (const unsigned bins = screen.test.mask(); const std::uint8_t event : before) {
      open.events[count] = event;
      count += bins >> (bytes[event] >> 4) & 1;
    }
  }
  open.count = count;
}

// Every event is written, and only those that stay are counted, because a branch would often be mispredicted.
void Lookup::apply(const Cut& cut, const Axis& axis, Open& open) {
  const Key* keys = reader_->keys(axis, open.list());
  const std::uint64_t* values = cut.kind == Cut::Kind::grid ? reader_->places(axis, open.list()) : keys;
  const std::size_t count = open.count, level = cut.level;
  std::size_t kept = 0;
  for (std::size_t i = 0; i < count; ++i) {
    const std::size_t event = open.events[kept] = open.events[i];
    open.hashes[kept] = join(open.hashes[i], values[event] >> level);
    kept += keys[event] != kAbsentKey;
  }
  open.count = kept;
}

void Lookup::start_key_lookups(const Table& table, const Open& open) {
  const std::size_t count = open.count;
  KeyTable::Cursor* const cursors = cursors_.room(count);
  std::uint8_t* const events = events_of_cursors_.room(count);
  const KeyTable::Directory directory = table.keys.directory();
  for (std::size_t i = 0; i < count; ++i) {
    cursors[i] = directory.cursor_for(open.hashes[i]);
    prefetch_line(cursors[i].sieve_word);
  }
  std::size_t kept = 0;
  for (std::size_t i = 0; i < count; ++i) {
    const KeyTable::Cursor cursor = cursors[kept] = cursors[i];
    events[kept] = open.events[i];
    kept += cursor.passes_sieve();
  }
  for (const KeyTable::Cursor& cursor : std::span(cursors, kept)) prefetch_line(cursor.slots + cursor.home());
  cursors_.commit_to(cursors + kept);
  events_of_cursors_.commit_to(events + kept);
}

void Lookup::start_gate_lookups(const Table& table, const Open& open) {
  const Key* keys = reader_->keys(*table.axes.front(), open.list());
  for (const std::uint8_t event : open.list())
    for (std::size_t index = 0; index < table.gates.size(); ++index) {
      if (!table.gates[index].contains(number_of(keys[event]))) continue;
      cursors_.push(table.keys.directory().cursor_for(join(0, index)));
      events_of_cursors_.push(event);
    }
}

// An infix that recurs in the text is looked up once, or a long repetitive string would find the same rows many times.
void Lookup::start_infix_lookups(const Table& table, const Open& open) {
  constexpr std::size_t kStretch = 1024, kFew = 16;
  const auto drop_repeats = [](WorkList<std::uint64_t>& keys, std::size_t first) {
    std::sort(keys.begin() + first, keys.end());
    keys.commit_to(std::unique(keys.begin() + first, keys.end()));
  };
  const Feature feature = table.cuts.back().feature;
  const KeyTable::Directory directory = table.keys.directory();
  const Sieve::View sieve = table.infixes->view();
  std::array<std::size_t, kGroupSize + 1> starts{};
  infixes_.clear();
  for (std::size_t i = 0; i < open.count; ++i) {
    const Bytes text = reader_->text(feature.attribute, open.events[i]);
    for (std::size_t from = 0; from + feature.length <= text.size(); from += kStretch) {
      Key* const first = infixes_.room(kStretch);
      Key* end = first;
      for_each_infix(text.substr(from, kStretch + feature.length - 1), feature.length, [&](Key infix) {
        *end = infix;
        end += sieve.may_have(Sieve::hash_of(infix));
      });
      infixes_.commit_to(std::unique(first, end));
    }
    if (infixes_.size() > starts[i] + kFew) drop_repeats(infixes_, starts[i]);
    for (std::uint64_t& key : std::span(infixes_.begin() + starts[i], infixes_.end())) {
      key = join_infix(open.hashes[i], key);
      prefetch_line(directory.cursor_for(key).sieve_word);
    }
    starts[i + 1] = infixes_.size();
  }
  for (std::size_t i = 0; i < open.count; ++i) {
    infix_keys_.clear();
    for (std::size_t at = starts[i]; at < starts[i + 1]; ++at)
      if (directory.cursor_for(infixes_[at]).passes_sieve()) infix_keys_.push(infixes_[at]);
    if (infix_keys_.size() > 1) drop_repeats(infix_keys_, 0);
    for (const std::uint64_t key : infix_keys_) {
      const KeyTable::Cursor cursor = directory.cursor_for(key);
      prefetch_line(cursor.slots + cursor.home());
      cursors_.push(cursor);
      events_of_cursors_.push(open.events[i]);
    }
  }
}

// Both kinds of visit are written and at most one is kept, because a branch would often be mispredicted.
void Lookup::list_visits(const Table& table, KeyLookups lookups) {
  for (std::size_t lookup = 0; lookup < lookups.size(); ++lookup) {
    const auto signature = std::uint32_t(signatures_.size() + lookup);
    const std::uint16_t event = lookups.events[lookup];
    const std::span<const Page> pages = table.pages.of(lookups.cursors[lookup].finish());
    Visit* visits = search_.visits.room(pages.size());
    PageVisit* sifted = search_.pages.room(pages.size());
    for (const Page page : pages) {
      if (page.size == 0) continue;
      const bool is_large = page.size > Visit::kMaxRows;
      const Row* rows = page.rows(pool_);
      *visits = {kPositionsOfRows[((1u << page.size % 16) - 1) % 256], rows, signature, page.size, event};
      *sifted = {page.digests(pool_), rows, signature, page.size, event};
      search_.lines_of_digests += is_large * sifted->lines();
      visits += !is_large;
      sifted += is_large;
    }
    search_.visits.commit_to(visits);
    search_.pages.commit_to(sifted);
    if (pages.size() > 1 && !meter_.has_room_for(search_.all_visits())) return;
  }
  meter_.has_room_for(search_.all_visits());
}

// This writes a probe and its visit even if the event is outside the tree's box, because a branch on that would often
// be mispredicted.
void Lookup::list_probes(const Table& table, KeyLookups lookups) {
  Probe* const probes = search_.probes.room(lookups.size());
  for (std::size_t c = 0, side = 0; side < table.geometry.sides; side += table.cuts[c++].sides()) {
    if (table.cuts[c].sides() == 0) continue;
    const Word* words = reader_->words(*table.axes[c], table.geometry.unit(), lookups.events);
    // A word is negated where it meets an upper bound. An absent one fails both kinds.
    const std::size_t last = side + table.cuts[c].sides() - 1;
    const Word last_sign = table.cuts[c].kind == Cut::Kind::low ? 1 : -1;
    for (std::size_t i = 0; i < lookups.size(); ++i) {
      const Word word = words[lookups.events[i]];
      probes[i].words[side] = lanes::at_least(word, -kUnusedWord);
      probes[i].words[last] = lanes::at_least(word * last_sign, -kUnusedWord);
    }
  }
  NodeVisit *inner = search_.inner.room(lookups.size()), *leaves = search_.leaves.room(lookups.size());
  for (std::size_t i = 0; i < lookups.size(); ++i) {
    const Tree tree = lookups.cursors[i].finish().tree;
    Probe& probe = probes[i];
    probe.signature = signatures_.size() + i;
    probe.event = lookups.events[i];
    probe.sides = table.geometry.sides;
    probe.capacity = tree.capacity;
    const unsigned failed = lanes::greater(tree.box.data(), probe.words.data());
    const bool is_inside = ((failed & ((1 << probe.sides) - 1)) == 0) & (tree.root != 0);
    *inner = *leaves = {tree.root, std::uint32_t(search_.probes.size() + i)};
    inner += is_inside & !is_leaf(tree.root);
    leaves += is_inside & is_leaf(tree.root);
  }
  search_.inner.commit_to(inner);
  search_.leaves.commit_to(leaves);
  search_.probes.commit_to(probes + lookups.size());
}

void Lookup::write_signatures(const Table& table, KeyLookups lookups) {
  Signature* const signatures = signatures_.room(lookups.size());
  signatures_.commit_to(std::fill_n(signatures, lookups.size(), Signature{}));
  for (std::size_t c = 1; c < table.columns.size(); ++c) {
    const Column column = table.columns[c];
    if (!column.axis) continue;
    if (column.level == 0) {
      const std::uint8_t* bytes = reader_->bytes(*column.axis, lookups.events);
      for (std::size_t i = 0; i < lookups.size(); ++i) signatures[i][c] = bytes[lookups.events[i]];
    } else {
      const Place* places = reader_->places(*column.axis, lookups.events);
      for (std::size_t i = 0; i < lookups.size(); ++i)
        signatures[i][c] = places[lookups.events[i]] >> (column.level - Cut::kBitsInACell);
    }
  }
}

// Candidates come table by table, so consecutive checks are alike and the processor predicts their branches. The
// observer must hear of them event by event, which collect() sees to.
void Lookup::run_checks() {
  const std::span<const Link> links(candidates_.links.begin(), candidates_.links.end());
  BurstPrefetcher prefetcher;
  repeats_.begin(links.size());
  const Work most_work = observer_ && observer_->wants_only_some ? 0 : kMostWorkUnasked;
  std::uint32_t* tags = search_.matches.links.room(links.size());
  std::uint8_t* events = search_.matches.events.room(links.size());
  Work work = 0;
  std::array<std::uint64_t, kGroupSize> low_tags_found{};  // By event.
  for (std::size_t i = 0; i < links.size(); ++i) {
    prefetcher.advance(i, links.size(), [&](std::size_t later) { prefetch_check(pool_, links[later]); });
    const Check& check = check_at(pool_, links[i]);
    Finding finding{.link = links[i], .event = candidates_.events[i]};
    const std::uint64_t bit = is_for_routing_ && check.tag < 64 ? std::uint64_t{1} << check.tag : 0;
    if (low_tags_found[finding.event] & bit) continue;
    if (check.may_repeat && repeats_.has_come(std::uint64_t{finding.link} * kGroupSize + finding.event)) {
      finding.has_run = true;
      finding.work_to_report = observer_ ? work_to_report(kWorkOfAVisit) : 0;
    } else if (work < most_work) {
      run_check(check, finding);
    }
    work += finding.work_to_report;
    *events = finding.event;
    *tags = check.tag;
    bool is_listed = finding.outcome == Check::Outcome::passes;
    if (!finding.has_run || finding.outcome > Check::Outcome::passes || finding.work_to_report > 0 ||
        check.tag >= kUndecided) [[unlikely]] {
      is_listed = true;
      *tags = kUndecided + findings_.size();
      findings_.push(finding);
    } else if (is_for_routing_) {
      low_tags_found[finding.event] |= bit * is_listed;
    }
    events += is_listed;
    tags += is_listed;
  }
  search_.matches.links.commit_to(tags);
  search_.matches.events.commit_to(events);
}

[[gnu::always_inline]] inline void Lookup::run_check(const Check& check, Finding& finding) {
  std::size_t searched = 0;
  if (observer_) {
    const CheckObserver::Marker::Step step(observer_->check_marker, check.tag);
    finding.outcome = check.run(*reader_, finding.event, searched);
    finding.work_to_report = work_to_report(check.work + check.scans * searched);
  } else {
    finding.outcome = check.run(*reader_, finding.event, searched);
  }
  finding.has_run = true;
}

// Each pass reads the memory that the pass before it prefetched.
void Lookup::prefetch_filters() {
  constexpr std::size_t kMostFilters = 512;
  records_to_run_.clear();
  for (const Finding& finding : findings_)
    if (finding.outcome > Check::Outcome::passes && records_to_run_.size() < kMostFilters)
      records_to_run_.push(&records_[check_at(pool_, finding.link).handle]);
  for (const Record* record : records_to_run_) prefetch_line(record);
  for (const Record* record : records_to_run_) record->filter.prefetch_remainder();
  for (const Record* record : records_to_run_) record->filter.prefetch_long_remainder();
}

void Lookup::prefetch_wants() {
  constexpr std::size_t kMostTags = 2048;
  tags_to_ask_.clear();
  for (std::size_t i = 0; i < std::min(findings_.size(), kMostTags); ++i)
    if (!findings_[i].has_run) tags_to_ask_.push(check_at(pool_, findings_[i].link).tag);
  observer_->prefetch_wants({tags_to_ask_.begin(), tags_to_ask_.end()});
}

// Groups the matches by event with a counting sort. Some of them stand for findings. It replaces each of those with its
// filter's tag if the filter accepts the event and is not yet listed for it, and otherwise removes it.
void Lookup::collect(Matches& matches) {
  const auto& [unsorted, events] = search_.matches;
  std::array<std::uint32_t, kGroupSize + 1> ends;
  std::fill_n(ends.begin(), count_ + 1, 0);
  for (const std::size_t event : events) ++ends[event + 1];
  std::partial_sum(ends.begin(), ends.begin() + count_, ends.begin());
  const std::size_t before = matches.tags_.size();
  std::uint32_t* const starts = &matches.starts_[first_];
  std::uint32_t* const tags = matches.tags_.room(unsorted.size());
  for (std::size_t i = 0; i < unsorted.size(); ++i) tags[ends[events[i]]++] = unsorted[i];

  for (std::size_t event = 0; event < count_ && findings_.empty(); ++event) starts[event + 1] = before + ends[event];
  for (std::size_t event = 0, from = 0, to = 0; event < count_ && !findings_.empty(); ++event) {
    for (; from < ends[event] && event < count_; ++from) {
      if (tags[from] < kUndecided) {
        tags[to++] = tags[from];
        continue;
      }
      Finding& finding = findings_[tags[from] - kUndecided];
      const Verdict verdict = settle(finding);
      if (verdict == Verdict::stop) count_ = event;
      tags[to] = check_at(pool_, finding.link).tag;
      to += verdict == Verdict::accept;
    }
    starts[event + 1] = before + to;
  }
  matches.tags_.commit_to(matches.tags_.begin() + starts[count_]);
  matches.events_ = first_ + count_;
}

Verdict Lookup::settle(Finding& finding) {
  const Check& check = check_at(pool_, finding.link);
  if (!finding.has_run) {
    if (observer_->wants_only_some && !observer_->wants(check.tag))
      finding.work_to_report = work_to_report(kWorkOfAMatch);
    else
      run_check(check, finding);
  }
  // A check is so short that it can be charged for afterwards.
  if (finding.work_to_report > 0 && !observer_->on_check(check.tag, finding.work_to_report, first_ + finding.event))
    return Verdict::stop;
  if (finding.outcome == Check::Outcome::fails) return Verdict::reject;
  if (finding.outcome == Check::Outcome::passes) return Verdict::accept;
  return run_filter(check, finding.outcome == Check::Outcome::needs_remainder, finding.event);
}

Verdict Lookup::run_filter(const Check& check, bool is_remainder_enough, std::size_t event) {
  const Filter& filter = records_[check.handle].filter;
  ++counts_.filters_run;
  const EventView& view = reader_->event(event);
  const auto run = [&] {
    return (is_remainder_enough ? filter.remainder_accepts(view) : filter.accepts(view)) ? Verdict::accept
                                                                                         : Verdict::reject;
  };
  if (!observer_) {
    const bool is_skipped = is_for_routing_ && bytes_to_search(filter, view) > kAssumedStringBytes;
    return is_skipped ? Verdict::accept : run();
  }
  // The observer may have begun to choose since the check was run.
  if (observer_->wants_only_some && !observer_->wants(check.tag)) return Verdict::reject;
  const Footprint footprint = filter.footprint();
  const std::size_t bytes = footprint.scans_strings() ? bytes_to_search(filter, view) : 0;
  const bool is_long = bytes > kAssumedStringBytes;
  const Work work = work_to_report(footprint.work_to_check(is_long ? 0 : bytes));
  if (work > 0 && !observer_->on_check(check.tag, work, first_ + event)) return Verdict::stop;
  if (is_long)
    return observer_->run_long_check(check.tag, LongCheck(filter, view, is_remainder_enough), first_ + event);
  const CheckObserver::Marker::Step step(observer_->check_marker, check.tag);
  return run();
}

// The gap between samples is random, so that no order of filters can get one tenant's work charged to another.
inline Work Lookup::work_to_report(Work work) {
  if (work >= kWorkBetweenSamples) return work;
  until_sample_ -= work;
  if (until_sample_ > 0) return 0;
  until_sample_ += kWorkBetweenSamples / 2 + sampling_.next() % kWorkBetweenSamples;
  return kWorkBetweenSamples;
}

}  // namespace weir::match
