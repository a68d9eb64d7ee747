#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "weir/error.h"

namespace weir::launcher {

/// Makes another process call execve(), as a debugger would, so that it runs a new program under its old process ID. To
/// the old program this is as sudden as SIGKILL. The new one gets the caller's environment.
///
/// It needs ptrace, and is written for x86-64 only. After an error, the process may be stopped and should be killed.
std::optional<Error> exec_in(pid_t process, const std::string& program, const std::vector<std::string>& command);

}  // namespace weir::launcher
