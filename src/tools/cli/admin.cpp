// The commands with which an operator changes a cluster: drain and recover.

#include <fmt/format.h>

#include <deque>
#include <future>
#include <set>
#include <thread>

#include "admin/status/fields.h"
#include "admin/status/order.h"
#include "admin/status/recovery_check.h"
#include "admin/status/recovery_plan.h"
#include "admin/status/site_loss.h"
#include "base/time.h"
#include "tools/cli/client_flags.h"
#include "tools/cli/doubt.h"
#include "tools/cli/outcome.h"
#include "tools/cli/terminal.h"

namespace weir::cli {
namespace {

namespace json = boost::json;

constexpr Duration kCommandTimeout = 10s, kRecoveryCheckTimeout = 5s;
constexpr Duration kPollInterval = 250ms;

Error no_such_broker(const admin::Health& health, std::string_view name) {
  if (health.brokers.empty()) return {Code::unavailable, health.problems.front().text};
  return {Code::invalid_name, fmt::format("the cluster has no broker \"{}\"", name)};
}

admin::Reply read_placement(const ClientOptions& options, std::string_view log) {
  return admin::ask(options, {{"op", "placement"}, {"log", log}}, kCommandTimeout);
}

// ---- weir drain ----

struct DrainFlags : ClientFlags {
  std::string broker;
  bool undo = false, retire = false, stopped = false;
  double timeout_s = 600;
};

/// Returns whether the broker had been retired already.
Result<bool> set_state(const DrainFlags& flags, std::string_view state) {
  bool was_retired = false;
  const auto make_order = [&](const json::value& membership) -> Result<json::object> {
    for (const json::value& member : admin::list(membership, "members")) {
      if (admin::text(member, "name") != flags.broker) continue;
      was_retired = admin::flag(member, "retired");
      if (state == "retired" && admin::field(member, "draining") == false)
        return Error{Code::conflict, "the drain of " + flags.broker + " has been undone, so it is not retired"};
    }
    return json::object{{"op", "drain"}, {"broker", flags.broker}, {"state", state}};
  };
  explain_interruption();
  const auto reply =
      admin::give_order(flags.options(), json::object{{"op", "membership"}}, make_order, kCommandTimeout, print_doubt);
  if (!reply) return reply.error();
  return was_retired;
}

std::string obstacle(const admin::Health& health, std::string_view name) {
  const admin::BrokerHealth* broker = health.find(name);
  const std::size_t roles = broker ? broker->count("primary") + broker->count("backup") : 0;
  if (roles > 0) return fmt::format("{} still holds {} logs", name, roles);
  if (const admin::Problem* problem = health.problem_apart_from(name)) return problem->text;
  if (std::string move = health.move_toward(name); !move.empty()) return move;
  if (health.is_needed_as_witness(name)) return fmt::format("{} is still a witness", name);
  return no_such_broker(health, name).message;
}

/// A dead broker that etcd names for none of the logs in trouble has no part in that trouble, and need not outwait it.
bool is_dead_and_holds_nothing(const DrainFlags& flags, const admin::Health& health) {
  const admin::BrokerHealth* broker = health.find(flags.broker);
  if (!broker || broker->up || health.has_outdated_membership() || !health.move_toward(flags.broker).empty())
    return false;
  return std::ranges::all_of(health.problems, [&flags](const admin::Problem& problem) {
    if (problem.about != admin::Problem::About::log || problem.subject.empty()) return true;
    const admin::Reply placement = read_placement(flags.options(), problem.subject);
    if (!placement) return false;
    const json::array& holders = admin::list(*placement, "holders");
    return !holders.empty() && std::ranges::count(holders, json::value(flags.broker)) == 0;
  });
}

Error wait_until_spare(const DrainFlags& flags) {
  // A broker that can reach no other relay stays with this one. Nothing is lost if that stops, so the drain still ends.
  constexpr Duration kLongestWaitForRelay = 60s;
  Instant give_up_on_relay_at = kNever;
  const Instant deadline = std::chrono::steady_clock::now() + seconds(flags.timeout_s);
  for (std::string told;; std::this_thread::sleep_for(kPollInterval)) {
    const admin::Health health = admin::check_cluster(flags.options(), admin::kCheckTimeout, flags.broker);
    const Instant now = std::chrono::steady_clock::now();
    const bool can_spare = health.can_spare(flags.broker) || is_dead_and_holds_nothing(flags, health);
    if (can_spare && !health.is_relaying(flags.broker)) return {};
    if (can_spare) give_up_on_relay_at = std::min({give_up_on_relay_at, deadline, now + kLongestWaitForRelay});
    const std::string why = can_spare ? flags.broker + " is still a relay" : obstacle(health, flags.broker);
    if (can_spare && now > give_up_on_relay_at) {
      print_note(why + ", so stopping it may delay events for a moment");
      return {};
    }
    if (now > deadline) return {Code::unavailable, "draining goes on, but " + why};
    if (why != told) print_note("waiting: " + why);
    told = why;
  }
}

Result<std::string> record_as_stopped(const DrainFlags& flags) {
  // They are those of the first reading. The operator cannot have meant a machine that is replaced after that.
  std::optional<std::set<std::string>> machines;
  const auto make_order = [&](const json::value& state) -> Result<json::object> {
    const admin::Health membership = admin::Health::from_membership(state);
    const admin::BrokerHealth* broker = membership.find(flags.broker);
    if (!broker) return no_such_broker(membership, flags.broker);
    std::set<std::string> present;
    if (broker->retired) present.insert("the retired " + broker->name);
    for (const admin::FormerMachine& machine : membership.former_machines)
      if (machine.name == flags.broker) present.insert(machine.text());
    if (!machines) machines = present;
    if (!std::ranges::includes(*machines, present))
      return Error{Code::conflict, flags.broker + " has just been retired or replaced"};
    return json::object{{"op", "drain"}, {"broker", flags.broker}, {"state", "stopped"}};
  };
  explain_interruption();
  const auto reply =
      admin::give_order(flags.options(), json::object{{"op", "membership"}}, make_order, kCommandTimeout, print_doubt);
  if (!reply) return reply.error();
  if (machines->empty()) return flags.broker + " is in service, and no former machine of it was left to record.";
  return fmt::format("Recorded as stopped: {}.", fmt::join(*machines, ", "));
}

Result<std::string> drain(const DrainFlags& flags) {
  if (flags.undo + flags.retire + flags.stopped > 1)
    return Error{Code::invalid_request, "--stopped, --undo and --retire exclude each other"};
  if (flags.stopped) return record_as_stopped(flags);
  const Result<bool> was_retired = set_state(flags, flags.undo ? "active" : "draining");
  if (!was_retired) return was_retired.error();
  if (flags.undo) return flags.broker + " will get its share of the logs again.";
  if (Error error = wait_until_spare(flags); error.code != Code::ok) return error;
  if (*was_retired) return flags.broker + " had already left the cluster for good, and may be stopped.";
  if (!flags.retire) return flags.broker + " holds no logs, and may be stopped.";
  if (const auto reply = set_state(flags, "retired"); !reply) return reply.error();
  return flags.broker + " has left the cluster for good, and may be stopped.";
}

const Registration drain_command("drain", "Move a broker's logs to others, and wait until done", [](Command& command) {
  auto& flags = command.state<DrainFlags>();
  flags.declare(command);
  command.option("BROKER", flags.broker, "The broker's name, as weir status shows it").required();
  command.flag("--undo", flags.undo, "Let the broker hold logs again");
  command.flag("--retire", flags.retire, "Once it is drained, or if it is dead, take it out of the cluster");
  command.flag("--stopped", flags.stopped,
               "Record that its replaced machines, and itself if it is retired, are stopped. They then need not "
               "confirm changes to tenants");
  command.option("--timeout", flags.timeout_s, "Seconds to wait for its logs to move").range(0, 1e6);
  command.examples("weir drain a2\nweir drain a2 --undo\nweir drain a2 --retire\nweir drain a2 --stopped");
  command.run([&] { return print_outcome(flags, drain(flags)); });
});

// ---- weir recover ----

struct RecoverFlags : ClientFlags {
  std::string log, broker;
  bool empty = false, all = false;
  std::string site;
};

Result<std::string> recover(const ClientOptions& options, const std::string& log, const std::string& name,
                            admin::RecoverFrom from) {
  // This is read first, so that the order holds only if the log's holders have not changed since they were examined.
  const auto placement = read_placement(options, log);
  if (!placement) return placement.error();
  const admin::Health health = admin::check_cluster(options, kRecoveryCheckTimeout);
  const admin::BrokerHealth* broker = health.find(name);
  if (!broker) return no_such_broker(health, name);
  // The broker compares the copies too, but cannot say which command to run instead.
  if (Error error = admin::check_recovery(health, log, name, from == admin::RecoverFrom::nothing);
      error.code != Code::ok)
    return error;
  explain_interruption();
  const Error error =
      admin::order_recovery(options, broker->client, log, from, *placement, kCommandTimeout, print_doubt);
  if (error.code != Code::ok) return error;
  return fmt::format("{} is taking over {}. weir status will tell when it has two copies.", name, log);
}

/// Starts the log afresh only with --empty, and only once every copy that might do has been refused.
Result<std::string> recover_from_best_copy(const RecoverFlags& flags, const admin::PlannedRecovery& planned) {
  using enum admin::RecoverFrom;
  const auto order = [&](const std::string& broker, admin::RecoverFrom from) {
    return recover(flags.options(), planned.log, broker, from);
  };
  if (!planned.empty) return order(planned.broker, copy);
  if (!planned.may_do && flags.empty) return order(planned.broker, nothing);
  // Only this refusal says that the copy will not do.
  const auto is_unfit = [](const Result<std::string>& outcome) {
    return !outcome && outcome.error().code == Code::data_lost;
  };
  const admin::RecoverFrom older_copy = flags.empty ? copy_without_filters : copy;
  Result<std::string> outcome = order(planned.broker, older_copy);
  if (is_unfit(outcome) && !planned.runner_up.empty()) outcome = order(planned.runner_up, older_copy);
  return is_unfit(outcome) && flags.empty ? order(planned.broker, nothing) : outcome;
}

/// Whether --all or --site covers this log, which waits.
Result<bool> is_named_by(const RecoverFlags& flags, const admin::Health& health, std::string_view log) {
  if (flags.site.empty()) return true;
  const admin::Reply placement = read_placement(flags.options(), log);
  if (!placement) return placement.error();
  return admin::is_lost_with_site(health, flags.site, *placement);
}

/// Several orders are under way at once, since each waits a while for the holders that are gone.
Result<std::string> recover_all(const RecoverFlags& flags) {
  constexpr std::size_t kMostAtOnce = 8;
  const admin::Health health = admin::check_cluster(flags.options(), kRecoveryCheckTimeout);
  if (health.brokers.empty()) return Error{Code::unavailable, health.problems.front().text};
  std::deque<std::pair<std::string, std::future<Result<std::string>>>> under_way;
  std::vector<std::string> recovered, lost;
  std::vector<std::pair<std::string, Error>> failures;
  const auto finish_one = [&] {
    const std::string log = under_way.front().first;
    const Result<std::string> outcome = under_way.front().second.get();
    under_way.pop_front();
    print_note(outcome ? *outcome : fmt::format("{}: {}", log, outcome.error().message));
    // Only this refusal says that the copy will not do.
    if (outcome || outcome.error().code != Code::data_lost) std::erase(lost, log);
    if (outcome) return recovered.push_back(log);
    if (std::ranges::count(lost, log) == 0) failures.emplace_back(log, outcome.error());
  };
  for (const admin::PlannedRecovery& planned : admin::plan_recoveries(health)) {
    const std::string& log = planned.log;
    const Result<bool> is_meant = is_named_by(flags, health, log);
    if (!is_meant) failures.emplace_back(log, is_meant.error());
    if (!is_meant || !*is_meant) continue;
    if (planned.empty && !flags.empty) {
      lost.push_back(log);
      // The broker knows whether it can go on without what it lacks, and refuses otherwise.
      if (!planned.may_do) continue;
    }
    if (under_way.size() == kMostAtOnce) finish_one();
    under_way.emplace_back(log, std::async(std::launch::async, recover_from_best_copy, flags, planned));
  }
  while (!under_way.empty()) finish_one();
  if (!failures.empty() || !lost.empty()) {
    // An order is also refused if its log has gone on by itself meanwhile.
    const admin::Health later = admin::check_cluster(flags.options(), kRecoveryCheckTimeout);
    std::erase_if(failures, [&](const auto& failure) { return admin::is_working(later, failure.first); });
    std::erase_if(lost, [&](const std::string& log) { return admin::is_working(later, log); });
  }
  if (!failures.empty()) {
    const auto& [log, error] = failures.back();
    return Error{error.code, fmt::format("recovering {}: {}", log, error.message)};
  }
  if (!lost.empty())
    return Error{Code::data_lost, fmt::format("no whole copy of {} is in reach; bring a holder back, or add --empty",
                                              fmt::join(lost, ", "))};
  if (recovered.empty()) return fmt::format("No log{} is waiting for a recovery.", flags.site.empty() ? "" : " of it");
  return fmt::format("Recovering {}. weir status will tell when each has two copies.", fmt::join(recovered, ", "));
}

/// It may be repeated if it was interrupted.
Result<std::string> give_up_site(RecoverFlags flags) {
  const admin::Health health = admin::check_cluster(flags.options(), kRecoveryCheckTimeout);
  if (health.brokers.empty())
    return Error{Code::unavailable,
                 health.problems.front().text +
                     ". A secure broker that has started admits nobody while too few witnesses answer. If its log says "
                     "so, first run weir rebuild-etcd --plan DIR, with --without for each broker of the site"};
  const auto brokers = admin::brokers_to_give_up(health, flags.site);
  if (!brokers) return brokers.error();
  DrainFlags drain_flags{flags};
  for (const std::string& broker : *brokers) {
    drain_flags.broker = broker;
    for (const std::string_view state : {"draining", "retired"})
      if (const Result<bool> outcome = set_state(drain_flags, state); !outcome) return outcome.error();
    print_note(broker + " is retired");
  }
  flags.empty = true;
  const Result<std::string> recovered = recover_all(flags);
  if (!recovered) return recovered.error();
  return fmt::format("Site {} is given up. {}", flags.site, *recovered);
}

const Registration recover_command("recover", "Restart a log whose other copy is gone for good", [](Command& command) {
  auto& flags = command.state<RecoverFlags>();
  flags.declare(command);
  command.option("LOG", flags.log, "The log's name, as weir status shows it").not_empty();
  command.option("--on", flags.broker, "The broker that is to lead it, from its own copy").value_name("BROKER");
  command.flag("--all", flags.all, "Recover every log that waits, each from its best copy");
  command.flag("--empty", flags.empty,
               "Start afresh. With --all, only the logs that have no copy to go on from, and the sessions of an older "
               "copy must give their filters again");
  command
      .option("--site", flags.site,
              "Give this site up for good: retire its brokers, and start afresh the logs that only it had")
      .not_empty()
      .value_name("SITE");
  command.examples(
      "weir recover stream-3 --on a2\nweir recover stream-3 --on a2 --empty\nweir recover --all\nweir recover --site "
      "london");
  command.run([&] {
    if (!flags.site.empty() && flags.log.empty() && flags.broker.empty() && !flags.all)
      return print_outcome(flags, give_up_site(flags));
    if (!flags.site.empty() || flags.log.empty() != flags.all || flags.broker.empty() != flags.all)
      return print_outcome(flags, Error{Code::invalid_request, "give either LOG and --on BROKER, or --all, or --site"});
    if (flags.all) return print_outcome(flags, recover_all(flags));
    const auto from = flags.empty ? admin::RecoverFrom::nothing : admin::RecoverFrom::copy;
    return print_outcome(flags, recover(flags.options(), flags.log, flags.broker, from));
  });
});

}  // namespace
}  // namespace weir::cli
