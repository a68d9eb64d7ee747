#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

#include "matching/filter/filter.h"

namespace weir::matching {

/// The yardstick: what one would write by hand for the Tidewater shape alone. A hash table of symbols, and for each
/// a flat array of bounds that is scanned from end to end.
class HashThenScan {
 public:
  void add(const Filter& filter, std::uint32_t tag) {
    for_each_list(filter, [&](List& list, const Term& term) {
      list.push_back({term.find({"price"})->interval, term.find({"volume"})->interval.low, tag});
    });
  }

  void remove(const Filter& filter, std::uint32_t tag) {
    for_each_list(filter, [&](List& list, const Term&) {
      *std::ranges::find(list, tag, &Bounds::tag) = list.back();
      list.pop_back();
    });
  }

  void match(EventView event, std::vector<std::uint32_t>& tags) {
    const double price = std::get<double>(*event.find("price")), volume = std::get<std::int64_t>(*event.find("volume"));
    for (const List* list : {&by_symbol_[text_key(std::get<Bytes>(*event.find("symbol")))], &any_symbol_})
      for (const Bounds& bounds : *list)
        if (volume >= bounds.least_volume && bounds.price.contains(price)) tags.push_back(bounds.tag);
  }

 private:
  struct Bounds {
    Interval price;
    double least_volume;
    std::uint32_t tag;
  };
  using List = std::vector<Bounds>;

  void for_each_list(const Filter& filter, auto visit) {
    filter.terms(terms_);
    for (const Term& term : terms_) {
      if (const Constraint* symbols = term.find({"symbol", Facet::text}))
        for (const Key key : symbols->keys) visit(by_symbol_[key], term);
      else
        visit(any_symbol_, term);
    }
  }

  boost::unordered_flat_map<Key, List> by_symbol_;
  List any_symbol_;
  std::vector<Term> terms_;
};

}  // namespace weir::matching
