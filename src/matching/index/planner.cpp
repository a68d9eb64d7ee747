#include "matching/index/planner.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/keyed_hash.h"

namespace weir::match {
namespace {

/// The cost model, in nanoseconds for each event. See journal/flat-index.md.
constexpr double kCostOfARow = 0.9, kCostOfARowInATree = 5, kCostOfACheck = 30, kCostOfABucket = 34, kCostOfANode = 22,
                 kCostOfABadTree = 2000;
/// Of one more row for every filter, with a change for every ten events or so.
constexpr double kCostOfACopy = 10, kCostOfACopyInATree = 55;
/// For every event, for one that passes the gates, and for each of that one's cuts.
constexpr double kCostOfATable = 3, kCostOfAKey = 7, kCostOfACut = 1.5;
/// Matches are too rare for a sample to show. A term that could be spared its checks is taken to have this many more.
constexpr double kUnseenChecks = 0.012;
/// A split must save at least this much, or it is likely to be noise.
constexpr double kLeastSaving = 4;

/// A table that was fitted to so few terms is seldom better than an improvised one.
constexpr std::size_t kFewTerms = 4;
constexpr std::size_t kMostDrafts = 400, kMostCells = 16;
/// How many cells a band may touch on average. In the last stage there is no limit, and it may go in a box instead.
constexpr double kMostCellsByStage[] = {1.6, 2.4};
constexpr std::size_t kLastStage = std::size(kMostCellsByStage);
constexpr Work kWorkOfACut = 100, kWorkOfOptions = 200, kWorkOfAChoice = 3000;

double cost_of_key(const Cut& cut) {
  const Facet facet = cut.feature.facet;
  if (facet == Facet::infix) return cut.feature.length > kMaxPlainKeyBytes ? 120 : 60;
  return kCostOfACut + (facet >= Facet::prefix ? 5 : 0);
}

std::size_t sides_of(const Cuts& cuts) {
  std::size_t sides = 0;
  for (const Cut& cut : cuts) sides += cut.sides();
  return sides;
}

/// How many nodes an event reads in a tree of so many rows, of which it lies in the boxes of so many. The more
/// conditions it takes to rule a row out, the more leaves overlap.
double nodes_read(double rows, double inside, double conditions) {
  constexpr double kRowsInALeaf = 11, kUntidiness = 2;
  const double leaves = rows / kRowsInALeaf, levels = std::log(1 + leaves) / std::log(kRowsInALeaf);
  const double overlapping = std::pow(std::pow((inside + 0.1) / kRowsInALeaf, 1 / conditions) + 1, conditions);
  return levels + std::min(kUntidiness * (overlapping - 1), leaves);
}

Cuts without(Cuts cuts, Feature feature) {
  cuts.erase(std::remove_if(cuts.begin(), cuts.end(), [&](const Cut& cut) { return cut.feature == feature; }),
             cuts.end());
  return cuts;
}

/// Calls visit(event) for some of the events, beginning at a word of the caller's choice, and returns how many each
/// stands for.
double for_some(const SampledEvents& events, const SampledEvents& present, std::size_t first_word, auto visit) {
  constexpr std::size_t kEnough = 48;
  std::size_t words = 0;
  for (std::size_t visited = 0; words < SampledEvents::kWords && visited < kEnough; ++words) {
    const std::size_t word = (first_word + words) % SampledEvents::kWords;
    for (std::uint64_t bits = events.words[word] & present.words[word]; bits; bits &= bits - 1, ++visited)
      visit(64 * word + std::countr_zero(bits));
  }
  return double(SampledEvents::kWords) / words;
}

}  // namespace

void Planner::Tally::add(const Tally& other, double sign) {
  *this = {terms + sign * other.terms,     copies + sign * other.copies, exposure + sign * other.exposure,
           reached + sign * other.reached, tested + sign * other.tested, checked + sign * other.checked};
}

void Planner::for_each_option(const Cuts& cuts, std::size_t stage, std::size_t d, const Options& options,
                              auto visit) const {
  const Sample::Dimension& dimension = sample_.dimensions()[d];
  Cuts changed = without(cuts, dimension.feature);
  const auto is_infix = [](const Cut& cut) { return cut.feature.facet == Facet::infix; };
  Cut& cut = changed.emplace_back(Cut{dimension.feature});
  if (changed.size() == kMaxCuts || std::ranges::count_if(changed, is_infix) > 1) return;
  for (std::size_t i = 0; i < options.size(); ++i) {
    if (options[i].after.terms == 0) continue;
    if (i >= kLevels)
      cut = {cut.feature, Cut::Kind(i - kLevels)};
    else if (!cut.feature.is_set)
      cut = {cut.feature, Cut::Kind::grid, std::uint8_t(Cut::kBitsInACell + i)};
    const bool is_too_early =
        stage < kLastStage && (cut.kind == Cut::Kind::band ||
                               (cut.kind == Cut::Kind::grid &&
                                options[i].after.exposure > kMostCellsByStage[stage] * options[i].before.exposure));
    if (!is_too_early) visit(changed, options[i]);
  }
}

Sliced Planner::run(const Records& records, std::span<const std::string> events, const Plan& current,
                    SplitMix& random) {
  for (Sliced part = sample_.draw(records, events, current, random); !part.is_done();) co_yield part.advance();
  for (const Sample::Dimension& dimension : sample_.dimensions()) plan_->add(*dimension.axis);

  // A term that needs an exception goes behind its gate, unless events are seen to pass that.
  drafts_.resize(1 + sample_.dimensions().size());
  for (const Sample::Term& term : sample_.terms()) {
    const auto exception = std::ranges::find_if(term.conditions, [&](const Condition* each) {
      return each->is_exception && count(Sample::trial_of(each).passing) == 0;
    });
    Draft& draft = drafts_[exception == term.conditions.end() ? 0 : 1 + Sample::trial_of(*exception).dimension];
    if (&draft != &drafts_.front()) draft.cuts = {{(*exception)->feature, Cut::Kind::gate}};
    draft.terms.push_back(&term);
  }
  for (; !drafts_.empty(); drafts_.pop_front()) {
    if (drafts_.front().terms.empty()) continue;
    for (Sliced part = adjust(drafts_.front()); !part.is_done();) co_yield part.advance();
    for (Sliced part = split(drafts_.front()); !part.is_done();) co_yield part.advance();
  }
  for (Sliced part = offer_deciding_tables(); !part.is_done();) co_yield part.advance();
  plan_->set_offers(std::move(offers_));
  for (int round = 0; round < 2; ++round)
    for (Sliced part = prune(); !part.is_done();) co_yield part.advance();

  Assignment old, fresh;
  for (Sliced part = assign(current, old); !part.is_done();) co_yield part.advance();
  for (Sliced part = assign(*plan_, fresh); !part.is_done();) co_yield part.advance();
  // The new plan was fitted to this very sample, so it looks a little better than it is.
  constexpr double kCostOfReading = 50, kLeastShareSaved = 0.15;
  const double old_cost = cost(current, old), new_cost = cost(*plan_, fresh);
  if (old_cost < new_cost) plan_->set_offers({current.offers().begin(), current.offers().end()});
  expected_work_ = kCostOfReading + std::min(old_cost, new_cost);
  saving_ = 1 - expected_work_ / (kCostOfReading + old_cost);
  if (sample_.has_new_axes()) saving_ = std::max(saving_, 0.5);
  plan_->generation = current.generation + (saving_ >= 0.5);
  if (saving_ < kLeastShareSaved) plan_.reset();
}

// Each cut was chosen before the later ones, and may now do better at another level, or not at all.
Sliced Planner::adjust(Draft& draft) {
  const Cuts original = draft.cuts;
  for (const Cut& cut : original) {
    if (cut.kind == Cut::Kind::gate) break;
    const Cuts others = without(draft.cuts, cut.feature);
    Tally uncut;
    Options options{};
    for (const Sample::Term* term : draft.terms) {
      const Member member = member_of(others, *term);
      uncut.add(tally_of(member));
      tally_options(others, member, Sample::trial_of(cut.find_in(term->conditions)), 1, options);
      co_yield kWorkOfACut* others.size() + kWorkOfOptions;
    }
    double least = INFINITY;
    if (!others.empty()) {
      least = cost(others, uncut);
      draft.cuts = others;
    }
    for_each_option(others, draft.stage, dimension_of(cut), options, [&](const Cuts& cuts, const Option& option) {
      if (option.after.terms < uncut.terms || cost(cuts, option.after) >= least) return;
      least = cost(cuts, option.after);
      draft.cuts = cuts;
    });
    co_yield kWorkOfAChoice;
  }
}

// The draft is offered even if all its terms leave, for those that turn out to need too many rows where they went.
Sliced Planner::split(Draft& draft) {
  std::vector<Options> options(sample_.dimensions().size());
  Tally all;
  const auto count_in = [&](const Sample::Term& term, double sign) {
    const Member member = member_of(draft.cuts, term);
    all.add(tally_of(member), sign);
    for (const Condition* each : term.conditions)
      tally_options(draft.cuts, member, Sample::trial_of(each), sign, options[Sample::trial_of(each).dimension]);
    return kWorkOfACut * draft.cuts.size() + kWorkOfOptions * term.conditions.size();
  };
  for (const Sample::Term* term : draft.terms) co_yield count_in(*term, 1);
  if (!draft.cuts.empty()) offers_.push_back(offer(draft.cuts, all));

  const double open = open_share(draft.cuts);
  // Estimates are rough, so adjusting may only have undone the last cut.
  if (cost(draft.cuts, open, all) >= draft.cost_before) co_return;
  const std::size_t terms_at_first = draft.terms.size();
  while (!draft.terms.empty() && offers_.size() + drafts_.size() < kMostDrafts) {
    Draft best{.stage = draft.stage};
    double least = cost(draft.cuts, open, all) * 0.99 - kLeastSaving;
    for (std::size_t d = 0; d < options.size(); ++d) {
      Work work = 100;
      for_each_option(draft.cuts, draft.stage, d, options[d], [&](const Cuts& cuts, const Option& option) {
        Tally rest = all;
        rest.add(option.before, -1);
        work += 150;
        const double both = cost(draft.cuts, open, rest) + cost(cuts, option.after);
        if (both >= least) return;
        least = both;
        best.cuts = cuts;
      });
      co_yield work;
    }
    if (best.cuts.empty()) break;
    std::erase_if(draft.terms, [&, &cut = best.cuts.back()](const Sample::Term* term) {
      const Condition* taken = cut.find_in(term->conditions);
      if (!taken || (cut.kind == Cut::Kind::grid && cut.copies_of(*taken) > kMostCells)) return false;
      best.terms.push_back(term);
      return true;
    });
    if (best.terms.empty()) break;
    co_yield 30 * (draft.terms.size() + best.terms.size());
    if (best.terms.size() == terms_at_first) best.cost_before = cost(draft.cuts, open, all);
    if (!draft.terms.empty())
      for (const Sample::Term* term : best.terms) co_yield count_in(*term, -1);
    drafts_.push_back(std::move(best));
  }
  // The terms that stay may want other cuts than the whole did.
  if (draft.terms.empty() || (draft.stage == kLastStage && draft.terms.size() == terms_at_first)) co_return;
  drafts_.push_back({draft.cuts, draft.terms, std::min(draft.stage + 1, kLastStage)});
}

// A table that decides a form outright saves its checks only with the last cut, so adding cuts one by one may never get
// there. Each common form is offered one for nothing, and prune() withdraws it if it does not pay.
Sliced Planner::offer_deciding_tables() {
  boost::unordered_flat_map<std::uint64_t, std::size_t, KeyedHash> terms_by_form;
  for (const Sample::Term& term : sample_.terms()) {
    co_yield 50;
    if (!term.is_whole_filter || term.conditions.size() > kMaxSides + 1) continue;
    Cuts cuts;
    std::uint64_t form = 0;
    for (const Condition* each : term.conditions) {
      const Cut cut = each->feature.is_set ? Cut{each->feature} : Cut::boxing(*each);
      if (cut.takes(*each) && cut.feature.facet != Facet::infix) cuts.push_back(cut);
      form = SplitMix::scramble(form + cut.feature.bits()) + std::size_t(cut.kind);
    }
    if (cuts.size() == term.conditions.size() && std::ranges::count_if(cuts, &Cut::is_hashed) <= 1 &&
        sides_of(cuts) > 0 && sides_of(cuts) <= kMaxSides && ++terms_by_form[form] == 1 + sample_.terms().size() / 10)
      offers_.push_back({cuts});
  }
}

Sliced Planner::assign(const Plan& plan, Assignment& assignment) const {
  const std::size_t offers = plan.offers().size();
  assignment.tallies.resize(offers + 1);
  assignment.terms.resize(offers + 1);
  for (const Sample::Term& term : sample_.terms()) {
    const Plan::Offer* offer = plan.choose(term.conditions);
    const std::size_t index = offer ? offer - plan.offers().data() : offers;
    // Improvised tables are counted as one list, which is fair only to a few terms. The others count as uncut.
    const bool is_among_few = !offer && assignment.terms[index].size() < 4 * kFewTerms;
    const Member member = member_of(offer          ? offer->cuts
                                    : is_among_few ? Plan::improvise(term.conditions)
                                                   : Cuts(),
                                    term);
    assignment.tallies[index].add(tally_of(member));
    assignment.terms[index].push_back(&term);
    co_yield 5 * kWorkOfACut + 2 * offers;
  }
}

// Drops the offers whose terms would do as well elsewhere, the smallest first, and prices the others by the terms that
// chose them.
Sliced Planner::prune() {
  Assignment now;
  for (Sliced part = assign(*plan_, now); !part.is_done();) co_yield part.advance();
  const std::span<Plan::Offer> offers = plan_->offers();
  const auto cuts_of = [&](std::size_t index) { return index < offers.size() ? offers[index].cuts : Cuts(); };
  std::vector<std::size_t> order(offers.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](std::size_t index) { return now.terms[index].size(); });

  for (const std::size_t index : order) {
    if (now.terms[index].empty()) continue;
    offers[index].is_withdrawn = true;
    std::vector<Tally> tallies = now.tallies;
    std::vector<std::size_t> destinations;
    for (const Sample::Term* term : now.terms[index]) {
      const Plan::Offer* other = plan_->choose(term->conditions);
      const std::size_t to = destinations.emplace_back(other ? other - offers.data() : offers.size());
      const Member member =
          member_of(other || now.terms[index].size() > kFewTerms || now.terms[to].size() >= 2 * kFewTerms
                        ? cuts_of(to)
                        : Plan::improvise(term->conditions),
                    *term);
      tallies[to].add(tally_of(member));
      co_yield 5 * kWorkOfACut + 2 * offers.size();
    }
    tallies[index] = {};
    double saving = 0;
    for (std::size_t i = 0; i < tallies.size(); ++i)
      if (tallies[i].terms != now.tallies[i].terms)
        saving += cost(cuts_of(i), now.tallies[i]) - cost(cuts_of(i), tallies[i]);
    co_yield kWorkOfAChoice;
    offers[index].is_withdrawn = saving > -kLeastSaving / 2;
    if (!offers[index].is_withdrawn) continue;
    for (std::size_t i = 0; i < destinations.size(); ++i) now.terms[destinations[i]].push_back(now.terms[index][i]);
    now.terms[index].clear();
    now.tallies = std::move(tallies);
  }

  std::vector<Plan::Offer> kept;
  for (std::size_t i = 0; i < offers.size(); ++i)
    if (!now.terms[i].empty()) kept.push_back(offer(offers[i].cuts, now.tallies[i]));
  plan_->set_offers(std::move(kept));
}

Planner::Member Planner::member_of(const Cuts& cuts, const Sample::Term& term) const {
  Member member{&term, {}, term.events, term.events, term.passing_tests};
  std::size_t decided = 0;
  for (const Cut& cut : cuts) {
    const Sample::Trial& trial = Sample::trial_of(cut.find_in(term.conditions));
    const Sample::Dimension& dimension = sample_.dimensions()[trial.dimension];
    const auto in_cells = [&](unsigned level) {
      const Place inside = (Place{1} << level) - 1;
      return dimension.within(trial.first & ~inside, trial.last | inside);
    };
    member.copies = member.copies.with(cut, trial);
    decided += cut.sides() > 0 || (cut.kind == Cut::Kind::set && std::ranges::count_if(cuts, &Cut::is_hashed) == 1);
    if (cut.kind == Cut::Kind::gate) {
      member.reaching &= trial.passing;
    } else if (cut.kind == Cut::Kind::grid) {
      member.reaching &= in_cells(cut.level);
      if (count(member.checked) > 0) member.checked &= in_cells(cut.level - Cut::kBitsInACell);
    } else {
      (cut.is_hashed() ? member.reaching : member.tested) &= trial.passing;
    }
  }
  member.tested &= member.reaching;
  member.checked &= member.tested;
  member.undecided = term.is_whole_filter ? term.conditions.size() - decided : SIZE_MAX;
  return member;
}

Planner::Tally Planner::tally_of(const Member& member) const {
  const double is_checked = member.undecided > 0;
  return {1,
          member.copies.weight(),
          member.copies.exposure,
          double(count(member.reaching)),
          double(count(member.tested)),
          is_checked * (count(member.checked) + member.term->is_whole_filter * kUnseenChecks)};
}

// An option replaces any cut that is on the same feature, and only a finer grid may do that.
void Planner::tally_options(const Cuts& cuts, const Member& member, const Sample::Trial& trial, double sign,
                            Options& options) const {
  const Sample::Dimension& dimension = sample_.dimensions()[trial.dimension];
  const auto replaced = std::ranges::find(cuts, trial.feature, &Cut::feature);
  const bool is_new = replaced == cuts.end();
  if ((!is_new && replaced->kind != Cut::Kind::grid) || (!cuts.empty() && cuts.front().kind == Cut::Kind::gate)) return;
  const Tally before = tally_of(member);
  const auto add = [&](std::size_t option, const Tally& after) {
    options[option].before.add(before, sign);
    options[option].after.add(after, sign);
  };
  const auto try_cut = [&](const Cut& cut, const SampledEvents& passing, bool decides) {
    if (!cut.takes(trial)) return;
    Member after = member;
    after.copies = member.copies.with(cut, trial);
    if (cut.sides() == 0) after.reaching &= passing;
    after.tested &= passing;
    after.checked &= passing;
    after.undecided -= decides;
    add(cut.is_hashed() ? 0 : kLevels + std::size_t(cut.kind), tally_of(after));
  };
  if (trial.feature.is_set) return try_cut({trial.feature}, trial.passing, std::ranges::none_of(cuts, &Cut::is_hashed));
  if (const Cut cut = Cut::boxing(trial); is_new && sides_of(cuts) + cut.sides() <= kMaxSides)
    try_cut(cut, trial.passing, true);
  if (!trial.is_band()) return;

  // Cells are nested, so one pass over the events counts all levels: it finds the finest cell that each event shares
  // with the band.
  const auto count_by_level = [&](const SampledEvents& events) {
    std::array<std::uint32_t, 64> each{};
    const double weight = for_some(events, dimension.present, member.term->filter, [&](std::size_t event) {
      const Place place = dimension.places[event];
      ++each[std::bit_width(place ^ std::min(std::max(place, trial.first), trial.last))];
    });
    std::array<double, Scale::kSpanBits + 1> counts;
    for (std::uint32_t level = 0, sum = 0; level < counts.size(); ++level)
      counts[level] = weight * (sum += each[level]);
    return counts;
  };
  const auto reached = count_by_level(member.reaching), checked = count_by_level(member.checked);
  const auto tested = before.tested == before.reached ? reached : count_by_level(member.tested);
  Copies others = member.copies;
  if (!is_new) others.rows /= replaced->copies_of(trial);
  for (Cut cut{trial.feature, Cut::Kind::grid, std::uint8_t(is_new ? Scale::kSpanBits : replaced->level - 1)};
       cut.level >= Cut::kBitsInACell && cut.copies_of(trial) <= kMostCells; --cut.level) {
    const std::size_t finer = cut.level - Cut::kBitsInACell;
    const Copies copies = others.with(cut, trial);
    add(finer, {1, copies.weight(), copies.exposure, reached[cut.level], tested[cut.level],
                checked[finer] + member.term->is_whole_filter * kUnseenChecks});
  }
}

std::size_t Planner::dimension_of(const Cut& cut) const {
  return std::ranges::find(sample_.dimensions(), cut.feature, &Sample::Dimension::feature) -
         sample_.dimensions().begin();
}

double Planner::open_share(const Cuts& cuts) const {
  SampledEvents open = SampledEvents::all();
  for (const Cut& cut : cuts) {
    const Sample::Dimension& dimension = sample_.dimensions()[dimension_of(cut)];
    open &= cut.kind == Cut::Kind::gate ? dimension.exceptional : dimension.present;
  }
  return double(count(open)) / kSampledEvents;
}

double Planner::cost(const Cuts& cuts, double open, const Tally& tally) const {
  if (tally.terms == 0) return 0;
  double of_a_key = kCostOfAKey, boxed = 0;
  for (const Cut& cut : cuts) {
    of_a_key += cost_of_key(cut);
    boxed += cut.sides() > 0;
  }
  const double rows = for_each_event(std::max(tally.reached, 0.0)), buckets = rows * open / (rows + open + 1e-9);
  const double tested = for_each_event(std::max(tally.tested, 0.0));
  const double nodes = boxed > 0 && buckets > 0 ? buckets * nodes_read(rows / buckets, tested / buckets, boxed) : 0;
  // A band that moves in a grid changes its tree, and so cannot start from its old leaf.
  const bool has_grid = std::ranges::count(cuts, Cut::Kind::grid, &Cut::kind) > 0;
  const double of_a_copy = boxed > 0 ? kCostOfACopyInATree * (has_grid ? 1.7 : 1) : kCostOfACopy;
  // A tree that does badly is taken for little worse than a list, or the first of two weak thresholds would never be
  // tried.
  const double of_a_list = kCostOfARow * tested;
  const double of_a_tree = std::min(kCostOfANode * nodes + kCostOfARowInATree * tested, of_a_list + kCostOfABadTree);
  return kCostOfATable + open * of_a_key + kCostOfABucket * buckets + (boxed > 0 ? of_a_tree : of_a_list) +
         kCostOfACheck * for_each_event(tally.checked) + of_a_copy * tally.copies / sample_.filters();
}

double Planner::cost(const Plan& plan, const Assignment& assignment) const {
  double sum = cost({}, assignment.tallies.back());
  for (std::size_t i = 0; i < plan.offers().size(); ++i)
    if (!assignment.terms[i].empty()) sum += cost(plan.offers()[i].cuts, assignment.tallies[i]);
  return sum;
}

// A table in which few terms were sampled may have been lucky, so it is given one more pair. Checks are left out, since
// most are of true matches.
Plan::Offer Planner::offer(const Cuts& cuts, const Tally& tally) const {
  const double fixed = cost(cuts, {.terms = 1});
  return {
      cuts, cost(cuts, {.terms = 1, .copies = 1}) - fixed,
      (cost(cuts, {.terms = 1, .reached = tally.reached + 1, .tested = tally.tested + 1}) - fixed) / tally.exposure};
}

}  // namespace weir::match
