#include "runtime/os/process.h"

#include <fmt/core.h>
#include <jemalloc/jemalloc.h>
#include <pthread.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <sstream>
#include <utility>

#include "base/text.h"
#include "runtime/os/background_log.h"

#pragma weak mallctl

namespace weir::os {
namespace {

BackgroundLog* background_log = nullptr;  ///< Owned by the LoggingInBackground, if there is one.

bool write_to_stderr(std::string_view lines) {
  return std::fwrite(lines.data(), 1, lines.size(), stderr) == lines.size();
}

/// A pipe, a socket or a terminal cannot be flushed, and its reader answers for the lines.
bool flush_stderr() { return fdatasync(STDERR_FILENO) == 0 || errno == EINVAL; }

}  // namespace

Error last_error(std::string_view doing) {
  const int number = errno;
  const Code code = number == EADDRINUSE ? Code::address_in_use : number == ENOSPC ? Code::disk_full : Code::io_error;
  return {code, fmt::format("{}: {}", doing, std::generic_category().message(number))};
}

std::string log_line(std::string_view what, std::string_view detail) {
  timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  std::tm calendar;
  char seconds[32];
  std::strftime(seconds, sizeof seconds, "%FT%T", gmtime_r(&now.tv_sec, &calendar));
  // Details quote names that clients chose, which must not be able to forge lines.
  std::string text = fmt::format("{} {}", what, detail);
  std::ranges::replace_if(
      text, [](unsigned char letter) { return letter < ' '; }, ' ');
  return fmt::format("{}.{:06}Z {}\n", seconds, now.tv_nsec / 1000, printable(text));
}

void log(std::string_view what, std::string_view detail) {
  if (background_log) return background_log->add(log_line(what, detail));
  log_now(what, detail);
}

std::function<bool()> log_for_sure(std::string_view what, std::string_view detail) {
  return
      [number = background_log->add_for_sure(log_line(what, detail))] { return background_log->has_written(number); };
}

void log_now(std::string_view what, std::string_view detail) { write_to_stderr(log_line(what, detail)); }

LoggingInBackground::LoggingInBackground() { background_log = new BackgroundLog(write_to_stderr, flush_stderr); }

LoggingInBackground::~LoggingInBackground() { delete std::exchange(background_log, nullptr); }

std::size_t raise_open_file_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit raised{limit.rlim_max, limit.rlim_max};
  return setrlimit(RLIMIT_NOFILE, &raised) == 0 ? raised.rlim_cur : limit.rlim_cur;
}

std::string network_stack_id() {
  std::string boot;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  std::error_code ignored;
  return boot + ' ' + std::filesystem::read_symlink("/proc/self/ns/net", ignored).string();
}

std::chrono::nanoseconds time_since_boot() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

std::chrono::microseconds processor_time() {
  timespec time{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
  return std::chrono::microseconds(time.tv_sec * 1'000'000 + time.tv_nsec / 1000);
}

std::size_t resident_bytes() {
  std::size_t mapped = 0, resident = 0;
  std::ifstream("/proc/self/statm") >> mapped >> resident;
  return resident * sysconf(_SC_PAGESIZE);
}

std::size_t peak_resident_bytes() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_maxrss * 1024;
}

std::size_t allocated_bytes() {
  if (!mallctl) return 0;
  std::uint64_t epoch = 0;  // Writing any value to "epoch" refreshes jemalloc's statistics.
  mallctl("epoch", nullptr, nullptr, &epoch, sizeof epoch);
  std::size_t bytes = 0, size = sizeof bytes;
  mallctl("stats.allocated", &bytes, &size, nullptr, 0);
  return bytes;
}

std::uint64_t page_faults_of_this_thread() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_minflt + usage.ru_majflt;
}

void name_this_thread(const char* name) { pthread_setname_np(pthread_self(), name); }

void stop_preempting_others() {
  const sched_param none{};
  if (sched_getscheduler(0) == SCHED_OTHER) sched_setscheduler(0, SCHED_BATCH, &none);
}

std::filesystem::path own_program() { return std::filesystem::read_symlink("/proc/self/exe"); }

std::optional<std::filesystem::path> find_program(const std::string& name) {
  const auto runnable = [](const std::filesystem::path& path) {
    return access(path.c_str(), X_OK) == 0 && std::filesystem::is_regular_file(path);
  };
  if (name.find('/') != name.npos)
    return runnable(name) ? std::optional(std::filesystem::absolute(name)) : std::nullopt;
  const char* variable = std::getenv("PATH");
  std::istringstream folders(variable ? variable : "/usr/local/bin:/usr/bin");
  for (std::string folder; std::getline(folders, folder, ':');) {
    if (const auto path = std::filesystem::path(folder) / name; runnable(path)) return std::filesystem::absolute(path);
  }
  return std::nullopt;
}

}  // namespace weir::os
