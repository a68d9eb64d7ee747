// weir rebuild-etcd: has the brokers write etcd's contents afresh from what they know.

#include <fmt/format.h>

#include <thread>

#include "admin/status/fields.h"
#include "admin/status/observer.h"
#include "base/time.h"
#include "tools/cli/client_flags.h"
#include "tools/cli/outcome.h"
#include "tools/cli/terminal.h"
#include "tools/deploy/etcd_connection.h"
#include "tools/deploy/rebuild_order.h"

namespace weir::cli {
namespace {

namespace json = boost::json;

constexpr Duration kAnswerTimeout = 5s, kPollInterval = 250ms;

struct RebuildFlags : ClientFlags {
  std::vector<std::string> without;
  std::string plan;
  double timeout_s = 120;
};

/// A rebuild stops failover until every broker has taken part, so none is begun while a broker is down. And a broker
/// that is running may be acting on something that only it knows, so it is never left out.
Error check_brokers(const RebuildFlags& flags, const json::value& state) {
  const admin::Health membership = admin::Health::from_membership(state);
  for (const std::string& name : flags.without)
    if (!membership.find(name)) return {Code::invalid_name, fmt::format("the cluster has no broker \"{}\"", name)};

  for (const admin::BrokerHealth& broker : membership.brokers) {
    const bool is_left_out = std::ranges::count(flags.without, broker.name) > 0;
    if (broker.retired || (!is_left_out && admin::flag(state, "rebuilding"))) continue;
    ClientOptions options = flags.options();
    options.servers = {broker.client};
    const admin::Reply report = admin::ask(options, {{"op", "report"}}, kAnswerTimeout);
    if (report && is_left_out)
      return {Code::invalid_request, broker.name + " is running; stop it, or do not leave it out"};
    if (!report && !is_left_out) {
      return {Code::unavailable,
              fmt::format("{0} does not answer; start it, or give --without {0} if it is gone for good", broker.name)};
    }
  }
  return {};
}

using OnWaiting = std::function<void(const std::string& why)>;

/// This and the next return the new generation. A rebuild cannot be called off, so this has no time limit.
Result<std::uint64_t> order_through_a_broker(const RebuildFlags& flags, const OnWaiting& on_waiting) {
  const admin::Reply before = admin::ask(flags.options(), {{"op", "rebuild"}}, kAnswerTimeout);
  if (!before) return before.error();
  if (Error error = check_brokers(flags, *before); error.code != Code::ok) return error;

  // The request names the generation that it replaces, so repeating it starts no second rebuild.
  const std::uint64_t replaced = admin::number(*before, "generation");
  const json::value request{
      {"op", "rebuild"}, {"replace", replaced}, {"without", json::array(flags.without.begin(), flags.without.end())}};
  print_note("the order stands even if this command is interrupted");
  for (;; std::this_thread::sleep_for(kPollInterval)) {
    const admin::Reply state = admin::ask(flags.options(), request, kAnswerTimeout);
    if (state && admin::number(*state, "generation") > replaced) return admin::number(*state, "generation");
    if (!state && state.error().code != Code::unavailable)
      return Error{state.error().code, state.error().message + ". The outcome is unknown: the rebuild may yet finish"};
    on_waiting(state ? admin::text(*state, "trouble") : state.error().message);
  }
}

Result<std::uint64_t> order_through_etcd(const RebuildFlags& flags, const OnWaiting& on_waiting) {
  const Instant deadline = Instant::clock::now() + seconds(flags.timeout_s);
  const auto store = deploy::connect_to_etcd(flags.plan);
  if (!store) return store.error();
  return deploy::rebuild_by_order(**store, {flags.without.begin(), flags.without.end()}, deadline, on_waiting);
}

Result<std::string> rebuild(const RebuildFlags& flags) {
  std::string told;
  const auto on_waiting = [&told](const std::string& why) {
    if (why != told) print_note("waiting: " + why);
    told = why;
  };
  const auto order = flags.plan.empty() ? order_through_a_broker : order_through_etcd;
  const Result<std::uint64_t> generation = order(flags, on_waiting);
  if (!generation) return generation.error();
  return fmt::format("etcd has been rebuilt, and is at generation {}.", *generation);
}

const Registration registration("rebuild-etcd", "Rebuild etcd's contents from the brokers", [](Command& command) {
  auto& flags = command.state<RebuildFlags>();
  flags.declare(command);
  command.option("--without", flags.without, "Retire this stopped broker instead of waiting for it; may be repeated")
      .value_name("BROKER");
  command
      .option("--plan", flags.plan,
              "Leave the order in etcd, with a broker's key from this plan or host's folder. It is for brokers that "
              "admit nobody")
      .value_name("DIR");
  command.option("--timeout", flags.timeout_s, "Seconds to wait, with --plan").range(0, 1e6);
  command.examples(
      "weir rebuild-etcd\nweir rebuild-etcd --without a2\nweir rebuild-etcd --plan /etc/weir --without a2");
  command.run([&] { return print_outcome(flags, rebuild(flags)); });
});

}  // namespace
}  // namespace weir::cli
