#include "tools/deploy/launch.h"

#include <fmt/core.h>

#include <algorithm>

#include "runtime/os/files.h"
#include "runtime/os/process.h"
#include "tools/deploy/children.h"
#include "tools/deploy/etcd_connection.h"
#include "tools/deploy/founder.h"
#include "tools/deploy/plan.h"
#include "tools/deploy/readiness.h"

namespace weir::deploy {
namespace {

namespace fs = std::filesystem;

/// This file is in a folder from before its first plan until its cluster has been founded. So a first run that is
/// interrupted can be resumed, while a folder that has lost all its data is never taken for a new one.
constexpr const char* kUnfoundedFile = "unfounded";

/// The ports are checked first, or another cluster that has them would answer in place of this one.
std::optional<Error> check_ports(const std::vector<Job>& jobs) {
  for (const Job& job : jobs) {
    for (const os::Address& address : job.listens_on) {
      if (const auto listener = os::listen_on(address); !listener) return listener.error();
    }
  }
  return std::nullopt;
}

/// Refuses to listen beyond loopback without security. Each process would refuse too, but be restarted for ever.
std::optional<Error> check_exposure(Inventory::Security security, const std::vector<Job>& jobs) {
  if (security != Inventory::Security::loopback) return std::nullopt;
  for (const Job& job : jobs) {
    const auto endpoint = os::Endpoint::numeric(job.listens_on.front());
    if (endpoint && endpoint->is_loopback()) continue;
    return Error{Code::invalid_config, job.name + " would listen beyond loopback without security: give --insecure"};
  }
  return std::nullopt;
}

Children::Stopped when_stopped(const Job& job) {
  return job.is_etcd ? Children::Stopped::last : Children::Stopped::first;
}

fs::path log_of(const fs::path& folder, const std::string& name) { return folder / "logs" / (name + ".log"); }

Error died_early(const Children::Exit& exit, const fs::path& folder) {
  const auto log = os::read_file(log_of(folder, exit.name));
  std::string_view last = log ? std::string_view(*log) : "";
  if (last.ends_with('\n')) last.remove_suffix(1);
  last.remove_prefix(last.rfind('\n') + 1);
  return {Code::unavailable, fmt::format("{} {} before the cluster was ready. {} ends with:\n{}", exit.name, exit.how,
                                         log_of(folder, exit.name).string(), last)};
}

/// Waits until `awaited` returns nothing, or a signal comes. What it returns is logged now and then.
std::optional<Error> await(Children& children, const fs::path& folder,
                           const std::function<std::optional<std::string>()>& awaited) {
  Instant next_report = Instant::clock::now() + 10s;
  while (const auto what = awaited()) {
    const auto exits = children.wait(20ms);
    if (children.told_to_stop()) break;
    if (!exits.empty()) return died_early(exits.front(), folder);
    if (Instant::clock::now() < next_report) continue;
    os::log("waiting", *what);
    next_report += 10s;
  }
  return std::nullopt;
}

std::optional<Error> found_if_new(Children& children, const fs::path& folder) {
  std::error_code failure;
  if (!fs::exists(folder / kUnfoundedFile, failure)) return std::nullopt;
  auto store = connect_to_etcd(folder);
  if (!store) return store.error();
  Founder founder(std::move(*store));
  auto error = await(children, folder, [&]() -> std::optional<std::string> {
    if (founder.poll() != Founder::State::waiting) return std::nullopt;
    return fmt::format("to found the cluster: {}; see {}", founder.reason(), (folder / "logs").string());
  });
  if (error || children.told_to_stop()) return error;
  if (founder.finish() == Founder::State::refused) return Error{Code::invalid_config, founder.reason()};
  if (unlink((folder / kUnfoundedFile).c_str()) != 0)
    return os::last_error("cannot remove " + (folder / kUnfoundedFile).string());
  return std::nullopt;
}

std::optional<Error> await_readiness(Children& children, const Inventory& inventory, const fs::path& folder) {
  const tls::Files files = HostFolder(folder).tls_files(inventory.name_of_etcd(0));  // etcd asks for a certificate.
  const Result<tls::Context> tls = tls::Context::load(tls::Context::Side::client, files);
  if (!tls) return tls.error();
  const Readiness readiness(inventory, *tls);
  return await(children, folder, [&]() -> std::optional<std::string> {
    const std::set<std::string> awaited = readiness.awaited();
    if (awaited.empty()) return std::nullopt;
    return fmt::format("for {} processes; see {}. If all the data is gone, weir init --plan {} founds the cluster anew",
                       awaited.size(), log_of(folder, *awaited.begin()).string(), folder.string());
  });
}

/// Logs the children that have ended, unless we are stopping: Ctrl-C reaches the children too.
std::vector<Children::Exit> report_exits(Children& children, Duration longest) {
  auto exits = children.wait(longest);
  if (children.told_to_stop()) return {};
  for (const auto& [name, how] : exits) os::log("ended", name + ' ' + how);
  return exits;
}

std::optional<Error> supervise_cluster(const Plan& plan, const Inventory& inventory, const fs::path& folder) {
  Children children;
  for (const Job& job : plan.jobs()) {
    if (auto error = children.start(job.name, job.command, when_stopped(job), log_of(folder, job.name))) return error;
  }
  if (auto error = found_if_new(children, folder)) return error;
  if (auto error = await_readiness(children, inventory, folder)) return error;
  if (children.told_to_stop()) return std::nullopt;
  if (auto error = plan.write_cluster_json(children.pids())) return error;
  if (plan.is_secure()) {
    os::log("secure", fmt::format("to be its operator: export WEIR_CA={} WEIR_CREDENTIAL=@{}",
                                  plan.secrets().authority().string(), plan.secrets().operator_credential().string()));
  }
  os::log("console", fmt::format("{}://{}/", plan.is_secure() ? "https" : "http",
                                 inventory.brokers.front().member().http_address));
  os::log("ready", fmt::format("{} brokers in {} sites; try: weir status --server {}", inventory.brokers.size(),
                               inventory.sites.size(), inventory.brokers.front().address.text()));
  while (!children.told_to_stop()) report_exits(children, 1h);
  return std::nullopt;
}

}  // namespace

std::optional<Error> run_cluster(const Inventory& inventory, const fs::path& folder) {
  os::raise_open_file_limit();
  const auto lock = os::lock_folder(folder);
  if (!lock) return lock.error();
  unlink((folder / "cluster.json").c_str());
  const Plan plan(inventory, folder, Plan::Folders::shared);
  if (auto error = check_ports(plan.jobs())) return error;
  if (!Plan::exists(folder))
    if (auto error = os::replace_file(folder / kUnfoundedFile, "")) return error;
  if (auto error = plan.write()) return error;
  if (auto error = os::make_folder(folder / "logs")) return error;
  return supervise_cluster(plan, inventory, folder);
}

std::optional<Error> run_node(const HostFolder& folder, const HostFolder::Contents& contents, bool restart) {
  const auto read = folder.read_jobs(contents);
  if (!read) return read.error();
  const std::vector<Job>& jobs = *read;
  if (!contents.etcd.empty() && !os::find_program(contents.options.etcd_program))
    return Error{Code::invalid_config, fmt::format("cannot find the program '{}'", contents.options.etcd_program)};
  if (auto error = check_exposure(contents.options.security, jobs)) return error;
  if (auto error = check_ports(jobs)) return error;

  Children children(Children::OnHangUp::pass_on);
  std::map<std::string, Instant> start_at;
  for (const Job& job : jobs) start_at[job.name] = Instant();
  while (!children.told_to_stop()) {
    for (const Job& job : jobs) {
      if (start_at[job.name] > Instant::clock::now()) continue;
      start_at[job.name] = kNever;
      if (auto error = children.start(job.name, job.command, when_stopped(job))) return error;
      os::log("running", fmt::format("{} as process {}", job.name, children.pids().at(job.name)));
    }
    if (!restart && children.pids().empty()) return Error{Code::unavailable, "every process has ended"};
    for (const auto& exit : report_exits(children, 250ms)) {
      if (restart) start_at[exit.name] = Instant::clock::now() + 1s;
    }
  }
  return std::nullopt;
}

}  // namespace weir::deploy
