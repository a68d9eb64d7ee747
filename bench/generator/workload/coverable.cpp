// Two loads on which covering summaries have much to save.

#include <fmt/format.h>

#include "bench/generator/workload/shape.h"

namespace weir::bench {
namespace {

constexpr double kLowestPrice = 95, kPriceSpread = 10, kMedianSize = 100;

/// A trade's size is above this one in that share of trades.
std::int64_t size_exceeded_by(double share) { return std::llround(kMedianSize / (2 * share)); }

struct Venue {
  Venue(char letter, int count)
      : instruments(numbered(count, [=](int number) { return fmt::format("{}{:04}", letter, number); })),
        popularity(zipf_shares(count, 0.8, 10)) {}

  std::uint32_t trade(Random& random, std::span<Datum> row) const {
    row[0] = Datum::of_text(instruments[popularity(random)]);
    row[1] = Datum::of_real(kLowestPrice + kPriceSpread * random.uniform());
    row[2] = Datum::of_integer(size_exceeded_by(1 - random.uniform()));
    row[3] = Datum::of_text(random.chance(0.5) ? "BUY" : "SELL");
    return 32;
  }

  std::vector<std::string> instruments;
  Weighted popularity;
};

/// A band that has that share of the prices, and which each modify moves a little.
std::string band(double share, Random& identity, Random& tuning) {
  const double low = kLowestPrice + kPriceSpread * ((1 - share) * identity.uniform() + tuning.uniform(-0.01, 0.01));
  return fmt::format("price BETWEEN {:.2f} AND {:.2f}", low, low + kPriceSpread * share);
}

std::string regional_rule(const std::vector<Venue>& venues, int site, Random identity, Micros when) {
  constexpr double kShareAbroad = 0.03;
  constexpr int kOneListedAbroadIn = 25;
  Random tuning(identity(), when);
  const bool is_abroad = identity.chance(kShareAbroad);
  const Venue& venue = venues[(site + (is_abroad ? identity.between(1, kSites - 1) : 0)) % kSites];
  int instrument = identity.below(venue.instruments.size());
  if (is_abroad) instrument += kOneListedAbroadIn - 1 - instrument % kOneListedAbroadIn;
  const std::string prices = band(identity.uniform(0.2, 0.7), identity, tuning);
  return fmt::format("instrument = '{}' AND {} AND size > {}", venue.instruments[instrument], prices,
                     size_exceeded_by(identity.uniform(0.04, 0.5)));
}

std::string nested_rule(const Venue& venue, Random identity, Micros when) {
  Random tuning(identity(), when);
  const std::string& instrument = venue.instruments[identity.below(venue.instruments.size())];
  const std::int64_t size = size_exceeded_by(identity.log_uniform(0.002, 0.12) * tuning.uniform(0.95, 1.05));
  std::string rule = fmt::format("instrument = '{}' AND size > {}", instrument, size);
  if (identity.chance(0.5)) rule += identity.chance(0.5) ? " AND side = 'BUY'" : " AND side = 'SELL'";
  if (identity.chance(0.3)) rule += " AND " + band(0.6, identity, tuning);
  return rule;
}

const ColumnNames kTradeColumns{"instrument", "price", "size", "side"};

}  // namespace

Shape regional() {
  const auto venues = std::make_shared<std::vector<Venue>>();
  Shape shape{kTradeColumns};
  for (int site = 0; site < kSites; ++site) {
    venues->emplace_back(static_cast<char>('A' + site), 4000);
    shape.by_site.push_back(
        {kTradeColumns,
         [=](Random& random, Micros, std::span<Datum> row) { return (*venues)[site].trade(random, row); },
         [=](Random identity, Micros when, std::string& out) { out += regional_rule(*venues, site, identity, when); }});
  }
  return shape;
}

Shape nested() {
  const auto venue = std::make_shared<const Venue>('N', 2000);
  return {kTradeColumns, [venue](Random& random, Micros, std::span<Datum> row) { return venue->trade(random, row); },
          [venue](Random identity, Micros when, std::string& out) { out += nested_rule(*venue, identity, when); }};
}

}  // namespace weir::bench
