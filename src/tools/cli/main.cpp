#include <sys/prctl.h>

#include <cerrno>
#include <csignal>

#include "tools/cli/command.h"

int main(int argc, char** argv) {
  std::signal(SIGPIPE, SIG_IGN);                      // A closed socket or pipe is an error to handle where it is met.
  prctl(PR_SET_NAME, program_invocation_short_name);  // A program that is run from a descriptor is named after that.
  return weir::cli::run_program(argc, argv);
}
