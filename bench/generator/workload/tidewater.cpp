#include "bench/generator/workload/tidewater.h"

#include <map>
#include <numeric>

#include "bench/generator/workload/churn.h"

namespace weir::bench {
namespace {

/// One site's trades in every sixteenth symbol.
class Feed : public CopyableEventSource<Feed> {
 public:
  Feed(const Recipe& recipe, std::shared_ptr<const Market> market, int site, int feed)
      : Feed(recipe, market, site, feed, shares(*market, feed)) {}

  Micros due() const override { return arrivals_.due(); }

  std::uint32_t take(std::span<Datum> row) override {
    market_->trade(random_, feed_ + kFeedsPerSite * (*symbols_)(random_), site_, due(), row);
    arrivals_.advance();
    return kTradePayloadBytes;
  }

 private:
  Feed(const Recipe& recipe, std::shared_ptr<const Market> market, int site, int feed,
       const std::vector<double>& shares)
      : market_(std::move(market)),
        site_(site),
        feed_(feed),
        symbols_(std::make_shared<const Weighted>(shares)),
        random_(recipe.seed, 'e', site, feed),
        arrivals_(Random(recipe.seed, 't', site, feed),
                  recipe.event_rate() * kSiteShares[site] * std::reduce(shares.begin(), shares.end()), recipe.bursts) {}

  static std::vector<double> shares(const Market& market, int feed) {
    std::vector<double> shares;
    for (int s = feed; s < Market::kSymbols; s += kFeedsPerSite) shares.push_back(market.share_of_trades(s));
    return shares;
  }

  std::shared_ptr<const Market> market_;
  int site_, feed_;
  std::shared_ptr<const Weighted> symbols_;
  Random random_;
  Arrivals arrivals_;
};

std::string every_nth_symbol(const Market& market, int first, int step) {
  std::string selector;
  for (int s = first; s < Market::kSymbols; s += step)
    selector.append(s == first ? "symbol IN ('" : "','").append(market.name(s));
  return selector + "')";
}

}  // namespace

Workload tidewater(const Recipe& recipe, std::shared_ptr<const Market> market) {
  Workload workload{.columns = {"symbol", "price", "volume", "venue"}};
  for (int site = 0; site < kSites; ++site)
    for (int feed = 0; feed < kFeedsPerSite; ++feed)
      workload.publishers.push_back({site, [=] { return std::make_unique<Feed>(recipe, market, site, feed); },
                                     [=] { return every_nth_symbol(*market, feed, kFeedsPerSite); }});

  const int subscribers = recipe.subscriber_count(), recorders = std::min(recipe.recorders, subscribers);
  std::map<int, std::string> recorded;
  for (int r = 0; r < recorders; ++r)
    recorded[static_cast<int>((r + 1L) * subscribers / recorders - 1)] =
        every_nth_symbol(*market, r, recorders) + " AND price BETWEEN 0.00 AND 100000.00 AND volume > 0";

  const auto write = [market](Random identity, Micros when, std::string& selector) {
    market->write_selector(market->draw_watch(identity), when, selector);
  };
  workload.subscribers = churning_subscribers(recipe, write, [&](int s) { return recorded[s]; });
  return workload;
}

}  // namespace weir::bench
