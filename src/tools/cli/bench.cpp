#include "bench/generator/bench.h"

#include <sys/mman.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <fstream>
#include <random>
#include <sstream>

#include "base/check.h"
#include "bench/generator/broker_watch.h"
#include "bench/generator/measure/report.h"
#include "bench/generator/shards/shard_group.h"
#include "bench/generator/workload/shape.h"
#include "runtime/os/files.h"
#include "tools/cli/security_flags.h"

namespace weir::cli {
namespace {

/// The options that are not taken by bench::Options just as they are typed.
struct Arguments {
  bench::Options options;
  std::string cluster, connections = "firm", shard, reference = "127.0.0.1", out, firm_credentials;
  std::vector<std::string> servers, files;
  int site = -1;
  /// `check_all` audits every session, where a large run audits 2%. It is off because the record takes 12 bytes for
  /// each delivery, of which full load has 11 million a second. How much more it finds was not measured. Turn it on to
  /// look for a rare loss (journal/load-generator.md).
  bool check_all = false, json = false, describe = false;
  SecurityFlags security;
};

std::atomic<int>* interrupts;
pid_t counting_process;

/// One request to stop may come twice, as from timeout(1), and to forked load processes as well.
void on_interrupt(int) {
  static std::atomic<bench::Micros> last = 0;
  const bench::Micros now = bench::local_time();
  if (::getpid() == counting_process && now - last.exchange(now) > bench::kSecond / 2) ++*interrupts;
}

std::atomic<int>* count_interrupts() {
  void* const page = ::mmap(nullptr, sizeof *interrupts, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  WEIR_CHECK(page != MAP_FAILED);
  interrupts = new (page) std::atomic<int>(0);
  counting_process = ::getpid();
  for (const int signal : {SIGINT, SIGTERM}) std::signal(signal, on_interrupt);
  return interrupts;
}

int report(const bench::Outcome& outcome, const Arguments& arguments) {
  std::fputs((arguments.json ? report_as_json(outcome) : report_for_people(outcome)).c_str(), stdout);
  if (!arguments.out.empty() && !(std::ofstream(arguments.out) << to_file(outcome) << std::flush))
    return fail({Code::io_error, "cannot write " + arguments.out});
  return outcome.all_right() ? 0 : 1;
}

int describe_load(const bench::Recipe& recipe) {
  if (recipe.shape != bench::kRandomShape) return fail({Code::invalid_request, "--describe needs --shape random"});
  const auto shape = bench::random_shape(recipe.seed, recipe.fanout);
  if (!shape) return fail(shape.error());
  std::fputs(shape->description.c_str(), stdout);
  return 0;
}

int run_bench(Arguments& arguments) {
  bench::Options& options = arguments.options;
  if (options.recipe.seed == 0) options.recipe.seed = std::random_device()();
  if (arguments.describe) return describe_load(options.recipe);
  if (arguments.cluster.empty() == arguments.servers.empty())
    return fail({Code::invalid_request, "give either --cluster or --server"});
  if (!arguments.shard.empty() &&
      (std::sscanf(arguments.shard.c_str(), "%d/%d", &options.shard, &options.shard_count) != 2 || options.shard < 0 ||
       options.shard >= options.shard_count))
    return fail({Code::invalid_request, "--shard takes I/N, with I from 0 to N-1"});
  arguments.security.apply();
  auto brokers = arguments.cluster.empty() ? bench::brokers_known_to(arguments.servers)
                                           : bench::brokers_in_file(arguments.cluster);
  if (!brokers) return fail(brokers.error());

  options.brokers = std::move(*brokers);
  options.connection_each = arguments.connections == "algo";
  const std::size_t colon = arguments.reference.find(':');
  options.reference_host = arguments.reference.substr(0, colon);
  options.reference_port =
      colon == std::string::npos ? bench::kDefaultReferencePort : std::atoi(&arguments.reference[colon + 1]);
  if (!arguments.firm_credentials.empty()) {
    const auto text = os::read_text_file(arguments.firm_credentials);
    if (!text) return fail(text.error());
    std::istringstream words(*text);
    options.firm_credentials.assign(std::istream_iterator<std::string>(words), {});
    if (options.firm_credentials.empty())
      return fail({Code::invalid_config, arguments.firm_credentials + " has no credential in it"});
  }
  if (arguments.site >= 0) options.site = arguments.site;
  if (arguments.check_all) options.check_share = 1;
  if (options.recipe.holders == 0) options.recipe.holders = static_cast<int>(options.brokers.size());
  options.interrupts = count_interrupts();

  const auto outcome = bench::run(options);
  return outcome ? report(*outcome, arguments) : fail(outcome.error());
}

int run_merge(const Arguments& arguments) {
  std::vector<bench::Outcome> parts;
  for (const std::string& file : arguments.files) {
    const auto text = os::read_text_file(file);
    if (!text) return fail(text.error());
    auto part = bench::from_file(*text);
    if (!part) return fail({part.error().code, file + ": " + part.error().message});
    parts.push_back(std::move(*part));
  }
  const auto whole = bench::merge(std::move(parts));
  return whole ? report(*whole, arguments) : fail(whole.error());
}

void declare_load(Command& command, bench::Recipe& recipe) {
  command.option("--trace", recipe.trace, "Replay this trace instead of a synthetic load").value_name("DIR");
  command.option("--shape", recipe.shape, "The synthetic load").one_of(bench::shape_names());
  command.option("--scale", recipe.scale, "1 is 2M subscriptions, 150k changes/s and 500k events/s").range(0, 100);
  command.option("--seconds", recipe.seconds, "0 runs until interrupted; -1 is the whole trace, or else 10")
      .range(-1, 1e7);
  command.option("--seed", recipe.seed, "0 draws a fresh one");
  command.option("--subscribers", recipe.subscribers, "-1 follows the scale").range(-1, 1e7);
  command.option("--subscriptions", recipe.subscriptions, "-1 follows the scale").range(-1, 1e9);
  command.option("--events", recipe.events, "For each second; -1 follows the scale").range(-1, 1e9);
  command.option("--changes", recipe.changes, "For each second; -1 follows the scale").range(-1, 1e9);
  command.option("--fanout", recipe.fanout, "Mean matches for each event, at 2M subscriptions").range(0, 1e4);
  command.option("--recorders", recipe.recorders, "Subscribers that share the whole feed between them")
      .range(0, 10'000);
  command.option("--bursts", recipe.bursts, "0 for a steady rate").range(0, 1);
  command.option("--scenario", recipe.scenario, "A disturbance to add to the load")
      .one_of({"uncover", "race", "hot-symbol", "firm-remake", "remakes", "slow", "large-publisher", "large-firm",
               "large-session"});
  command.option("--scenario-at", recipe.scenario_at, "Seconds into the run; -1 is a third of the way");
  command.option("--uncover", recipe.uncover, "What happens to the broad filter").one_of({"remove", "narrow", "flap"});
  command.flag("--keyless", recipe.keyless, "The broad filter names no symbol");
  command.option("--holders", recipe.holders, "How many brokers hold a broad filter; 0 for all").range(0, 10'000);
}

void declare_shards(Command& command, Arguments& arguments) {
  command.option("--shard", arguments.shard, "Be one of N load processes").value_name("I/N");
  command.option("--reference", arguments.reference, "Where shard 0 is; the port is 7390 unless given")
      .value_name("HOST[:PORT]");
  command.option("--site", arguments.site, "This shard's site; -1 is its index modulo 3").range(-1, bench::kSites - 1);
  command.option("--start-at", arguments.options.start_unix, "Start no sooner, by shard 0's clock").value_name("UNIX");
  command.option("--out", arguments.out, "Also write a result file for `weir bench merge`").value_name("FILE");
}

const Registration registration("bench", "Load a cluster, verify what arrives, and measure it", [](Command& command) {
  auto& arguments = command.state<Arguments>();
  bench::Options& options = arguments.options;
  command.option("--cluster", arguments.cluster, "The cluster.json that `weir up` wrote").value_name("FILE");
  command.option("--server", arguments.servers, "Or else any brokers, from which the others are learned")
      .comma_separated()
      .value_name("HOST:PORT");
  arguments.security.declare(command);
  command.option("--connections", arguments.connections, "One for each trading firm of the load, or for each session")
      .one_of({"firm", "algo"});
  declare_load(command, options.recipe);
  command.flag("--describe", arguments.describe, "Print what --shape random draws from the seed, and play nothing");
  command.option("--firm-credentials", arguments.firm_credentials, "Firms subscribe as these tenants, one on each line")
      .value_name("FILE");
  command.flag("--advertise", options.advertise, "Publishers advertise what they publish");
  command.option("--key", options.key, "Publishers have this key").value_name("ATTRIBUTE,...");
  command.flag("--leaves", options.leaves, "Every subscription asks to be told of leaves");
  command.flag("--check-all", arguments.check_all, "Audit every session for missing events");
  command.option("--check", options.check_share, "The share to audit; -1 is all in a small run, else 0.02")
      .range(-1, 1);
  command.option("--threads", options.threads, "In each process; 0 follows the load").range(0, 1024);
  command.option("--processes", options.processes, "0 is as many as the limit on open files calls for").range(0, 256);
  command.option("--quantum-us", options.quantum, "How often a thread sends and reads; -1 follows the load")
      .range(-1, 10'000);
  command.option("--patience", options.patience_seconds, "Give up after this many seconds in which nothing arrives")
      .range(0, 1e6);
  command.option("--watch", options.watch_seconds, "Sample the brokers this often, in seconds").range(0, 1e6);
  declare_shards(command, arguments);
  command.flag("--json", arguments.json, "Print one JSON object");
  command.flag("--quiet", options.quiet, "Show no progress");
  command.examples(
      "weir bench --cluster demo/cluster.json --scale 0.1 --seconds 30\n"
      "weir bench --cluster demo/cluster.json --trace monday --connections algo --json\n"
      "weir bench --cluster demo/cluster.json --scenario uncover --uncover flap --keyless --holders 0 --watch 1\n"
      "weir bench --shape random --seed 7 --describe\n"
      "weir bench --cluster cluster.json --shard 4/12 --reference load0 --seconds 180 --out shard-4.json\n"
      "weir bench merge shard-*.json");

  Command merge = command.subcommand("merge", "Report on a run from the result files of all its shards");
  merge.option("FILE", arguments.files, "Written by --out").required();
  merge.option("--out", arguments.out, "Also write one result file for the whole run").value_name("FILE");
  merge.flag("--json", arguments.json, "Print one JSON object");
  merge.run([&] { return run_merge(arguments); });
  command.run([&] { return run_bench(arguments); });
});

}  // namespace
}  // namespace weir::cli
