// weir firm: who may use a secure cluster, and on what terms.

#include <fmt/format.h>

#include <boost/json/serialize.hpp>
#include <boost/json/value_to.hpp>
#include <map>

#include "admin/status/survey.h"
#include "base/time.h"
#include "core/tenant/credential.h"
#include "tools/cli/client_flags.h"

namespace weir::cli {
namespace {

namespace json = boost::json;

constexpr Duration kTimeout = 20s, kRefreshTimeout = 5s;

struct QuotaFlag {
  const char *option, *field, *help;
};
constexpr QuotaFlag kQuotaFlags[] = {
    {"--max-connections", "connections", "Connections (1,000 for a new firm)"},
    {"--max-sessions", "sessions", "Sessions, until they are deleted (1,000 for a new firm)"},
    {"--max-subscriptions", "subscriptions", "Subscriptions"},
    {"--max-filter-bytes", "filter_bytes", "Bytes of all its filters, compiled and stored (1 GB for a new firm)"},
    {"--max-filter-work", "filter_work",
     "Estimated nanoseconds that its filters take for an event (2,000,000 for a new firm)"},
    {"--max-publishers", "publishers", "Names that it has ever published under (10,000 for a new firm)"},
    {"--max-changes", "changes_per_second", "Changes in a second"},
    {"--max-events", "events_per_second", "Events published in a second"},
    {"--max-event-bytes", "event_bytes_per_second", "Bytes of events published in a second"},
    {"--max-lookups", "lookups_per_second", "Names looked up, created or deleted in a second (200 for a new firm)"},
    {"--max-lag", "lag_seconds", "Seconds that a session may be away or behind"}};

struct FirmFlags : ClientFlags {
  std::string name, id, entitlement;
  bool unrestricted = false;
  std::vector<std::string> rights;
  std::map<std::string_view, std::int64_t> quotas;  ///< By field.

  json::object request(std::string_view action) const {
    json::object request{{"op", "firm"}, {"action", action}, {"name", name}, {"id", id}};
    if (!rights.empty()) request["rights"] = json::array(rights.begin(), rights.end());
    if (unrestricted || !entitlement.empty()) request["entitlement"] = entitlement;
    for (const auto& [field, quota] : quotas)
      if (quota >= 0) request[field] = quota;
    return request;
  }
};

FirmFlags& declare_firm(Command& command) {
  auto& flags = command.state<FirmFlags>();
  flags.declare(command);
  command.option("FIRM", flags.name, "The firm's name").required();
  return flags;
}

void declare_terms(Command& command, FirmFlags& flags) {
  command.option("--rights", flags.rights, "What it may do")
      .comma_separated()
      .one_of({"publish", "subscribe", "administer", "public-names"});
  command.option("--entitlement", flags.entitlement, "All that it may receive and publish").value_name("FILTER");
  for (const auto& [option, field, help] : kQuotaFlags)
    command.option(option, flags.quotas[field] = -1, fmt::format("{}; 0 for no limit, -1 to leave it", help))
        .range(-1, 1e9);
}

/// The credential is made here and printed once. The cluster gets only its hash.
int issue(const FirmFlags& flags, std::string_view action) {
  const std::string credential = new_credential(flags.name), hash = hash_of(credential);
  json::object request = flags.request(action);
  request["hash"] = hash;
  request["pseudonym_key"] = hash_of(new_credential(flags.name));
  if (const auto reply = admin::ask(flags.options(), request, kTimeout); !reply) return fail(reply.error());
  const json::object line{{"firm", flags.name}, {"credential", credential}, {"id", hash.substr(0, 8)}};
  fmt::print("{}\n", flags.json ? json::serialize(line) : credential);
  return 0;
}

/// Has every broker read the firm's record afresh, and names those that could not be seen to.
std::vector<std::string> spread(const FirmFlags& flags, admin::Observer& cluster) {
  std::vector<std::string> unconfirmed;
  const auto heard = [&](std::size_t place, const admin::Reply& reply) {
    // To be refused is proof too: the credential or the right that was just taken away may be our own.
    const bool is_confirmed =
        reply || reply.error().code == Code::unauthenticated || reply.error().code == Code::forbidden;
    if (!is_confirmed) unconfirmed.push_back(cluster.roster().brokers[place].name);
  };
  cluster.ask_all(flags.request("refresh"), heard, kRefreshTimeout);
  return unconfirmed;
}

int change(const FirmFlags& flags, std::string_view action) {
  admin::Observer cluster(flags.options(), kRefreshTimeout);
  if (const Error error = cluster.refresh_roster(); error.code != Code::ok) return fail(error);
  json::object request = flags.request(action);
  // An order that is repeated may find its credential gone already. A dry run tells that from a mistyped id.
  if (!flags.id.empty()) {
    json::object dry_run = request;
    dry_run["dry_run"] = true;
    if (const auto reply = admin::ask(flags.options(), dry_run, kTimeout); !reply) return fail(reply.error());
    request["checked"] = true;
  }
  if (const auto reply = admin::ask(flags.options(), request, kTimeout); !reply) return fail(reply.error());
  const auto unconfirmed = spread(flags, cluster);
  if (flags.json) {
    const json::object line{{"firm", flags.name}, {"unconfirmed", json::array(unconfirmed.begin(), unconfirmed.end())}};
    fmt::print("{}\n", json::serialize(line));
  } else if (unconfirmed.empty()) {
    fmt::print("The change to {} is in force at every broker.\n", flags.name);
  } else {
    fmt::print("The change to {} is saved, but holds at these brokers only once they reach etcd: {}\n", flags.name,
               fmt::join(unconfirmed, ", "));
  }
  return unconfirmed.empty() ? 0 : 1;
}

void print(const json::object& firm) {
  const auto list = [&](const char* field, const char* if_empty) {
    const auto words = json::value_to<std::vector<std::string>>(firm.at(field));
    return words.empty() ? if_empty : fmt::format("{}", fmt::join(words, ", "));
  };
  fmt::print("{}\n  credentials: {}\n  rights: {}\n", firm.at("name").as_string().c_str(),
             list("credentials", "revoked"), list("rights", "none"));
  if (const json::string& selector = firm.at("entitlement").as_string(); !selector.empty())
    fmt::print("  entitlement: {}\n", selector.c_str());
  for (const QuotaFlag& quota : kQuotaFlags) {
    if (firm.at(quota.field) == 0) continue;
    const json::value* used = firm.at("used").as_object().if_contains(quota.field);
    fmt::print("  most {}: {}{}\n", quota.field, json::serialize(firm.at(quota.field)),
               used ? fmt::format(" ({} in use)", json::serialize(*used)) : "");
  }
}

int list(const FirmFlags& flags) {
  const auto reply = admin::ask(flags.options(), flags.request("list"), kTimeout);
  if (!reply) return fail(reply.error());
  if (flags.json) return fmt::print("{}\n", json::serialize(*reply)), 0;
  for (const json::value& firm : reply->at("firms").as_array()) print(firm.as_object());
  return 0;
}

void declare_add(Command command) {
  FirmFlags& flags = declare_firm(command);
  declare_terms(command, flags);
  command.examples(R"(weir firm add acme > acme.credential
weir firm add acme --rights publish,subscribe --entitlement "venue = 'north'" --max-subscriptions 5000)");
  command.run([&] {
    if (flags.rights.empty()) flags.rights = {"subscribe"};
    return issue(flags, "add");
  });
}

void declare_set(Command command) {
  FirmFlags& flags = declare_firm(command);
  declare_terms(command, flags);
  command.flag("--no-entitlement", flags.unrestricted, "Let it receive and publish anything");
  command.examples("weir firm set acme --max-changes 2000");
  command.run([&] {
    if (flags.unrestricted && !flags.entitlement.empty())
      return fail({Code::invalid_request, "--entitlement and --no-entitlement exclude each other"});
    return change(flags, "set");
  });
}

void declare_issue(Command command) {
  FirmFlags& flags = declare_firm(command);
  command.examples("weir firm issue acme > acme.credential");
  command.run([&] { return issue(flags, "issue"); });
}

void declare_revoke(Command command) {
  FirmFlags& flags = declare_firm(command);
  command.option("ID", flags.id, "One credential, as weir firm list shows it (default: all)");
  command.examples("weir firm revoke acme\nweir firm revoke acme 5f3a09c1");
  command.run([&] { return change(flags, "revoke"); });
}

void declare_list(Command command) {
  auto& flags = command.state<FirmFlags>();
  flags.declare(command);
  command.examples("weir firm list");
  command.run([&] { return list(flags); });
}

const Registration registration("firm", "Manage the firms of a secure cluster", [](Command& group) {
  declare_add(group.subcommand("add", "Add a firm, and print its credential. By default it may only subscribe"));
  declare_list(group.subcommand("list", "Show every firm's rights, entitlement and quotas"));
  declare_set(group.subcommand("set", "Change a firm's terms. A new entitlement ends all its sessions"));
  declare_issue(group.subcommand("issue", "Print a further credential for a firm"));
  declare_revoke(group.subcommand("revoke", "Revoke a firm's credentials, and cut the connections that use them"));
});

}  // namespace
}  // namespace weir::cli
