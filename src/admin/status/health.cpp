#include "admin/status/health.h"

#include <fmt/format.h>

#include <map>

#include "admin/status/fields.h"
#include "admin/status/room_to_fail_over.h"
#include "admin/status/site_loss.h"

namespace weir::admin {
namespace {

namespace json = boost::json;

/// A broker's claim to hold a copy of a log.
struct Claim {
  const BrokerHealth* broker;
  const LogCopy* copy;
};

std::vector<std::string> sentences(const json::value& report, std::string_view key) {
  std::vector<std::string> all;
  for (const json::value& sentence : list(report, key))
    if (sentence.is_string()) all.emplace_back(sentence.get_string());
  return all;
}

struct Statement {
  std::string broker;  ///< It is empty if many brokers made the statement.
  std::string text;
};

/// What the brokers list under `key`, each after its broker's name. A sentence that many of them say is given once, so
/// that one fault in a large cluster does not make hundreds of lines.
std::vector<Statement> statements(const std::vector<BrokerHealth>& brokers, std::string_view key) {
  constexpr std::size_t kMaxListedSingly = 9, kNamesShown = 3;
  std::map<std::string, std::vector<std::string>> speakers;
  for (const BrokerHealth& broker : brokers)
    for (const std::string& sentence : sentences(broker.report, key)) speakers[sentence].push_back(broker.name);

  std::vector<Statement> all;
  for (const BrokerHealth& broker : brokers) {
    for (const std::string& sentence : sentences(broker.report, key)) {
      const std::vector<std::string>& names = speakers.at(sentence);
      if (names.size() <= kMaxListedSingly) {
        all.push_back({broker.name, broker.name + ": " + sentence});
      } else if (names.front() == broker.name) {
        all.push_back(
            {"", fmt::format("{} and {} more: {}", fmt::join(names.begin(), names.begin() + kNamesShown, ", "),
                             names.size() - kNamesShown, sentence)});
      }
    }
  }
  return all;
}

/// A log that has lost a holder acknowledges nothing until a third broker has taken its place.
void judge_room_to_fail_over(Health& health) {
  constexpr std::size_t kNeeded = 3;
  std::size_t serving = 0;
  std::vector<std::string> full;
  for (const BrokerHealth& broker : health.brokers) {
    if (broker.retired) continue;
    ++serving;
    if (number(field(broker.report, "gauges"), "disk_nearly_full")) full.push_back(broker.name);
  }
  if (serving < kNeeded) {
    health.warnings.push_back("there is no third broker to fail over to: while one is down, nothing is acknowledged");
  } else if (serving - full.size() < kNeeded) {
    const std::string text =
        fmt::format("no third broker has room to fail over to: the disk is nearly full on {}", fmt::join(full, ", "));
    health.problems.push_back({Problem::About::risk, "", text});
  }
  for (const std::string& text : losses_without_room(health.brokers, health.has_copies_in_two_sites))
    health.problems.push_back({Problem::About::risk, "", text});
}

std::string flaw_in(const Claim& claim, const Claim& other) {
  const LogCopy& copy = *claim.copy;
  const std::string who = fmt::format("its {} {}", copy.role, claim.broker->name);
  const std::string state = copy.state.empty() ? "" : " (" + copy.state + ")";
  if (copy.partner != other.broker->name) return fmt::format("{} does not name {} as partner", who, other.broker->name);
  if (!copy.complete) return who + " has an incomplete copy" + state;
  if (!copy.in_sync) return who + " is not in sync" + state;
  return {};
}

/// Says what is wrong with a log, or nothing if it has two complete copies in sync. Only the newest epoch counts, since
/// a pair that agrees on an older one is out of date.
std::string flaw_in(const std::vector<Claim>& claims) {
  std::uint64_t epoch = 0;
  for (const Claim& claim : claims) {
    if (claim.copy->holds_role()) epoch = std::max(epoch, claim.copy->epoch);
  }
  std::vector<Claim> primaries, backups;
  for (const Claim& claim : claims) {
    if (!claim.copy->holds_role() || claim.copy->epoch != epoch) continue;
    std::vector<Claim>& same_role = claim.copy->role == "primary" ? primaries : backups;
    same_role.push_back(claim);
  }
  if (primaries.size() != 1 || backups.size() != 1) {
    std::string flaw = fmt::format("{} primary and {} backup at epoch {}", primaries.size(), backups.size(), epoch);
    for (const auto& [broker, copy] : claims)
      flaw += fmt::format("; {} is {} {}", broker->name, copy->role, copy->state);
    return flaw;
  }
  if (primaries[0].broker == backups[0].broker) return "both copies are on " + primaries[0].broker->name;
  const std::string flaw = flaw_in(primaries[0], backups[0]);
  return flaw.empty() ? flaw_in(backups[0], primaries[0]) : flaw;
}

/// A broker cannot tell a dead peer from a broken link. If the peer has answered us, the link is at fault.
void add_broken_links(const BrokerHealth& broker, Health& health) {
  constexpr std::uint64_t kTimeToLinkMs = 5000;
  for (const json::value& entry : list(broker.report, "unreachable")) {
    const BrokerHealth* peer = health.find(text(entry, "peer"));
    if (!peer || !peer->up || number(peer->report, "uptime_ms") < kTimeToLinkMs) continue;
    const std::string via = text(entry, "via"), harm = text(entry, "harm");
    std::string sentence = fmt::format("{}: its link to {} is broken", broker.name, peer->name);
    if (!via.empty()) sentence += fmt::format(", and {} proxies between them", via);
    const auto about = flag(entry, "only_a_risk") ? Problem::About::risk : Problem::About::finding;
    if (harm.empty())
      health.warnings.push_back(sentence);
    else
      health.problems.push_back({about, broker.name, sentence + "; " + harm});
  }
}

}  // namespace

std::size_t BrokerHealth::count(std::string_view role) const {
  return std::ranges::count(copies, role, &LogCopy::role);
}

std::string_view BrokerHealth::state() const {
  return retired ? "retired" : !up ? "down" : !ready ? "not ready" : draining ? "draining" : "up";
}

void BrokerHealth::take_report(const Result<json::value>& reply) {
  up = reply && text(*reply, "broker") == name;
  if (!up) {
    trouble = reply ? fmt::format("{} answers as \"{}\"", client, text(*reply, "broker")) : reply.error().message;
    return;
  }
  report = *reply;
  ready = flag(report, "ready");
  for (const json::value& copy : list(report, "logs")) {
    copies.push_back({text(copy, "log"), text(copy, "role"), text(copy, "partner"), text(copy, "state"),
                      number(copy, "epoch"), flag(copy, "complete"), flag(copy, "in_sync"),
                      number(copy, "entries_kept"), text(copy, "learner"), number(copy, "head"), number(copy, "saved"),
                      flag(copy, "recoverable"), flag(copy, "fetching"), number(copy, "history_bytes")});
  }
}

const BrokerHealth* Health::find(std::string_view name) const {
  // A retired broker's name may have been given to a later one.
  const auto found = std::ranges::find(brokers.rbegin(), brokers.rend(), name, &BrokerHealth::name);
  return found == brokers.rend() ? nullptr : &*found;
}

Health Health::from_membership(const Result<json::value>& reply) {
  Health health;
  if (!reply || list(*reply, "members").empty() || number(*reply, "logs") == 0) {
    const std::string why = reply ? "it names no brokers or no logs" : reply.error().message;
    health.problems.push_back({Problem::About::membership, "", "no membership: " + why});
    return health;
  }
  health.logs = number(*reply, "logs");
  health.log_names = sentences(*reply, "log_names");
  health.membership_revision = number(*reply, "revision");
  health.has_copies_in_two_sites = text(*reply, "copies") == "two-sites";
  if (flag(*reply, "names_lost"))
    health.warnings.emplace_back(
        "names_lost: sessions or publishers have been lost along with their names, so an unknown session is told "
        "data_lost unless it is opened with create or deleted first, and an unknown sequenced publisher unless it "
        "gives --resume-after; once their programs have been back, run weir session clear-names-lost");
  for (const json::value& member : list(*reply, "members")) {
    health.brokers.push_back({text(member, "name"), text(member, "client"), text(member, "http"),
                              number(member, "site"), flag(member, "draining"), flag(member, "retired"),
                              flag(member, "stopped"), flag(member, "asks_for_two_sites")});
    if (std::string name = text(member, "site_name"); !name.empty()) health.brokers.back().site_name = std::move(name);
  }
  for (const json::value& machine : list(*reply, "former_machines"))
    health.former_machines.push_back({text(machine, "name"), text(machine, "peer")});
  return health;
}

void Health::judge() {
  std::map<std::string_view, std::vector<Claim>> claims;
  for (const BrokerHealth& broker : brokers) {
    if (broker.retired) continue;
    if (!broker.ready) {
      const std::string why = broker.up ? " is not ready" : " is down: " + broker.trouble;
      problems.push_back({Problem::About::broker, broker.name, broker.name + why});
    }
    add_broken_links(broker, *this);
    for (const LogCopy& copy : broker.copies) claims[copy.log].push_back({&broker, &copy});
  }
  for (const auto& [broker, text] : statements(brokers, "problems"))
    problems.push_back({Problem::About::finding, broker, text});
  for (const auto& [broker, text] : statements(brokers, "risks"))
    problems.push_back({Problem::About::risk, broker, text});
  for (const auto& [broker, text] : statements(brokers, "warnings")) warnings.push_back(text);
  judge_room_to_fail_over(*this);
  judge_sites(*this);
  judge_copies(*this);
  judge_room_for_a_lost_site(*this);
  if (has_outdated_membership())
    problems.push_back({Problem::About::membership, "", "the membership changed during this check"});
  for (const auto& [log, its_claims] : claims) {
    const std::string flaw = flaw_in(its_claims);
    logs_in_sync += flaw.empty();
    if (!flaw.empty()) problems.push_back({Problem::About::log, std::string(log), fmt::format("{}: {}", log, flaw)});
  }
  for (const std::string& log : log_names)
    if (!claims.contains(log))
      problems.push_back({Problem::About::log, log, log + ": no broker that answered has a copy"});
  if (claims.size() != logs) {
    const std::string text = fmt::format("the brokers that answered hold {} logs, not {}", claims.size(), logs);
    problems.push_back({Problem::About::log, "", text});
  }
}

std::string Health::move_toward(std::string_view name) const {
  for (const BrokerHealth& broker : brokers) {
    if (!broker.up || broker.retired || broker.name == name) continue;
    if (number(broker.report, "membership_revision") < membership_revision)
      return fmt::format("{} has not heard of the latest change to the membership", broker.name);
    for (const LogCopy& copy : broker.copies)
      if (copy.learner == name) return fmt::format("{} is moving {} to {}", broker.name, copy.log, name);
  }
  return {};
}

bool Health::can_spare(std::string_view name) const {
  const BrokerHealth* broker = find(name);
  return broker && std::ranges::none_of(broker->copies, &LogCopy::holds_role) && !problem_apart_from(name) &&
         move_toward(name).empty() && !is_needed_as_witness(name);
}

bool Health::is_needed_as_witness(std::string_view name) const {
  const BrokerHealth* witness = find(name);
  return witness && witness->up && std::ranges::any_of(brokers, [name](const BrokerHealth& broker) {
           return !broker.retired && std::ranges::count(sentences(broker.report, "draining_witnesses"), name) > 0;
         });
}

bool Health::is_relaying(std::string_view name) const {
  const BrokerHealth* relay = find(name);
  return relay && std::ranges::any_of(list(relay->report, "links"), [name](const json::value& link) {
           return text(link, "role") == "relay" && text(link, "peer") != name;
         });
}

const Problem* Health::problem_apart_from(std::string_view broker) const {
  const BrokerHealth* leaving = find(broker);
  for (const Problem& problem : problems) {
    // Another broker's absence is no reason to keep one that is down too, nor if it is leaving as well. Any log that is
    // short of a copy has a problem of its own.
    const BrokerHealth* other = problem.about == Problem::About::broker ? find(problem.subject) : nullptr;
    if (other && !other->up && (other->draining || (leaving && !leaving->up))) continue;
    const bool is_about_a_broker = problem.about == Problem::About::broker || problem.about == Problem::About::finding;
    if (problem.about != Problem::About::risk && !(is_about_a_broker && problem.subject == broker)) return &problem;
  }
  return nullptr;
}

bool Health::has_outdated_membership() const {
  return std::ranges::any_of(brokers, [this](const BrokerHealth& broker) {
    return number(broker.report, "membership_revision") > membership_revision;
  });
}

json::value Health::to_json() const {
  json::array problem_list, broker_list;
  for (const Problem& problem : problems) problem_list.emplace_back(problem.text);
  for (const BrokerHealth& broker : brokers) {
    broker_list.push_back({{"name", broker.name},
                           {"site", broker.site},
                           {"site_name", broker.site_name},
                           {"client", broker.client},
                           {"http", broker.http},
                           {"draining", broker.draining},
                           {"retired", broker.retired},
                           {"up", broker.up},
                           {"ready", broker.ready},
                           {"report", broker.report}});
  }
  return {{"healthy", healthy()},
          {"logs", logs},
          {"logs_in_sync", logs_in_sync},
          {"copies", has_copies_in_two_sites ? "two-sites" : "one-site"},
          {"problems", std::move(problem_list)},
          {"warnings", json::array(warnings.begin(), warnings.end())},
          {"brokers", std::move(broker_list)}};
}

}  // namespace weir::admin
