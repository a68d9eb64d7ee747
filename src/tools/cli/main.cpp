#include <csignal>

#include "tools/cli/command.h"

int main(int argc, char** argv) {
  std::signal(SIGPIPE, SIG_IGN);  // A closed socket or pipe is an error to handle where it is met.
  return weir::cli::run_program(argc, argv);
}
