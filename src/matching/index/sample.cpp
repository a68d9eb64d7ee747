#include "matching/index/sample.h"

#include <algorithm>

namespace weir::match {
namespace {

constexpr std::size_t kFewestFilters = 128, kMostFilters = 2048, kMostTests = 16'384, kMostDimensions = 200;
constexpr std::size_t kLikelySize = 100'000;
constexpr std::size_t kMostKeysTested = 256, kMostInfixesOfAString = 64;

const Field* field_in(const Plan& plan, Feature feature) {
  for (const Plan::Node& node : plan.nodes)
    for (const Field& field : node.recipe.fields)
      if (field.feature == feature) return &field;
  return nullptr;
}

}  // namespace

Sample::Events Sample::Events::all() {
  Events events;
  events.words.fill(~0ull);
  return events;
}

void Sample::Events::operator&=(const Events& other) {
  for (std::size_t i = 0; i < words.size(); ++i) words[i] &= other.words[i];
}

void Sample::Events::operator|=(const Events& other) {
  for (std::size_t i = 0; i < words.size(); ++i) words[i] |= other.words[i];
}

Sliced Sample::draw(const Records& records, std::span<const std::string> events, const Plan& current,
                    SplitMix& random) {
  const std::size_t wanted = std::min(kMostFilters, kFewestFilters + records.size() / 16);
  FilterReader reader(catalog_);
  for (std::size_t tests = 0, tries = 0;
       filters_.size() < wanted && tests < kMostTests && tries < 2 * wanted * records.issued() / (records.size() + 1);
       ++tries) {
    const std::uint32_t handle = random.next() % records.issued();
    Work work = 50;
    if (records.is_live(handle)) {
      reader.read(records[handle].filter);
      add_filter(records[handle].filter, reader);
      for (std::size_t i = 0; i < reader.terms(); ++i) {
        tests += reader.term(i).size() + 1;
        work += 150 * (reader.term(i).size() + 1);
      }
    }
    co_yield work;
  }
  // An index that has seen no events is probably still being loaded. A plan for its later size spares moving filters.
  const std::size_t size = events.empty() ? std::max(records.size() * 3 / 2, kLikelySize) : records.size();
  weight_ = double(size) / std::max<std::size_t>(filters_.size(), 1);

  std::vector<std::vector<Use>> uses(dimensions_.size());
  for (Term& term : terms_)
    for (std::size_t i = 0; i < term.tests.size(); ++i) uses[term.tests[i].dimension].push_back({&term, i});
  const std::uint64_t seed = random.next();
  for (std::size_t d = 0; d < dimensions_.size(); ++d) {
    Field& field = dimensions_[d];
    std::vector<Point> points = events.empty() ? invent_points(uses[d], seed) : read_points(field.feature, events);
    co_yield 50 * points.size();
    if (field.feature.is_set)
      std::ranges::sort(points, {}, &Point::key);
    else
      std::ranges::sort(points, {}, [](const Point& point) { return number_of(point.key); });
    co_yield 40 * points.size();
    choose_encoding(field, uses[d], points, current);
    const Bins bins(field.listed);
    std::array<Events, Bins::kCount> by_bin;
    for (const Point& point : points) {
      const bool is_absent = field.feature.facet == Facet::presence && point.key == 0;
      by_bin[bins.bin_of(is_absent ? kAbsentKey : point.key)].add(point.event);
    }
    co_yield 100 * uses[d].size();
    for (const Use& use : uses[d]) {
      if (field.feature.is_set)
        test_set(use, points, bins, by_bin);
      else
        test_range(use, points);
      Test& test = use.term->tests[use.index];
      test.share = double(count(test.passing_column, test.passing_column)) / kEvents;
      co_yield 300 + 30 * std::min(use.condition().size(), kMostKeysTested);
    }
  }
}

void Sample::add_filter(const Filter& filter, const FilterReader& reader) {
  filters_.push_back(filter);
  for (std::size_t i = 0; i < reader.terms(); ++i) {
    Term term{{reader.term(i).begin(), reader.term(i).end()},
              {},
              filters_.size() - 1,
              reader.terms() > 1 || !reader.remainder().empty()};
    term.tests.reserve(term.conditions.size());
    for (Condition& condition : term.conditions) {
      const std::size_t d = std::ranges::find(dimensions_, condition.feature, &Field::feature) - dimensions_.begin();
      if (d == kMostDimensions) break;
      if (d == dimensions_.size()) {
        dimensions_.push_back({condition.feature});
        attributes_.retain(condition.feature.attribute);
      }
      if (condition.is_negated) condition.keys = negated_keys_.emplace_back(condition.keys);
      term.tests.push_back({d});
    }
    if (term.tests.size() == term.conditions.size()) terms_.push_back(std::move(term));
  }
}

std::vector<Sample::Point> Sample::read_points(Feature feature, std::span<const std::string> events) const {
  const ConstraintView view{catalog_.attributes()[feature.attribute].name, feature.facet};
  std::vector<Point> points;
  // Infixes are many, so only a few events give theirs. That understates how many pass, which seldom matters.
  const bool is_infix = feature.facet == Facet::infix;
  for (std::uint32_t event = 0; event < events.size(); event += is_infix ? 16 : 1) {
    const std::optional<Value> value = view.value_in(EventView(events[event]));
    if (!value) {
      if (feature.facet == Facet::presence) points.push_back({0, event});
    } else if (const Bytes* text = std::get_if<Bytes>(&*value); text && is_infix) {
      for (std::size_t at = 0; at + feature.length <= text->size() && at < kMostInfixesOfAString; ++at)
        points.push_back({text_key(text->substr(at, feature.length)), event});
    } else if (const auto key = key_of(*value, feature.facet, feature.length);
               key && (feature.is_set || !std::isnan(number_of(*key)))) {
      points.push_back({*key, event});
    }
  }
  return points;
}

// An event takes all the values that it can from one term, so that attributes depend on each other as they do in
// filters.
std::vector<Sample::Point> Sample::invent_points(std::span<const Use> uses, std::uint64_t seed) const {
  std::vector<Point> points;
  if (uses.empty()) return points;
  SplitMix bases(seed), random(seed + uses.front().condition().feature.bits());
  for (std::uint32_t event = 0; event < kEvents; ++event) {
    const Term* base = &terms_[bases.next() % terms_.size()];
    auto use = std::ranges::lower_bound(uses, base, {}, &Use::term);
    if (use == uses.end() || use->term != base) use = uses.begin() + random.next() % uses.size();
    const Condition& condition = use->condition();
    const auto [low, high] = condition.interval;
    const double number = !condition.has_low() ? high : !condition.has_high() ? low : low / 2 + high / 2;
    points.push_back({condition.feature.is_set ? condition.key(random.next() % condition.size()) : number_key(number),
                      event, static_cast<std::uint32_t>(use->term->filter)});
  }
  return points;
}

// If filters name few values, each gets a bin. If they name many, only the values that are common in events do.
void Sample::choose_encoding(Field& field, std::span<const Use> uses, std::span<const Point> points,
                             const Plan& current) {
  constexpr std::size_t kMostKeysCounted = 1024, kMostCommon = 8;
  const Field* before = field_in(current, field.feature);
  if (!field.feature.is_set) {
    std::vector<Interval> intervals;
    for (const Use& use : uses.first(std::min(uses.size(), kMostKeysCounted)))
      intervals.push_back(use.condition().interval);
    field.scale = fit_scale(intervals, before ? before->scale : Scale());
    has_new_encodings_ |= before && before->scale != field.scale;
    return;
  }
  if (field.feature.facet == Facet::boolean || field.feature.facet == Facet::presence) {
    field.listed = {0, 1};
    return;
  }

  std::vector<Key> named;
  for (const Use& use : uses)
    for (std::size_t i = 0; i < use.condition().size() && named.size() < kMostKeysCounted; ++i)
      named.push_back(use.condition().key(i));
  std::ranges::sort(named);
  std::ranges::unique_copy(named, std::back_inserter(field.listed));
  const bool are_few = field.listed.size() <= Field::kMaxListed && 3 * field.listed.size() <= named.size();
  if (!are_few) {
    field.listed.clear();
    for (std::size_t at = 0, run = kEvents / kMostCommon; at + run < points.size(); at += run / 4)
      if (points[at].key == points[at + run].key && !std::ranges::count(field.listed, points[at].key) &&
          field.listed.size() < kMostCommon)
        field.listed.push_back(points[at].key);
  }
  if (!before) return;
  const std::size_t missed =
      std::ranges::count_if(named, [&](Key key) { return !std::ranges::binary_search(before->listed, key); });
  // A small sample may have too few keys to show that they are few.
  if (20 * missed <= named.size() || (!are_few && before->listed.size() <= kMostCommon))
    field.listed = before->listed;
  else
    has_new_encodings_ = true;
}

void Sample::test_range(const Use& use, std::span<const Point> points) {
  const auto number = [](const Point& point) { return number_of(point.key); };
  const auto [low, high] = use.condition().interval;
  Test& test = use.term->tests[use.index];
  for (const Point& point :
       std::span(std::ranges::lower_bound(points, low, {}, number), std::ranges::upper_bound(points, high, {}, number)))
    if (point.donor != use.term->filter) test.passing.add(point.event);
  test.passing_column = test.passing;
}

void Sample::test_set(const Use& use, std::span<const Point> points, const Bins& bins, std::span<const Events> by_bin) {
  const Condition& set = use.condition();
  Test& test = use.term->tests[use.index];
  if (set.is_negated)
    for (const Events& events : by_bin) test.passing |= events;
  for (std::size_t i = 0; i < std::min(set.size(), kMostKeysTested); ++i)
    for (const Point& point : std::span(std::ranges::lower_bound(points, set.key(i), {}, &Point::key),
                                        std::ranges::upper_bound(points, set.key(i), {}, &Point::key))) {
      if (set.is_negated)
        test.passing.remove(point.event);
      else if (point.donor != use.term->filter)
        test.passing.add(point.event);
    }
  if (!set.feature.can_be_column() || set.size() > kMostKeysTested) {
    test.passing_column = Events::all();
    return;
  }
  bool is_exact = true;
  for (std::uint32_t mask = bins.mask_for(set, is_exact); mask; mask &= mask - 1)
    test.passing_column |= by_bin[std::countr_zero(mask)];
}

}  // namespace weir::match
