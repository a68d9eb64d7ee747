// Loads whose subscribers are programs that watch other programs: ledgers, networks, databases, metrics and devices.

#include "bench/traces/load.h"

namespace weir::bench::traces {
namespace {

namespace ledger {

constexpr int kContracts = 300'000, kWallets = 30'000'000, kSignatures = 400;

std::string contract(int rank) { return hex(kWallets + rank, 40); }
int watched_wallet(Random& dice) {
  return dice.chance(0.02) ? 200 + skewed(dice, kWallets, 1, 200) : dice.below(kWallets);
}

int event(EventDraw draw, Text& out) {
  Random& dice = draw.dice;
  out("\t0x{}\t0x{}\t0x{}\t0x{}\t{:.2f}\t{}", contract(skewed(dice, kContracts, 1.2)),
      hex(skewed(dice, kSignatures, 2), 64), hex(skewed(dice, kWallets, 1, 3), 40),
      hex(skewed(dice, kWallets, 1, 3), 40), 200 * std::exp(2.5 * dice.normal()),
      21'000'000 + period(draw.seconds, 0.25));
  return long_tailed(dice, 64, 0.8, 8'000);
}

void filter(FilterDraw draw, Text& out) {
  Random& who = draw.who;
  const std::string transfer = hex(0, 64);
  const double form = who.uniform();
  if (form < 0.55) {
    out("address IN (");
    out.join(draw.mood.between(1, 5), ",", [&] { out("'0x{}'", contract(skewed(who, 50, 1))); });
    out(") AND topic0 = '0x{0}' AND (topic1 = '0x{1}' OR topic2 = '0x{1}')", transfer, hex(watched_wallet(who), 40));
  } else if (form < 0.7) {
    out("topic0 = '0x{}' AND topic2 IN (", transfer);
    out.join(long_tailed(who, 5, 1.4, 2'000), ",", [&] { out("'0x{}'", hex(watched_wallet(who), 40)); });
    out(",'0x{}')", hex(watched_wallet(draw.mood), 40));
  } else if (form < 0.95) {
    out("address = '0x{}' AND topic0 IN (", contract(100 + skewed(who, kContracts, 0.8, 100)));
    out.join(draw.mood.between(1, 3), ",", [&] { out("'0x{}'", hex(skewed(who, kSignatures, 1.5), 64)); });
    out(")");
  } else {
    out("address = '0x{}' AND topic0 = '0x{}' AND dollars >= {} AND topic1 NOT IN ('0x{}','0x{}')",
        contract(skewed(who, 50, 1)), transfer, 50'000 * (1 + skewed(draw.mood, 200, 1)), hex(0, 40), hex(1, 40));
  }
}

}  // namespace ledger

namespace flows {

constexpr int kNetworks = 200'000;  // Each has 256 addresses.
constexpr int kPorts[] = {443, 80, 53, 22, 123, 25, 3389, 445, 8080, 1900, 11211, 3306, 5432, 23, 161, 389};

std::int64_t network(int rank) {
  return 0x2000'0000 + (static_cast<std::int64_t>(scramble(rank / 16) >> 46) << 12) + rank % 16 * 256;
}
int port(Random& dice) { return kPorts[skewed(dice, std::size(kPorts), 1.3)]; }

/// A third of the records are of an attack on one address, which moves every two seconds.
int event(EventDraw draw, Text& out) {
  Random& dice = draw.dice;
  const bool is_attack = dice.chance(0.3);
  Random attack = facts(period(draw.seconds, 2), 2);
  Random& target = is_attack ? attack : dice;
  const std::int64_t to = network(skewed(target, kNetworks, 1, 300)) + skewed(target, 256, 1, 4);
  const int packets = long_tailed(dice, 4, 1.6, 1'000'000);
  const bool is_udp = is_attack || dice.chance(0.2);
  out("\t{}\t{}\t{}\t{}\t{}\t", dice() >> 32, to, is_attack ? port(attack) : dice.between(1024, 65535),
      is_attack ? dice.between(1024, 65535) : port(dice), is_udp ? 17 : 6);
  if (!is_udp) out("{}", one_of(dice, {"24", "16", "27", "2", "18", "4", "20"}));
  out("\t{}\t{}\t{}\t{}", packets, packets * dice.between(40, 1500), skewed(dice, 70'000, 1), skewed(dice, 200, 1.2));
  return 16;
}

void filter(FilterDraw draw, Text& out) {
  Random& who = draw.who;
  constexpr int kSizes[] = {256, 1, 16, 64, 1024, 4096};
  const auto write_prefix = [&] {
    const int size = kSizes[skewed(who, std::size(kSizes), 0.9)];
    const std::int64_t first = (network(skewed(who, kNetworks, 0.7, 300)) + who.below(256)) / size * size;
    out("dst BETWEEN {} AND {}", first, first + size - 1);
  };
  out("(");
  out.join(long_tailed(who, 1.5, 0.9, 60), " OR ", write_prefix);
  out(") AND ");
  switch (who.below(5)) {
    case 0:
      return out("proto = 6 AND flags % 4 >= 2 AND flags % 32 < 16 AND packets > {}", draw.mood.between(1, 30));
    case 1:
      return out("proto = 17 AND sport IN (53,123,1900,11211,389) AND bytes / packets > {}",
                 draw.mood.between(400, 1400));
    case 2:
      return out("dport IN (22,3389,445,23) AND NOT (src BETWEEN {0} AND {0} + 65535) AND country NOT IN ({1},{2})",
                 who() >> 48 << 16, who.below(4), draw.mood.below(30));
    case 3:
      return out("bytes * 8 > {} AND dport NOT IN (80,443)", 10'000 * draw.mood.between(5, 200));
    default:
      out("asn IN (");
      out.join(who.between(5, 30), ",", [&] { out("{}", 20 + skewed(draw.mood, 70'000, 1, 20)); });
      out(")");
  }
}

}  // namespace flows

namespace rows {

constexpr int kProjects = 40'000, kUsers = 50;
constexpr const char* kTables[] = {"messages",  "orders",   "tasks",    "profiles",
                                   "documents", "invoices", "comments", "stock"};
constexpr const char* kStates[] = {"open", "paid", "shipped", "done", "failed", "cancelled"};

int project(Random& dice) { return skewed(dice, kProjects, 1, 6); }
int users_of(int project) { return kUsers + 200'000 / (project + 20); }

/// A fifth of the time, a publisher is in a bulk update of one project's table.
int event(EventDraw draw, Text& out) {
  Random& dice = draw.dice;
  Random bulk = facts(draw.publisher, period(draw.seconds, 0.05));
  Random& source = bulk.chance(0.2) ? bulk : dice;
  const int id = project(source);
  const char* table = one_of(source, kTables);
  const std::uint64_t first_user = std::uint64_t{1'000'000} * id;
  const char* state = one_of(dice, kStates);
  out("\t{}\tpublic\t{}\t{}\t{}\t{}\t{}\t{}\t{}\t{:.2f}\t{}\t{}", hex(id, 20), table,
      one_of(dice, {"UPDATE", "INSERT", "DELETE"}, 1.5), dice.below(20 * users_of(id)),
      uuid(first_user + dice.below(users_of(id))), dice.chance(0.4) ? uuid(first_user + dice.below(users_of(id))) : "",
      state, dice.chance(0.7) ? state : one_of(dice, kStates), 40 * std::exp(dice.normal()),
      dice.chance(0.05) ? "2027-01-10T10:00:00Z" : "", dice.below(5));
  return dice.chance(0.0005) ? dice.between(20'000, 200'000) : long_tailed(dice, 60, 0.9, 8'000);
}

void filter(FilterDraw draw, Text& out) {
  Random& who = draw.who;
  const int id = project(who);
  const std::string me = uuid(std::uint64_t{1'000'000} * id + who.below(users_of(id)));
  out("project = '{}' AND schema = 'public' AND ", hex(id, 20));
  const double form = who.uniform();
  if (form < 0.5) {
    out("relation = '{0}' AND (owner = '{1}' OR assignee = '{1}') AND deleted_at IS NULL", one_of(who, kTables), me);
  } else if (form < 0.85) {
    out("relation = '{}' AND op <> 'INSERT' AND id IN (", one_of(who, kTables));
    out.join(long_tailed(who, 10, 0.8, 100), ",", [&] { out("{}", draw.mood.below(20 * users_of(id))); });
    out(")");
  } else if (form < 0.995) {
    out("relation = '{}' AND op = 'UPDATE' AND status <> old_status AND status = '{}' AND (total > {} OR priority = 4)",
        one_of(who, kTables), one_of(who, kStates), 10 * draw.mood.between(5, 50));
  } else {
    out("relation NOT IN ('{}','migrations')", one_of(who, kTables));
  }
}

}  // namespace rows

namespace metrics {

constexpr int kMetrics = 3'000, kServices = 6'000, kClusters = 60;

std::string metric(int rank) {
  constexpr const char* kUnits[] = {"seconds_bucket", "bytes", "total", "errors_total"};
  return fmt::format("{}_{}_{}", word(50 + rank / 40), word(200 + rank), kUnits[rank % 4]);
}

int event(EventDraw draw, Text& out) {
  Random& dice = draw.dice;
  const int service = skewed(dice, kServices, 1, 10), cluster = skewed(dice, kClusters, 1, 3);
  out("\t{}\t{}-{}\t{}\t{}-{}-{}\t{}", metric(skewed(dice, kMetrics, 1, 1.5)), cluster % 4 == 3 ? "staging" : "prod",
      word(60 + cluster), word(3'000 + service / 10), word(10'000 + service), hex(service, 9), hex(dice.below(40), 5),
      one_of(dice, {"app", "proxy", "POD", "init"}));
  if (dice.chance(0.5))
    out("\t{}\t{}\t/api/v{}/{}", one_of(dice, {"200", "204", "404", "302", "500", "503", "429"}, 1.5),
        one_of(dice, {"GET", "POST", "PUT"}), dice.between(1, 2), word(skewed(dice, 300, 1)));
  else
    out("\t\t\t");
  out("\t{:.3f}\t{}", 100 * std::exp(dice.normal()), 250 * dice.between(1, 8));
  return 16;
}

void filter(FilterDraw draw, Text& out) {
  Random& who = draw.who;
  const int service = skewed(who, kServices, 1, 30), rank = skewed(who, kMetrics, 1, 1.5);
  const double form = who.uniform();
  if (form < 0.85)
    out("metric = '{}'", metric(rank));
  else
    out("metric LIKE '{}\\_%\\_errors\\_total' ESCAPE '\\'", word(50 + rank / 40));
  if (who.chance(0.5))
    out(" AND namespace = '{}'", word(3'000 + service / 10));
  else
    out(" AND pod LIKE '{}-%'", word(10'000 + service));
  if (who.chance(0.6)) out(" AND cluster LIKE 'prod-%'");
  if (who.chance(0.4)) out(" AND container NOT IN ('POD','init')");
  switch (who.below(4)) {
    case 0:
      return out(" AND (code LIKE '5__' OR code = '429') AND route NOT LIKE '%/{}'", word(draw.mood.below(50)));
    case 1:
      return out(" AND value / quota > {:.2f}", draw.mood.uniform(0.5, 0.95));
    case 2:
      return out(" AND value NOT BETWEEN {} AND {}", draw.mood.between(5, 20), draw.mood.between(300, 900));
    default:
      return out(" AND value > {}", 50 * draw.mood.between(2, 20));
  }
}

}  // namespace metrics

namespace homes {

constexpr int kHomes = 1'000'000, kFullSizeSubscribers = 30'000;
constexpr const char* kRooms[] = {"living", "kitchen", "hall", "bedroom", "garage", "garden", "bath", "office"};
constexpr const char* kReadings[] = {"power",   "temperature", "motion", "humidity",
                                     "battery", "contact",     "smoke",  "leak"};

std::string home(int id) { return fmt::format("{}/{}", word(50 + id % 12), hex(id, 12)); }

int event(EventDraw draw, Text& out) {
  Random& dice = draw.dice;
  const int id = skewed(dice, kHomes, 0.5, 1'000);
  Random device = facts(id, dice.below(20));
  out("\thomes/{}/{}/{}/{}\t{:.1f}\t{}.{}.{}\t{}", home(id), one_of(device, kRooms), hex(device(), 6),
      one_of(device, kReadings), dice.uniform(0, 100), device.between(1, 4), device.below(10), device.below(10),
      id % 64);
  return dice.chance(0.001) ? dice.between(10'000, 60'000) : 24;
}

void filter(FilterDraw draw, Text& out) {
  Random& who = draw.who;
  // One subscriber in 150 stores or analyses a part of the whole feed, and takes 25,000 events a second.
  if (draw.subscriber % (kFullSizeSubscribers / 200) == 0 && who.chance(0.3))
    return out("topic LIKE 'homes/%/{}' AND part = {}", one_of(who, kReadings), who.below(64));
  const std::string mine = home(skewed(who, kHomes, 0.5, 1'000));
  switch (who.below(4)) {
    case 0:
      return out("topic LIKE 'homes/{}/%'", mine);
    case 1:
      return out("topic LIKE 'homes/{}/{}/%'", mine, one_of(draw.mood, kRooms));
    case 2:
      return out("topic LIKE 'homes/{}/%/{}' AND value > {}", mine, one_of(who, kReadings), draw.mood.below(90));
    default:
      return out(
          "topic LIKE 'homes/{0}/%/smoke' OR topic LIKE 'homes/{0}/%/leak' OR "
          "(topic LIKE 'homes/{0}/%/battery' AND value < {1})",
          mine, draw.mood.between(5, 25));
  }
}

}  // namespace homes

namespace domains {

constexpr int kBrands = 600'000;
constexpr const char* kEndings[] = {"com", "net", "org", "de", "io", "xyz", "top", "app", "shop", "online"};
constexpr const char* kIssuers[] = {"R10", "R11", "WE1", "E5", "E6", "DV-G2", "OV-G1", "EV-G3"};

std::string brand(int rank) { return word(2'000 + rank); }

int event(EventDraw draw, Text& out) {
  Random& dice = draw.dice;
  std::string name = brand(skewed(dice, 3 * kBrands, 0.85, 60));
  if (dice.chance(0.1)) name[dice.below(name.size())] = static_cast<char>('a' + dice.below(26));
  out("\t");
  if (dice.chance(0.7)) out("{}.", dice.chance(0.3) ? hex(dice(), 16) : one_of(dice, {"www", "mail", "api", "cdn"}));
  if (dice.chance(0.2)) out("{}-", one_of(dice, {"login", "secure", "my", "pay", "help"}));
  out("{}{}.{}\t{}\t{}\t{}", name, dice.chance(0.3) ? word(skewed(dice, 2'000, 1)) : "", one_of(dice, kEndings),
      one_of(dice, kIssuers), one_of(dice, {"90", "365", "47", "7"}), long_tailed(dice, 300, 2, 10'000));
  return long_tailed(dice, 150, 0.6, 4'000);
}

void filter(FilterDraw draw, Text& out) {
  Random& who = draw.who;
  const std::string name = brand(skewed(who, kBrands, 0.85, 60));
  const double form = who.uniform();
  if (form < 0.4) {
    out("(host LIKE '%.{0}.{1}' OR host = '{0}.{1}') AND issuer NOT IN ('{2}','{3}')", name, one_of(who, kEndings),
        one_of(who, kIssuers), one_of(draw.mood, kIssuers));
  } else if (form < 0.8) {
    out("host LIKE '%{0}%' AND host NOT LIKE '%.{0}.com' AND host <> '{0}.com' AND age_days < {1}", name,
        draw.mood.between(7, 400));
  } else if (form < 0.9) {
    out("host LIKE '%login%{0}%' OR host LIKE '%secure%{0}%' OR host LIKE '%{0}%.{1}'", name,
        one_of(draw.mood, kEndings, 0));
  } else {
    // Every spelling with one wrong letter.
    std::size_t wrong = 0;
    out("(");
    out.join(static_cast<int>(name.size()), " OR ", [&] {
      std::string pattern = name;
      pattern[wrong++] = '_';
      out("host LIKE '%{}%'", pattern);
    });
    out(") AND host NOT LIKE '%{}%' AND age_days < {}", name, draw.mood.between(30, 400));
  }
}

}  // namespace domains

}  // namespace

std::vector<Load> machine_loads() {
  return {
      {"ledger",
       "A blockchain's logs, from six publishers: long hexadecimal keys, lists of wallets, and large transfers.",
       "address:string topic0:string topic1:string topic2:string dollars:float block:int",
       {.publishers = 6, .session_skew = 0.8, .modifies = 0.3},
       ledger::event,
       ledger::filter},
      {"flows",
       "Network flows: ORs of address ranges, ports and flags. An attack on one address is a third of the feed.",
       "src:int dst:int sport:int dport:int proto:int flags:int packets:int bytes:int asn:int country:int",
       {.publishers = 200, .publisher_skew = 0.8, .session_skew = 0.6, .in_storms = 0.2, .storm_filters = 10'000},
       flows::event,
       flows::filter},
      {"rows",
       "Live queries on databases' changes, which are never modified. Some rows have 200 kB, and some come in bulk.",
       "project:string schema:string relation:string op:string id:int owner:string assignee:string status:string "
       "old_status:string total:float deleted_at:string priority:int",
       {.publishers = 30, .publisher_skew = 1.2, .session_skew = 0.5, .firm_skew = 0.7, .modifies = 0},
       rows::event,
       rows::filter},
      {"metrics",
       "Alerts on labelled metrics. The largest session has 100,000 rules, and most changes are reloads of 15,000.",
       "metric:string cluster:string namespace:string pod:string container:string code:string method:string "
       "route:string value:float quota:int",
       {.publishers = 60, .publisher_skew = 0.5, .session_skew = 1, .in_storms = 0.6, .storm_filters = 15'000},
       metrics::event,
       metrics::filter},
      {"homes",
       "A million smart homes, with topics as patterns. 200 sessions take large parts of the feed, pictures too.",
       "topic:string value:float firmware:string part:int",
       {.publishers = 96, .modifies = 0.2, .in_storms = 0.3, .storm_filters = 5'000},
       homes::event,
       homes::filter},
      {"domains",
       "New certificates, searched for 600,000 brands: endings, words within a name, and misspellings.",
       "host:string issuer:string valid_days:int age_days:int",
       {.publishers = 9, .publisher_skew = 0.8, .session_skew = 0.8, .modifies = 0.6},
       domains::event,
       domains::filter},
  };
}

}  // namespace weir::bench::traces
