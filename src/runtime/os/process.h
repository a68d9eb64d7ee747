#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <optional>
#include <string_view>

#include "weir/error.h"

namespace weir::os {

/// What errno says, after `doing`, such as "cannot open x".
Error last_error(std::string_view doing);

/// Writes one line to stderr, after the time in UTC. Any thread may call it.
void log(std::string_view what, std::string_view detail);
/// As log(), but the line has been written when this returns. It is for a process that is about to exit.
void log_now(std::string_view what, std::string_view detail);
/// As log(), but the line is never dropped, and the result tells whether it has been written yet. It needs a
/// LoggingInBackground.
std::function<bool()> log_for_sure(std::string_view what, std::string_view detail);
/// Formats a line as log() would write it.
std::string log_line(std::string_view what, std::string_view detail);

/// While this exists, log() never waits (runtime/os/background_log.h). It must outlive every other thread that logs.
class LoggingInBackground {
 public:
  LoggingInBackground();
  LoggingInBackground(const LoggingInBackground&) = delete;
  ~LoggingInBackground();
};

/// Raises the limit on open files as far as is allowed, and returns it.
std::size_t raise_open_file_limit();

/// The processor time of all this process's threads, in user and kernel mode.
std::chrono::microseconds processor_time();
/// Unlike the steady clock, this includes the time for which the machine was suspended.
std::chrono::nanoseconds time_since_boot();

/// Two processes that run at the same time get the same text only if they share a kernel and a network namespace.
std::string network_stack_id();
std::size_t resident_bytes();
std::size_t peak_resident_bytes();
/// What has been allocated and not yet freed. Zero in a program that is not linked with jemalloc.
std::size_t allocated_bytes();
/// How often the calling thread has touched a page that was not there yet.
std::uint64_t page_faults_of_this_thread();

/// The name that top and perf show for the calling thread.
void name_this_thread(const char* name);
/// From now on the calling thread, when it is woken, waits for a processor instead of taking one from another thread.
/// Its share of the time stays the same. It does nothing if the thread was given a policy other than the usual one.
void stop_preempting_others();

std::filesystem::path own_program();

/// Looks through PATH unless `name` has a slash.
std::optional<std::filesystem::path> find_program(const std::string& name);

}  // namespace weir::os
