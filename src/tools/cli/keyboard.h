#pragma once

#include "base/time.h"

namespace weir::cli {

/// While it lives, the terminal passes on each key at once and does not echo it. It does nothing unless standard input
/// and output are a terminal that has this process in the foreground. A process has at most one.
class Keyboard {
 public:
  Keyboard();
  ~Keyboard();
  Keyboard(const Keyboard&) = delete;

  /// Returns true as soon as that key is pressed, or false at the deadline.
  bool wait_for(char key, Instant deadline);

 private:
  const bool is_in_use_;
  bool has_input_ended_ = false;
};

}  // namespace weir::cli
