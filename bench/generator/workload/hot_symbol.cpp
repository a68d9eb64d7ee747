#include "bench/generator/workload/churn.h"
#include "bench/generator/workload/scenarios.h"
#include "bench/generator/workload/tidewater.h"

namespace weir::bench {
namespace {

constexpr int kHotSymbol = Market::kSymbols - 1;
constexpr double kHotShare = 1.0 / 3;
constexpr int kFollowers = 500, kFiltersPerFollower = 10;

/// Leaves out the hot symbol's share of another source's events, so that the feed's rate stays what it was.
class Thinned : public EventSource {
 public:
  Thinned(std::unique_ptr<EventSource> whole, Micros from, Random random)
      : whole_(std::move(whole)), from_(from), random_(random) {}

  Micros due() const override { return whole_->due(); }

  std::uint32_t take(std::span<Datum> row) override {
    const std::uint32_t payload_bytes = whole_->take(row);
    for (Datum unused[Market::kVenue + 1]; due() >= from_ && random_.chance(kHotShare);) whole_->take(unused);
    return payload_bytes;
  }

  std::unique_ptr<EventSource> clone() const override {
    return std::make_unique<Thinned>(whole_->clone(), from_, random_);
  }

 private:
  std::unique_ptr<EventSource> whole_;
  Micros from_;
  Random random_;
};

/// One site's trades in the hot symbol, from the scenario's start on.
class HotFeed : public CopyableEventSource<HotFeed> {
 public:
  HotFeed(const Recipe& recipe, std::shared_ptr<const Market> market, int site)
      : market_(std::move(market)),
        site_(site),
        random_(recipe.seed, 'h', site),
        arrivals_(Random(random_()), recipe.event_rate() * kHotShare * kSiteShares[site], recipe.bursts) {
    while (arrivals_.due() < recipe.scenario_time()) arrivals_.advance();
  }

  Micros due() const override { return arrivals_.due(); }

  std::uint32_t take(std::span<Datum> row) override {
    market_->trade(random_, kHotSymbol, site_, due(), row);
    arrivals_.advance();
    return kTradePayloadBytes;
  }

 private:
  std::shared_ptr<const Market> market_;
  int site_;
  Random random_;
  Arrivals arrivals_;
};

}  // namespace

void add_hot_symbol(Workload& workload, const Recipe& recipe, std::shared_ptr<const Market> market) {
  Random random(recipe.seed, 'H');
  const Micros from = recipe.scenario_time();
  for (PublisherPlan& plan : workload.publishers)
    plan.events = [whole = plan.events, from, seed = random()] {
      return std::make_unique<Thinned>(whole(), from, Random(seed));
    };
  for (int site = 0; site < kSites; ++site)
    workload.publishers.push_back({site, [=] { return std::make_unique<HotFeed>(recipe, market, site); }});

  const auto write = [market](Random identity, Micros when, std::string& selector) {
    market->write_selector(market->draw_narrow_watch(identity, kHotSymbol), when, selector);
  };
  const int firms = workload.subscribers.back().firm + 1;
  for (int follower = 0; follower < std::max(1.0, kFollowers * recipe.scale); ++follower) {
    const Churn::Behaviour behaviour{.filters = kFiltersPerFollower,
                                     .changes_per_second = kFiltersPerFollower,
                                     .first_at = from + random.below(kSecond)};
    const int firm = follower % firms;
    workload.subscribers.push_back(
        {firm % kSites, firm, [=, seed = random()] { return std::make_unique<Churn>(seed, behaviour, write); }});
  }
}

}  // namespace weir::bench
