// Three loads over one feed of quotes, with the filters that traders write beyond a price band.

#include <fmt/format.h>

#include "bench/generator/workload/shape.h"

namespace weir::bench {
namespace {

constexpr int kListedSymbols = 10'000, kSectors = 60, kTradingVenues = 12, kExpiries = 8, kStrikes = 24,
              kUnderlyings = 2'000;

double in_cents(double price) { return std::round(price * 100) / 100; }

/// Of three or four letters.
std::string ticker(int symbol) {
  std::string letters;
  for (int rest = 26 * 26 + symbol * 37; rest > 0; rest /= 26) letters += static_cast<char>('A' + rest % 26);
  return letters;
}

class StockExchange {
 public:
  /// From `hot_from` on, the quietest symbol that has options takes a third of the feed.
  explicit StockExchange(Micros hot_from) : hot_from_(hot_from) {}

  int traded(Random& random, Micros when) const {
    return when >= hot_from_ && random.chance(1.0 / 3) ? kUnderlyings - 1 : by_trades_(random);
  }
  /// Some of the filters that change then move to the hot symbol.
  int watched(Random& identity, Micros when) const {
    const int usual = by_filters_(identity);
    return identity.chance(0.005) && when >= hot_from_ ? kUnderlyings - 1 : usual;
  }
  std::string list(Random& identity, Micros when, int count) const {
    std::string text;
    while (count-- > 0) text += fmt::format("'{}'{}", symbols[watched(identity, when)], count ? ", " : "");
    return text;
  }

  static double open(int symbol) { return in_cents(Random('o', symbol).log_uniform(5, 500)); }
  static double fair(int symbol, Micros when) {
    Random own('f', symbol);
    const double gap = 0.01 * own.normal(), phase = own.uniform(0, 7);
    return open(symbol) * (1 + gap + 0.003 * std::sin(phase + 0.3 * static_cast<double>(when) / kSecond));
  }
  /// One event in n has a volume of at least 100 n.
  static std::int64_t volume(Random& random) { return 100 * static_cast<std::int64_t>(1 / random.uniform(1e-5, 1)); }
  static std::int64_t volume_floor(Random& random, double rarity) {
    return 100 * static_cast<std::int64_t>(random.log_uniform(rarity / 4, rarity * 4));
  }

  std::uint32_t quote(Random& random, Micros when, std::span<Datum> row) const {
    const int symbol = traded(random, when);
    const double bid = in_cents(fair(symbol, when) * (1 + 0.0005 * random.normal()));
    const double ask = in_cents(bid + 0.01 + 0.04 * random.exponential());
    row[0] = Datum::of_text(symbols[symbol]);
    row[1] = Datum::of_text(sectors[scramble(symbol) % kSectors]);
    row[2] = Datum::of_text(venues[by_venue(random)]);
    row[3] = Datum::of_real(bid);
    row[4] = Datum::of_real(ask);
    row[5] = Datum::of_real((bid + ask) / 2);
    row[6] = Datum::of_real(in_cents((bid + ask) / 2 * (1 + 0.002 * random.normal())));
    row[7] = Datum::of_real(symbol % 500 == 499 ? 0 : open(symbol));  // A few have yet to open.
    row[8] = Datum::of_integer(volume(random));
    return 32;
  }

  const std::vector<std::string> symbols = numbered(kListedSymbols, ticker);
  const std::vector<std::string> sectors = numbered(kSectors, [](int n) { return fmt::format("sector-{}", n); });
  const std::vector<std::string> venues = numbered(kTradingVenues, [](int n) { return 'X' + ticker(n); });
  const Weighted by_venue{zipf_shares(kTradingVenues, 1, 1)};

 private:
  Micros hot_from_;
  Weighted by_trades_{zipf_shares(kListedSymbols, 1, 3)}, by_filters_{zipf_shares(kListedSymbols, 0.5, 3)};
};

std::string spread_rule(const StockExchange& exchange, Random identity, Micros when) {
  Random tuning(identity(), when);
  const int kind = identity.below(6);
  const std::string symbols = exchange.list(identity, when, identity.chance(0.8) ? 1 : identity.between(2, 8));
  const double ratio = 1 + tuning.uniform(-0.005, 0.005), cents = 0.01 * tuning.between(2, 15);
  const std::string test = kind == 0   ? fmt::format("ask - bid < {:.2f}", 0.01 + cents / 4)
                           : kind == 1 ? fmt::format("ask > bid + {:.2f}", cents)
                           : kind == 2 ? fmt::format("price / mid BETWEEN {:.4f} AND {:.4f}", ratio, ratio + 0.001)
                           : kind == 3
                               ? fmt::format("price BETWEEN mid * {:.4f} AND mid * {:.4f}", ratio, ratio + 0.001)
                           : kind == 4 ? fmt::format("(ask - bid) / mid * 10000 > {}", tuning.between(10, 80))
                                       : fmt::format("(price > ask + {0:.2f} OR price < bid - {0:.2f})", 3 * cents);
  return fmt::format("symbol IN ({}) AND {} AND volume >= {}", symbols, test,
                     StockExchange::volume_floor(identity, 35));
}

std::string screen_rule(const StockExchange& exchange, Random identity, Micros when) {
  Random tuning(identity(), when);
  const int kind = identity.below(4);
  const double percent = tuning.uniform(1, 4);
  const bool has_sector = identity.chance(0.9);
  std::string text = has_sector ? fmt::format("sector = '{}' AND ", exchange.sectors[identity.below(kSectors)]) : "";
  text += kind == 0   ? fmt::format("100 * (price - open) / open > {:.2f}", percent)
          : kind == 1 ? fmt::format("price < open * {:.4f}", 1 - percent / 100)
          : kind == 2 ? fmt::format("price * volume > {}", 100'000 * tuning.between(20, 900))
                      : fmt::format("price BETWEEN {0:.0f} AND {0:.0f} + 5", tuning.uniform(20, 500));
  text += fmt::format(" AND volume >= {}", StockExchange::volume_floor(identity, has_sector ? 220 : 2'200));
  if (identity.chance(0.6))
    text += fmt::format(" AND symbol NOT IN ({})", exchange.list(identity, when, identity.between(1, 20)));
  if (identity.chance(0.4)) text += fmt::format(" AND venue <> '{}'", exchange.venues[exchange.by_venue(identity)]);
  return text;
}

Shape over_quotes(Micros hot_from, std::string (*rule)(const StockExchange&, Random, Micros)) {
  const auto exchange = std::make_shared<const StockExchange>(hot_from);
  return {{"symbol", "sector", "venue", "bid", "ask", "mid", "price", "open", "volume"},
          [exchange](Random& random, Micros when, std::span<Datum> row) { return exchange->quote(random, when, row); },
          [exchange, rule](Random identity, Micros when, std::string& out) { out += rule(*exchange, identity, when); }};
}

struct OptionChains {
  static int date(int expiry) { return 270'115 + 100 * expiry; }
  static double strike(int underlying, int step) {
    return in_cents(StockExchange::open(underlying) * (0.7 + step / 40.0));
  }

  std::uint32_t quote(Random& random, Micros when, std::span<Datum> row) const {
    const int underlying = exchange.traded(random, when) % kUnderlyings, expiry = by_expiry(random);
    const int step = (random.below(kStrikes) + random.below(kStrikes)) / 2, is_put = random.below(2);
    row[0] = Datum::of_text(contracts[((underlying * kExpiries + expiry) * 2 + is_put) * kStrikes + step]);
    row[1] = Datum::of_text(exchange.venues[exchange.by_venue(random)]);
    row[2] = Datum::of_real(strike(underlying, step));
    row[3] = Datum::of_real(in_cents(StockExchange::fair(underlying, when)));
    row[4] = sometimes(random, 0.9, Datum::of_real(0.3 * std::exp(0.3 * random.normal())));
    row[5] = Datum::of_integer(StockExchange::volume(random));
    return 48;
  }

  std::string rule(Random identity, Micros when) const {
    Random tuning(identity(), when);
    const int kind = identity.below(100), underlying = exchange.watched(identity, when) % kUnderlyings;
    const std::string& root = exchange.symbols[underlying];
    const int expiry = date(by_expiry(identity)), step = tuning.below(kStrikes);
    const char right = "CP"[identity.below(2)];
    const std::int64_t floor = StockExchange::volume_floor(identity, kind < 99 ? 12 : 300);
    const std::string test =
        kind < 30   ? fmt::format("contract LIKE '{:6}{}%' AND strike BETWEEN {} AND {}", root, expiry,
                                  strike(underlying, step), strike(underlying, step + 3))
        : kind < 55 ? fmt::format("contract LIKE '{:6}______{}%' AND volatility > {:.2f}", root, right,
                                  tuning.uniform(0.3, 0.7))
        : kind < 80 ? fmt::format("contract LIKE '{} %' AND contract NOT LIKE '%{}%' AND strike / spot > {:.2f}", root,
                                  expiry, tuning.uniform(1.1, 1.3))
        : kind < 99 ? fmt::format("(contract LIKE '{0:6}{1}{2}%' OR contract LIKE '{0:6}{3}{2}%')", root, expiry, right,
                                  expiry + 100)
                    : fmt::format("contract LIKE '%{}{}%' AND NOT volatility < {:.2f}", expiry, right,
                                  tuning.uniform(0.3, 0.7));
    return fmt::format("{} AND volume >= {}", test, floor);
  }

  StockExchange exchange;
  Weighted by_expiry{zipf_shares(kExpiries, 1, 0)};
  std::vector<std::string> contracts = numbered(kUnderlyings * kExpiries * 2 * kStrikes, [](int number) {
    const int series = number / kStrikes, underlying = series / 2 / kExpiries;
    return fmt::format("{:6}{}{}{:08.0f}", ticker(underlying), date(series / 2 % kExpiries), "CP"[series % 2],
                       1000 * strike(underlying, number % kStrikes));
  });
};

}  // namespace

Shape spreads(Micros hot_from) { return over_quotes(hot_from, spread_rule); }
Shape screens(Micros hot_from) { return over_quotes(hot_from, screen_rule); }

Shape option_chains(Micros hot_from) {
  const auto chains = std::make_shared<const OptionChains>(OptionChains{StockExchange(hot_from)});
  return {{"contract", "venue", "strike", "spot", "volatility", "volume"},
          [chains](Random& random, Micros when, std::span<Datum> row) { return chains->quote(random, when, row); },
          [chains](Random identity, Micros when, std::string& out) { out += chains->rule(identity, when); }};
}

}  // namespace weir::bench
