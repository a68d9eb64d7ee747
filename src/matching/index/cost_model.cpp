#include "matching/index/cost_model.h"

#include <algorithm>
#include <cmath>

namespace weir::match {
namespace {

// journal/index-by-forms.md says where these come from.
constexpr double kCostOfARow = 0.9, kCostOfARowInATree = 2, kCostOfACheck = 35, kCostOfABucket = 50, kCostOfANode = 20;
/// Of one more row for every filter.
constexpr double kCostOfACopy = 16, kCostOfACopyInATree = 15, kCostOfASide = 8;
/// For every event, for one that passes the gates, and for each of that one's cuts.
constexpr double kCostOfATable = 4, kCostOfAKey = 7, kCostOfACut = 1.5;
/// Matches are too rare for a sample to show. Each term is taken to have this many.
constexpr double kUnseenMatches = 0.012;

double cost_of_key(const Cut& cut, const Sample::Dimension& dimension) {
  const Facet facet = cut.feature.facet;
  if (facet == Facet::infix) return dimension.text_bytes * (cut.feature.length > kMaxPlainKeyBytes ? 2 : 1);
  return kCostOfACut + (facet >= Facet::prefix ? 5 : 0);
}

/// Compared with a usual one.
double size_of_check(const Sample::Term& term) {
  double size = 0.7;
  for (const Condition* each : term.conditions) size += 0.1 + 0.03 * each->size();
  return size;
}

/// Whether an R-tree finds just the events that pass it, and in few steps. The bit table rounds thresholds, so it may
/// have a hundredth of such filters checked for every event.
bool is_decided_by_a_box(const Sample::Term& term) {
  constexpr std::size_t kFewConditions = 4;
  const auto is_threshold = [](const Condition* each) { return each->has_low() != each->has_high(); };
  return term.check == 0 && term.conditions.size() <= kFewConditions &&
         std::ranges::any_of(term.conditions, is_threshold);
}

/// Most fail before their end. But a very long one is left to the filter, which is out of the cache.
double cost_of_a_whole_check(const Sample::Term& term) {
  constexpr Work kVeryLong = 700;
  return term.check > kVeryLong ? 10 * kCostOfACheck : kCostOfACheck + term.check / 8.0;
}

/// How many nodes an event reads in a tree of so many rows, of which it lies in the boxes of so many. The more
/// conditions it takes to rule a row out, the more leaves overlap.
double nodes_read(const Cuts& cuts, double rows, double inside) {
  constexpr double kRowsInALeaf = 11, kUntidinessOfABand = 1.4, kWeightOfAThreshold = 0.5;
  const double untidiness = 1.5 * std::pow(kUntidinessOfABand, std::ranges::count(cuts, Cut::Kind::band, &Cut::kind));
  double conditions = 0;
  for (const Cut& cut : cuts) conditions += cut.sides() == 2 ? 1 : cut.sides() * kWeightOfAThreshold;
  conditions = std::max(conditions, 1.0);
  const double leaves = rows / kRowsInALeaf, levels = std::log(1 + leaves) / std::log(kRowsInALeaf);
  const double overlapping = std::pow(std::pow((inside + 0.5) / kRowsInALeaf, 1 / conditions) + 1, conditions);
  return levels * std::sqrt(conditions) + std::min(untidiness * (overlapping - 1), leaves);
}

}  // namespace

Tally CostModel::tally(const Cuts& cuts, Terms terms) const {
  Tally tally;
  std::array<float, kMaxCuts> loosest{};
  double inside_if_independent = 0;
  // Made-up events may all fail a threshold, and a plan must not rely on that.
  const auto share_of_threshold = [&](const Condition& each) { return sample_.has_real_events() ? each.share : 0.1; };
  for (const Sample::Term* term : terms) {
    const std::optional<Copies> copies = Copies::of(term->conditions, cuts);
    if (!copies) continue;
    ++tally.terms;
    tally.copies += copies->weight();
    tally.exposure += copies->exposure;
    for (std::size_t c = 0; c < cuts.size(); ++c)
      loosest[c] = cuts[c].sides() == 1 ? std::max(loosest[c], cuts[c].find_in(term->conditions)->share) : 1;
    SampledEvents events = term->events;
    for (const Cut& cut : cuts)
      if (cut.sides() == 0) events &= sample_.reaching(*cut.find_in(term->conditions), cut);
    const std::size_t reached = count(events);
    if (reached == 0) continue;
    tally.reached += reached;
    double share_inside = 1;
    for (const Cut& cut : cuts)
      if (const Condition* boxed = cut.sides() > 0 ? cut.find_in(term->conditions) : nullptr) {
        events &= sample_.reaching(*boxed, cut);
        share_inside *= cut.sides() == 1
                            ? share_of_threshold(*boxed)
                            : std::min(std::ldexp(boxed->last - boxed->first, -int{Scale::kSpanBits}), 1.0);
      }
    inside_if_independent += reached * share_inside;
    tally.inside += count(events);
    events -= term->passing_all;
    for (const Condition* tested : most_selective(cuts, term->conditions))
      if (tested)
        events &= cut_taking(cuts, *tested) ? Sample::trial_of(tested).passing : Sample::trial_of(tested).passing_test;
    tally.checked += count(events) * size_of_check(*term);
  }
  // An event that passes the thresholds of one term passes those of most. The sample may well have missed a rare one.
  if (inside_if_independent < 3 * tally.terms || !sample_.has_real_events())
    tally.inside = std::max(tally.inside, inside_if_independent);
  // Terms that were not sampled are looser still.
  tally.screened = 1;
  for (std::size_t c = 0; c < cuts.size(); ++c) tally.screened *= std::min(loosest[c] * (1.1 + 1 / tally.terms), 1.0);
  return tally;
}

double CostModel::open_share(const Cuts& cuts) const {
  SampledEvents open = SampledEvents::all();
  for (const Cut& cut : cuts) {
    const auto dimension = std::ranges::find(sample_.dimensions(), cut.feature, &Sample::Dimension::feature);
    open &= cut.kind == Cut::Kind::gate ? dimension->exceptional : dimension->present;
  }
  return double(count(open)) / kSampledEvents;
}

double CostModel::buckets_found(const Cuts& cuts, const Tally& tally) const {
  const double rows = for_each_event(tally.reached), open = open_share(cuts) * tally.screened;
  return rows * open / (rows + open + 1e-9);
}

double CostModel::cost_of_lookups(const Cuts& cuts, const Tally& tally) const {
  double of_a_key = kCostOfAKey;
  for (const Cut& cut : cuts)
    of_a_key += cost_of_key(cut, *std::ranges::find(sample_.dimensions(), cut.feature, &Sample::Dimension::feature));
  return kCostOfATable + open_share(cuts) * tally.screened * of_a_key + kCostOfABucket * buckets_found(cuts, tally);
}

double CostModel::cost_of_reading(const Cuts& cuts, const Tally& tally) const {
  const double rows = for_each_event(tally.reached), inside = for_each_event(tally.inside);
  const double of_checks = kCostOfACheck * for_each_event(tally.checked);
  if (sides_of(cuts) == 0 || rows == 0) return kCostOfARow * rows + of_checks;
  const double buckets = buckets_found(cuts, tally) + 1e-9, of_a_node = kCostOfANode * (sides_of(cuts) + 4) / 8;
  return of_a_node * buckets * nodes_read(cuts, rows / buckets, inside / buckets) + kCostOfARowInATree * inside +
         of_checks;
}

double CostModel::cost_of_descending(const Cuts& cuts, Tally tally) const {
  tally.inside = tally.checked = 0;
  return sides_of(cuts) > 0 ? cost_of_reading(cuts, tally) : 0;
}

// A band that moves in a grid changes its tree, and so cannot start from its old leaf. Changes are made on one thread,
// so they count for more where filters of many terms keep that busy.
double CostModel::cost_of_a_copy(const Cuts& cuts) const {
  const bool has_grid = std::ranges::count(cuts, Cut::Kind::grid, &Cut::kind) > 0;
  const double in_a_tree = (kCostOfACopyInATree + kCostOfASide * sides_of(cuts)) * (has_grid ? 1.4 : 1);
  const double busyness = std::sqrt(double(sample_.terms().size()) / sample_.filters());
  return busyness * (sides_of(cuts) > 0 ? in_a_tree : kCostOfACopy) / sample_.filters();
}

double CostModel::cost_of_a_term(const Cuts& cuts, const Sample::Term& term) const {
  constexpr double kCostOfWritingChecks = 15;
  const bool is_decided = term.is_whole_filter && cuts.size() == term.conditions.size() && has_only_sets(cuts) &&
                          std::ranges::count_if(cuts, &Cut::is_hashed) <= 1;
  return is_decided ? 0 : kCostOfACheck * for_each_event(kUnseenMatches) + kCostOfWritingChecks / sample_.filters();
}

// Made-up events pass several ranges far more often than real ones do. But each has only one piece of a text.
double CostModel::unseen_checks(const Sample::Term& term) const {
  constexpr double kRealOfARange = 0.25, kRealOfOneThreshold = 0.7, kPiecesInAText = 10, kLeastReal = 0.01;
  if (term.check == 0) return 0;
  double real = 1, of_a_threshold = kRealOfOneThreshold;
  for (const Condition* each : term.conditions) {
    if (each->has_low() || each->has_high())
      real *= each->is_band() ? kRealOfARange : std::exchange(of_a_threshold, kRealOfARange);
    if (each->feature.facet != Facet::infix) continue;
    real *= kPiecesInAText / (1 + (kPiecesInAText - 1) * count(Sample::trial_of(each).passing) / kSampledEvents);
  }
  return (sample_.has_real_events() ? 1 : std::max(real, kLeastReal)) * count(term.passing_all);
}

double CostModel::cost_of_unseen(const Sample::Term& term) const {
  return for_each_event(unseen_checks(term)) * cost_of_a_whole_check(term);
}

// The fixed part allows for small groups. Not all the filters that were tried will go there. Without events it must be
// clear that the move is worth while, the more so with many ranges, which made-up events misjudge most.
double CostModel::cost_of_bitmaps(const BitTrial* trial) const {
  constexpr double kCostOfAnyBitmaps = 300, kShareOfColumns = 0.8, kCostOfADoubt = 1000, kDoubtOfARange = 100,
                   kMostDoubtOfRanges = 4000;
  if (trial) return kCostOfAnyBitmaps + kShareOfColumns * trial->cost_of_bitmaps();
  const auto is_range = [](const Sample::Dimension& each) {
    return each.feature.facet == Facet::number && !each.feature.is_set;
  };
  return kCostOfAnyBitmaps + kCostOfADoubt +
         std::min(kDoubtOfARange * std::ranges::count_if(sample_.dimensions(), is_range), kMostDoubtOfRanges);
}

// The bit table sees nearly all of a filter, which spares the unseen checks that would fail. Terms that were multiplied
// out share their bitmaps there.
BitTrial::Result CostModel::guess_trial(const Sample::Term& term) const {
  constexpr double kMostBitmaps = 24, kShareRounded = 0.01, kUnseenEvents = 0.5;
  constexpr double kGroups = double{kSampledEvents} / Bitmaps::kMostEvents;
  double bitmaps = term.is_whole_filter ? 0 : term.check / (40.0 * term.siblings), rarest = kSampledEvents, guards = 1;
  for (const Condition* each : term.conditions) {
    bitmaps += each->feature.is_set ? each->size() : each->has_low() + each->has_high();
    const double passing = count(Sample::trial_of(each).passing) + kUnseenEvents;
    if ((each->feature.is_set && !each->can_be_key()) || passing >= rarest) continue;
    rarest = passing;
    guards = passing < kGroups ? std::max<double>(each->size(), 1) : 1;
  }
  const double runs = std::min(rarest, kGroups) * std::sqrt(term.siblings);
  const double candidates = is_decided_by_a_box(term) ? count(term.passing_all) + kShareRounded * kSampledEvents
                                                      : term.share_left * unseen_checks(term);
  return {.programs = guards * std::sqrt(term.siblings),
          .runs = runs,
          .words_run = runs * std::min(bitmaps, kMostBitmaps) / 4,
          .candidates = candidates * term.siblings};
}

// These figures are a third of what is measured, as those of the other tables are once they are slow enough to matter
// and so out of the cache. They allow for groups that are not full. A tree is not linear, but its cost is given as if
// it were. The matches of a term that has no unseen checks are left out here, as they are in the other tables.
double CostModel::cost_in_bits(const Sample::Term& term, const BitTrial* trial) const {
  constexpr double kCostOfARun = 1, kCostOfAWord = 1.2, kCostOfAPoint = 3, kCostOfAnEntry = 60;
  const BitTrial::Result result = trial ? (*trial)[term.filter] : guess_trial(term);
  const double matches = trial && term.check == 0 ? count(term.passing_all) * term.siblings : 0;
  const double of_events = kCostOfARun * result.runs + kCostOfAWord * result.words_run + kCostOfAPoint * result.points +
                           cost_of_a_whole_check(term) * std::max(result.candidates - matches, 0.0);
  const double of_changes =
      kCostOfAnEntry / sample_.filters() + 2 * (result.programs + result.points) * cost_of_a_copy({});
  return (for_each_event(of_events) + of_changes) / term.siblings + kCostOfACheck * for_each_event(kUnseenMatches);
}

double CostModel::cost_to_search_by(const Cuts& cuts, Terms terms, double share) const {
  constexpr double kLeastFitting = 0.45, kCostOfMisfits = 1000;
  Tally all = tally(cuts, terms);
  const double fitting = all.terms / terms.size();
  if (fitting < kLeastFitting) return INFINITY;
  all.scale(share * sample_.filters() / all.terms);
  return cost_of_lookups(cuts, all) + cost_of_reading(cuts, all) + all.copies * cost_of_a_copy(cuts) +
         all.terms * cost_of_a_term(cuts, *terms.front()) + kCostOfMisfits * share * (1 - fitting);
}

}  // namespace weir::match
