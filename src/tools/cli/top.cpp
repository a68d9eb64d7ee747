#include <fmt/format.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <boost/json/serialize.hpp>
#include <sstream>

#include "admin/status/observer.h"
#include "tools/cli/client_flags.h"
#include "tools/cli/keyboard.h"
#include "tools/cli/tables.h"

namespace weir::cli {
namespace {

constexpr std::size_t kAll = ~std::size_t{0};

struct TopFlags : ClientFlags {
  double interval_s = 1;
  std::uint64_t count = 0;
};

std::string paragraph(const std::string& text) { return text.empty() ? text : '\n' + text; }
std::size_t lines_in(const std::string& text) { return std::ranges::count(text, '\n'); }

/// Breaks each line that is too long after one of its commas. The text must end with a newline.
std::string wrapped(std::string text, std::size_t width) {
  for (std::size_t start = 0; start < text.size(); start = text.find('\n', start) + 1) {
    if (text.find('\n', start) - start <= width) continue;
    const std::size_t comma = text.rfind(", ", start + width - 1);
    if (comma != std::string::npos && comma > start) text[comma + 1] = '\n';
  }
  return text;
}

/// The table of brokers gets whatever lines the other parts leave.
std::string page(const admin::Overview& overview, std::size_t lines, std::size_t width) {
  const std::size_t few = std::max<std::size_t>(lines / 10, 2);
  const std::string head = wrapped(totals_of(overview), width);
  const std::string foot = paragraph(stream_table(overview, few + few / 2)) +
                           paragraph(slow_session_table(overview, few)) + paragraph(notice_lines(overview, few));
  const std::size_t taken = lines_in(head) + lines_in(foot) + 3;
  return head + paragraph(broker_table(overview, std::max(lines, taken + few) - taken, width)) + foot;
}

/// Writes over the last page without clearing the screen first, which would flicker.
void repaint(const admin::Overview& overview, const winsize& window) {
  const std::size_t lines = window.ws_row - 1;
  std::istringstream text(page(overview, lines, window.ws_col - 1));
  std::string screen = "\x1b[H", line;
  for (std::size_t shown = 0; shown < lines && std::getline(text, line); ++shown)
    screen.append(line, 0, window.ws_col - 1).append("\x1b[K\n");
  fmt::print("{}\x1b[J", screen);
}

void show(const admin::Overview& overview, bool json) {
  winsize window{};
  if (json)
    fmt::print("{}\n", boost::json::serialize(overview.to_json()));
  else if (ioctl(STDOUT_FILENO, TIOCGWINSZ, &window) == 0 && window.ws_row > 1 && window.ws_col > 1)
    repaint(overview, window);
  else
    print("{}\n", Lines{page(overview, kAll, kAll)});
  std::fflush(stdout);
}

int run(const TopFlags& flags) {
  const Timeout interval = seconds(flags.interval_s);
  admin::Observer cluster(flags.options(), std::clamp(interval, seconds(1), seconds(2)));
  if (const Error error = cluster.refresh_membership(); error.code != Code::ok) return fail(error);
  Keyboard keyboard;
  auto polled = std::chrono::steady_clock::now();
  admin::Health before = cluster.poll();
  for (std::uint64_t shown = 0; flags.count == 0 || shown < flags.count; ++shown) {
    if (keyboard.wait_for('q', polled + interval)) break;
    polled = std::chrono::steady_clock::now();
    admin::Health now = cluster.poll();
    show(admin::Overview::between(before, now), flags.json);
    before = std::move(now);
  }
  return 0;
}

const Registration top("top", "Watch rates, latency, logs and the slowest sessions", [](Command& command) {
  auto& flags = command.state<TopFlags>();
  flags.declare(command);
  command.option("--interval", flags.interval_s, "Seconds between updates").range(0.1, 3600);
  command.option("-n,--count", flags.count, "Stop after this many updates; 0 goes on until q is pressed");
  command.examples("weir top\nweir top -n 1 --interval 10 --json | jq .total");
  command.run([&] { return run(flags); });
});

}  // namespace
}  // namespace weir::cli
