#pragma once

#include <vector>

#include "matching/index/catalog.h"

namespace weir::match {

/// Says on which axis each condition lies, and in which table each term goes. The Planner makes one from samples. Terms
/// that fit none of its tables get improvised ones, and so do all under the empty plan. Any plan gives the same
/// matches.
class Plan {
 public:
  /// A table that terms may go in.
  struct Offer {
    Cuts cuts;
    Table* table = nullptr;  ///< Once it has been needed.
  };
  /// What a term pays in one offer. See Copies.
  struct Price {
    std::size_t offer;
    std::uint64_t features;  ///< Of its cuts.
    double of_a_term, of_a_row, of_exposure;

    double of(const Copies& copies) const {
      return of_a_term + of_a_row * copies.weight() + of_exposure * copies.exposure;
    }
  };
  /// Terms have the same *form* if the same cuts can take them, and their filters have the same kind of remainder.
  using FormKey = std::uint64_t;
  static FormKey form_of(Conditions term, std::uint32_t kind_of_remainder);

  static constexpr float kShareOfAnInfix = 0.02F;

  explicit Plan(Catalog& catalog) : catalog_(catalog), held_axes_(catalog), held_tables_(catalog) {}

  void add(Axis& axis);
  /// Takes over the axes of the features that it has none for, if rows still use them.
  void add_axes_in_use(const Plan& earlier);
  /// Returns the offer's number. The price is for forms that have none of their own. If it keeps its terms, those that
  /// the plan before put there need not move.
  std::size_t add_offer(const Cuts& cuts, Price price, bool keeps_its_terms);
  void add_price(FormKey form, Price price) { prices_[form].push_back(price); }
  /// Offers the bit table too, at a price for each term. The first is for forms that have none of their own.
  void offer_bits(double price) { usual_price_of_bits_ = price; }
  void add_price_of_bits(FormKey form, double price) { prices_of_bits_[form] = price; }
  bool keeps_terms_in(const Cuts& cuts) const { return kept_.contains(hash_of(cuts)); }

  /// Null for a feature that was not in the sample.
  Axis* axis_of(Feature feature) const;
  /// See Axis::locate(). `unplanned` keeps the axes that are not the plan's.
  void locate(std::span<Condition> conditions, Holder<Axis>& unplanned);
  /// Call it for each term that is stored.
  void count(FormKey form);
  /// About how many filters have had a condition on such an axis, or a form that has become common since the sample.
  std::size_t unplanned() const { return unplanned_; }

  /// The offer in which the term's rows would cost least, if it fits any.
  const Offer* choose(Conditions term, FormKey form) const { return cheapest(term, form).first; }
  bool offers_bits() const { return usual_price_of_bits_ < INFINITY; }
  bool has_price_for(FormKey form) const { return prices_.contains(form) || prices_of_bits_.contains(form); }
  /// What the term would save in the bit table, which may be less than nothing.
  double saved_by_bits(Conditions term, FormKey form) const;
  /// The bit table would leave a very long list to the check.
  static bool suits_bits(Conditions term);
  Table& table_of(const Offer& offer, Conditions term);
  /// The cuts for a term that fits no offer.
  static Cuts improvise(Conditions term);

  std::string describe() const;

  /// Plans of one generation share their tables. A table learns from its first terms, so new axes begin another.
  std::uint32_t generation = 0;
  /// The work that rows have lately taken, over what the Planner thought. It divides the bit table's prices.
  double misjudgment = 1;

 private:
  std::pair<const Offer*, double> cheapest(Conditions term, FormKey form) const;

  Catalog& catalog_;
  Holder<Axis> held_axes_;
  Holder<Table> held_tables_;
  boost::unordered_flat_map<std::uint64_t, Axis*, KeyedHash> axes_;  ///< By Feature::bits().
  std::vector<Offer> offers_;
  boost::unordered_flat_map<FormKey, std::vector<Price>, KeyedHash> prices_;
  std::vector<Price> usual_prices_;
  boost::unordered_flat_map<FormKey, double, KeyedHash> prices_of_bits_;
  double usual_price_of_bits_ = INFINITY;
  std::set<std::uint64_t> kept_;
  std::array<std::uint32_t, 256> terms_of_unknown_forms_{};  ///< By a hash of the form.
  std::size_t terms_ = 0, unplanned_ = 0;
};

}  // namespace weir::match
