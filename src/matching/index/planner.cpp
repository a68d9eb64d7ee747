#include "matching/index/planner.h"

#include <algorithm>
#include <cmath>

namespace weir::match {
namespace {

// Costs are in nanoseconds for each event, as in CostModel.
/// A rare family needs no search of its own if some candidate serves it for its part of the first cost, plus the
/// second.
constexpr double kUsualCostOfReading = 150, kNegligibleCost = 15;
/// Sharing a table saves a form no more than this, so cuts that cost it more than its best by so much are of no use.
constexpr double kMostSavedBySharing = 150;
/// A term moves only if that saves a share of its cost, and its part of a fixed amount.
constexpr double kShareSavedByAMove = 0.1, kSavedByMovingAll = 30;

/// If the other tables cost less, the bit table is not tried.
constexpr double kCostWorthATrial = 500;

constexpr std::size_t kInBits = SIZE_MAX;
constexpr std::size_t kFewTerms = 16, kMostCandidates = 1600, kTermsSearched = 128, kTermsPriced = 384, kMostSweeps = 4;

/// The cuts that could be hashed for the conditions that terms have in common, the most selective first. A grid's cell
/// is a few times as wide as the median band.
Cuts hashed_cuts_for(Conditions common, CostModel::Terms terms) {
  constexpr std::size_t kMost = 10;
  std::vector<std::pair<double, Cut>> ranked;
  for (const Condition* condition : common) {
    Cut cut{condition->feature, condition->feature.is_set ? Cut::Kind::set : Cut::Kind::grid};
    if (cut.find_in(common) != condition) continue;
    double shares = 0;
    std::vector<Place> widths;
    for (const Sample::Term* term : terms)
      if (const Condition* taken = cut.find_in(term->conditions)) {
        shares += cut.feature.facet == Facet::infix ? Plan::kShareOfAnInfix : taken->share;
        widths.push_back(taken->last - taken->first);
      }
    std::ranges::nth_element(widths, widths.begin() + widths.size() / 2);
    if (cut.kind == Cut::Kind::grid)
      cut.level = std::clamp<int>(std::bit_width(widths[widths.size() / 2]) + 1, Cut::kBitsInACell, Scale::kSpanBits);
    ranked.emplace_back(shares, cut);
  }
  std::ranges::stable_sort(ranked, {}, &std::pair<double, Cut>::first);
  Cuts cuts;
  for (std::size_t i = 0; i < std::min(ranked.size(), kMost); ++i) cuts.push_back(ranked[i].second);
  return cuts;
}

/// Adds a side for every bound of the term that no cut takes, the most selective first, while there is room.
Cuts with_boxes(Cuts cuts, std::vector<const Condition*> term) {
  std::ranges::stable_sort(term, {}, &Condition::share);
  for (const Condition* range : term)
    if (const Cut cut = Cut::boxing(*range); cut.takes(*range) && sides_of(cuts) + cut.sides() <= kMaxSides &&
                                             !std::ranges::count(cuts, cut.feature, &Cut::feature))
      cuts.push_back(cut);
  return cuts;
}

/// Doubles the cells so many times, in one grid or in all.
Cuts coarser(Cuts cuts, int doublings, std::optional<Feature> only = std::nullopt) {
  for (Cut& cut : cuts)
    if (cut.kind == Cut::Kind::grid && cut.feature == only.value_or(cut.feature))
      cut.level = std::clamp<int>(cut.level + doublings, Cut::kBitsInACell, Scale::kSpanBits);
  return cuts;
}

/// The cuts with `changed` added, or else with it removed, finer and coarser.
std::vector<Cuts> neighbours(Cuts cuts, const Cut& changed) {
  const auto is_infix = [](const Cut& cut) { return cut.feature.facet == Facet::infix; };
  std::vector<Cuts> found;
  if (const auto held = std::ranges::find(cuts, changed.feature, &Cut::feature); held != cuts.end()) {
    if (changed.kind == Cut::Kind::grid)
      found = {coarser(cuts, -1, changed.feature), coarser(cuts, 1, changed.feature)};
    cuts.erase(held);
  } else if (cuts.size() == kMaxHashedCuts || (is_infix(changed) && std::ranges::any_of(cuts, is_infix))) {
    return found;
  } else {
    cuts.push_back(changed);
  }
  found.push_back(cuts);
  return found;
}

}  // namespace

Sliced Planner::run(const Records& records, std::span<const std::string> events, const Plan& current,
                    SplitMix& random) {
  for (Sliced part = sample_.draw(records, events, current, random); !part.is_done();) co_yield part.advance();
  for (const Sample::Dimension& dimension : sample_.dimensions()) plan_->add(*dimension.axis);
  plan_->add_axes_in_use(current);
  for (const Sample::Term& term : sample_.terms()) {
    const std::size_t candidate = propose(term.table ? term.table->cuts : Plan::improvise(term.conditions));
    current_candidates_.push_back(term.is_in_bits ? kInBits : candidate);
    co_yield 200;
  }
  find_forms();
  co_yield 40 * sample_.terms().size();
  for (Form& form : forms_)
    for (const Sample::Term* term : form.terms) {
      form.unseen_cost += model_.cost_of_unseen(*term) / form.terms.size();
      co_yield 50;
    }
  Families families;
  std::vector<const Sample::Term*> rare;
  for (const Sample::Term& term : sample_.terms())
    if (forms_by_term_[number_of(&term)]->terms.size() < kFewTerms) rare.push_back(&term);
  for (const bool are_rare : {false, true}) {
    if (are_rare)
      for (Sliced part = families.add_groups_of(rare); !part.is_done();) co_yield part.advance();
    for (const Form& form : forms_)
      if (are_rare == (form.terms.size() < kFewTerms))
        families.all.push_back({form.terms, form.terms.front()->conditions});
  }
  for (const Family& family : families.all)
    for (Sliced part = serve(family); !part.is_done();) co_yield part.advance();
  for (Form& form : forms_)
    for (Sliced part = price(form); !part.is_done();) co_yield part.advance();

  FacilityLocation problem(sample_.terms().size());
  double old_cost = 0;
  for (Sliced part = list_bids(problem, old_cost); !part.is_done();) co_yield part.advance();
  compare_with_measurement(current);
  for (Sliced part = problem.solve(); !part.is_done();) co_yield part.advance();
  if (problem.cost() * plan_->misjudgment > kCostWorthATrial || std::ranges::count(current_candidates_, kInBits)) {
    for (Sliced part = list_bids_of_bits(events, problem, old_cost); !part.is_done();) co_yield part.advance();
    for (Sliced part = problem.solve(); !part.is_done();) co_yield part.advance();
  }
  // An OR that was left out when its filter was stored may not be now. Nothing says what such terms cost as they are.
  for (const Sample::Term& term : sample_.terms())
    if (const double cost = problem.cost_of(number_of(&term)); !term.table && !term.is_in_bits)
      old_cost += cost - std::exchange(current_costs_[number_of(&term)], cost);
  for (Sliced part = write_plan(problem); !part.is_done();) co_yield part.advance();
  for (; !candidates_.empty(); candidates_.pop_back()) co_yield 100 * (1 + candidates_.back().quotes.size());

  constexpr double kCostOfAnyEvent = 100, kLeastShareSaved = 0.08;
  expected_work_ = kCostOfAnyEvent + problem.cost();
  saving_ = std::max(1 - expected_work_ / (kCostOfAnyEvent + old_cost), sample_.has_new_axes() ? 0.25 : 0);
  plan_->generation = current.generation + sample_.has_new_axes();
  if (saving_ < kLeastShareSaved) plan_.reset();
  for (Sliced part = sample_.discard(); !part.is_done();) co_yield part.advance();
}

void Planner::find_forms() {
  boost::unordered_flat_map<Plan::FormKey, std::size_t, KeyedHash> numbers;
  for (const Sample::Term& term : sample_.terms()) {
    const auto [entry, is_new] = numbers.emplace(term.form, forms_.size());
    if (is_new) forms_.push_back({entry->first});
    forms_[entry->second].terms.push_back(&term);
  }
  std::ranges::stable_sort(forms_, std::greater(), [](const Form& form) { return form.terms.size(); });
  forms_by_term_.resize(sample_.terms().size());
  for (Form& form : forms_)
    for (const Sample::Term* term : form.terms) forms_by_term_[number_of(term)] = &form;
}

std::size_t Planner::propose(Cuts cuts) {
  const auto [entry, is_new] = candidates_by_hash_.emplace(hash_of(cuts), candidates_.size());
  if (is_new) candidates_.push_back({std::move(cuts)});
  return entry->second;
}

Sliced Planner::serve(const Family& family) {
  if (candidates_.size() >= kMostCandidates) co_return;
  double cost = 0;
  for (const Sample::Term* term : family.terms) {
    Form& form = *forms_by_term_[number_of(term)];
    if (form.priced < candidates_.size())
      for (Sliced part = price(form); !part.is_done();) co_yield part.advance();
    cost += form.least_cost_of_reading;
  }
  const double share = double(family.terms.size()) / sample_.terms().size();
  if (share < 0.05 && cost < share * kUsualCostOfReading + kNegligibleCost) co_return;
  for (Sliced part = search(family); !part.is_done();) co_yield part.advance();
}

// This changes one cut at a time while that helps, first for a table of pages, and from there for one of trees. Trees
// take all the bounds that are left. Boxing one more may gain nothing where boxing all gains much, and before there are
// events nobody knows which thresholds are selective.
Sliced Planner::search(const Family& family) {
  const std::size_t searched = std::min({family.terms.size(), 2 * kFewTerms + family.terms.size() / 8, kTermsSearched});
  const CostModel::Terms terms = std::span(family.terms).first(searched);
  propose(Plan::improvise(family.common));
  const Cuts possible = hashed_cuts_for(family.common, terms);
  // Other forms are likely to share its table.
  const double share = std::min(8.0 * family.terms.size() / sample_.filters(), 0.5);
  std::vector<std::pair<double, Cuts>> simpler;
  double least_of_all = INFINITY;
  Cuts best;
  for (const bool has_trees : {false, true}) {
    const auto completed = [&](const Cuts& cuts) { return has_trees ? with_boxes(cuts, family.common) : cuts; };
    if (has_trees && completed({}).empty()) break;
    double least = model_.cost_to_search_by(completed(best), terms, share);
    // A table that decides the form saves its checks only once all other keys are gone, which may be many steps away.
    for (const Cut& cut : possible) propose(completed(has_trees && cut.kind == Cut::Kind::grid ? Cuts() : Cuts{cut}));
    for (std::size_t step = 0, last_gain = 0;
         step < std::min(kMostSweeps * possible.size(), last_gain + possible.size() + 1); ++step)
      for (const Cuts& cuts : neighbours(best, possible[step % possible.size()])) {
        const double cost = model_.cost_to_search_by(completed(cuts), terms, share);
        co_yield CostModel::work_to_tally(completed(cuts), terms.size());
        if (cuts.size() < best.size() || cost < least) simpler.emplace_back(cost, completed(cuts));
        if (cost >= least) continue;
        least = cost;
        best = cuts;
        last_gain = step;
      }
    // Bands that are wider or narrower than most may want tables of their own.
    for (const int doublings : {0, -1, 1, 2, 4})
      if (doublings == 0 || terms.size() >= kTermsSearched / 4) propose(completed(coarser(best, doublings)));
    least_of_all = std::min(least_of_all, least);
  }
  for (const auto& [cost, cuts] : simpler)
    if (cost < least_of_all + kMostSavedBySharing) propose(cuts);
}

Sliced Planner::price(Form& form) {
  const std::uint64_t features = features_of(form.terms.front()->conditions);
  for (; form.priced < candidates_.size(); ++form.priced) {
    Candidate& candidate = candidates_[form.priced];
    if (form.priced % 64 == 0) co_yield 250;
    if (candidate.features & ~features) continue;
    if (!std::ranges::all_of(candidate.cuts, [&](const Cut& cut) { return cut.find_in(form.terms[0]->conditions); }))
      continue;
    Quote quote{&form};
    std::vector<const Sample::Term*> tallied;
    for (const Sample::Term* term : form.terms)
      if (const std::optional<Copies> copies = Copies::of(term->conditions, candidate.cuts)) {
        quote.terms.emplace_back(term, *copies);
        quote.exposure += copies->exposure;
        if (tallied.size() < kTermsPriced) tallied.push_back(term);
      }
    co_yield 20 * form.terms.size() * candidate.cuts.size();
    if (tallied.empty()) continue;
    Tally tally = model_.tally(candidate.cuts, tallied);
    tally.scale(quote.exposure / tally.exposure);
    candidate.tally.reached += tally.reached;
    candidate.tally.screened = std::max(candidate.tally.screened, tally.screened);
    quote.cost_of_reading = model_.cost_of_reading(candidate.cuts, tally);
    quote.cost_of_a_term = model_.cost_of_a_term(candidate.cuts, *tallied.front()) + form.unseen_cost;
    if (quote.terms.size() == form.terms.size())
      form.least_cost_of_reading = std::min(form.least_cost_of_reading, quote.cost_of_reading / form.terms.size());
    const double of_descending = model_.cost_of_descending(candidate.cuts, tally);
    quote.cost_of_reading -= of_descending;
    quote.cost_of_a_term += of_descending / quote.terms.size();
    candidate.quotes.push_back(std::move(quote));
    co_yield CostModel::work_to_tally(candidate.cuts, tallied.size());
  }
}

// A form that few events met may have been lucky, so its price is drawn towards the candidate's usual one.
Plan::Price Planner::price_of(const Candidate& candidate, const Quote& quote) const {
  Plan::Price price = candidate.usual_price;
  price.of_a_term = quote.cost_of_a_term;
  price.of_exposure = (quote.cost_of_reading + model_.noise()) / (quote.exposure + model_.noise() / price.of_exposure);
  return price;
}

Sliced Planner::list_bids(FacilityLocation& problem, double& old_cost) {
  current_costs_.resize(current_candidates_.size());
  const double reluctance = sample_.has_new_axes() ? 0 : 1;
  for (std::size_t number = 0; number < candidates_.size(); ++number) {
    Candidate& candidate = candidates_[number];
    double cost_of_reading = model_.noise(), exposure = 0, cost_of_terms = 0, terms = 0;
    for (const Quote& quote : candidate.quotes) {
      cost_of_reading += quote.cost_of_reading;
      exposure += quote.exposure;
      cost_of_terms += quote.cost_of_a_term * quote.terms.size();
      terms += quote.terms.size();
    }
    if (terms > 0)
      candidate.usual_price = {0, candidate.features, cost_of_terms / terms, model_.cost_of_a_copy(candidate.cuts),
                               cost_of_reading / exposure};
    FacilityLocation::Facility facility{model_.cost_of_lookups(candidate.cuts, candidate.tally)};
    for (const Quote& quote : candidate.quotes) {
      const Plan::Price price = price_of(candidate, quote);
      for (const auto& [term, copies] : quote.terms) {
        double cost = price.of(copies);
        if (current_candidates_[number_of(term)] == number) {
          current_costs_[number_of(term)] = cost;
          const double with_table = cost + (std::exchange(facility.is_open, true) ? 0 : facility.fixed_cost);
          old_cost += with_table;
          cost_of_matching_rows_ += with_table - price.of_a_row * copies.weight();
        } else {
          cost += reluctance * (kShareSavedByAMove * cost + kSavedByMovingAll / sample_.filters());
        }
        facility.bids.push_back({std::uint32_t(number_of(term)), float(cost)});
      }
    }
    co_yield 200 + 10 * facility.bids.size();
    problem.add(std::move(facility));
  }
}

// A sample can miss what makes rows slow. Once those filters have left, nothing shows it any more, so it is forgotten
// only slowly. Rows that are quicker than predicted are trusted less far, since not all their work is measured.
void Planner::compare_with_measurement(const Plan& current) {
  constexpr double kUsualError = 300, kRemembered = 0.9, kLeastMisjudgment = 0.5, kMostMisjudgment = 1000;
  const bool is_measured = sample_.has_real_events() && measured_ > 0;
  const double ratio = is_measured ? (measured_ + kUsualError) / (cost_of_matching_rows_ + kUsualError) : 1;
  const double remembered = current.misjudgment > 1 ? kRemembered * current.misjudgment : 0;
  plan_->misjudgment = std::clamp(std::max(ratio, remembered), kLeastMisjudgment, kMostMisjudgment);
}

Sliced Planner::list_bids_of_bits(std::span<const std::string> events, FacilityLocation& problem, double& old_cost) {
  const BitTrial* const trial = events.empty() ? nullptr : &trial_;
  if (trial)
    for (Sliced part = trial_.run(sample_.drawn(), events); !part.is_done();) co_yield part.advance();
  for (Form& form : forms_)
    for (const Sample::Term* term : form.terms) {
      form.cost_in_bits += model_.cost_in_bits(*term, trial) / (form.terms.size() * plan_->misjudgment);
      co_yield 50 + 20 * term->conditions.size();
    }
  has_priced_bits_ = true;
  FacilityLocation::Facility facility{model_.cost_of_bitmaps(trial) / plan_->misjudgment};
  for (const Sample::Term& term : sample_.terms()) {
    if (!term.is_in_bits && !Plan::suits_bits(term.conditions)) continue;
    double cost = forms_by_term_[number_of(&term)]->cost_in_bits;
    if (term.is_in_bits) {
      current_costs_[number_of(&term)] = cost;
      old_cost += cost + (std::exchange(facility.is_open, true) ? 0 : facility.fixed_cost);
    } else {
      cost += kShareSavedByAMove * cost + kSavedByMovingAll / sample_.filters();
    }
    facility.bids.push_back({std::uint32_t(number_of(&term)), float(cost)});
    co_yield 30;
  }
  problem.add(std::move(facility));
}

// A table without cuts is never offered, or terms of forms that nobody has planned for would all go there.
Sliced Planner::write_plan(const FacilityLocation& solution) {
  std::vector<double> saved_by_review(candidates_.size());
  for (std::size_t term = 0; term < current_candidates_.size(); ++term)
    if (current_candidates_[term] != kInBits)
      saved_by_review[current_candidates_[term]] +=
          current_costs_[term] - solution.cost_of(term) - kSavedByMovingAll / 4 / sample_.filters();
  for (std::size_t number = 0; number < candidates_.size(); ++number) {
    Candidate& candidate = candidates_[number];
    if (!solution.is_open(number) || candidate.cuts.empty()) continue;
    candidate.usual_price.offer =
        plan_->add_offer(candidate.cuts, candidate.usual_price, /*keeps_its_terms=*/saved_by_review[number] < 0);
    for (const Quote& quote : candidate.quotes) plan_->add_price(quote.form->key, price_of(candidate, quote));
    co_yield 200 * candidate.quotes.size();
  }
  if (!has_priced_bits_ || !solution.is_open(candidates_.size())) co_return;
  double usual_price = 0;
  for (const Form& form : forms_) {
    plan_->add_price_of_bits(form.key, form.cost_in_bits);
    usual_price += form.cost_in_bits * form.terms.size() / sample_.terms().size();
    co_yield 50;
  }
  plan_->offer_bits(usual_price);
}

}  // namespace weir::match
