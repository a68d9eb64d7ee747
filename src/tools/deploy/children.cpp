#include "tools/deploy/children.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>

#include "runtime/os/descriptor.h"
#include "runtime/os/process.h"

namespace weir::deploy {
namespace {

/// Children get only this long to stop, because an etcd leader would spend many seconds looking for a successor among
/// members that are stopping too.
constexpr Duration kGrace = 1s;

/// Runs between fork and exec, where only system calls are safe.
[[noreturn]] void become(int program, char* const* arguments, pid_t parent, int log, Children::Stopped stopped) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent) _exit(1);
  // Ctrl-C goes to a whole process group, and would stop it too early.
  if (stopped == Children::Stopped::last) setpgid(0, 0);
  std::signal(SIGHUP, SIG_IGN);  // Until it has a handler of its own.
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
  dup2(open("/dev/null", O_RDONLY | O_CLOEXEC), STDIN_FILENO);
  if (log >= 0) {
    dup2(log, STDOUT_FILENO);
    dup2(log, STDERR_FILENO);
  }
  fexecve(program, arguments, environ);
  _exit(127);
}

std::string describe(int status) {
  return WIFEXITED(status) ? fmt::format("exited with status {}", WEXITSTATUS(status))
                           : fmt::format("was ended by signal {}", WTERMSIG(status));
}

}  // namespace

Children::Children(OnHangUp on_hang_up) : on_hang_up_(on_hang_up) {
  sigemptyset(&signals_);
  for (const int number : {SIGINT, SIGTERM, SIGCHLD}) sigaddset(&signals_, number);
  // Under nohup it is ignored, and must stay so.
  if (struct sigaction action{};
      on_hang_up == OnHangUp::pass_on || (sigaction(SIGHUP, nullptr, &action) == 0 && action.sa_handler != SIG_IGN))
    sigaddset(&signals_, SIGHUP);
  std::signal(SIGCHLD, SIG_DFL);  // If whoever started us ignored it, no child would be reported.
  pthread_sigmask(SIG_BLOCK, &signals_, nullptr);
  prctl(PR_SET_CHILD_SUBREAPER, 1);  // So that we can wait for what a child leaves behind.
}

Children::~Children() {
  stop(Stopped::first);
  stop(Stopped::last);
  for (const auto& [name, pid] : pids_) kill(pid, SIGKILL);
  while (!pids_.empty()) wait(50ms);
  for (const int group : killed_groups_)
    while (waitpid(-group, nullptr, 0) > 0) continue;
}

void Children::stop(Stopped kind) {
  const auto is_of_kind = [&](const auto& child) { return kinds_.at(child.first) == kind; };
  for (const int number : {SIGTERM, SIGCONT})
    for (const auto& child : pids_)
      if (is_of_kind(child)) kill(child.second, number);
  const Instant end = Instant::clock::now() + kGrace;
  while (std::ranges::any_of(pids_, is_of_kind) && Instant::clock::now() < end) wait(50ms);
}

std::optional<Error> Children::start(const std::string& name, const std::vector<std::string>& command, Stopped stopped,
                                     const std::filesystem::path& log) {
  const auto program = os::find_program(command.front());
  if (!program) return Error{Code::invalid_config, fmt::format("cannot find the program '{}'", command.front())};
  os::Descriptor& file = programs_[*program];
  if (!file) file = os::Descriptor(open(program->c_str(), O_PATH | O_CLOEXEC));
  if (!file) return os::last_error("cannot open " + program->string());
  std::vector<const char*> arguments{program->c_str()};
  for (std::size_t n = 1; n < command.size(); ++n) arguments.push_back(command[n].c_str());
  arguments.push_back(nullptr);

  const os::Descriptor output(log.empty() ? -1 : open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  if (!log.empty() && !output) return os::last_error("cannot open " + log.string());
  const pid_t parent = getpid(), child = fork();
  if (child < 0) return os::last_error("cannot start " + name);
  if (child == 0) become(*file, const_cast<char* const*>(arguments.data()), parent, *output, stopped);
  pids_[name] = child;
  kinds_[name] = stopped;
  return std::nullopt;
}

std::vector<Children::Exit> Children::wait(Duration longest) {
  const timespec timeout{longest / 1s, longest % 1s / 1ns};
  const int number = sigtimedwait(&signals_, nullptr, &timeout);
  if (number == SIGHUP && on_hang_up_ == OnHangUp::pass_on) {
    for (const auto& [name, pid] : pids_) kill(pid, SIGHUP);
  } else if (number == SIGINT || number == SIGTERM || number == SIGHUP) {
    told_to_stop_ = true;
  }
  std::vector<Exit> exits;
  while (true) {
    int status = 0;
    const int pid = waitpid(-1, &status, WNOHANG);
    if (pid <= 0) break;
    const auto child = std::ranges::find_if(pids_, [&](const auto& entry) { return entry.second == pid; });
    if (child == pids_.end()) continue;
    // A member's trial run outlives its launcher for a moment, and has the ports and files that a successor needs.
    if (kinds_.at(child->first) == Stopped::last && kill(-pid, SIGKILL) == 0) killed_groups_.push_back(pid);
    exits.push_back({child->first, describe(status)});
    pids_.erase(child);
  }
  return exits;
}

}  // namespace weir::deploy
