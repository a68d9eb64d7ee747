#include "bench/generator/bench.h"

#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <random>

#include "bench/generator/shard_run.h"
#include "bench/generator/verify/stamp.h"

namespace weir::bench {
namespace {

constexpr std::size_t kSpareFiles = 200;
constexpr Micros kTimeToGather = 600 * kSecond;

/// The first message that each shard sends. All adopt shard 0's recipe and prefix.
struct ShardHello {
  int site;
  Recipe recipe;
  std::string prefix;
};

/// The prefix is short, because a publisher's name travels with each of its events.
std::string fresh_prefix() {
  constexpr std::string_view kLetters = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";
  std::random_device random;
  std::string prefix(5, ' ');
  for (char& letter : prefix) letter = kLetters[random() % kLetters.size()];
  return prefix;
}

KeepWaiting while_gathering(const Options& options) {
  return [&options, limit = local_time() + kTimeToGather] { return *options.interrupts == 0 && local_time() < limit; };
}

Result<Workload> playable_workload(const Recipe& recipe) {
  auto workload = make_workload(recipe);
  if (workload && workload->publishers.size() > kMaxPublishers)
    return Error{Code::invalid_request, fmt::format("there are more than {} publishers", kMaxPublishers)};
  return workload;
}

/// `made` is null unless the workload is known before the shards have met.
Result<Outcome> run_in_group(Options options, ShardGroup& group, const Workload* made) {
  const int site = options.site.value_or(group.count() >= kSites ? group.index() % kSites : kAnySite);
  const auto met = group.exchange(ShardHello{site, options.recipe, fresh_prefix()}, while_gathering(options));
  if (!met) return met.error();
  std::vector<int> sites;
  for (const ShardHello& shard : *met) sites.push_back(shard.site);

  const std::string own_trace = std::exchange(options.recipe, met->front().recipe).trace;
  if (!own_trace.empty() && !options.recipe.trace.empty()) options.recipe.trace = own_trace;
  if (made) return ShardRun(options, *made, group, sites, met->front().prefix).run();
  const auto workload = playable_workload(options.recipe);
  if (!workload) return workload.error();
  return ShardRun(options, *workload, group, sites, met->front().prefix).run();
}

Result<Outcome> lead(const Options& options, ShardGroup::Listeners listeners, const Workload* made) {
  ShardGroup group(0, options.shard_count);
  if (const auto error = group.lead(std::move(listeners), while_gathering(options))) return *error;
  return run_in_group(options, group, made);
}

Result<Outcome> join(const Options& options, const Workload* made) {
  ShardGroup group(options.shard, options.shard_count);
  if (const auto error = group.join(options.reference_host, options.reference_port, while_gathering(options)))
    return *error;
  return run_in_group(options, group, made);
}

struct Child {
  pid_t pid;
  std::FILE* result;
};

Child fork_shard(const Options& options, const Workload& workload, ShardGroup::Listeners& listeners) {
  std::FILE* const result = std::tmpfile();
  const pid_t pid = result ? ::fork() : -1;
  if (pid != 0) return {pid, result};
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  listeners = {};
  const auto outcome = join(options, &workload);
  if (outcome)
    fmt::print(result, "{}", to_file(*outcome));
  else
    fmt::print(stderr, "shard {}: {}\n", options.shard, outcome.error().message);
  std::fflush(result);
  ::_exit(0);
}

Result<Outcome> collect(const Child& child) {
  if (child.pid < 0) return Error{Code::io_error, "could not start a load process"};
  while (::waitpid(child.pid, nullptr, 0) < 0 && errno == EINTR) continue;
  std::string text(::lseek(::fileno(child.result), 0, SEEK_END), '\0');
  text.resize(std::max<ssize_t>(0, ::pread(::fileno(child.result), text.data(), text.size(), 0)));
  std::fclose(child.result);
  return from_file(text);
}

Result<Outcome> run_in_processes(Options options, const Workload& workload, int processes) {
  auto listeners = ShardGroup::Listeners::open("127.0.0.1", 0);
  if (!listeners) return listeners.error();
  options.shard_count = processes;
  options.site = kAnySite;
  options.reference_host = "127.0.0.1";
  options.reference_port = listeners->stream.port();
  std::vector<Child> children;
  for (options.shard = processes - 1; options.shard > 0; --options.shard) {
    Options quietly = options;
    quietly.quiet = true;
    children.push_back(fork_shard(quietly, workload, *listeners));
  }
  auto own = lead(options, std::move(*listeners), &workload);
  if (!own) *options.interrupts += 1;
  std::vector<Outcome> parts;
  for (const Child& child : children)
    if (auto part = collect(child)) parts.push_back(std::move(*part));
  if (!own) return own;
  parts.push_back(std::move(*own));
  return merge(std::move(parts));
}

std::size_t raise_file_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
  return std::min<rlim_t>(limit.rlim_cur, 1 << 20);
}

}  // namespace

Result<Outcome> run(const Options& options) {
  const std::size_t files = std::max(raise_file_limit(), 2 * kSpareFiles);
  if (options.shard != 0) return join(options, nullptr);
  if (options.shard_count > 1) {
    // The other shards may reach this machine by any address, so listen on all unless the given one is a loopback
    // address.
    const bool loopback = options.reference_host.starts_with("127.") || options.reference_host == "localhost";
    auto listeners = ShardGroup::Listeners::open(loopback ? options.reference_host : "0.0.0.0", options.reference_port);
    return listeners ? lead(options, std::move(*listeners), nullptr) : listeners.error();
  }

  const auto workload = playable_workload(options.recipe);
  if (!workload) return workload.error();
  if (!options.quiet) fmt::print(stderr, "{}", workload->description);
  // A fifth is kept free, for clients that are between brokers.
  const std::size_t needed = (options.connection_each ? workload->subscribers.size() : 0) + workload->publishers.size();
  const int processes =
      options.processes ? options.processes : 1 + static_cast<int>(needed / ((files - kSpareFiles) * 4 / 5));
  if (processes > 1) return run_in_processes(options, *workload, processes);
  ShardGroup alone(0, 1);
  return run_in_group(options, alone, &*workload);
}

}  // namespace weir::bench
