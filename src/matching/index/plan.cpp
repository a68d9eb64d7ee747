#include "matching/index/plan.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/split_mix.h"
#include "matching/filter/expression.h"

namespace weir::match {
namespace {

std::uint64_t bit_of(Feature feature) { return std::uint64_t{1} << (feature.bits() * SplitMix::kStep >> 58); }

}  // namespace

void Plan::add(Axis& axis) {
  held_axes_.retain(axis);
  axes_.emplace(axis.feature.bits(), &axis);
}

void Plan::set_offers(std::vector<Offer> offers) {
  offers_ = std::move(offers);
  std::erase_if(offers_, [&](const Offer& offer) {
    return std::ranges::any_of(offer.cuts, [&](const Cut& cut) { return !axis_of(cut.feature); });
  });
  for (Offer& offer : offers_) {
    offer.table = nullptr;
    for (const Cut& cut : offer.cuts) offer.features |= bit_of(cut.feature);
  }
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

const Plan::Offer* Plan::choose(Conditions term) const {
  std::uint64_t features = 0;
  for (const Condition* condition : term) features |= bit_of(condition->feature);
  const Offer* best = nullptr;
  double least = INFINITY;
  for (const Offer& offer : offers_) {
    if ((offer.features & ~features) || offer.is_withdrawn) continue;
    Copies copies;
    const bool fits = std::ranges::all_of(offer.cuts, [&](const Cut& cut) {
      const Condition* taken = cut.find_in(term);
      if (taken) copies = copies.with(cut, *taken);
      return taken != nullptr;
    });
    if (!fits || copies.are_too_many()) continue;
    const double price = offer.price_of_a_row * copies.rows + offer.price_of_exposure * copies.exposure;
    if (price >= least) continue;
    least = price;
    best = &offer;
  }
  return best;
}

Table& Plan::table_of(const Offer& offer, Conditions term) {
  Table*& table = offers_[&offer - offers_.data()].table;
  if (!table) table = &held_tables_.acquire(offer.cuts, term, generation);
  return *table;
}

// The term is cut by its most selective set. Its ranges go in boxes if it has no set, or if nothing is known of them
// and so no test can serve.
Cuts Plan::improvise(Conditions term) {
  const Condition* set = nullptr;
  const auto rank = [](const Condition* each) {
    constexpr float kShareOfAnInfix = 0.02F;
    return std::pair(each->feature.facet == Facet::boolean,
                     each->feature.facet == Facet::infix ? kShareOfAnInfix : each->share);
  };
  for (const Condition* each : term) {
    if (each->is_exception) return {{each->feature, Cut::Kind::gate}};
    if (each->can_be_key() && (!set || rank(each) < rank(set))) set = each;
  }

  Cuts cuts;
  if (set) cuts.push_back({set->feature, Cut::Kind::set});
  std::size_t sides = 0;
  for (const Condition* range : term) {
    const Cut cut = Cut::boxing(*range);
    if (!cut.takes(*range) || (set && range->axis->scale.is_fitted()) || sides + cut.sides() > kMaxSides) continue;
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
