#pragma once

#include <optional>
#include <string>

#include "base/buffer.h"
#include "tools/cli/print.h"
#include "weir/client.h"

namespace weir::cli {

/// Handles standard input, standard output and signals for `weir pub` and `weir sub`, which must keep serving their
/// connections meanwhile. A process has at most one, on its main thread.
class Terminal {
 public:
  struct Line {
    std::string_view text;        ///< Lasts until the next wait().
    bool too_long = false;        ///< Its text was thrown away.
    std::string_view ahead = {};  ///< What has been read behind it. It lasts as `text` does.
  };

  /// A line that has already been read, if there is one. It is made plain (base/text.h), and is not blank.
  std::optional<Line> next_line();
  /// The same, but as it was read, so it may be blank.
  std::optional<Line> take_line();
  /// The number of the line that was returned last, counting blank ones.
  std::uint64_t line_number() const { return line_number_; }
  bool input_finished() const { return at_end_ && input_.empty() && !too_long_; }

  /// Why the input ended, unless it simply came to its end. A line that the failure cut short is dropped.
  const Error& input_error() const { return input_error_; }

  /// What is waiting to be printed.
  std::string& output() { return output_; }
  /// Writes output() out. After one failure it always returns false.
  bool flush();
  /// The same, but it polls `loop` for as long as the reader keeps it waiting. Callbacks may add to output() meanwhile.
  bool flush(Loop& loop);
  /// Why the output could not be written, or zero.
  int output_errno() const { return output_errno_; }

  /// Makes SIGINT and SIGTERM set interrupted(). After that, a second signal ends the process, and so do a few seconds
  /// in which nothing could be printed.
  void catch_signals();
  bool interrupted() const;

  /// Sleeps until `loop` has work, a signal has come, or, if `for_input`, there is input, which it reads.
  void wait(const Loop& loop, bool for_input, Timeout timeout = kForever);

 private:
  void read_input();
  bool has_to_write() const { return written_ < output_.size() && output_errno_ == 0; }
  void write_output(std::size_t most_bytes);

  Buffer input_;
  std::size_t searched_ = 0;  ///< So many bytes of input are known to hold no newline.
  std::uint64_t line_number_ = 0;
  bool at_end_ = false, too_long_ = false;
  Error input_error_;
  std::string output_;
  std::size_t written_ = 0;  ///< So many bytes of `output_`.
  int output_errno_ = 0;
};

/// Reports a lost connection, and the one that replaces it.
void print_note(const ConnectionStatus& status, bool& was_lost);

}  // namespace weir::cli
