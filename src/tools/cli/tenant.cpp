// weir tenant: who may use a secure cluster, and on what terms.

#include <fmt/format.h>

#include <boost/json/serialize.hpp>
#include <boost/json/value_to.hpp>
#include <map>
#include <set>

#include "admin/status/order.h"
#include "base/time.h"
#include "client/tls_config.h"
#include "core/tenant/credential.h"
#include "tools/cli/client_flags.h"

namespace weir::cli {
namespace {

namespace json = boost::json;

constexpr Duration kTimeout = 20s, kRefreshTimeout = 5s;
/// A retired or replaced broker goes on admitting clients for as long as it runs. Most have been stopped, so the wait
/// to find that out is short.
constexpr std::chrono::seconds kListenTimeout{3};

struct QuotaFlag {
  const char *option, *field, *help;
};
constexpr QuotaFlag kQuotaFlags[] = {
    {"--max-connections", "connections", "Connections (1,000 for a new tenant)"},
    {"--max-sessions", "sessions", "Sessions, until they are deleted (1,000 for a new tenant)"},
    {"--max-subscriptions", "subscriptions", "Subscriptions"},
    {"--max-filter-bytes", "filter_bytes", "Bytes of all its filters, compiled and stored (1 GB for a new tenant)"},
    {"--max-filter-work", "filter_work",
     "Estimated nanoseconds that its filters take for an event (2,000,000 for a new tenant)"},
    {"--max-publishers", "publishers", "Names that it has ever published under (10,000 for a new tenant)"},
    {"--max-changes", "changes_per_second", "Changes in a second"},
    {"--max-events", "events_per_second", "Events published in a second"},
    {"--max-event-bytes", "event_bytes_per_second", "Bytes of events published in a second"},
    {"--max-lookups", "lookups_per_second", "Names looked up, created or deleted in a second (200 for a new tenant)"},
    {"--max-lag", "lag_seconds", "Seconds that a session may be away or behind"}};

struct TenantFlags : ClientFlags {
  std::string name, id, entitlement;
  bool unrestricted = false;
  std::vector<std::string> rights;
  std::map<std::string_view, std::int64_t> quotas;  ///< By field.

  json::object request(std::string_view action) const {
    json::object request{{"op", "tenant"}, {"action", action}, {"name", name}, {"id", id}};
    if (!rights.empty()) request["rights"] = json::array(rights.begin(), rights.end());
    if (unrestricted || !entitlement.empty()) request["entitlement"] = entitlement;
    for (const auto& [field, quota] : quotas)
      if (quota >= 0) request[field] = quota;
    return request;
  }
  json::object refresh_request() const { return {{"op", "tenant"}, {"action", "refresh"}, {"name", name}}; }
};

TenantFlags& declare_tenant(Command& command) {
  auto& flags = command.state<TenantFlags>();
  flags.declare(command);
  command.option("TENANT", flags.name, "The tenant's name").required();
  return flags;
}

void declare_terms(Command& command, TenantFlags& flags) {
  command.option("--rights", flags.rights, "What it may do")
      .comma_separated()
      .one_of({"publish", "subscribe", "administer", "public-names"});
  command.option("--entitlement", flags.entitlement, "All that it may receive and publish").value_name("FILTER");
  for (const auto& [option, field, help] : kQuotaFlags) {
    flags.quotas[field] = -1;
    command.option(option, flags.quotas[field], fmt::format("{}; 0 for no limit, -1 to leave it", help)).range(-1, 1e9);
  }
}

/// Makes the change, on condition that the tenant's record is as it was just read.
admin::Reply submit(const TenantFlags& flags, const json::object& request) {
  const auto make_order = [&](const json::value&) { return request; };
  return admin::give_order(flags.options(), flags.refresh_request(), make_order, kTimeout);
}

/// The credential is made here and printed once. The cluster gets only its hash.
int issue(const TenantFlags& flags, std::string_view action) {
  const std::string credential = new_credential(flags.name), hash = hash_of(credential);
  json::object request = flags.request(action);
  request["hash"] = hash;
  request["pseudonym_key"] = hash_of(new_credential(flags.name));
  if (const auto reply = submit(flags, request); !reply) return fail(reply.error());
  const json::object line{{"tenant", flags.name}, {"credential", credential}, {"id", hash.substr(0, 8)}};
  fmt::print("{}\n", flags.json ? json::serialize(line) : credential);
  return 0;
}

bool is_own_tenant(const TenantFlags& flags) {
  ClientOptions options = flags.options();
  return client::configure_tls(options) && tenant_of(options.credential) == flags.name;
}

bool is_refusal(const Error& error) { return error.code == Code::unauthenticated || error.code == Code::forbidden; }

/// If the tenant that is about to be changed is the caller's own, the change may take away its credential or its right
/// to administer. This returns the brokers that still accept both. If one of them later refuses, it has a newer record.
/// A refusal from any other broker proves nothing, since that broker may never have accepted the caller.
std::set<std::size_t> brokers_that_admit_the_tenant(const TenantFlags& flags, admin::Observer& cluster) {
  std::set<std::size_t> brokers;
  const auto on_reply = [&](std::size_t index, const admin::Reply& reply) {
    if (reply) brokers.insert(index);
  };
  cluster.ask_all(flags.refresh_request(), on_reply, kRefreshTimeout);
  return brokers;
}

/// Makes every broker read the tenant's record again, and returns those that did not confirm it.
std::vector<std::string> refresh_at_every_broker(const TenantFlags& flags, admin::Observer& cluster,
                                                 const std::set<std::size_t>& admitted_us) {
  const auto confirms = [&](std::size_t index, const admin::Reply& reply) {
    return reply || (is_refusal(reply.error()) && admitted_us.contains(index));
  };
  json::object request = flags.refresh_request();
  request["flushed"] = true;
  std::set<std::size_t> doubtful;
  const auto on_reply = [&](std::size_t index, const admin::Reply& reply) {
    if (!confirms(index, reply)) doubtful.insert(index);
  };
  cluster.ask_all(request, on_reply, kRefreshTimeout);
  std::vector<std::string> unconfirmed;
  for (const std::size_t index : doubtful) {
    const admin::BrokerHealth& broker = cluster.membership().brokers[index];
    // A broker closes a tenant's connections when it hears of new terms, and ours may have been one of them.
    if (admitted_us.contains(index) && confirms(index, cluster.ask(broker, request))) continue;
    unconfirmed.push_back(broker.name);
  }
  return unconfirmed;
}

int change(const TenantFlags& flags, std::string_view action) {
  admin::Observer cluster(flags.options(), kRefreshTimeout);
  json::object request = flags.request(action);
  // A request that is repeated may find its credential gone already. A dry run tells that from a mistyped id.
  if (!flags.id.empty()) {
    json::object dry_run = request;
    dry_run["dry_run"] = true;
    if (const auto reply = admin::ask(flags.options(), dry_run, kTimeout); !reply) return fail(reply.error());
    request["checked"] = true;
  }
  // A change to the caller's own tenant may leave it unable to ask who the brokers are, so it asks first as well.
  const bool is_own = is_own_tenant(flags);
  std::set<std::size_t> admitted_us;
  if (is_own) {
    if (const Error error = cluster.read_membership_from_etcd(kTimeout); error.code != Code::ok) return fail(error);
    cluster.include_running_retired(kListenTimeout);
    admitted_us = brokers_that_admit_the_tenant(flags, cluster);
    if (const Error error = cluster.read_membership_from_etcd(kTimeout); error.code != Code::ok) return fail(error);
  }
  if (const auto reply = submit(flags, request); !reply) return fail(reply.error());
  // A broker that joins after this reading can only read the tenant's new record.
  const Error error = cluster.read_membership_from_etcd(kTimeout);
  if (error.code != Code::ok && !(is_own && is_refusal(error)))
    return fail({error.code, "the change is saved, but no broker has confirmed it: " + error.message});
  cluster.include_running_retired(kListenTimeout);
  std::vector<std::string> unconfirmed = refresh_at_every_broker(flags, cluster, admitted_us);
  for (std::string& machine : cluster.running_former_machines(kListenTimeout))
    unconfirmed.push_back(std::move(machine));
  if (flags.json) {
    const json::object line{{"tenant", flags.name},
                            {"unconfirmed", json::array(unconfirmed.begin(), unconfirmed.end())}};
    fmt::print("{}\n", json::serialize(line));
  } else if (unconfirmed.empty()) {
    fmt::print("The change to {} is in force at every broker.\n", flags.name);
  } else {
    fmt::print("The change to {} is saved, but these brokers have not confirmed it: {}\n", flags.name,
               fmt::join(unconfirmed, ", "));
  }
  return unconfirmed.empty() ? 0 : 1;
}

void print(const json::object& tenant) {
  const auto list = [&](const char* field, const char* if_empty) {
    const auto words = json::value_to<std::vector<std::string>>(tenant.at(field));
    return words.empty() ? if_empty : fmt::format("{}", fmt::join(words, ", "));
  };
  fmt::print("{}\n  credentials: {}\n  rights: {}\n", tenant.at("name").as_string().c_str(),
             list("credentials", "revoked"), list("rights", "none"));
  if (const json::string& selector = tenant.at("entitlement").as_string(); !selector.empty())
    fmt::print("  entitlement: {}\n", selector.c_str());
  for (const QuotaFlag& quota : kQuotaFlags) {
    if (tenant.at(quota.field) == 0) continue;
    const json::value* used = tenant.at("used").as_object().if_contains(quota.field);
    fmt::print("  most {}: {}{}\n", quota.field, json::serialize(tenant.at(quota.field)),
               used ? fmt::format(" ({} in use)", json::serialize(*used)) : "");
  }
}

int list(const TenantFlags& flags) {
  const auto reply = admin::ask(flags.options(), flags.request("list"), kTimeout);
  if (!reply) return fail(reply.error());
  if (flags.json) {
    fmt::print("{}\n", json::serialize(*reply));
    return 0;
  }
  for (const json::value& tenant : reply->at("tenants").as_array()) print(tenant.as_object());
  return 0;
}

void declare_add(Command command) {
  TenantFlags& flags = declare_tenant(command);
  declare_terms(command, flags);
  command.examples(R"(weir tenant add acme > acme.credential
weir tenant add acme --rights publish,subscribe --entitlement "venue = 'north'" --max-subscriptions 5000)");
  command.run([&] {
    if (flags.rights.empty()) flags.rights = {"subscribe"};
    const int status = issue(flags, "add");
    if (status == 0 && !flags.json && flags.quotas.at("lag_seconds") <= 0 &&
        std::ranges::count(flags.rights, "subscribe"))
      fmt::print(
          stderr,
          "Note: {} has no --max-lag. Unless the brokers set session_limit or when_full, a session that it leaves "
          "behind can fill the disks, and every tenant's publishes are then refused.\n",
          flags.name);
    return status;
  });
}

void declare_set(Command command) {
  TenantFlags& flags = declare_tenant(command);
  declare_terms(command, flags);
  command.flag("--no-entitlement", flags.unrestricted, "Let it receive and publish anything");
  command.examples("weir tenant set acme --max-changes 2000");
  command.run([&] {
    if (flags.unrestricted && !flags.entitlement.empty())
      return fail({Code::invalid_request, "--entitlement and --no-entitlement exclude each other"});
    return change(flags, "set");
  });
}

void declare_issue(Command command) {
  TenantFlags& flags = declare_tenant(command);
  command.examples("weir tenant issue acme > acme.credential");
  command.run([&] { return issue(flags, "issue"); });
}

void declare_revoke(Command command) {
  TenantFlags& flags = declare_tenant(command);
  command.option("ID", flags.id, "One credential, as weir tenant list shows it (default: all)").not_empty();
  command.examples("weir tenant revoke acme\nweir tenant revoke acme 5f3a09c1");
  command.run([&] { return change(flags, "revoke"); });
}

void declare_list(Command command) {
  auto& flags = command.state<TenantFlags>();
  flags.declare(command);
  command.examples("weir tenant list");
  command.run([&] { return list(flags); });
}

const Registration registration("tenant", "Manage the tenants of a secure cluster", [](Command& group) {
  group.alias("firm");  // Operators' scripts still use the earlier name.
  declare_add(group.subcommand("add", "Add a tenant, and print its credential. By default it may only subscribe"));
  declare_list(group.subcommand("list", "Show every tenant's rights, entitlement and quotas"));
  declare_set(group.subcommand(
      "set", "Change a tenant's rights, entitlement or quotas. A new entitlement ends all its sessions"));
  declare_issue(group.subcommand("issue", "Print a further credential for a tenant"));
  declare_revoke(group.subcommand("revoke", "Revoke a tenant's credentials, and close the connections that use them"));
});

}  // namespace
}  // namespace weir::cli
