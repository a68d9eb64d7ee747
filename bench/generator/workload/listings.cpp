#include <fmt/format.h>

#include "bench/generator/workload/shape.h"

namespace weir::bench {
namespace {

constexpr int kDistricts = 10'000, kFirstMeasure = 2;
constexpr std::string_view kSellers[] = {"owner", "agent", "bank", "builder"};
const ColumnNames kColumns = {"district", "seller", "rent",  "deposit", "area",  "garden",
                              "age",      "energy", "noise", "commute", "light", "fees"};

struct Country {
  std::vector<std::string> districts = numbered(kDistricts, [](int number) { return fmt::format("D{}", number); });
  Weighted supply{zipf_shares(kDistricts, 1, 3)}, demand{zipf_shares(kDistricts, 0.5, 10)};
};

std::uint32_t listing(const Country& country, Random& random, std::span<Datum> row) {
  row[0] = Datum::of_text(country.districts[country.supply(random)]);
  row[1] = sometimes(random, 0.8, Datum::of_text(kSellers[random.below(std::size(kSellers))]));
  for (Datum& measure : row.subspan(kFirstMeasure))
    measure = sometimes(random, 0.5, Datum::of_real(random.uniform(0, 1000)));
  return 32;
}

void wish(const Country& country, Random identity, Micros when, std::string& out) {
  Random tuning(identity(), when);
  out += "district IN (";
  for (int left = identity.chance(0.8) ? 1 : identity.between(2, 6); left > 0; --left)
    out += fmt::format("'{}'{}", country.districts[country.demand(identity)], left > 1 ? ", " : ")");
  if (identity.chance(0.2)) {
    const std::string_view test = identity.chance(0.5) ? "=" : "<>";
    out += fmt::format(" AND seller {} '{}'", test, kSellers[identity.below(std::size(kSellers))]);
  }
  const int measures = kColumns.size() - kFirstMeasure, first = identity.below(measures), step = identity.between(1, 4);
  for (int test = identity.between(1, 3); test > 0; --test) {
    const std::string& name = kColumns[kFirstMeasure + (first + test * step) % measures];
    const double low = identity.uniform(0, 900), width = identity.uniform(10, 150) + tuning.uniform(0, 5);
    const int form = identity.below(4);
    out += form == 0   ? fmt::format(" AND {} < {:.1f}", name, width)
           : form == 1 ? fmt::format(" AND {} > {:.1f}", name, 1000 - width)
                       : fmt::format(" AND {} BETWEEN {:.1f} AND {:.1f}", name, low, low + width);
  }
}

}  // namespace

Shape listings() {
  const auto country = std::make_shared<const Country>();
  return {kColumns, [country](Random& random, Micros, std::span<Datum> row) { return listing(*country, random, row); },
          [country](Random identity, Micros when, std::string& out) { wish(*country, identity, when, out); }};
}

}  // namespace weir::bench
