#include "tools/cli/keyboard.h"

#include <termios.h>
#include <unistd.h>

#include <csignal>

#include "runtime/os/wait.h"

namespace weir::cli {
namespace {

termios usual_mode;

void restore_mode() { tcsetattr(STDIN_FILENO, TCSANOW, &usual_mode); }

void restore_mode_and_end(int number) {
  restore_mode();
  std::signal(number, SIG_DFL);
  std::raise(number);
}

}  // namespace

Keyboard::Keyboard()
    : is_in_use_(isatty(STDOUT_FILENO) && tcgetpgrp(STDIN_FILENO) == getpgrp() &&
                 tcgetattr(STDIN_FILENO, &usual_mode) == 0) {
  if (!is_in_use_) return;
  for (const int number : {SIGINT, SIGTERM, SIGQUIT}) std::signal(number, restore_mode_and_end);
  termios mode = usual_mode;
  mode.c_lflag &= ~(ICANON | ECHO);
  mode.c_cc[VMIN] = 1;
  tcsetattr(STDIN_FILENO, TCSANOW, &mode);
}

Keyboard::~Keyboard() {
  if (is_in_use_) restore_mode();
}

bool Keyboard::wait_for(char key, Instant deadline) {
  do {
    pollfd input{is_in_use_ && !has_input_ended_ ? STDIN_FILENO : -1, POLLIN};
    if (!os::wait_for_any({&input, 1}, deadline)) continue;
    char pressed = 0;
    has_input_ended_ = ::read(STDIN_FILENO, &pressed, 1) != 1;
    if (pressed == key) return true;
  } while (Instant::clock::now() < deadline);
  return false;
}

}  // namespace weir::cli
