#include "tools/cli/tables.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/text.h"

namespace weir::cli {
namespace {

using Row = std::vector<std::string>;

/// `alignment` has a < or a > for each column. Rows beyond `most`, not counting the heading, are only counted.
std::string lay_out(std::string_view alignment, std::vector<Row> rows, std::size_t most) {
  const std::size_t hidden = rows.size() - 1 - std::min(most, rows.size() - 1);
  rows.resize(rows.size() - hidden);
  for (Row& row : rows) std::ranges::transform(row, row.begin(), printable);
  std::vector<std::size_t> widths(alignment.size());
  for (const Row& row : rows)
    for (std::size_t n = 0; n < row.size(); ++n) widths[n] = std::max(widths[n], row[n].size());
  std::string text;
  for (const Row& row : rows) {
    for (std::size_t n = 0; n < row.size(); ++n)
      text +=
          alignment[n] == '<' ? fmt::format("{:<{}}  ", row[n], widths[n]) : fmt::format("{:>{}}  ", row[n], widths[n]);
    text.erase(text.find_last_not_of(' ') + 1);
    text += '\n';
  }
  return hidden ? text + fmt::format("and {} more\n", hidden) : text;
}

/// Formats a number with at most three digits, such as 12.3k.
std::string brief(double count) {
  if (count < 999.5) return fmt::format("{:.0f}", count);
  const char* prefix = "kMGT";
  for (count /= 1000; count >= 999.5 && prefix[1]; count /= 1000) ++prefix;
  return fmt::format("{:.{}f}{}", count, count < 9.995 ? 2 : count < 99.95 ? 1 : 0, *prefix);
}

std::string millis(std::optional<double> time) { return time ? fmt::format("{:.1f}", *time) : "-"; }
std::string both(const admin::Latency& latency) { return millis(latency.p50_ms) + " / " + millis(latency.p99_ms); }
std::string lag(std::uint64_t lag_ms) { return lag_ms ? fmt::format("{} s", lag_ms / 1000) : "-"; }

}  // namespace

std::string totals_of(const admin::Overview& overview) {
  const admin::Figures& total = overview.total;
  const auto up = std::ranges::count_if(overview.brokers, [](const auto& broker) { return broker.state != "down"; });
  const double offered = total.forwarded + total.withheld;
  return fmt::format("{}: {} of {} brokers up, {} of {} logs with two copies; {:.2f} cores, {}B of memory\n",
                     overview.problems.empty() ? "Healthy" : "NOT HEALTHY", up, overview.brokers.size(),
                     overview.logs_in_sync, overview.logs, total.cores, brief(total.memory_bytes)) +
         fmt::format("Each second: {} events, {} deliveries, {} changes, {}B between sites\n", brief(total.published),
                     brief(total.deliveries), brief(total.changes), brief(total.bytes_between_sites)) +
         fmt::format("Summaries: {} entries cover {} filters of {} sessions, and keep {:.1f}% of events off links\n",
                     brief(total.summary_entries), brief(total.subscriptions), brief(total.sessions),
                     offered > 0 ? 100 * total.withheld / offered : 0) +
         fmt::format("p50 / p99 in ms: publish {}, fence {}, round {}, change {}, flush {}\n", both(total.publish),
                     both(total.fence), both(total.round), both(total.change), both(total.flush));
}

std::string broker_table(const admin::Overview& overview, std::size_t most, std::size_t width) {
  std::vector<admin::BrokerOverview> brokers = overview.brokers;
  if (brokers.size() > most)
    std::ranges::stable_sort(
        brokers, {}, [](const auto& one) { return std::pair(one.state == "up", -std::max(one.busy, one.limit_busy)); });
  std::vector<Row> rows{{"broker", "site", "state", "busy", "streams", "relays", "sessions", "filters", "events/s",
                         "deliv/s", "changes/s", "p99 ms", "backlog", "lag", "limit", "behind"}};
  for (const admin::BrokerOverview& broker : brokers) {
    const admin::Figures& its = broker.figures;
    rows.push_back({broker.name, broker.site_name, broker.state});
    if (broker.state == "down") continue;
    rows.back().insert(
        rows.back().end(),
        {fmt::format("{:.0f}%", 100 * broker.busy), brief(broker.streams), brief(broker.relays), brief(its.sessions),
         brief(its.subscriptions), brief(its.published), brief(its.deliveries), brief(its.changes),
         millis(its.change.p99_ms), brief(its.backlog_bytes) + 'B', lag(broker.lag_ms),
         broker.limit.empty() ? "-" : fmt::format("{} {:.0f}%", broker.limit, 100 * broker.limit_busy),
         fmt::format("{} ms", broker.behind_ms)});
  }
  std::string alignment = "<><>>>>>>>>>>><>";
  for (const char* heading : {"relays", "streams", "busy", "filters", "sessions", "changes/s", "site", "backlog"}) {
    if (lay_out(alignment, rows, most).find('\n') <= width) break;
    const auto column = std::ranges::find(rows.front(), heading) - rows.front().begin();
    alignment.erase(column, 1);
    for (Row& row : rows)
      if (column < std::ssize(row)) row.erase(row.begin() + column);
  }
  return lay_out(alignment, std::move(rows), most);
}

std::string stream_table(const admin::Overview& overview, std::size_t most) {
  std::vector<admin::StreamOverview> streams = overview.streams;
  if (streams.empty()) return {};
  if (streams.size() > most)
    std::stable_partition(streams.begin(), streams.end(), [](const auto& one) { return one.state != "leading"; });
  std::vector<Row> rows{{"log", "primary", "backup", "epoch", "kept", "state"}};
  for (const auto& [name, primary, backup, state, epoch, entries_kept] : streams)
    rows.push_back({name, primary, backup, fmt::to_string(epoch), brief(entries_kept), state});
  return lay_out("<<<>><", std::move(rows), most);
}

std::string slow_session_table(const admin::Overview& overview, std::size_t most) {
  if (overview.slowest.empty()) return {};
  std::vector<Row> rows{{"slowest session", "broker", "state", "lag"}};
  for (const auto& [name, broker, state, lag_ms] : overview.slowest) rows.push_back({name, broker, state, lag(lag_ms)});
  return lay_out("<<<>", std::move(rows), most);
}

std::string notice_lines(const admin::Overview& overview, std::size_t most) {
  std::vector<std::string> lines = overview.problems;
  for (const admin::RecentNotice& item : overview.notices)
    lines.push_back(fmt::format("{:>2} s ago  {}  {}  {}", item.age_ms / 1000, item.broker, item.what, item.detail));
  lines.resize(std::min(lines.size(), most));
  std::ranges::transform(lines, lines.begin(), printable);
  return lines.empty() ? "" : fmt::format("{}\n", fmt::join(lines, "\n"));
}

}  // namespace weir::cli
