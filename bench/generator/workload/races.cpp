#include <fmt/format.h>

#include "bench/generator/workload/churn.h"
#include "bench/generator/workload/scenarios.h"

// Time is divided into rounds. In each round one subscriber moves its only filter from its last target to this round's,
// while every site publishes events at both. The change is due early in the round, so that those events are still being
// sent when it is acknowledged, even across the slowest link.

namespace weir::bench {
namespace {

constexpr int kRacers = 24, kNames = 4'096;
constexpr Micros kRound = 50 * kMillisecond, kChangeAfter = 15 * kMillisecond, kEventEvery = 250;

/// A racer goes round three moves: a modify to a new symbol, a modify of the price alone, and a new subscription.
enum Move { kNewSymbol, kNewPrice, kResubscribe, kMoves };
Move move_of(std::int64_t turn) { return Move(turn % kMoves); }

struct Targets {
  Targets() {
    for (int i = 0; i < kNames; ++i) names.push_back(fmt::format("RACE{:04}", i));
  }
  const std::string& symbol(int racer, std::int64_t turn) const {
    return names[((turn - (move_of(turn) == kNewPrice)) * kRacers + racer) % kNames];
  }
  /// Far apart, so that no summary's slack reaches from one to the next.
  static double price(std::int64_t turn) { return move_of(turn) == kNewPrice ? 9e6 : 1e6; }
  std::string selector(int racer, std::int64_t turn) const {
    return fmt::format("symbol IN ('{}') AND price BETWEEN {:.2f} AND {:.2f} AND volume > 0", symbol(racer, turn),
                       price(turn) - 1, price(turn) + 1);
  }
  std::vector<std::string> names;
};

/// The changes of one of the subscribers that race against the events.
class Racer : public ChangeSource {
 public:
  Racer(std::shared_ptr<const Targets> targets, int racer) : targets_(std::move(targets)), racer_(racer) {}

  Micros due() const override {
    return turn_ == 0 ? kStanding : ((turn_ - 1) * kRacers + racer_) * kRound + kChangeAfter;
  }

  void take(PlannedChange& change) override {
    using Op = PlannedChange::Op;
    if (subscribed_ && move_of(turn_) == kResubscribe) {
      change = {Op::unsubscribe, id_++};
      subscribed_ = false;
      return;
    }
    change = {subscribed_ ? Op::modify : Op::subscribe, id_, targets_->selector(racer_, turn_++)};
    subscribed_ = true;
  }

 private:
  std::shared_ptr<const Targets> targets_;
  int racer_;
  std::int64_t turn_ = 0, id_ = 0;
  bool subscribed_ = false;
};

/// One site's events, which alternate between the old and the new filter of the current round's subscriber.
class TargetedEvents : public CopyableEventSource<TargetedEvents> {
 public:
  explicit TargetedEvents(std::shared_ptr<const Targets> targets) : targets_(std::move(targets)) {}

  Micros due() const override { return sent_ * kEventEvery; }

  std::uint32_t take(std::span<Datum> row) override {
    const std::int64_t round = due() / kRound, turn = round / kRacers + sent_++ % 2;
    row[Market::kSymbol] = Datum::of_text(targets_->symbol(round % kRacers, turn));
    row[Market::kPrice] = Datum::of_real(Targets::price(turn));
    row[Market::kVolume] = Datum::of_integer(1);
    row[Market::kVenue] = Datum{};
    return 0;
  }

 private:
  std::shared_ptr<const Targets> targets_;
  std::int64_t sent_ = 0;
};

}  // namespace

void add_races(Workload& workload, const Recipe&) {
  const auto targets = std::make_shared<const Targets>();
  const int first_firm = workload.subscribers.back().firm + 1;
  for (int site = 0; site < kSites; ++site)
    workload.publishers.push_back({site, [=] { return std::make_unique<TargetedEvents>(targets); }});
  for (int racer = 0; racer < kRacers; ++racer)
    workload.subscribers.push_back({.site = racer % kSites,
                                    .firm = first_firm + racer,
                                    .changes = [=] { return std::make_unique<Racer>(targets, racer); },
                                    .always_checked = true});
}

}  // namespace weir::bench
