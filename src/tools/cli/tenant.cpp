// weir tenant: who may use a secure cluster, and on what terms.

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <boost/json/serialize.hpp>
#include <boost/json/value_to.hpp>
#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "admin/csv/cells.h"
#include "admin/status/fields.h"
#include "admin/status/order.h"
#include "admin/status/ownerless_values.h"
#include "admin/status/restored_logs.h"
#include "admin/status/sessions.h"
#include "base/text.h"
#include "base/time.h"
#include "client/tls_config.h"
#include "core/tenant/credential.h"
#include "matching/filter/restriction.h"
#include "tools/cli/client_flags.h"
#include "tools/cli/doubt.h"
#include "tools/cli/outcome.h"
#include "tools/deploy/tuning.h"

namespace weir::cli {
namespace {

namespace json = boost::json;

constexpr Duration kTimeout = 20s, kRefreshTimeout = 5s;
/// The tenant of the credentials that this command makes for its own use. It is not the operator, because a credential
/// that nobody has must not count as the one that the operator must keep.
constexpr const char* kTemporaryTenant = "weir-temporary";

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
    {"--max-publishers", "publishers", "Publishers' names, until they are deleted (10,000 for a new tenant)"},
    {"--max-changes", "changes_per_second", "Changes in a second"},
    {"--max-events", "events_per_second", "Events published in a second"},
    {"--max-event-bytes", "event_bytes_per_second", "Bytes of events published in a second"},
    {"--max-lookups", "lookups_per_second", "Names looked up, created or deleted in a second (200 for a new tenant)"},
    {"--max-lag", "lag_seconds", "Seconds that a session may be away or behind"}};

struct TenantFlags : ClientFlags {
  std::string name, id, entitlement, publish_filter, label, expiry;
  bool unrestricted = false, publishes_as_entitled = false, ends_sessions = false, keeps_ownerless = false,
       confirms_all = false;
  std::vector<std::string> rights, ownerless_to_drop, scope;
  std::map<std::string_view, std::int64_t> quotas;  ///< By field.

  json::object request(std::string_view action) const {
    json::object request{{"op", "tenant"}, {"action", action}, {"name", name}, {"id", id}};
    if (!rights.empty()) request["rights"] = json::array(rights.begin(), rights.end());
    if (unrestricted || !entitlement.empty()) request["entitlement"] = entitlement;
    if (publishes_as_entitled || !publish_filter.empty()) request["may_publish"] = publish_filter;
    if (ends_sessions) request["end_sessions"] = true;
    for (const auto& [field, quota] : quotas)
      if (quota >= 0) request[field] = quota;
    return request;
  }
};

json::object request_for(std::string_view action, std::string_view tenant) {
  return {{"op", "tenant"}, {"action", action}, {"name", tenant}};
}

std::string id_of(std::string_view credential) { return credential_id(hash_of(credential)); }

TenantFlags& declare_tenant(Command& command) {
  auto& flags = command.state<TenantFlags>();
  flags.declare(command);
  command.option("TENANT", flags.name, "The tenant's name").required();
  return flags;
}

void declare_terms(Command& command, TenantFlags& flags) {
  command.option("--rights", flags.rights, "What it may do")
      .comma_separated()
      .one_of({"publish", "subscribe", "monitor", "administer", "public-names"});
  command
      .option("--entitlement", flags.entitlement,
              "All that it may receive, and publish too unless --may-publish is given")
      .value_name("FILTER");
  command.option("--may-publish", flags.publish_filter, "All that it may publish, whatever its entitlement is")
      .value_name("FILTER");
  for (const auto& [option, field, help] : kQuotaFlags) {
    flags.quotas[field] = -1;
    command.option(option, flags.quotas[field], fmt::format("{}; 0 for no limit, -1 to leave it", help)).range(-1, 1e9);
  }
}

void declare_credential(Command& command, TenantFlags& flags) {
  command.option("--label", flags.label, "What weir tenant list shows beside the credential");
  command
      .option("--expires", flags.expiry, "When the credential stops working: after 8h, say, or at 2027-06-30T18:00:00Z")
      .value_name("TIME");
  command
      .option("--sessions", flags.scope,
              "It may only subscribe, in this session or those like 'gui-*', and without a name. It may be repeated")
      .value_name("PATTERN");
}

/// In seconds since 1970.
Result<std::int64_t> read_expiry(const std::string& text) {
  if (const auto time = csv::read_time(text)) return *time / 1'000'000'000;
  const auto wait = deploy::read_duration(text, 1s, 36'500 * 24h);
  if (!wait)
    return Error{Code::invalid_request,
                 "--expires takes a length of time such as 8h, or a time such as 2027-06-30T18:00:00Z"};
  return std::chrono::ceil<std::chrono::seconds>(std::chrono::system_clock::now().time_since_epoch() + *wait).count();
}

/// Makes the change, on condition that the tenant's record is as it was just read.
admin::Reply submit(const ClientOptions& caller, const json::object& request) {
  const auto make_order = [&](const json::value& state) -> Result<json::object> {
    for (const char* field : {"label", "expires_unix", "scope", "may_publish"})
      if (request.contains(field) && !admin::flag(state, "takes_terms"))
        return Error{Code::protocol_error,
                     "this broker is of an earlier release, and would ignore some of the options"};
    return request;
  };
  explain_interruption();
  return admin::give_order(caller, request_for("refresh", request.at("name").as_string()), make_order, kTimeout,
                           print_doubt);
}

/// The credential is made here and printed once. The cluster gets only its hash.
int issue(const TenantFlags& flags, std::string_view action) {
  const std::string credential = new_credential(flags.name);
  json::object request = flags.request(action);
  request["hash"] = hash_of(credential);
  request["pseudonym_key"] = hash_of(new_credential(flags.name));
  if (as_utf8(flags.label) != flags.label) return fail({Code::invalid_request, "the label is not UTF-8"});
  if (!flags.label.empty()) request["label"] = flags.label;
  if (!flags.scope.empty()) request["scope"] = json::array(flags.scope.begin(), flags.scope.end());
  if (!flags.expiry.empty()) {
    const Result<std::int64_t> expiry = read_expiry(flags.expiry);
    if (!expiry) return fail(expiry.error());
    request["expires_unix"] = *expiry;
  }
  if (const auto reply = submit(flags.options(), request); !reply) return fail(reply.error());
  const json::object line{{"tenant", flags.name}, {"credential", credential}, {"id", id_of(credential)}};
  fmt::print("{}\n", flags.json ? json::serialize(line) : credential);
  return 0;
}

/// Whether the change may take away the caller's credential or its right to administer, or close its connections.
bool may_lock_out(ClientOptions caller, const json::object& request) {
  if (!client::configure_tls(caller) || admin::text(request, "name") != tenant_of(caller.credential)) return false;
  if (request.at("action") == "revoke") return id_of(caller.credential).starts_with(admin::text(request, "id"));
  return request.contains("rights") || request.contains("entitlement") || request.contains("may_publish") ||
         request.contains("connections");
}

/// Returns a new credential with the right to administer. It never leaves this process, except to be shown to brokers.
Result<std::string> issue_temporary_credential(const ClientOptions& caller) {
  const std::string credential = new_credential(kTemporaryTenant);
  json::object request = request_for("add", kTemporaryTenant);
  request["hash"] = hash_of(credential);
  request["pseudonym_key"] = hash_of(new_credential(kTemporaryTenant));
  request["rights"] = json::array{"administer"};
  admin::Reply reply = submit(caller, request);
  if (!reply && reply.error().code == Code::invalid_request) {  // The tenant exists already.
    request["action"] = "issue";
    reply = submit(caller, request);
    if (reply) reply = submit(caller, request_for("confirm", kTemporaryTenant));
  }
  if (reply) return credential;
  return Error{reply.error().code,
               fmt::format("the change was not sent, since the tenant {} could not be given a credential: {}",
                           kTemporaryTenant, reply.error().message)};
}

/// No broker need confirm this, because nobody has the credential once this process has ended.
void revoke_temporary_credential(const ClientOptions& holder) {
  json::object request = request_for("revoke", kTemporaryTenant);
  request["id"] = id_of(holder.credential);
  if (const auto reply = submit(holder, request); !reply && reply.error().code != Code::unauthenticated)
    print_aside("Note: a credential that nobody has may be left. To remove it: weir tenant revoke {} {}\n",
                kTemporaryTenant, id_of(holder.credential));
}

struct Refreshed {
  std::vector<std::string> unconfirmed;  ///< A broker that refuses the caller has confirmed nothing.
  bool is_widened = false;
  std::set<admin::FormerMachine> former_machines;
  std::uint64_t in_force_after_ms = 0;
};

/// Makes every broker read the tenant's record again and save it.
Refreshed refresh_at_every_broker(std::string_view tenant, admin::Observer& cluster) {
  json::object request = request_for("refresh", tenant);
  request["flushed"] = true;
  const std::vector<admin::FormerMachine>& listed = cluster.membership().former_machines;
  Refreshed result{.former_machines = {listed.begin(), listed.end()}};
  std::set<std::size_t> failed;
  const auto on_reply = [&](std::size_t index, const admin::Reply& reply) {
    if (!reply) failed.insert(index);
    if (reply)
      result.in_force_after_ms = std::max(result.in_force_after_ms, admin::number(*reply, "in_force_after_ms"));
    result.is_widened |= reply && admin::flag(*reply, "widened");
    if (const std::string peer = reply ? admin::text(*reply, "former_machine") : ""; !peer.empty())
      result.former_machines.insert({cluster.membership().brokers[index].name, peer});
  };
  cluster.ask_all(request, on_reply, kRefreshTimeout);
  for (const std::size_t index : failed) result.unconfirmed.push_back(cluster.membership().brokers[index].name);
  return result;
}

/// The caller gives the order itself, so that it is refused once the caller has been revoked. `confirmer` must be one
/// that the change leaves able to administer.
int change_and_confirm(const TenantFlags& flags, const ClientOptions& confirmer, const json::object& request) {
  if (const auto reply = submit(flags.options(), request); !reply) return fail(reply.error());
  // A broker that joins after this reading can only read the tenant's new record.
  admin::Observer cluster(confirmer, kRefreshTimeout);
  if (const Error error = cluster.read_membership_from_etcd(kTimeout); error.code != Code::ok)
    return fail({error.code, "the change is saved, but no broker has confirmed it: " + error.message});
  // A retired or replaced broker goes on admitting clients for as long as it runs, and its silence may be a firewall's.
  cluster.include_retired();
  auto [unconfirmed, is_widened, former_machines, in_force_after_ms] = refresh_at_every_broker(flags.name, cluster);
  if (is_widened && request.contains("entitlement") && unconfirmed.empty())
    if (const Error error = admin::await_widening(cluster, flags.name, kTimeout); error.code != Code::ok)
      return fail({error.code, "the change is saved, but is not yet in force for every session: " + error.message});
  std::set<std::string> out_of_service;
  for (const std::string& name : unconfirmed)
    if (cluster.membership().find(name)->retired) out_of_service.insert(name);
  for (const admin::FormerMachine& machine : former_machines) {
    unconfirmed.push_back(machine.text());
    out_of_service.insert(machine.name);
  }
  if (unconfirmed.empty() && in_force_after_ms > 0) {
    print_aside(
        "A broker's machine has just started. If it is a clone, the original may serve tenants for another {} "
        "s, so this command waits for that.\n",
        in_force_after_ms / 1000 + 1);
    std::this_thread::sleep_for(1ms * in_force_after_ms);
  }
  if (flags.json) {
    const json::object line{{"tenant", flags.name},
                            {"unconfirmed", json::array(unconfirmed.begin(), unconfirmed.end())}};
    fmt::print("{}\n", json::serialize(line));
  } else if (unconfirmed.empty()) {
    print("The change to {} is in force at every broker.\n", flags.name);
  } else {
    print("The change to {} is saved, but these brokers have not confirmed it: {}\n", flags.name,
          fmt::join(unconfirmed, ", "));
  }
  for (const std::string& name : out_of_service)
    print_aside("Note: once the retired or former {0} is stopped, record that with: weir drain {0} --stopped\n", name);
  return unconfirmed.empty() ? 0 : 1;
}

int change(const TenantFlags& flags, std::string_view action) {
  const ClientOptions caller = flags.options();
  json::object request = flags.request(action);
  const bool needs_other_credential = may_lock_out(caller, request);
  // A request that is repeated may find its credential gone already. A dry run tells that from a mistyped id. It also
  // spares making a credential for a change that would be refused.
  if (!flags.id.empty() || needs_other_credential) {
    json::object dry_run = request;
    dry_run["dry_run"] = true;
    if (const auto reply = admin::ask(caller, dry_run, kTimeout); !reply) return fail(reply.error());
    request["checked"] = true;
  }
  if (!needs_other_credential) return change_and_confirm(flags, caller, request);

  const auto temporary = issue_temporary_credential(caller);
  if (!temporary) return fail(temporary.error());
  ClientOptions confirmer = caller;
  confirmer.credential = *temporary;
  const int status = change_and_confirm(flags, confirmer, request);
  revoke_temporary_credential(confirmer);
  return status;
}

/// A deletion is several round trips to etcd and to disks, so many are made at once. It stops at the first failure.
Error delete_sessions(const TenantFlags& flags, admin::Listing list) {
  constexpr std::size_t kAtOnce = 64;
  Client client(flags.options());
  std::mutex mutex;
  Error failure;
  const auto work = [&] {
    for (std::unique_lock lock(mutex); failure.code == Code::ok && !list.rows.empty();) {
      const std::string name = flags.name + '/' + list.rows.extract(list.rows.begin()).key();
      lock.unlock();
      const Error error = client.delete_session(name, kTimeout);
      lock.lock();
      if (error.code != Code::ok) failure = {error.code, name + " may not be deleted: " + error.message};
    }
  };
  std::vector<std::jthread> threads(kAtOnce);
  for (std::jthread& thread : threads) thread = std::jthread(work);
  threads.clear();
  return failure.code == Code::ok ? list.shortfall : failure;
}

/// A last value that has no owner may be this tenant's or another's, and only the operator can say which.
Error check_ownerless_values(const TenantFlags& flags, admin::Observer& cluster) {
  constexpr std::size_t kMostNamesShown = 20;
  auto found = admin::find_ownerless_values(cluster, kTimeout);
  if (!found) return found.error();
  for (const std::string& name : flags.ownerless_to_drop)
    if (!found->contains(name))
      return {Code::invalid_request, fmt::format("the name {} has no last value without an owner", name)};
  for (const std::string& name : flags.ownerless_to_drop) found->erase(name);
  if (found->empty() || flags.keeps_ownerless) return {};
  std::vector<std::string> shown;
  for (const auto& [name, count] : *found)
    if (shown.size() < kMostNamesShown) shown.push_back(fmt::format("{} ({})", name, count));
  if (found->size() > shown.size()) shown.push_back(fmt::format("and {} more", found->size() - shown.size()));
  return {
      Code::invalid_request,
      fmt::format("these publishers' names have last values whose tenant was not recorded: {}. Give "
                  "--drop-ownerless NAME for each whose values are this tenant's, and --keep-ownerless for the rest",
                  fmt::join(shown, ", "))};
}

/// Once every broker has confirmed the revocation, no session can be added. It may be repeated if it fails.
int delete_tenant(const TenantFlags& flags) {
  ClientOptions caller = flags.options();
  if (flags.name == "operator" || (client::configure_tls(caller) && flags.name == tenant_of(caller.credential)))
    return fail({Code::invalid_request, "neither the operator nor the caller's own tenant can be deleted"});
  if (const int status = change(flags, "revoke")) return status;
  const json::object question = request_for("refresh", flags.name);
  const admin::Reply revoked = admin::ask(caller, question, kTimeout);
  if (!revoked) return fail(revoked.error());
  admin::Observer cluster(caller, admin::kCheckTimeout);
  const auto stop = [](const Error& error) {
    return fail({error.code, "the tenant is revoked, but not yet deleted: " + error.message});
  };
  if (const Error error = check_ownerless_values(flags, cluster); error.code != Code::ok) return stop(error);
  std::size_t deleted = 0;
  for (bool may_have_more = true; may_have_more;) {
    const auto list = admin::list_sessions(cluster, flags.name);
    if (const Error error = list ? delete_sessions(flags, *list) : list.error(); error.code != Code::ok)
      return stop(error);
    deleted += list->rows.size();
    may_have_more = !list->rows.empty();
  }
  const auto make_order = [&](const json::value& state) -> Result<json::object> {
    if (admin::field(state, "revision") != admin::field(*revoked, "revision") && !admin::flag(state, "deleted"))
      return Error{Code::conflict, "the tenant was changed meanwhile, and may have new sessions, so it is not deleted"};
    json::object order = request_for("delete", flags.name);
    if (const auto& names = flags.ownerless_to_drop; !names.empty())
      order["drop_ownerless"] = json::array(names.begin(), names.end());
    return order;
  };
  if (const auto reply = admin::give_order(caller, question, make_order, kTimeout, print_doubt); !reply)
    return fail(reply.error());
  return print_outcome(flags, fmt::format("The tenant {} is deleted, with its {} sessions.", flags.name, deleted));
}

void print_terms(std::string_view id, const json::value& terms) {
  std::vector<std::string> parts;
  if (const std::string label = admin::text(terms, "label"); !label.empty()) parts.push_back(label);
  if (const std::time_t expiry = admin::number(terms, "expires_unix"))
    parts.push_back(
        fmt::format("{} {:%FT%TZ}", admin::flag(terms, "expired") ? "expired" : "expires", fmt::gmtime(expiry)));
  if (const auto scope = json::value_to<std::vector<std::string>>(json::value(admin::list(terms, "scope")));
      !scope.empty())
    parts.push_back(fmt::format("only the sessions {}", fmt::join(scope, " ")));
  print("  credential {}: {}\n", id, fmt::format("{}", fmt::join(parts, "; ")));
}

void print_tenant(const json::object& tenant) {
  const auto list = [&](const char* field, const char* if_empty) {
    const auto words = json::value_to<std::vector<std::string>>(tenant.at(field));
    return words.empty() ? if_empty : fmt::format("{}", fmt::join(words, ", "));
  };
  print("{}\n  credentials: {}\n  rights: {}\n", tenant.at("name").as_string().c_str(), list("credentials", "revoked"),
        list("rights", "none"));
  if (const json::value* all_terms = tenant.if_contains("credential_terms"))
    for (const auto& terms : all_terms->as_object()) print_terms(terms.key(), terms.value());
  if (const std::string filter = admin::text(tenant, "may_publish"); !filter.empty())
    print("  may publish: {}\n", filter);
  if (admin::field(tenant, "confirmed") == false) print("  kept out since a restore, until it is confirmed\n");
  if (const json::string& selector = tenant.at("entitlement").as_string(); !selector.empty())
    print("  entitlement: {}\n", std::string_view(selector));
  if (const json::value* problem = tenant.if_contains("entitlement_problem"))
    print("  replace this entitlement, because {}\n", Message{problem->as_string()});
  for (const QuotaFlag& quota : kQuotaFlags) {
    if (tenant.at(quota.field) == 0) continue;
    const json::value* used = tenant.at("used").as_object().if_contains(quota.field);
    print("  most {}: {}{}\n", quota.field, json::serialize(tenant.at(quota.field)),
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
  for (const json::value& tenant : reply->at("tenants").as_array()) print_tenant(tenant.as_object());
  return 0;
}

int confirm(const TenantFlags& flags) {
  const ClientOptions caller = flags.options();
  if (const auto allowed = admin::ask(caller, flags.request("list"), kTimeout); !allowed) return fail(allowed.error());
  const bool has_every_log = admin::await_restored_logs(caller);
  const auto listed = admin::ask(caller, flags.request("list"), kTimeout);
  if (!listed) return fail(listed.error());
  std::vector<std::string> names;
  if (!flags.name.empty()) names.push_back(flags.name);
  for (const json::value& tenant : admin::list(*listed, "tenants"))
    if (flags.name.empty() && !admin::flag(tenant, "confirmed")) names.push_back(admin::text(tenant, "name"));
  for (const std::string& name : names)
    if (const auto reply = submit(caller, request_for("confirm", name)); !reply) return fail(reply.error());
  if (!has_every_log) print_note("some log has not started. If it starts from a backup, confirm the tenants again.");
  return print_outcome(flags, names.empty() ? "No tenant awaits confirmation."
                                            : fmt::format("These tenants are confirmed: {}.", fmt::join(names, ", ")));
}

void declare_add(Command command) {
  TenantFlags& flags = declare_tenant(command);
  declare_terms(command, flags);
  declare_credential(command, flags);
  command.examples(R"(weir tenant add acme > acme.credential
weir tenant add acme --rights publish,subscribe --entitlement "venue = 'north'" --max-subscriptions 5000)");
  command.run([&] {
    if (flags.rights.empty()) flags.rights = {"subscribe"};
    if (const auto parsed = Restriction::parse(flags.entitlement); !parsed) return fail(parsed.error());
    const int status = issue(flags, "add");
    if (status == 0 && !flags.json && flags.quotas.at("lag_seconds") <= 0 &&
        std::ranges::count(flags.rights, "subscribe"))
      print_aside(
          "Note: {} has no --max-lag. Unless the brokers set session_limit, a session that it leaves "
          "behind can fill the disks, and every tenant's publishes are then refused.\n",
          flags.name);
    return status;
  });
}

void declare_set(Command command) {
  TenantFlags& flags = declare_tenant(command);
  declare_terms(command, flags);
  command.flag("--no-entitlement", flags.unrestricted, "Let it receive anything");
  command.flag("--no-may-publish", flags.publishes_as_entitled, "Let it publish whatever its entitlement accepts");
  command.flag("--end-sessions", flags.ends_sessions,
               "Allow an entitlement that is not wider, which ends all its sessions and drops what they are owed");
  command.examples("weir tenant set acme --max-changes 2000");
  command.run([&] {
    if (flags.unrestricted && !flags.entitlement.empty())
      return fail({Code::invalid_request, "--entitlement and --no-entitlement exclude each other"});
    if (flags.publishes_as_entitled && !flags.publish_filter.empty())
      return fail({Code::invalid_request, "--may-publish and --no-may-publish exclude each other"});
    if (const auto parsed = Restriction::parse(flags.entitlement); !parsed) return fail(parsed.error());
    return change(flags, "set");
  });
}

void declare_issue(Command command) {
  TenantFlags& flags = declare_tenant(command);
  declare_credential(command, flags);
  command.examples(
      "weir tenant issue acme > acme.credential\nweir tenant issue acme --label gui --expires 8h --sessions 'gui-*'");
  command.run([&] { return issue(flags, "issue"); });
}

void declare_revoke(Command command) {
  TenantFlags& flags = declare_tenant(command);
  command.option("ID", flags.id, "One credential, as weir tenant list shows it (default: all)").not_empty();
  command.examples("weir tenant revoke acme\nweir tenant revoke acme 5f3a09c1");
  command.run([&] { return change(flags, "revoke"); });
}

void declare_delete(Command command) {
  TenantFlags& flags = declare_tenant(command);
  command
      .option("--drop-ownerless", flags.ownerless_to_drop,
              "Also drop this publisher's last values whose tenant was not recorded. It may be repeated")
      .value_name("NAME");
  command.flag("--keep-ownerless", flags.keeps_ownerless, "Keep all other such values");
  command.examples("weir tenant delete acme");
  command.run([&] { return delete_tenant(flags); });
}

void declare_confirm(Command command) {
  auto& flags = command.state<TenantFlags>();
  flags.declare(command);
  command.option("TENANT", flags.name, "The tenant's name").not_empty();
  command.flag("--all", flags.confirms_all, "Every tenant that is kept out");
  command.examples("weir tenant confirm acme\nweir tenant confirm --all");
  command.run([&] {
    if (flags.name.empty() != flags.confirms_all) return fail({Code::invalid_request, "give either a tenant or --all"});
    return confirm(flags);
  });
}

void declare_list(Command command) {
  auto& flags = command.state<TenantFlags>();
  flags.declare(command);
  command.examples("weir tenant list");
  command.run([&] { return list(flags); });
}

const Registration registration("tenant", "Manage the tenants of a secure cluster", [](Command& group) {
  declare_add(group.subcommand("add", "Add a tenant, and print its credential. By default it may only subscribe"));
  declare_list(group.subcommand("list", "Show every tenant's rights, entitlement and quotas"));
  declare_set(group.subcommand(
      "set", "Change a tenant's rights, entitlement or quotas. An entitlement that is not wider needs --end-sessions"));
  declare_issue(group.subcommand("issue", "Print a further credential for a tenant"));
  declare_revoke(group.subcommand("revoke", "Revoke a tenant's credentials, and close the connections that use them"));
  declare_confirm(group.subcommand("confirm", "Admit a tenant again after a restore, once its record is right"));
  declare_delete(group.subcommand("delete", "Revoke a tenant, and delete its sessions with all that they are owed"));
});

}  // namespace
}  // namespace weir::cli
