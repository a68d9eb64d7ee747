#include <fmt/format.h>

#include "bench/generator/workload/shape.h"

namespace weir::bench {
namespace {

constexpr int kAccounts = 5'000'000, kCards = 1'000'000, kMerchants = 30'000;
constexpr std::string_view kCurrencies[] = {"EUR", "USD", "GBP"};

/// Account numbers are scattered, so that merging them into ranges does not help.
std::int64_t account(int rank) { return 100'000'000'000 + scramble(rank) % 900'000'000'000; }

struct Bank {
  std::vector<std::string> cards = numbered(kCards, [](int card) { return fmt::format("{:016x}", scramble(card)); });
  Weighted merchants{zipf_shares(kMerchants, 0.7, 20)}, currencies{80.0, 15.0, 5.0};
};

std::uint32_t transfer(const Bank& bank, Random& random, std::span<Datum> row) {
  row[0] = Datum::of_text(kCurrencies[bank.currencies(random)]);
  row[1] = Datum::of_integer(account(random.below(kAccounts)));
  row[2] = Datum::of_integer(account(random.below(kAccounts)));
  row[3] = sometimes(random, 0.6, Datum::of_text(bank.cards[random.below(kCards)]));
  row[4] = sometimes(random, 0.6, Datum::of_integer(bank.merchants(random)));
  row[5] = Datum::of_real(random.log_uniform(1, 10'000));
  return 48;
}

std::string rule(const Bank& bank, Random identity, Micros when) {
  Random tuning(identity(), when);
  const int kind = identity.below(100);
  const double usual = identity.log_uniform(10, 10'000), limit = usual * tuning.uniform(0.9, 1.1);
  const std::int64_t own = account(identity.below(kAccounts)), latest = account(tuning.below(kAccounts));
  if (kind < 30) return fmt::format("(payer = {0} OR payee = {0}) AND amount > {1:.2f}", own, limit);
  if (kind < 50) return fmt::format("currency = 'EUR' AND payer IN ({}, {})", own, latest);
  if (kind < 75) return fmt::format("card = '{}' AND amount >= {:.2f}", bank.cards[identity.below(kCards)], limit);
  return fmt::format("currency IN ('EUR', 'USD') AND merchant = {} AND amount > {:.2f}", bank.merchants(identity),
                     limit);
}

}  // namespace

Shape payments() {
  const auto bank = std::make_shared<const Bank>();
  return {{"currency", "payer", "payee", "card", "merchant", "amount"},
          [bank](Random& random, Micros, std::span<Datum> row) { return transfer(*bank, random, row); },
          [bank](Random identity, Micros when, std::string& out) { out += rule(*bank, identity, when); }};
}

}  // namespace weir::bench
