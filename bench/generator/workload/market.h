#pragma once

#include <boost/container/static_vector.hpp>

#include "bench/generator/workload/random.h"
#include "bench/generator/workload/workload.h"

namespace weir::bench {

/// What a Tidewater subscriber watches: symbols, a price band that follows the first of them, and a volume floor.
struct Watch {
  int lead = 0;
  boost::container::static_vector<int, 40> symbols;  ///< Empty for any symbol.
  double low = 0.5, high = 2;                        ///< As multiples of the lead's price.
  double passing = 0;                                ///< The share of trades above the floor.
};

/// Tidewater's symbols, busiest first, and their prices. Immutable, so all threads share one.
class Market {
 public:
  static constexpr int kSymbols = 10'000;
  enum Attribute : Column { kSymbol, kPrice, kVolume, kVenue };

  /// Volume floors are set so that two million watches match an event `fanout` times on average.
  Market(std::uint64_t seed, double fanout);

  std::string_view name(int symbol) const { return names_[symbol]; }
  double share_of_trades(int symbol) const { return traded_[symbol]; }
  /// A pure function, so that a filter made on one machine follows the trades made on another.
  double price(int symbol, Micros when) const;

  void trade(Random& random, int symbol, int site, Micros when, std::span<Datum> row) const;
  Watch draw_watch(Random& random) const;
  Watch draw_narrow_watch(Random& random, int symbol) const;
  void write_selector(const Watch& watch, Micros when, std::string& selector) const;

  static std::int64_t volume_exceeded_by(double share_of_trades);

 private:
  double matches_per_event(const Watch& watch) const;

  std::uint64_t seed_;
  std::vector<std::string> names_;
  std::vector<double> base_prices_;
  std::vector<double> traded_ = zipf_shares(kSymbols, 1.0, 3);
  Weighted watched_{zipf_shares(kSymbols, 0.8, 3)};
  double looseness_ = 1;
};

}  // namespace weir::bench
