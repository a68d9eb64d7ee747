#include "tools/cli/terminal.h"

#include <fmt/format.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <climits>
#include <csignal>
#include <system_error>

#include "base/text.h"

namespace weir::cli {
namespace {

constexpr std::size_t kReadBytes = 64 << 10;
/// Room for the largest event with every byte escaped.
constexpr std::size_t kMaxLineBytes = 8 << 20;
constexpr unsigned kSecondsToExit = 5;

volatile std::sig_atomic_t signalled = 0;
int signal_eventfd = -1;

void on_signal(int) {
  const int saved = errno;
  signalled = 1;
  ::eventfd_write(signal_eventfd, 1);
  ::alarm(kSecondsToExit);  // In case we are stuck writing to a reader that has stopped.
  errno = saved;
}

void on_alarm(int) {
  constexpr std::string_view kMessage = "weir: gave up closing, because the output is not being read\n";
  pollfd errors{STDERR_FILENO, POLLOUT};  // It may be the same pipe.
  if (::poll(&errors, 1, 0) > 0) std::ignore = ::write(STDERR_FILENO, kMessage.data(), kMessage.size());
  ::_exit(1);
}

}  // namespace

std::optional<Terminal::Line> Terminal::next_line() {
  std::optional<Line> line = take_line();
  while (line && !line->too_long && is_blank_line(line->text)) line = take_line();
  if (line) line->text = plain_line(line->text);
  return line;
}

std::optional<Terminal::Line> Terminal::take_line() {
  const Bytes input = input_.view();
  const std::size_t newline = input.find('\n', searched_);
  if (newline == Bytes::npos && (!at_end_ || input_finished())) {
    if (input.size() > kMaxLineBytes) {
      too_long_ = true;
      input_.clear();
    }
    searched_ = input_.size();
    return std::nullopt;
  }
  input_.consume(newline == Bytes::npos ? input.size() : newline + 1);
  searched_ = 0;
  ++line_number_;
  if (std::exchange(too_long_, false)) return Line{.too_long = true};
  const Bytes rest = newline == Bytes::npos ? Bytes() : input.substr(newline + 1);
  return Line{.text = input.substr(0, newline), .ahead = rest};
}

void Terminal::read_input() {
  const ssize_t count = ::read(STDIN_FILENO, input_.room(kReadBytes), kReadBytes);
  if (count > 0) return input_.commit(count);
  if (count < 0 && (errno == EINTR || errno == EAGAIN)) return;
  at_end_ = true;
  if (count == 0) return;
  input_error_ = {Code::io_error, "cannot read the input: " + std::generic_category().message(errno)};
  const std::size_t whole_lines = input_.view().rfind('\n') + 1;  // With no newline this is 0.
  input_.commit_to(input_.data() + whole_lines);
  searched_ = 0;
  too_long_ &= whole_lines > 0;
}

void Terminal::write_output(std::size_t most_bytes) {
  const Bytes part = Bytes(output_).substr(written_, most_bytes);
  if (const ssize_t count = ::write(STDOUT_FILENO, part.data(), part.size()); count >= 0) {
    if (signalled) ::alarm(kSecondsToExit);
    written_ += count;
  } else if (errno == EAGAIN) {
    pollfd writable{STDOUT_FILENO, POLLOUT};
    ::poll(&writable, 1, -1);
  } else if (errno != EINTR) {
    output_errno_ = errno;
  }
}

bool Terminal::flush() {
  // After a signal the writes are small, so that a slow reader can be told from one that has stopped.
  while (has_to_write()) write_output(signalled ? PIPE_BUF : output_.size());
  output_.clear();
  written_ = 0;
  return output_errno_ == 0;
}

bool Terminal::flush(Loop& loop) {
  while (has_to_write()) {
    pollfd sources[] = {{STDOUT_FILENO, POLLOUT}, {loop.fd(), POLLIN}};
    ::poll(sources, std::size(sources), std::chrono::ceil<std::chrono::milliseconds>(loop.idle_for()).count());
    if (sources[0].revents) write_output(PIPE_BUF);  // More could block.
    if (sources[1].revents || loop.idle_for() == Timeout::zero()) loop.poll(Timeout::zero());
  }
  return flush();
}

void Terminal::catch_signals() {
  signal_eventfd = ::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
  struct sigaction action {};
  action.sa_handler = on_signal;
  action.sa_flags = SA_RESETHAND;
  for (const int number : {SIGINT, SIGTERM}) ::sigaction(number, &action, nullptr);
  action.sa_handler = on_alarm;
  ::sigaction(SIGALRM, &action, nullptr);
}

bool Terminal::interrupted() const { return signalled; }

void Terminal::wait(const Loop& loop, bool for_input, Timeout timeout) {
  using namespace std::chrono_literals;
  pollfd sources[] = {
      {for_input && !at_end_ ? STDIN_FILENO : -1, POLLIN}, {signal_eventfd, POLLIN}, {loop.fd(), POLLIN}};
  timeout = std::clamp(timeout, 0ns, loop.idle_for());
  const timespec time{timeout / 1s, (timeout % 1s) / 1ns};
  if (::ppoll(sources, std::size(sources), &time, nullptr) <= 0) return;
  if (sources[0].revents) read_input();
  if (eventfd_t count; sources[1].revents) ::eventfd_read(signal_eventfd, &count);
}

void print_note(const ConnectionStatus& status, bool& was_lost) {
  if (!status.connected) print_note(fmt::format("{}: {}; still trying", status.address, status.reason));
  if (status.connected && was_lost) print_note(fmt::format("connected to {} at {}", status.broker, status.address));
  was_lost = !status.connected;
}

}  // namespace weir::cli
