#include "tools/etcd_launcher/remote_exec.h"

#include <sys/mman.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/user.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstring>
#include <tuple>
#include <utility>

#include "runtime/os/process.h"

namespace weir::launcher {

#ifdef __x86_64__
namespace {

using Word = std::uint64_t;

/// The arguments of execve() as they must lie in the other process: two lists of pointers, and then the strings.
struct ExecArguments {
  std::vector<Word> words;
  Word program = 0, command = 0, environment = 0;  ///< Addresses.
};

ExecArguments lay_out(Word address, const std::string& program, const std::vector<std::string>& command) {
  std::vector<std::string> environment;
  for (char** entry = environ; *entry; ++entry) environment.emplace_back(*entry);
  const std::size_t pointers = command.size() + 1 + environment.size() + 1;
  ExecArguments laid{.words = {},
                     .program = address + pointers * sizeof(Word),
                     .command = address,
                     .environment = address + (command.size() + 1) * sizeof(Word)};
  std::string strings = program + '\0';
  for (const auto* list : {&command, &std::as_const(environment)}) {
    for (const std::string& text : *list) {
      laid.words.push_back(laid.program + strings.size());
      strings += text + '\0';
    }
    laid.words.push_back(0);
  }
  laid.words.resize(pointers + strings.size() / sizeof(Word) + 1);
  std::memcpy(&laid.words[pointers], strings.data(), strings.size());
  return laid;
}

/// Lets the thread run until it next enters or leaves a system call. Signals that come meanwhile are passed on.
bool run_to_system_call(pid_t thread) {
  for (long signal = 0;;) {
    int status = 0;
    if (ptrace(PTRACE_SYSCALL, thread, nullptr, signal) != 0) return false;
    if (waitpid(thread, &status, __WALL) != thread || !WIFSTOPPED(status)) return false;
    if (WSTOPSIG(status) == (SIGTRAP | 0x80)) return true;
    const bool is_ptrace_event = status >> 16 != 0;
    signal = is_ptrace_event ? 0 : WSTOPSIG(status);
  }
}

/// Replaces the system call that the thread is entering. Returns its result, which is negative for an error.
long replace_system_call(pid_t thread, user_regs_struct registers, long number, std::array<Word, 6> arguments) {
  registers.orig_rax = number;
  std::tie(registers.rdi, registers.rsi, registers.rdx, registers.r10, registers.r8, registers.r9) =
      std::tuple_cat(arguments);
  const bool has_run = ptrace(PTRACE_SETREGS, thread, nullptr, &registers) == 0 && run_to_system_call(thread) &&
                       ptrace(PTRACE_GETREGS, thread, nullptr, &registers) == 0;
  return has_run ? static_cast<long>(registers.rax) : -1;
}

/// Makes a thread that has just left a system call enter one again.
bool enter_again(pid_t thread, user_regs_struct registers) {
  constexpr Word kInstructionBytes = 2;
  registers.rip -= kInstructionBytes;
  registers.rax = SYS_getpid;
  return ptrace(PTRACE_SETREGS, thread, nullptr, &registers) == 0 && run_to_system_call(thread);
}

}  // namespace

/// It takes over the main thread at its next system call. One that is waiting in a call begins that again at once.
std::optional<Error> exec_in(pid_t process, const std::string& program, const std::vector<std::string>& command) {
  constexpr long kOptions = PTRACE_O_TRACESYSGOOD | PTRACE_O_TRACEEXEC | PTRACE_O_EXITKILL;
  user_regs_struct registers{};
  if (ptrace(PTRACE_SEIZE, process, nullptr, kOptions) != 0 ||
      ptrace(PTRACE_INTERRUPT, process, nullptr, nullptr) != 0 || waitpid(process, nullptr, __WALL) != process ||
      !run_to_system_call(process) || ptrace(PTRACE_GETREGS, process, nullptr, &registers) != 0)
    return os::last_error("cannot trace the process");

  const Word bytes = lay_out(0, program, command).words.size() * sizeof(Word);
  const long address = replace_system_call(
      process, registers, SYS_mmap, {0, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, ~Word{0}, 0});
  if (address < 0) return Error{Code::unavailable, "the process cannot map memory"};
  const ExecArguments laid = lay_out(address, program, command);
  for (std::size_t index = 0; index < laid.words.size(); ++index) {
    if (ptrace(PTRACE_POKEDATA, process, address + index * sizeof(Word), laid.words[index]) != 0)
      return os::last_error("cannot write to the process");
  }
  if (!enter_again(process, registers) ||
      replace_system_call(process, registers, SYS_execve, {laid.program, laid.command, laid.environment}) != 0)
    return Error{Code::unavailable, "the process cannot run " + program};
  const Word no_signals = 0;  // The thread may have been in a handler, with all of them blocked.
  ptrace(PTRACE_SETSIGMASK, process, sizeof no_signals, &no_signals);
  if (ptrace(PTRACE_DETACH, process, nullptr, nullptr) != 0) return os::last_error("cannot release the process");
  return std::nullopt;
}
#else
std::optional<Error> exec_in(pid_t, const std::string&, const std::vector<std::string>&) {
  return Error{Code::unavailable, "it needs an x86-64 processor"};
}
#endif

}  // namespace weir::launcher
