#include "admin/health.h"

#include <fmt/format.h>

#include <map>

#include "admin/fields.h"

namespace weir::admin {
namespace {

namespace json = boost::json;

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

std::string flaw_in(const Claim& claim, const Claim& other) {
  const LogCopy& copy = *claim.copy;
  const std::string who = fmt::format("its {} {}", copy.role, claim.broker->name);
  const std::string state = copy.state.empty() ? "" : " (" + copy.state + ")";
  if (copy.partner != other.broker->name) return fmt::format("{} does not name {} as partner", who, other.broker->name);
  if (!copy.complete) return who + " has an incomplete copy" + state;
  if (!copy.settled) return who + " has not settled" + state;
  return {};
}

/// Empty if the log is sound. Only its newest epoch counts: a pair that agrees on an older one is out of date.
std::string flaw_in(const std::vector<Claim>& claims) {
  std::uint64_t epoch = 0;
  for (const Claim& claim : claims) {
    if (claim.copy->holds_role()) epoch = std::max(epoch, claim.copy->epoch);
  }
  std::vector<Claim> primaries, backups;
  for (const Claim& claim : claims) {
    if (!claim.copy->holds_role() || claim.copy->epoch != epoch) continue;
    (claim.copy->role == "primary" ? primaries : backups).push_back(claim);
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

/// A broker cannot tell a dead peer from a broken link. It is the link if the peer has answered us.
void add_broken_links(const BrokerHealth& broker, Health& health) {
  constexpr std::uint64_t kTimeToLinkMs = 5000;
  for (const json::value& entry : list(broker.report, "unreachable")) {
    const BrokerHealth* peer = health.find(text(entry, "peer"));
    if (!peer || !peer->up || number(peer->report, "uptime_ms") < kTimeToLinkMs) continue;
    const std::string via = text(entry, "via"), harm = text(entry, "harm");
    std::string sentence = fmt::format("{}: its link to {} is broken", broker.name, peer->name);
    if (!via.empty()) sentence += fmt::format(", and {} forwards between them", via);
    if (harm.empty())
      health.warnings.push_back(sentence);
    else
      health.problems.push_back({Problem::About::finding, broker.name, sentence + "; " + harm});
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
                      number(copy, "epoch"), flag(copy, "complete"), flag(copy, "settled"),
                      number(copy, "entries_kept")});
  }
}

const BrokerHealth* Health::find(std::string_view name) const {
  // A retired broker's name may have been given to a later one.
  const auto found = std::ranges::find(brokers.rbegin(), brokers.rend(), name, &BrokerHealth::name);
  return found == brokers.rend() ? nullptr : &*found;
}

Health Health::from_roster(const Result<json::value>& reply) {
  Health health;
  if (!reply || list(*reply, "members").empty() || number(*reply, "logs") == 0) {
    const std::string why = reply ? "it names no brokers or no logs" : reply.error().message;
    health.problems.push_back({Problem::About::roster, "", "no roster: " + why});
    return health;
  }
  health.logs = number(*reply, "logs");
  for (const json::value& member : list(*reply, "members")) {
    health.brokers.push_back({text(member, "name"), text(member, "client"), text(member, "http"),
                              number(member, "site"), flag(member, "draining"), flag(member, "retired")});
  }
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
    for (const std::string& sentence : sentences(broker.report, "problems"))
      problems.push_back({Problem::About::finding, broker.name, broker.name + ": " + sentence});
    for (const std::string& sentence : sentences(broker.report, "warnings"))
      warnings.push_back(broker.name + ": " + sentence);
    add_broken_links(broker, *this);
    for (const LogCopy& copy : broker.copies) claims[copy.log].push_back({&broker, &copy});
  }
  for (const auto& [log, its_claims] : claims) {
    const std::string flaw = flaw_in(its_claims);
    sound_logs += flaw.empty();
    if (!flaw.empty()) problems.push_back({Problem::About::log, std::string(log), fmt::format("{}: {}", log, flaw)});
  }
  if (claims.size() != logs) {
    const std::string text = fmt::format("the brokers that answered hold {} logs, not {}", claims.size(), logs);
    problems.push_back({Problem::About::log, "", text});
  }
}

bool Health::can_spare(std::string_view name) const {
  const BrokerHealth* broker = find(name);
  return broker && std::ranges::none_of(broker->copies, &LogCopy::holds_role) &&
         std::ranges::all_of(problems, [&](const Problem& problem) {
           return problem.about == Problem::About::broker && problem.subject == name;
         });
}

json::value Health::to_json() const {
  json::array problem_list, broker_list;
  for (const Problem& problem : problems) problem_list.emplace_back(problem.text);
  for (const BrokerHealth& broker : brokers) {
    broker_list.push_back({{"name", broker.name},
                           {"site", broker.site},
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
          {"sound_logs", sound_logs},
          {"problems", std::move(problem_list)},
          {"warnings", json::array(warnings.begin(), warnings.end())},
          {"brokers", std::move(broker_list)}};
}

}  // namespace weir::admin
