// Loads whose subscribers are businesses: pharmacies' claims, software's builds, and used cars.

#include "bench/traces/load.h"

namespace weir::bench::traces {
namespace {

namespace claims {

constexpr int kDrugs = 20'000, kPlans = 30'000, kMembers = 20'000'000, kPrescribers = 900'000, kDiagnoses = 1'500;

std::string maker_and_drug(int drug) { return fmt::format("{:05}-{:04}", scramble(drug % 400) % 100'000, drug / 400); }
std::string diagnosis(int rank) { return fmt::format("{}{:02}", static_cast<char>('A' + rank % 23), rank / 23); }

int event(EventDraw draw, Text& out) {
  Random& dice = draw.dice;
  const int days = 30 * (1 + skewed(dice, 3, 2));
  const double billed = 40 * std::exp(1.5 * dice.normal());
  out("\tP{:06}\tM{}\t{}\t{}-{:02}\t{}.{}\t{}\t{}\t{:.2f}\t{:.2f}\t{}\t", skewed(dice, kPlans, 1, 3),
      hex(dice.below(kMembers), 11), 1'000'000'000 + 37 * skewed(dice, kPrescribers, 0.6, 100),
      maker_and_drug(skewed(dice, kDrugs, 1, 10)), dice.below(4), diagnosis(skewed(dice, kDiagnoses, 1, 3)),
      dice.below(10), days * long_tailed(dice, 1.3, 0.7, 20), days, billed, billed * dice.uniform(0.3, 1),
      dice.between(1, 95));
  if (dice.chance(0.15)) out("{}", one_of(dice, {"70", "75", "76", "79", "88", "MR"}));
  return long_tailed(dice, 120, 0.4, 2'000);
}

void filter(FilterDraw draw, Text& out) {
  Random& who = draw.who;
  const double form = who.uniform();
  if (form < 0.3) {
    out("member IN (");
    out.join(long_tailed(who, 15, 1, 3'000), ",", [&] { out("'M{}'", hex(who.below(kMembers), 11)); });
    out(",'M{}') AND (rejected IS NOT NULL OR billed - paid > {})", hex(draw.mood.below(kMembers), 11),
        10 * who.between(1, 20));
  } else if (form < 0.75) {
    out("plan = 'P{:06}' AND (", skewed(who, kPlans, 1, 3));
    out.join(long_tailed(who, 3, 0.8, 40), " OR ",
             [&] { out("drug LIKE '{}-%'", maker_and_drug(skewed(who, kDrugs, 1, 10))); });
    out(") AND NOT (");
    out.join(who.between(1, 4), " OR ", [&] { out("diagnosis LIKE '{}%'", diagnosis(skewed(who, kDiagnoses, 1, 3))); });
    out(") AND (1.0 * quantity / days > {:.1f} OR age NOT BETWEEN 18 AND 65)", draw.mood.uniform(1, 5));
  } else if (form < 0.9) {
    out("prescriber = {} AND rejected IN ('75','{}')", 1'000'000'000 + 37 * skewed(who, kPrescribers, 0.6, 100),
        one_of(draw.mood, {"70", "76", "79"}));
  } else {
    const int age = who.between(1, 80);
    out("diagnosis LIKE '{}._' AND drug LIKE '{}%' AND age BETWEEN {} AND {} AND paid < 0.{} * billed",
        diagnosis(skewed(who, kDiagnoses, 1, 3)), maker_and_drug(skewed(who, kDrugs, 1, 10)).substr(0, 5), age,
        age + 15, draw.mood.between(35, 60));
  }
}

}  // namespace claims

namespace builds {

constexpr int kRepositories = 2'000'000, kInAnOwner = 40;
constexpr const char* kKinds[] = {"check", "job", "push", "comment", "review", "pull", "release", "deploy"};

int repository(Random& dice) { return dice.chance(0.02) ? dice.below(5) : skewed(dice, kRepositories, 1, 400); }
std::string owner(int repository) { return word(2'000 + repository / kInAnOwner); }
std::string folder(Random& dice) { return fmt::format("{}/{}", word(dice.below(10)), word(60 + dice.below(400))); }

int event(EventDraw draw, Text& out) {
  Random& dice = draw.dice;
  const int id = repository(dice);
  out("\t{}/{}\t{}\trefs/{}{}\t{}{}\t{}\t", owner(id), word(id), one_of(dice, kKinds),
      one_of(dice, {"heads/feature/", "heads/main", "heads/release/", "tags/v"}),
      dice.chance(0.5) ? "" : hex(dice(), 4), word(500 + dice.below(5'000)), dice.chance(0.3) ? "[bot]" : "",
      one_of(dice, {"success", "", "failure", "cancelled", "skipped"}));
  out.join(long_tailed(dice, 2, 1.2, 600), "", [&] {
    out(":{}/{}.{}", folder(dice), word(dice.below(3'000)), one_of(dice, {"ts", "py", "go", "md", "sql"}));
  });
  out(":\t{}\t{}", long_tailed(dice, 20, 1.8, 100'000), long_tailed(dice, 90, 1.2, 20'000));
  return long_tailed(dice, 50, 1.2, 60'000);
}

void filter(FilterDraw draw, Text& out) {
  Random& who = draw.who;
  const int id = repository(who);
  const double form = who.uniform();
  if (id < 5 || form < 0.4) {
    out("repo = '{}/{}' AND kind IN ('push','pull') AND (", owner(id), word(id));
    out.join(long_tailed(who, 2, 0.8, 30), " OR ", [&] { out("paths LIKE '%:{}/%'", folder(who)); });
    out(" OR paths LIKE '%:{}/%.sql:%') AND actor NOT LIKE '%[bot]'", folder(draw.mood));
  } else if (form < 0.7) {
    out("repo = '{}/{}' AND (ref = 'refs/heads/main' OR ref LIKE 'refs/heads/release/%') AND "
        "(result NOT IN ('success','skipped') OR seconds > {})",
        owner(id), word(id), 60 * draw.mood.between(2, 30));
  } else {
    out("repo LIKE '{}/%' AND repo NOT IN ('{}/{}') AND kind = '{}' AND (ref LIKE 'refs/tags/v%' OR lines > {})",
        owner(id), owner(id), word(id), one_of(who, kKinds, 0), 100 * draw.mood.between(1, 20));
  }
}

}  // namespace builds

namespace cars {

constexpr int kModels = 1'200, kTowns = 400;
constexpr const char* kExtras[] = {"sensors", "heated-seats", "camera", "towbar",
                                   "sunroof", "leather",      "awd",    "seven-seats"};

std::pair<double, double> place(Random& dice) {
  Random town = facts(skewed(dice, kTowns, 1, 4), 3);
  return {town.uniform(200, 3'000) + 20 * dice.normal(), town.uniform(200, 2'000) + 20 * dice.normal()};
}
double new_price(int model) { return facts(model, 4).log_uniform(15'000, 90'000); }

int event(EventDraw draw, Text& out) {
  Random& dice = draw.dice;
  const int model = skewed(dice, kModels, 1, 20), age = dice.below(18);
  const double value = new_price(model) * std::pow(0.88, age);
  const auto [east, north] = place(dice);
  out("\t{}\t{}\t{}\t{:.0f}\t{:.0f}\t{:.0f}\t{:.1f}\t{:.1f}\t{}\t{}\t,", word(60 + model % 45), word(300 + model),
      2027 - age, (age + 0.3) * dice.uniform(5'000, 25'000), value * std::exp(0.15 * dice.normal()), value, east, north,
      one_of(dice, {"petrol", "diesel", "hybrid", "electric"}), one_of(dice, {"clean", "rebuilt", "salvage"}, 3));
  for (const char* extra : kExtras)
    if (dice.chance(0.3)) out("{},", extra);
  return long_tailed(dice, 80, 0.8, 5'000);
}

void filter(FilterDraw draw, Text& out) {
  Random& who = draw.who;
  const auto [east, north] = place(who);
  const int first = skewed(who, kModels, 1, 20), year = who.between(2012, 2025), radius = 10 * (2 + skewed(who, 12, 1));
  int model = first;
  out("(");
  out.join(1 + skewed(who, 6, 1.5), " OR ", [&] {
    out("(make = '{}' AND model = '{}' AND year >= {})", word(60 + model % 45), word(300 + model), year + who.below(3));
    model = skewed(who, kModels, 1, 20);
  });
  out(") AND (east - {0:.0f}) * (east - {0:.0f}) + (north - {1:.0f}) * (north - {1:.0f}) <= {2} AND km < {3}", east,
      north, radius * radius, 10'000 * who.between(4, 20));
  if (who.chance(0.3))
    out(" AND price < {:.2f} * book", draw.mood.uniform(0.85, 1));
  else
    out(" AND price <= {:.0f}", new_price(first) * draw.mood.uniform(0.4, 0.9));
  if (who.chance(0.6)) out(" AND title NOT IN ('salvage','rebuilt')");
  if (who.chance(0.3)) out(" AND fuel <> 'diesel'");
  if (who.chance(0.4)) out(" AND extras LIKE '%,{},%'", one_of(who, kExtras));
}

}  // namespace cars

}  // namespace

std::vector<Load> business_loads() {
  return {
      {"claims",
       "Pharmacies' claims: lists of members, ORs of codes' beginnings, negated ORs, and doses worked out.",
       "plan:string member:string prescriber:int drug:string diagnosis:string quantity:int days:int billed:float "
       "paid:float age:int rejected:string",
       {.publishers = 16, .publisher_skew = 0.9, .session_skew = 0.7, .in_storms = 0.25, .storm_filters = 8'000},
       claims::event,
       claims::filter},
      {"builds",
       "A code host's events: patterns on branches and on up to 600 paths. Five repositories have 8,000 filters each.",
       "repo:string kind:string ref:string actor:string result:string paths:string lines:int seconds:int",
       {.session_skew = 0.6, .firm_skew = 0.7, .modifies = 0.5},
       builds::event,
       builds::filter},
      {"cars",
       "Saved searches for used cars: ORs of makes and models, a distance from home, and a price against the book's.",
       "make:string model:string year:int km:int price:int book:int east:float north:float fuel:string title:string "
       "extras:string",
       {.publishers = 36, .publisher_skew = 0.6, .session_skew = 0.3, .modifies = 0.7},
       cars::event,
       cars::filter},
  };
}

}  // namespace weir::bench::traces
