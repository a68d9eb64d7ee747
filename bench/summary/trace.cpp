#include <fmt/format.h>

#include <boost/unordered/unordered_flat_map.hpp>
#include <charconv>
#include <fstream>

#include "base/text.h"
#include "workload.h"

namespace weir::summary_bench {
namespace {

using Row = std::vector<std::string_view>;

[[noreturn]] void give_up(std::string_view why) {
  fmt::print(stderr, "{}\n", why);
  std::exit(1);
}

template <class T>
T number(std::string_view text) {
  T value{};
  std::from_chars(text.data(), text.data() + text.size(), value);
  return value;
}

/// Calls `visit` with the header and then with one row in `stride`.
template <class Visit>
void read_rows(const std::string& path, int stride, Visit visit) {
  std::ifstream file(path);
  if (!file) give_up("cannot read " + path);
  Row row;
  long count = 0;
  for (std::string line; std::getline(file, line);) {
    if (is_blank_line(line) || count++ % stride != 0) continue;
    line = std::string(plain_line(line));
    row.clear();
    for (std::size_t from = 0, tab = 0; tab != line.npos; from = tab + 1) {
      tab = line.find('\t', from);
      row.push_back(std::string_view(line).substr(from, tab - from));
    }
    visit(row, count == 1);
  }
}

std::string event_of(const Row& row, const std::vector<std::string>& columns) {
  Event event;
  for (std::size_t i = 2; i < row.size(); ++i) {
    const std::string_view column = columns[i], name = column.substr(0, column.rfind(':'));
    if (row[i].empty()) continue;
    if (column.ends_with(":string")) event.set(name, row[i]);
    if (column.ends_with(":int")) event.set(name, number<std::int64_t>(row[i]));
    if (column.ends_with(":float")) event.set(name, number<double>(row[i]));
  }
  return std::string(event.bytes());
}

}  // namespace

Filter parsed(std::string_view selector) {
  const Result<Filter> filter = Filter::parse(selector);
  if (!filter) give_up(filter.error().message);
  return *filter;
}

Workload read_trace(const std::string& folder, int stride) {
  Workload workload;
  boost::unordered_flat_map<std::uint32_t, std::uint32_t> rank_in_site;
  read_rows(folder + "/clients.tsv", 1, [&](const Row& row, bool) {
    if (row[0] == "subscriber" && row[3] == "0")
      rank_in_site.emplace(number<std::uint32_t>(row[1]), rank_in_site.size());
  });

  boost::unordered_flat_map<std::pair<std::uint32_t, std::uint32_t>, std::uint32_t> dense;
  read_rows(folder + "/changes.tsv", 1, [&](const Row& row, bool header) {
    const auto subscriber = rank_in_site.find(number<std::uint32_t>(row[1]));
    if (header || subscriber == rank_in_site.end()) return;
    const auto id = dense.emplace(std::pair(subscriber->second, number<std::uint32_t>(row[2])), dense.size()).first;
    workload.changes.push_back({std::chrono::microseconds(number<long>(row[0])), subscriber->second, id->second,
                                row[3] == "unsubscribe" ? std::nullopt : std::optional(parsed(row[4]))});
  });
  workload.subscriptions = dense.size();

  std::vector<std::string> columns;
  read_rows(folder + "/events.tsv", stride, [&](const Row& row, bool header) {
    if (header) return columns.assign(row.begin(), row.end());
    workload.samples.push_back({std::chrono::microseconds(number<long>(row[0])), event_of(row, columns)});
  });
  return workload;
}

}  // namespace weir::summary_bench
