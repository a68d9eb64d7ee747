#include "tools/etcd_launcher/etcd_process.h"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "runtime/os/process.h"
#include "tools/etcd_launcher/election_timeout.h"

namespace weir::launcher {
namespace {

std::vector<std::string> command_for(const Config& config, const Bootstrap& bootstrap, const os::Address& for_clients) {
  const os::Address peer = config.self.peer();
  const std::string for_peers = config.url_of({config.listen_host, peer.port});
  std::vector<std::string> command{
      config.program,
      "--name=" + config.self.name,
      "--data-dir=" + config.data.string(),
      "--listen-client-urls=" + config.client_url_of(for_clients),
      "--advertise-client-urls=" + config.client_url_of(config.self.client),
      "--listen-peer-urls=" + (config.is_peer_port_secure() ? secured(for_peers) : for_peers),
      "--initial-advertise-peer-urls=" + config.url_of(peer),
      "--initial-cluster=" + bootstrap.members,
      "--initial-cluster-token=" + config.cluster + bootstrap.token,
      fmt::format("--initial-cluster-state={}", bootstrap.is_new ? "new" : "existing")};
  if (const auto& files = config.security) {
    // Members and brokers alike must show a certificate from the cluster's authority.
    const std::string certificate = files->certificate, key = files->key, authority = files->authority;
    for (const std::string side : {"--", "--peer-"}) {
      command.insert(command.end(), {side + "cert-file=" + certificate, side + "key-file=" + key,
                                     side + "trusted-ca-file=" + authority, side + "client-cert-auth=true"});
    }
  } else {
    // By default etcd shows its answers to any web page, and answers under any name that a page's owner points at it.
    command.push_back("--cors=https://no-page.invalid:443");
    command.push_back(
        fmt::format("--host-whitelist=localhost,127.0.0.1,{},{}", config.self.client.host, for_clients.host));
  }
  if (config.moves > 0) command.push_back(fmt::format("{}{}", kMovesOption, config.moves));
  command.insert(command.end(), config.options.begin(), config.options.end());
  if (config.election_timeout > given_election_timeout(config))
    command.push_back(fmt::format("--election-timeout={}", config.election_timeout / 1ms));
  return command;
}

std::vector<char*> arguments_of(std::vector<std::string>& command) {
  std::vector<char*> arguments;
  for (std::string& word : command) arguments.push_back(word.data());
  arguments.push_back(nullptr);
  return arguments;
}

/// Returns our environment with a variable that makes etcd report to `socket` as it would to systemd. It binds the
/// socket to a name that the kernel chooses.
std::vector<std::string> environment_reporting_to(int socket) {
  constexpr std::string_view kVariable = "NOTIFY_SOCKET=";
  sockaddr_un address{};
  address.sun_family = AF_UNIX;
  socklen_t length = sizeof address;
  std::vector<std::string> environment;
  for (char** entry = environ; *entry; ++entry)
    if (!std::string_view(*entry).starts_with(kVariable)) environment.emplace_back(*entry);
  if (bind(socket, reinterpret_cast<sockaddr*>(&address), sizeof address.sun_family) != 0 ||
      getsockname(socket, reinterpret_cast<sockaddr*>(&address), &length) != 0)
    return {};
  environment.push_back(fmt::format("{}@{}", kVariable, address.sun_path + 1));
  return environment;
}

}  // namespace

/// Until a member has served, etcd lists it under the name given here. That is how the others learn the token.
Bootstrap Bootstrap::found(const Config& config, const std::string& token) {
  std::string members = config.self.name + '=' + config.url_of(config.self.peer());
  for (const Member& other : config.others) members += ',' + other.name + token + '=' + config.url_of(other.peer());
  return {members, true, token};
}

Bootstrap Bootstrap::resume(const Config& config) { return {found(config).members, false}; }

/// etcd requires the list to match its present members exactly, but only our own name in it matters.
Bootstrap Bootstrap::join(const Config& config, const Leader& leader) {
  const std::string own_url = config.url_of(config.self.peer());
  std::string members = config.self.name + '=' + own_url;
  for (const ListedMember& listed : leader.members)
    if (listed.peer_url != own_url)
      members +=
          fmt::format(",{:x}={}", listed.id, listed.has_closed_peer_port ? secured(listed.peer_url) : listed.peer_url);
  return {members, false};
}

Error become_etcd(const Config& config, const Bootstrap& bootstrap) {
  auto command = command_for(config, bootstrap, {config.listen_host, config.self.client.port});
  execv(config.program.c_str(), arguments_of(command).data());
  return os::last_error("cannot run " + config.program);
}

TrialRun::TrialRun(const Config& config, const Bootstrap& bootstrap)
    : reports_(socket(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)) {
  // etcd must listen for clients somewhere, so it gets a port that nobody knows.
  auto command = command_for(config, bootstrap, {"127.0.0.1", 0});
  command.push_back("--enable-grpc-gateway=false");
  const std::vector<char*> arguments = arguments_of(command);
  auto environment = environment_reporting_to(*reports_);
  const std::vector<char*> variables = arguments_of(environment);
  std::signal(SIGCHLD, SIG_DFL);  // If whoever started us ignored it, the child's end would not be reported.
  const pid_t parent = getpid();
  pid_ = environment.empty() ? -1 : fork();
  if (pid_ < 0) state_ = State::killed;
  if (pid_ != 0) return;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() == parent) execve(arguments[0], arguments.data(), variables.data());
  _exit(127);
}

TrialRun::~TrialRun() {
  if (state_ != State::running) return;
  kill(pid_, SIGKILL);
  waitpid(pid_, nullptr, 0);
}

bool TrialRun::has_reached_majority() {
  char report[64];
  const ssize_t length = recv(*reports_, report, sizeof report, 0);
  if (length > 0 && std::string_view(report, length).starts_with("READY=1")) has_reached_majority_ = true;
  return has_reached_majority_;
}

TrialRun::State TrialRun::state() {
  int status = 0;
  if (state_ == State::running && waitpid(pid_, &status, WNOHANG) == pid_)
    state_ = WIFEXITED(status) ? State::failed : State::killed;
  return state_;
}

}  // namespace weir::launcher
