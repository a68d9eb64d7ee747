// weir session: the durable sessions that the brokers hold.

#include <fmt/format.h>

#include <future>
#include <thread>

#include "admin/status/fields.h"
#include "admin/status/order.h"
#include "admin/status/restored_logs.h"
#include "admin/status/sessions.h"
#include "base/time.h"
#include "tools/cli/client_flags.h"
#include "tools/cli/doubt.h"
#include "tools/cli/outcome.h"

namespace weir::cli {
namespace {

namespace json = boost::json;
using admin::number, admin::text;

constexpr Duration kCommandTimeout = 10s, kCheckTimeout = 5s, kPollInterval = 250ms;

struct SessionFlags : ClientFlags {
  std::string name, tenant;
};

int list(const SessionFlags& flags) {
  admin::Observer cluster(flags.options(), admin::kCheckTimeout);
  const auto found = admin::list_sessions(cluster, flags.tenant);
  if (!found) return fail(found.error());
  std::size_t width = 7;
  for (const auto& [name, session] : found->rows) width = std::max(width, name.size());
  const auto print_row = [&](const auto&... cells) {
    print("{1:<{0}}  {2:<19}  {3:>13}  {4:>10}  {5}\n", width, cells...);
  };
  if (!flags.json && !found->rows.empty()) print_row("session", "state", "subscriptions", "behind, s", "broker");
  for (const auto& [name, fields] : found->rows) {
    const json::value session = fields;
    if (flags.json) {
      fmt::print("{}\n", json::serialize(session));
    } else {
      print_row(name, text(session, "state"), number(session, "subscriptions"),
                fmt::format("{:.1f}", number(session, "lag_ms") / 1e3), text(session, "broker"));
    }
  }
  const auto& [code, why] = found->shortfall;
  if (code == Code::ok) return 0;
  return fail({code, code == Code::unavailable ? "the list may be incomplete: " + why : why});
}

/// A monitor's list has every session as TENANT/NAME, but brokers take a name from it as one of its own.
Error explain_absence(const SessionFlags& flags, Error error) {
  const std::size_t slash = flags.name.find('/');
  if (error.code != Code::no_such_session || slash == flags.name.npos || slash == 0) return error;
  admin::Observer cluster(flags.options(), admin::kCheckTimeout);
  const auto found = admin::list_sessions(cluster, flags.name.substr(0, slash));
  if (!found || !found->rows.contains(flags.name.substr(slash + 1))) return error;
  return {Code::forbidden, "TENANT/NAME takes the right to administer; give a session of your own as NAME alone"};
}

int show(const SessionFlags& flags) {
  admin::Observer cluster(flags.options(), admin::kCheckTimeout);
  const admin::Reply session = admin::show_session(cluster, flags.name);
  if (!session) return fail(explain_absence(flags, session.error()));
  if (flags.json) {
    fmt::print("{}\n", json::serialize(*session));
    return 0;
  }
  const json::array& subscriptions = admin::list(*session, "subscriptions");
  print("{}: {}, at {}. Subscriptions: {}\n", flags.name, text(*session, "state"), text(*session, "broker"),
        subscriptions.size());
  for (const json::value& one : subscriptions)
    print("{:>8}  {}\n", json::serialize(admin::field(one, "id")), text(one, "filter"));
  return 0;
}

/// A deletion that has been sent may be saved at any later time, so only reaching the cluster has a time limit.
Result<std::string> delete_session(const SessionFlags& flags) {
  Client client(flags.options());
  for (const Instant deadline = Instant::clock::now() + kCommandTimeout;; std::this_thread::sleep_for(kPollInterval)) {
    const auto reply = client.ask(R"({"op":"brokers"})", kCommandTimeout);
    if (reply) break;
    if (reply.error().code != Code::unavailable || Instant::clock::now() > deadline) return reply.error();
  }
  explain_interruption();
  auto outcome = std::async(std::launch::async, [&] { return client.delete_existing_session(flags.name); });
  if (outcome.wait_for(kCommandTimeout) == std::future_status::timeout)
    print_doubt({Code::unavailable, "weir status may tell what holds it up"});
  const Error error = explain_absence(flags, outcome.get());
  // This is no failure, so that a script may repeat the command.
  if (error.code == Code::no_such_session) {
    const bool may_lack_tenant = flags.name.find('/') == flags.name.npos;
    return fmt::format("There is no session {}, so nothing was deleted.{}", flags.name,
                       may_lack_tenant ? " In a secure cluster, another tenant's session is called TENANT/NAME." : "");
  }
  if (error.code != Code::ok) return error;
  return "Session " + flags.name + " is deleted.";
}

/// Returns only once the brokers that are up have heard, so that none of them still refuses a new session.
Result<std::string> clear_names_lost(const ClientFlags& flags) {
  const auto make_order = [](const json::value&) -> Result<json::object> {
    return json::object{{"op", "clear_names_lost"}};
  };
  const bool has_every_log = admin::await_restored_logs(flags.options());
  explain_interruption();
  const auto reply =
      admin::give_order(flags.options(), json::object{{"op", "membership"}}, make_order, kCommandTimeout, print_doubt);
  if (!reply) return reply.error();
  if (!has_every_log) print_note("some log has not started. If it starts from a backup, clear the names again.");
  for (const Instant deadline = Instant::clock::now() + kCommandTimeout; Instant::clock::now() < deadline;) {
    const admin::Health health = admin::check_cluster(flags.options(), kCheckTimeout);
    const auto is_behind = [&](const admin::BrokerHealth& broker) {
      return broker.up && admin::number(broker.report, "membership_revision") < health.membership_revision;
    };
    if (std::ranges::none_of(health.brokers, is_behind)) break;
    std::this_thread::sleep_for(kPollInterval);
  }
  return std::string("An unknown name is taken for a new session.");
}

SessionFlags& declare(Command& command, bool takes_name) {
  auto& flags = command.state<SessionFlags>();
  flags.declare(command);
  if (takes_name) command.option("NAME", flags.name, "The session's name. To an administrator, TENANT/NAME").required();
  return flags;
}

const Registration registration("session", "List, show and delete durable sessions", [](Command& group) {
  Command listing = group.subcommand("list", "List sessions, and how far behind each is. A tenant sees its own");
  SessionFlags& listed = declare(listing, false);
  listing.option("--tenant", listed.tenant, "Only this tenant's, under its own names for them").not_empty();
  listing.examples("weir session list\nweir session list --tenant acme --json");
  listing.run([&] { return list(listed); });

  Command showing = group.subcommand("show", "Show a session's state and subscriptions");
  SessionFlags& shown = declare(showing, true);
  showing.examples("weir session show alarms");
  showing.run([&] { return show(shown); });

  Command deleting = group.subcommand("delete", "Delete a session, with its subscriptions and all that it is owed");
  SessionFlags& deleted = declare(deleting, true);
  deleting.examples("weir session delete alarms");
  deleting.run([&] { return print_outcome(deleted, delete_session(deleted)); });

  Command clear =
      group.subcommand("clear-names-lost", "Stop telling unknown sessions and publishers that they may be lost");
  SessionFlags& cluster = declare(clear, false);
  clear.examples("weir session clear-names-lost");
  clear.run([&] { return print_outcome(cluster, clear_names_lost(cluster)); });
});

}  // namespace
}  // namespace weir::cli
