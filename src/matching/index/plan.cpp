#include "matching/index/plan.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "base/split_mix.h"
#include "matching/filter/expression.h"
#include "matching/index/formula.h"

namespace weir::match {

Plan::FormKey Plan::form_of(Conditions term, std::uint32_t kind_of_remainder) {
  FormKey form = kind_of_remainder * SplitMix::kStep;
  for (const Condition* each : term)
    if (const FormKey shape = each->shape()) form += SplitMix::scramble(each->feature.bits() ^ shape << 60);
  return form;
}

void Plan::add(Axis& axis) {
  held_axes_.retain(axis);
  axes_.emplace(axis.feature.bits(), &axis);
}

void Plan::add_axes_in_use(const Plan& earlier) {
  for (Axis* axis : earlier.held_axes_.all())
    if (axis->uses > 1 && !axis_of(axis->feature)) add(*axis);
}

std::size_t Plan::add_offer(const Cuts& cuts, Price price, bool keeps_its_terms) {
  price.offer = offers_.size();
  if (keeps_its_terms) kept_.insert(hash_of(cuts));
  offers_.push_back({cuts});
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

void Plan::count(FormKey form) {
  constexpr std::size_t kCommonOneIn = 64;
  ++terms_;
  if (!has_price_for(form)) unplanned_ += ++terms_of_unknown_forms_[form >> 56] > 8 + terms_ / kCommonOneIn;
}

bool Plan::suits_bits(Conditions term) {
  return std::ranges::none_of(term, [](const Condition* each) { return each->size() > Formula::kLongestList; });
}

double Plan::saved_by_bits(Conditions term, FormKey form) const {
  constexpr double kBeyondAnyPrice = 1e9;
  if (!offers_bits()) return 0;
  const auto own = prices_of_bits_.find(form);
  return std::min(cheapest(term, form).second, kBeyondAnyPrice) -
         (own == prices_of_bits_.end() ? usual_price_of_bits_ : own->second);
}

std::pair<const Plan::Offer*, double> Plan::cheapest(Conditions term, FormKey form) const {
  const auto own = prices_.find(form);
  const Offer* best = nullptr;
  double least = INFINITY;
  const std::uint64_t features = features_of(term);
  for (const Price& price : own == prices_.end() ? usual_prices_ : own->second) {
    if ((price.features & ~features) || price.of_a_term + price.of_a_row >= least) continue;
    const std::optional<Copies> copies = Copies::of(term, offers_[price.offer].cuts);
    if (!copies || price.of(*copies) >= least) continue;
    least = price.of(*copies);
    best = &offers_[price.offer];
  }
  return {best, least};
}

Table& Plan::table_of(const Offer& offer, Conditions term) {
  Table*& table = offers_[&offer - offers_.data()].table;
  if (!table) table = &held_tables_.acquire(offer.cuts, term, generation);
  return *table;
}

// The term is cut by its most selective set. Its ranges go in boxes until few events reach it, and so do those of which
// nothing is known, since no test can serve for them.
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
  constexpr float kFewEvents = 0.02F;
  float reached = set ? rank(set).second : 1;
  boost::container::small_vector<const Condition*, 16> ranges(term.begin(), term.end());
  std::sort(ranges.begin(), ranges.end(), [](const Condition* one, const Condition* other) {
    return std::pair(one->share, one->feature) < std::pair(other->share, other->feature);
  });
  for (const Condition* range : ranges) {
    const Cut cut = Cut::boxing(*range);
    if (!cut.takes(*range) || sides_of(cuts) + cut.sides() > kMaxSides) continue;
    if (reached <= kFewEvents && range->axis->scale.is_fitted()) continue;
    reached *= range->share;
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
