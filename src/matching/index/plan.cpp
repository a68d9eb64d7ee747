#include "matching/index/plan.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/split_mix.h"
#include "matching/filter/expression.h"

namespace weir::match {

Plan::FormKey Plan::form_of(Conditions term) {
  FormKey form = 0;
  for (const Condition* each : term) {
    const unsigned kind = each->has_low() + 2 * each->has_high() + 4 * each->can_be_key() + 8 * each->is_exception;
    if (kind != 0) form += SplitMix::scramble(each->feature.bits() ^ FormKey{kind} << 60);
  }
  return form;
}

void Plan::add(Axis& axis) {
  held_axes_.retain(axis);
  axes_.emplace(axis.feature.bits(), &axis);
}

std::size_t Plan::add_offer(Offer offer, Price price) {
  price.offer = offers_.size();
  if (offer.keeps_its_terms) kept_.insert(hash_of(offer.cuts));
  offers_.push_back(std::move(offer));
  usual_prices_.push_back(price);
  return price.offer;
}

Axis* Plan::axis_of(Feature feature) const {
  const auto found = axes_.find(feature.bits());
  return found == axes_.end() ? nullptr : found->second;
}

void Plan::locate(std::span<Condition> conditions, Holder<Axis>& unplanned) {
  for (Condition& condition : conditions) {
    Axis* axis = axis_of(condition.feature);
    if (!axis) axis = &unplanned.acquire(Encoding{condition.feature});
    axis->locate(condition);
  }
  unplanned_ += !unplanned.all().empty();
}

void Plan::note(Conditions term, const Offer* offer) { unplanned_ += !offer && form_of(term) != 0; }

const Plan::Offer* Plan::choose(Conditions term) const {
  const auto own = prices_.find(form_of(term));
  const Offer* best = nullptr;
  // A form that the sample missed is rare or new. Past this price it is worth a table of its own.
  constexpr double kMostPriceOfAnUnknownForm = 40;
  double least = own == prices_.end() ? kMostPriceOfAnUnknownForm : INFINITY;
  for (const Price& price : own == prices_.end() ? usual_prices_ : own->second) {
    const std::optional<Copies> copies = Copies::of(term, offers_[price.offer].cuts);
    if (!copies || price.of(*copies) >= least) continue;
    least = price.of(*copies);
    best = &offers_[price.offer];
  }
  return best;
}

Table& Plan::table_of(const Offer& offer, Conditions term) {
  Table*& table = offers_[&offer - offers_.data()].table;
  if (!table) table = &held_tables_.acquire(offer.cuts, term, generation);
  return *table;
}

// The term is cut by its most selective set. Its ranges go in boxes if that is weak, or if nothing is known of them
// and so no test can serve.
Cuts Plan::improvise(Conditions term) {
  const Condition* set = nullptr;
  const auto rank = [](const Condition* each) {
    return std::pair(each->feature.facet == Facet::boolean,
                     each->feature.facet == Facet::infix ? kShareOfAnInfix : each->share);
  };
  for (const Condition* each : term) {
    if (each->is_exception) return {{each->feature, Cut::Kind::gate}};
    if (each->can_be_key() && (!set || rank(each) < rank(set))) set = each;
  }

  Cuts cuts;
  if (set) cuts.push_back({set->feature, Cut::Kind::set});
  const bool has_strong_set = set && set->share < 0.01F;
  std::size_t sides = 0;
  for (const Condition* range : term) {
    const Cut cut = Cut::boxing(*range);
    if (!cut.takes(*range) || (has_strong_set && range->axis->scale.is_fitted()) || sides + cut.sides() > kMaxSides)
      continue;
    sides += cut.sides();
    cuts.push_back(cut);
  }
  return cuts;
}

std::string Plan::describe() const {
  constexpr const char* kFacets[] = {"", "", "", ".presence", ".prefix", ".suffix", ".infix", ".order"};
  std::string text;
  for (TableId id = 0; id < catalog_.tables().limit(); ++id) {
    if (!catalog_.tables().has(id) || catalog_.tables()[id].rows == 0) continue;
    text += fmt::format("{} rows by", catalog_.tables()[id].rows);
    for (const auto& [feature, kind, level] : catalog_.tables()[id].cuts) {
      text += " " + attribute_text(catalog_.attributes()[feature.attribute].name) +
              kFacets[static_cast<int>(feature.facet)] + (feature.length ? std::to_string(feature.length) : "");
      text += kind == Cut::Kind::band ? "><" : kind == Cut::Kind::low ? ">" : kind == Cut::Kind::high ? "<" : "";
      if (kind == Cut::Kind::grid) text += fmt::format("/{:g}", std::ldexp(1, int{Scale::kSpanBits} - level));
      if (kind == Cut::Kind::gate) text += "!";
    }
    text += '\n';
  }
  return text;
}

}  // namespace weir::match
