#include "matching/index/sample.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>
#include <cmath>

#include "matching/filter/loosening.h"
#include "matching/index/infixes.h"
#include "matching/index/share_left.h"

namespace weir::match {
namespace {

constexpr std::size_t kFewestFilters = 128, kMostFilters = 2048, kMostTerms = 3072, kMostTrials = 12'288;
constexpr std::size_t kLikelySize = 300'000;
constexpr std::size_t kMostKeysTried = 256, kMostBytesSearched = 256, kMostValuesFitted = 2048, kFewBands = 12;

/// As std::partition_point(), without a branch to mispredict.
template <class Value>
std::size_t count_while(const std::vector<Value>& sorted, auto is_before) {
  if (sorted.empty()) return 0;
  std::size_t first = 0;
  for (std::size_t count = sorted.size(); count > 1; count -= count / 2)
    first += is_before(sorted[first + count / 2]) * (count / 2);
  return first + is_before(sorted[first]);
}

/// The mean and the variance of the logarithms of the bands' widths. They are NaN if there are few bands.
std::pair<double, double> log_widths(std::span<Sample::Trial* const> trials, const Scale& scale) {
  double count = 0, sum = 0, squares = 0;
  for (const Condition* band : trials.first(std::min(trials.size(), kMostValuesFitted / 4))) {
    const Place width = band->is_band() ? scale(band->interval.high) - scale(band->interval.low) : 0;
    count += width > 0;
    sum += std::bit_width(width);
    squares += std::bit_width(width) * std::bit_width(width);
  }
  if (count < kFewBands) return {NAN, NAN};
  return {sum / count, squares / count - sum * sum / (count * count)};
}

// Thresholds gather at the ends, and must not take the cells that bands need. Narrow bands will go in grids, which do
// best on the scale that makes their widths most alike.
Scale fit_scale(std::span<Sample::Trial* const> trials, const Axis* before) {
  std::vector<double> bounds;
  for (const bool is_band : {true, false}) {
    const std::size_t most = bounds.size() < 2 * kFewBands ? kMostValuesFitted : bounds.size() * 4 / 3;
    for (const Condition* range : trials)
      for (const double bound : {range->interval.low, range->interval.high})
        if (range->is_band() == is_band && std::abs(bound) < 1e100 && bounds.size() < most) bounds.push_back(bound);
  }
  std::ranges::sort(bounds);
  const Scale even(bounds, Scale::Shape::even), straight(bounds, Scale::Shape::straight);
  const auto [mean, variance] = log_widths(trials, even);
  const bool are_narrow = mean < Scale::kSpanBits - Cut::kBitsInACell;
  const double margin = before && before->scale.serves_as_well_as(straight) ? 0 : 0.7;
  return are_narrow && log_widths(trials, straight).second < variance - margin ? straight : even;
}

}  // namespace

SampledEvents Sample::Dimension::within(Interval interval) const {
  return of_ranks(count_while(sorted_numbers_, [&](double number) { return number < interval.low; }),
                  count_while(sorted_numbers_, [&](double number) { return number <= interval.high; }));
}

SampledEvents Sample::Dimension::within(Place first, Place last) const {
  return of_ranks(count_while(sorted_places_, [&](Place place) { return place < first; }),
                  count_while(sorted_places_, [&](Place place) { return place <= last; }));
}

SampledEvents Sample::Dimension::of_ranks(std::size_t first, std::size_t end) const {
  SampledEvents events = before_[end / kStride];
  events -= before_[first / kStride];
  for (std::size_t rank = end / kStride * kStride; rank < end; ++rank) events.add(sorted_events_[rank]);
  for (std::size_t rank = first / kStride * kStride; rank < first; ++rank) events.remove(sorted_events_[rank]);
  return events;
}

Sliced Sample::draw(const Records& records, std::span<const std::string> events, const Plan& current,
                    SplitMix& random) {
  // A large prime steps through all handles in a scattered order.
  constexpr std::uint64_t kStep = 2'654'435'761;
  const std::size_t wanted = std::min(kMostFilters, kFewestFilters + records.size() / 16), handles = records.issued();
  FilterReader reader(catalog_);
  terms_.reserve(std::min(kMostTerms + kMaxTerms, 2 * records.size()));
  std::vector<Filter> drawn;
  for (std::size_t tried = 0, handle = random.next() % handles; tried < handles && drawn.size() < wanted;
       ++tried, handle = (handle + kStep) % handles) {
    const bool is_live = records.is_live(handle);
    if (is_live) count_expressions(drawn.emplace_back(records[handle].filter), 6 + wanted / 200);
    if (is_live) note_tables(records[handle].rows.all());
    if (is_live) are_in_bits_.push_back(records[handle].bit_entry != 0);
    co_yield is_live ? 400 : 100;
  }
  for (std::size_t terms = 0; const Filter& filter : drawn) {
    if (terms >= kMostTerms || trials_.size() >= kMostTrials) break;
    reader.read(filter);
    terms += reader.terms();
    add_trials(filter, reader);
    co_yield 200 * (reader.conditions().size() + reader.terms());
  }
  // An index that has seen no events is probably still being loaded. A plan for its later size spares moving filters.
  const std::size_t size = events.empty() ? std::max(records.size() * 3 / 2, kLikelySize) : records.size();
  weight_ = double(size) / std::max<std::size_t>(filters_.size(), 1);
  has_real_events_ = !events.empty();
  made_from_.resize(filters_.size());

  const std::uint64_t seed = random.next();
  for (Dimension& dimension : dimensions_) {
    std::vector<Point> points;
    for (Sliced reading = read_points(dimension, events, points); !reading.is_done();) co_yield reading.advance();
    if (points.empty()) points = invent_points(dimension, seed);
    if (dimension.feature.is_set)
      std::ranges::sort(points, {}, &Point::key);
    else
      std::ranges::sort(points, {}, [](const Point& point) { return number_of(point.key); });
    for (const Point& point : points) dimension.present.add(point.event);
    co_yield 80 * points.size();
    choose_axis(dimension, points, current.axis_of(dimension.feature));
    co_yield 100 * std::min(dimension.trials.size(), kMostValuesFitted);
    if (!dimension.feature.is_set) {
      rank(dimension, points);
      co_yield 15 * points.size();
    }
    for (Sliced trying = try_conditions(dimension, points); !trying.is_done();) co_yield trying.advance();
  }

  for (std::size_t filter = 0; filter < filters_.size(); ++filter) {
    add_terms(filter, reader, current);
    co_yield 100 * (reader.conditions().size() + reader.terms());
  }
  for (Term& term : terms_) {
    term.events = SampledEvents::all();
    term.events -= made_from_[term.filter];
    term.passing_all = term.events;
    for (const Condition* each : term.conditions)
      term.passing_all &=
          each->feature.is_set && !each->can_be_key() ? trial_of(each).passing_test : trial_of(each).passing;
    co_yield 50 + 30 * term.conditions.size();
  }
}

Sliced Sample::discard() {
  for (; !terms_.empty(); terms_.pop_back()) co_yield 50;
  for (; !trials_.empty(); trials_.pop_back()) co_yield 50;
  for (; !filters_.empty(); filters_.pop_back()) co_yield 150;
}

const SampledEvents& Sample::reaching(const Condition& condition, const Cut& cut) const {
  const Trial& trial = trial_of(&condition);
  if (cut.kind != Cut::Kind::grid) return trial.passing;
  const Place inside = (Place{1} << cut.level) - 1;
  if (std::exchange(trial.level, cut.level) != cut.level)
    trial.in_cells = dimensions_[trial.dimension].within(trial.first & ~inside, trial.last | inside);
  return trial.in_cells;
}

void Sample::count_expressions(const Filter& filter, std::size_t enough) {
  constexpr std::size_t kMostSteps = 6, kMostPopular = 24, kMostBytes = 160;
  Bytes steps = filter.remainder();
  for (std::size_t left = kMostSteps; left > 0 && !steps.empty(); --left) {
    const Bytes name = Step::take(steps).attribute;
    if (is_expression(name) && name.size() <= kMostBytes && ++expression_counts_[keyed_hash(name)] == enough + 1 &&
        catalog_.popular_expressions() < kMostPopular && !is_shared_expression(name))
      catalog_.mark_as_popular(attributes_.acquire(name));
  }
}

void Sample::note_tables(std::span<const Location> rows) {
  constexpr std::size_t kMostRowsRead = 256;
  for (TableId last = 0; const Location& row : rows.first(std::min(rows.size(), kMostRowsRead)))
    if (row.table != std::exchange(last, row.table)) tables_.retain(catalog_.tables()[row.table]);
  table_starts_.push_back(tables_.all().size());
}

void Sample::add_trials(const Filter& filter, const FilterReader& reader) {
  filters_.push_back(filter);
  std::vector<const Trial*>& copies = trials_by_filter_.emplace_back();
  for (const Condition& condition : reader.conditions()) {
    const std::size_t d = std::ranges::find(dimensions_, condition.feature, &Dimension::feature) - dimensions_.begin();
    if (d == kMostDimensions) {
      copies.push_back(nullptr);
      continue;
    }
    if (d == dimensions_.size()) {
      dimensions_.emplace_back().feature = condition.feature;
      attributes_.retain(catalog_.attributes()[condition.feature.attribute]);
    }
    Trial& trial = trials_.emplace_back(Trial{condition, d, filters_.size() - 1});
    if (trial.is_negated || trial.feature.is_of_integers()) trial.keys = listed_keys_.emplace_back(trial.keys);
    dimensions_[d].trials.push_back(&trial);
    copies.push_back(&trial);
  }
}

void Sample::add_terms(std::size_t filter, FilterReader& reader, const Plan& current) {
  reader.read(filters_[filter]);
  const std::vector<const Trial*>& copies = trials_by_filter_[filter];
  for (std::size_t i = 0; i < copies.size(); ++i) reader.conditions()[i].share = copies[i] ? copies[i]->share : 1;
  reader.drop_weak_alternatives();
  for (std::size_t i = 0; i < reader.terms(); ++i) {
    Term& term = terms_.emplace_back(
        Term{.filter = filter, .is_whole_filter = reader.masks().size() == 1 && reader.remainder().empty()});
    term.conditions.reserve(reader.term(i).size());
    for (const Condition* condition : reader.term(i))
      if (const Condition* copy = copies[condition - reader.conditions().data()]) term.conditions.push_back(copy);
    term.form = Plan::form_of(term.conditions, reader.kind_of_remainder());
    term.siblings = reader.terms();
    term.share_left = i == 0 ? share_left_by(reader) : (&term)[-1].share_left;
    term.is_in_bits = are_in_bits_[filter];
    const bool is_all_seen = reader.remainder().empty() && reader.terms() == reader.masks().size() &&
                             reader.is_complete() && term.conditions.size() == reader.term(i).size() &&
                             std::ranges::none_of(term.conditions, &Condition::is_negated);
    if (!is_all_seen) term.check = filters_[filter].footprint().work_to_check(kUsualStringBytes);
  }
  find_tables(std::span(terms_).last(reader.terms()), filter, current);
}

// Rows do not say which term they are for. Each term is taken to be where it would go now, if the filter is there. A
// table that no term would go to gets the last that fits it.
void Sample::find_tables(std::span<Term> terms, std::size_t filter, const Plan& current) const {
  const auto tables = tables_.all().subspan(table_starts_[filter], table_starts_[filter + 1] - table_starts_[filter]);
  for (Term& term : terms) {
    const Plan::Offer* offer = current.choose(term.conditions, term.form);
    const auto rank = [&](const Table* table) {
      return offer && offer->table == table ? SIZE_MAX : table->cuts.size();
    };
    for (const Table* table : tables)
      if (Copies::of(term.conditions, table->cuts) && (!term.table || rank(table) > rank(term.table)))
        term.table = table;
  }
  for (const Table* table : tables) {
    const auto fits = [&](const Term& term) { return Copies::of(term.conditions, table->cuts).has_value(); };
    if (std::ranges::count(terms, table, &Term::table)) continue;
    if (const auto term = std::find_if(terms.rbegin(), terms.rend(), fits); term != terms.rend()) term->table = table;
  }
}

// Of a string's many infixes, only a few that filters name become points, and one more says that it is present.
Sliced Sample::read_points(Dimension& dimension, std::span<const std::string> events,
                           std::vector<Point>& points) const {
  constexpr std::size_t kMostInfixes = 12;
  const Feature feature = dimension.feature;
  const ConstraintView view{catalog_.attributes()[feature.attribute].name, feature.facet};
  boost::unordered_flat_set<Key, KeyedHash> infixes;
  if (feature.facet == Facet::infix)
    for (const Trial* set : dimension.trials) infixes.insert(set->key(set->filter % set->size()));
  double texts = 0;
  for (std::uint32_t event = 0; event < events.size(); ++event) {
    const std::optional<Value> value = view.value_in(EventView(events[event]));
    if (!value) {
      if (feature.facet == Facet::presence) points.push_back({0, event});
    } else if (const auto* integer = std::get_if<std::int64_t>(&*value); feature.is_of_integers()) {
      points.push_back({integer_key(integer ? Number::of(*integer) : Number::of(std::get<double>(*value))), event});
    } else if (const Bytes* text = std::get_if<Bytes>(&*value); text && feature.facet == Facet::infix) {
      const std::size_t most = points.size() + kMostInfixes;
      points.push_back({0, event});
      dimension.text_bytes += (double(text->size()) - dimension.text_bytes) / ++texts;
      for_each_infix(text->substr(0, kMostBytesSearched), feature.length, [&](Key key) {
        if (infixes.contains(key) && points.size() < most) points.push_back({key, event});
      });
    } else if (const auto key = key_of(*value, feature.facet, feature.length);
               key && (feature.is_set || !std::isnan(number_of(*key)))) {
      points.push_back({*key, event});
    }
    co_yield feature.facet == Facet::infix ? 800 : 50 + 4 * view.attribute.size();
  }
}

// An event takes all the values that it can from one filter, so that attributes depend on each other as they do in
// filters. It lies in the middle of a band, if there are bands. Thresholds say less. Many events are taken to fail
// nearly all of them, and the others to lie at one, but time passes them all.
std::vector<Sample::Point> Sample::invent_points(const Dimension& dimension, std::uint64_t seed) {
  constexpr int kThresholdsCompared = 16;
  std::vector<const Trial*> donors;
  for (const Trial* trial : dimension.trials)
    if (!trial->is_exception) donors.push_back(trial);
  if (std::size_t(std::ranges::count_if(donors, &Trial::is_band)) >= kFewBands)
    std::erase_if(donors, std::not_fn(&Trial::is_band));
  const bool are_times = std::ranges::all_of(donors, [&](const Trial* trial) {
    const double low = trial->interval.low;
    return !trial->has_high() && low > 1e9 && std::abs(low - donors.front()->interval.low) < low / 1000;
  });
  std::vector<Point> points;
  SplitMix filters(seed), random(seed + dimension.feature.bits());
  for (std::uint32_t event = 0; event < kSampledEvents; ++event) {
    if (donors.empty() || are_times) {
      points.push_back({number_key(donors.empty() ? 0x1p-64 : donors.front()->interval.low * 1.001), event});
      continue;
    }
    const std::size_t filter = filters.next() % filters_.size();
    const std::size_t own = count_while(donors, [&](const Trial* trial) { return trial->filter < filter; });
    const Trial* donor =
        donors[own < donors.size() && donors[own]->filter == filter ? own : random.next() % donors.size()];
    const bool fails_most = random.next() % 5 < 2;
    for (int i = 0; fails_most && i < kThresholdsCompared && donor->has_low() != donor->has_high(); ++i)
      if (const Trial* other = donors[random.next() % donors.size()]; other->interval.contains(donor->interval))
        donor = other;
    const auto [low, high] = donor->interval;
    double number = donor->is_band() ? low / 2 + high / 2 : donor->has_low() ? low : high;
    if (!donor->is_band() && fails_most) number = std::nextafter(number, donor->has_low() ? -INFINITY : INFINITY);
    points.push_back(
        {dimension.feature.is_set ? donor->key(random.next() % donor->size()) : number_key(number), event});
    made_from_[donor->filter].add(event);
  }
  return points;
}

// If filters name few values, each gets a bin. If they name many, only the values that are common in events do.
void Sample::choose_axis(Dimension& dimension, std::span<const Point> points, Axis* before) {
  constexpr std::size_t kMostCommon = 4;
  Encoding encoding{dimension.feature};
  bool is_as_good = false;
  if (!encoding.feature.is_set) {
    std::vector<Trial*> usual = dimension.trials;
    std::erase_if(usual, [&](const Trial* trial) { return trial->is_exception; });
    encoding.scale = fit_scale(usual.empty() ? dimension.trials : usual, before);
    is_as_good = before && before->scale.serves_as_well_as(encoding.scale);
  } else if (encoding.feature.facet == Facet::boolean || encoding.feature.facet == Facet::presence) {
    encoding.listed = {0, 1};
  } else if (encoding.feature.facet != Facet::infix) {
    std::vector<Key> named, &listed = encoding.listed;
    for (const Condition* set : dimension.trials)
      for (std::size_t i = 0; i < set->size() && named.size() < kMostValuesFitted; ++i) named.push_back(set->key(i));
    std::ranges::sort(named);
    std::ranges::unique_copy(named, std::back_inserter(listed));
    const bool are_few = listed.size() <= Encoding::kMaxListed && 3 * listed.size() <= named.size();
    if (!are_few) {
      listed.clear();
      for (std::size_t at = 0, run = kSampledEvents / 8; at + run < points.size(); at += run / 4)
        if (points[at].key == points[at + run].key && points[at].key != kAbsentKey &&
            !std::ranges::count(listed, points[at].key) && listed.size() < kMostCommon)
          listed.push_back(points[at].key);
    }
    const auto is_missed = [&](Key key) { return !std::ranges::binary_search(before->listed, key); };
    is_as_good = before && (20 * std::size_t(std::ranges::count_if(named, is_missed)) <= named.size() ||
                            (!are_few && before->listed.size() <= kMostCommon));
  }
  dimension.axis = &axes_.acquire(is_as_good ? static_cast<const Encoding&>(*before) : encoding);
  if (dimension.axis != before) on_new_axes_ += dimension.trials.size();
}

void Sample::rank(Dimension& dimension, std::span<const Point> points) {
  dimension.places.resize(kSampledEvents);
  SampledEvents before;
  dimension.before_.reserve(points.size() / Dimension::kStride + 1);
  dimension.before_.push_back(before);
  for (const auto [key, event] : points) {
    dimension.places[event] = dimension.axis->scale(number_of(key));
    dimension.sorted_numbers_.push_back(number_of(key));
    dimension.sorted_places_.push_back(dimension.places[event]);
    dimension.sorted_events_.push_back(event);
    before.add(event);
    if (dimension.sorted_events_.size() % Dimension::kStride == 0) dimension.before_.push_back(before);
  }
}

Sliced Sample::try_conditions(Dimension& dimension, std::span<const Point> points) {
  Axis& axis = *dimension.axis;
  std::vector<std::uint8_t> bytes(kSampledEvents);
  for (const Point& point : points)
    bytes[point.event] =
        axis.feature.is_set ? axis.byte_of_key(point.key) : Axis::byte_of_place(dimension.places[point.event]);
  axis.learn_shares(bytes);
  std::vector<SampledEvents> below(257);
  for (std::size_t event = 0; event < kSampledEvents; ++event) below[bytes[event] + 1].add(event);
  for (std::size_t byte = 0; byte < 256; ++byte) below[byte + 1] |= below[byte];
  co_yield 20'000;

  for (Trial* trial : dimension.trials) {
    axis.locate(*trial);
    const auto pass = [&](std::size_t first, std::size_t count) {
      SampledEvents events = below[std::min<std::size_t>(first + count, 256)];
      events -= below[first];
      trial->passing_test |= events;
    };
    if (!trial->test.is_mask) pass(trial->test.a, trial->test.b + 1);
    for (unsigned bins = trial->test.is_mask ? trial->test.mask() : 0; bins; bins &= bins - 1)
      pass(16 * std::size_t(std::countr_zero(bins)), 16);
    if (!axis.feature.is_set) trial->passing = dimension.within(trial->interval);
    if (trial->is_exception) dimension.exceptional |= trial->passing;
    Work work = 200;
    for (std::size_t i = 0; trial->can_be_key() && i < std::min(trial->size(), kMostKeysTried); ++i, work += 60)
      for (auto point = std::ranges::lower_bound(points, trial->key(i), {}, &Point::key);
           point != points.end() && point->key == trial->key(i); ++point, ++work)
        trial->passing.add(point->event);
    co_yield work;
  }
}

}  // namespace weir::match
