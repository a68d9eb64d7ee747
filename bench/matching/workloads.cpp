#include "workloads.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "bench/generator/workload/shape.h"

namespace weir::matching {
namespace {

class Dice {
 public:
  explicit Dice(std::uint64_t seed) : bits(seed) {}
  double real(double low = 0, double high = 1) { return std::uniform_real_distribution(low, high)(bits); }
  double logarithmic(double low, double high) { return std::exp(real(std::log(low), std::log(high))); }
  double bell() { return bell_(bits); }
  std::int64_t below(std::int64_t limit) { return bits() % limit; }

  std::mt19937_64 bits;

 private:
  std::normal_distribution<> bell_;
};

/// Skewed symbols, each filter with a price band and a volume floor, and twenty that share the whole feed out.
class Tidewater : public Workload {
 public:
  Tidewater(std::size_t filters, double matches, std::uint64_t seed) : dice_(seed), interests_(filters) {
    for (int symbol = 0; symbol < kSymbols; ++symbol) prices_.push_back(dice_.logarithmic(5, 500));
    for (Interest& interest : interests_) interest = draw();
    calibrate(matches / filters);
  }

  std::string selector(std::size_t place, bool fresh) override {
    if (place < kRecorders) {
      std::vector<int> share;
      for (int symbol = place; symbol < kSymbols; symbol += kRecorders) share.push_back(symbol);
      return set_of(share) + "price BETWEEN 0 AND 100000 AND volume > 0";
    }
    const Interest& interest = fresh ? interests_[place] = draw() : interests_[place];
    const double price = prices_[interest.lead] * (1 + 0.001 * dice_.bell());
    return fmt::format("{}price BETWEEN {:.2f} AND {:.2f} AND volume > {:.0f}", set_of(interest.symbols),
                       price * interest.low, price * interest.high, volume_above(interest.pass * looseness_));
  }

  Event event() override {
    const int symbol = traded_(dice_.bits);
    return Event()
        .set("symbol", name_of(symbol))
        .set("price", std::round(prices_[symbol] * (100 + 0.1 * dice_.bell())) / 100)
        .set("volume", static_cast<std::int64_t>(1 + 100 * std::exp(1.5 * dice_.bell())))
        .set("venue", "XNYS")
        .set_payload(std::string(32, 'p'));
  }

 private:
  static constexpr int kSymbols = 10'000;
  static constexpr std::size_t kRecorders = 20;

  struct Interest {
    int lead;
    std::vector<int> symbols;
    double low = 0.5, high = 2, pass = 0;
  };

  static std::discrete_distribution<> skewed(double exponent) {
    return {kSymbols, 0, kSymbols, [=](double rank) { return std::pow(rank + 3.5, -exponent); }};
  }
  static std::string name_of(int symbol) {
    return {char('A' + symbol % 26), char('A' + symbol / 26 % 26), char('A' + symbol / 676)};
  }
  static std::string set_of(const std::vector<int>& symbols) {
    std::string list;
    for (const int symbol : symbols) list += (list.empty() ? "'" : ",'") + name_of(symbol) + "'";
    return list.empty() ? "" : "symbol IN (" + list + ") AND ";
  }
  /// The volume that this share of events exceed.
  static double volume_above(double share) {
    double deviations = 0;
    for (double step = 4; step > 1e-4; step /= 2)
      deviations += std::erfc(deviations / M_SQRT2) > 2 * share ? step : -step;
    return 100 * std::exp(1.5 * deviations);
  }

  Interest draw() {
    Interest interest{watched_(dice_.bits)};
    const auto kind = dice_.below(1000);
    const std::size_t count = kind < 1 ? 0 : kind < 800 ? 1 : kind < 970 ? 2 + dice_.below(7) : 9 + dice_.below(32);
    std::set<int> symbols;
    while (symbols.size() < count) symbols.insert(symbols.empty() ? interest.lead : watched_(dice_.bits));
    interest.symbols.assign(symbols.begin(), symbols.end());
    interest.pass = count == 1 ? dice_.logarithmic(1e-4, 0.3) : dice_.logarithmic(1e-5, count ? 1e-2 : 1e-3);
    if (count == 1) {
      const double offset = 0.01 * dice_.bell(), reach = dice_.real(0.0005, 0.0025);
      interest.low = 1 + offset - reach;
      interest.high = 1 + offset + reach;
    }
    return interest;
  }

  /// Moves all volume floors together, until an event is expected to pass `wanted` of the filters.
  void calibrate(double wanted) {
    const std::vector<double> shares = traded_.probabilities();
    std::vector<double> reach(interests_.size());
    for (std::size_t i = 0; i < reach.size(); ++i) {
      const auto& [lead, symbols, low, high, pass] = interests_[i];
      for (int k = 0; k < (symbols.empty() ? kSymbols : std::ssize(symbols)); ++k) {
        const int symbol = symbols.empty() ? k : symbols[k];
        if (prices_[symbol] >= low * prices_[lead] && prices_[symbol] <= high * prices_[lead])
          reach[i] += shares[symbol];
      }
    }
    for (double step = 1e4; step > 1.002; step = std::sqrt(step)) {
      double expected = 0;
      for (std::size_t i = 0; i < reach.size(); ++i)
        expected += reach[i] * std::min(1.0, interests_[i].pass * looseness_);
      looseness_ *= expected < wanted * reach.size() ? step : 1 / step;
    }
  }

  Dice dice_;
  std::discrete_distribution<> traded_ = skewed(1), watched_ = skewed(0.8);
  std::vector<double> prices_;
  std::vector<Interest> interests_;
  double looseness_ = 1;
};

/// Filters drawn afresh each time, each accepting `share_` of the events, which are spread evenly.
class Even : public Workload {
 public:
  Even(double share, std::uint64_t seed) : dice_(seed), share_(share) {}

 protected:
  /// A band over `share` of the values from 0 to `scale`, give or take half.
  std::string band(std::string_view attribute, double share, double scale) {
    const double width = share * dice_.real(0.5, 1.5), low = dice_.real(-width / 2, 1 - width / 2);
    return fmt::format("{} BETWEEN {:.10g} AND {:.10g}", attribute, low * scale, (low + width) * scale);
  }

  Dice dice_;
  double share_;
};

struct OneKey : Even {
  using Even::Even;
  std::string selector(std::size_t, bool) override {
    return fmt::format("symbol = 'HOT' AND {} AND volume > {}", band("price", 2 * share_, 500), dice_.below(1000));
  }
  Event event() override {
    return Event().set("symbol", "HOT").set("price", dice_.real(0, 500)).set("volume", dice_.below(1000));
  }
};

struct ThreeRanges : Even {
  using Even::Even;
  std::string selector(std::size_t, bool) override {
    std::string all = band("x", std::cbrt(share_), 1);
    all += " AND " + band("y", std::cbrt(share_), 1e3);
    return all += " AND " + band("z", std::cbrt(share_), 1e9);
  }
  Event event() override {
    return Event().set("x", dice_.real()).set("y", dice_.real(0, 1e3)).set("z", dice_.below(1e9));
  }
};

struct WeakSet : Even {
  using Even::Even;
  std::string selector(std::size_t, bool) override {
    const auto region = dice_.below(4);
    return fmt::format("area IN ('R{}', 'R{}') AND device = {}", region, (region + 1) % 4, device());
  }
  Event event() override { return Event().set("area", fmt::format("R{}", dice_.below(4))).set("device", device()); }
  std::int64_t device() { return dice_.below(0.5 / share_); }
};

struct OrNotLike : Even {
  using Even::Even;
  std::string selector(std::size_t, bool) override {
    switch (dice_.below(4)) {
      case 0:
        return fmt::format("(host = 'h{}' OR {}) AND NOT level = 0", id(2), band("latency", share_ / 2, 1e3));
      case 1:
        return fmt::format("path LIKE '/api/{}/%' AND zone NOT IN ('z0')", id());
      case 2:
        return fmt::format("note LIKE '%order {} failed%' AND NOT (level < 1)", id());
      default:
        return fmt::format("NOT (path NOT LIKE '%/{}.json' OR zone LIKE '_0')", id());
    }
  }
  Event event() override {
    return Event()
        .set("host", fmt::format("h{}", id(2)))
        .set("latency", dice_.real(0, 1e3))
        .set("level", dice_.below(4))
        .set("zone", fmt::format("z{}", dice_.below(4)))
        .set("path", fmt::format("/api/{}/{}.json", id(), id()))
        .set("note", fmt::format("the order {} failed twice", id()));
  }
  /// Ids are all as long as each other, so that no size of workload has more lengths to probe than another.
  std::int64_t id(double rarity = 1) { return 10'000'000 + dice_.below(rarity * 0.75 / share_); }
};

}  // namespace

std::vector<std::string> workload_names() {
  std::vector<std::string> names{"tidewater", "one-key", "three-ranges", "weak-set", "or-not-like", "random"};
  for (const std::string& shape : bench::shape_names()) names.push_back("system-" + shape);
  return names;
}

std::unique_ptr<Workload> make_workload(const std::string& name, std::size_t filters, double matches,
                                        std::uint64_t seed) {
  // In the system's loads, matches grow with the number of filters, as they do from broker to broker.
  if (name.starts_with("system-")) return make_system_load(name.substr(name.find('-') + 1), filters, 20, seed);
  if (name == "random") return make_system_load(name, filters, matches * 2e6 / filters, seed);
  if (name == "one-key") return std::make_unique<OneKey>(matches / filters, seed);
  if (name == "three-ranges") return std::make_unique<ThreeRanges>(matches / filters, seed);
  if (name == "weak-set") return std::make_unique<WeakSet>(matches / filters, seed);
  if (name == "or-not-like") return std::make_unique<OrNotLike>(matches / filters, seed);
  return std::make_unique<Tidewater>(filters, matches, seed);
}

}  // namespace weir::matching
