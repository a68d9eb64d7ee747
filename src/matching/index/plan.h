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
    double price_of_a_row = 0, price_of_exposure = 0;  ///< See Copies.
    bool is_withdrawn = false;

    std::uint64_t features = 0;  ///< A Bloom filter of those of the cuts.
    Table* table = nullptr;      ///< Once it has been needed.
  };

  explicit Plan(Catalog& catalog) : catalog_(catalog), held_axes_(catalog), held_tables_(catalog) {}

  void add(Axis& axis);
  void set_offers(std::vector<Offer> offers);
  std::span<Offer> offers() { return offers_; }
  std::span<const Offer> offers() const { return offers_; }

  /// Null for a feature that was not in the sample.
  Axis* axis_of(Feature feature) const;
  /// See Axis::locate(). `unplanned` keeps the axes that are not the plan's.
  void locate(std::span<Condition> conditions, Holder<Axis>& unplanned);
  /// How many filters have had a condition on such an axis.
  std::size_t unplanned() const { return unplanned_; }

  /// The offer in which the term's rows would cost least, if it fits any.
  const Offer* choose(Conditions term) const;
  Table& table_of(const Offer& offer, Conditions term);
  /// The cuts for a term that fits no offer.
  static Cuts improvise(Conditions term);

  std::string describe() const;

  /// Plans of one generation share their tables. A table learns from its first terms, so new axes begin another.
  std::uint32_t generation = 0;

 private:
  Catalog& catalog_;
  Holder<Axis> held_axes_;
  Holder<Table> held_tables_;
  boost::unordered_flat_map<std::uint64_t, Axis*, KeyedHash> axes_;  ///< By Feature::bits().
  std::vector<Offer> offers_;
  std::size_t unplanned_ = 0;
};

}  // namespace weir::match
