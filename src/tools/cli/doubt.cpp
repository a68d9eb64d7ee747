#include "tools/cli/doubt.h"

#include <unistd.h>

#include <csignal>
#include <tuple>

#include "tools/cli/terminal.h"

namespace weir::cli {
namespace {

void say_unknown_and_end(int number) {
  constexpr std::string_view kMessage =
      "weir: interrupted, so the outcome is unknown: the order may have been carried out, or may still be\n";
  std::ignore = ::write(STDERR_FILENO, kMessage.data(), kMessage.size());
  std::ignore = std::raise(number);
}

}  // namespace

void explain_interruption() {
  struct sigaction action {};
  action.sa_handler = say_unknown_and_end;
  action.sa_flags = SA_RESETHAND;
  for (const int number : {SIGINT, SIGTERM}) ::sigaction(number, &action, nullptr);
}

void print_doubt(const Error& reason) {
  print_note("waiting for the outcome of the order, which may yet take effect: " + reason.message);
}

}  // namespace weir::cli
