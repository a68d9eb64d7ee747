#include "bench/generator/workload/trace.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <set>

#include "bench/generator/workload/event_format.h"
#include "bench/generator/workload/parallel.h"
#include "bench/generator/workload/table_file.h"

namespace weir::bench {
namespace {

constexpr std::size_t kMaxAdvertisedValues = 5'000;
constexpr std::size_t kLinesAhead = 3;  // One client's lines lie far apart.

using Offsets = std::vector<std::size_t>;

/// A file whose lines start with a time and a client, and where each client's lines are.
struct Script {
  TableFile file;
  std::vector<Offsets> lines;
  Micros last_due = 0;
};

bool read_change(Fields& fields, PlannedChange& change) {
  using Op = PlannedChange::Op;
  change.id = fields.number<std::int64_t>();
  const std::string_view op = fields.text();
  change.op = op == "modify" ? Op::modify : op == "subscribe" ? Op::subscribe : Op::unsubscribe;
  change.selector = fields.text();
  return change.op != Op::unsubscribe || op == "unsubscribe";
}

/// Steps through one client's lines.
class Cursor {
 public:
  Cursor(std::shared_ptr<const Script> script, std::size_t client)
      : script_(std::move(script)), rest_(script_->lines[client]) {
    fields_ = read_next();
  }

  Micros due() const { return due_; }
  /// The fields after the time and the client.
  Fields take() { return std::exchange(fields_, read_next()); }

 private:
  Fields read_next() {
    if (rest_.empty()) {
      due_ = kEndOfTime;
      return Fields("");
    }
    Fields fields = script_->file.line_at(rest_.front());
    rest_ = rest_.subspan(1);
    if (rest_.size() > kLinesAhead) script_->file.prefetch_line(rest_[kLinesAhead]);
    due_ = fields.number<Micros>();
    fields.text();
    return fields;
  }

  std::shared_ptr<const Script> script_;
  std::span<const std::size_t> rest_;
  Fields fields_{""};
  Micros due_ = kEndOfTime;
};

class TracedEvents : public CopyableEventSource<TracedEvents> {
 public:
  TracedEvents(Cursor cursor, EventFormat format) : cursor_(std::move(cursor)), format_(std::move(format)) {}
  Micros due() const override { return cursor_.due(); }
  std::uint32_t take(std::span<Datum> row) override {
    Fields fields = cursor_.take();
    return format_.read(fields, row);
  }

 private:
  Cursor cursor_;
  EventFormat format_;
};

class TracedChanges : public ChangeSource {
 public:
  explicit TracedChanges(Cursor cursor) : cursor_(std::move(cursor)) {}
  Micros due() const override { return cursor_.due(); }
  void take(PlannedChange& change) override {
    Fields fields = cursor_.take();
    read_change(fields, change);
  }

 private:
  Cursor cursor_;
};

/// Each thread works with its own copy of `is_valid`, which is given the fields after the time and the client.
template <class Check>
Result<std::shared_ptr<const Script>> index(const TableFile& file, std::size_t clients, Micros earliest,
                                            Check is_valid) {
  struct Part {
    std::vector<Offsets> lines;
    Micros last_due = 0;
    std::size_t first_error = 0;
  };
  const unsigned threads = std::max(1u, std::thread::hardware_concurrency());
  std::vector<Part> parts(threads);
  in_parallel(threads, threads, [&](std::size_t p) {
    Part part{std::vector<Offsets>(clients), earliest};
    Check check = is_valid;
    const std::size_t end = file.next_line(file.size() * (p + 1) / threads);
    for (std::size_t at = file.next_line(file.size() * p / threads); at < end && !part.first_error;
         at = file.next_line(at)) {
      Fields fields = file.line_at(at);
      const auto due = fields.number<Micros>();
      const auto client = fields.number<std::size_t>();
      if (check(fields) && fields.ok() && client < clients && due >= std::exchange(part.last_due, due)) {
        part.lines[client].push_back(at);
      } else {
        part.first_error = at;
      }
    }
    parts[p] = std::move(part);
  });

  auto script = std::make_shared<Script>(Script{file, std::vector<Offsets>(clients)});
  for (const Part& part : parts) {
    if (part.first_error)
      return file.error_at(part.first_error, "a malformed line, an unknown client or a time out of order");
    script->last_due = std::max(script->last_due, part.last_due);
  }
  in_parallel(clients, threads, [&](std::size_t client) {
    Offsets& all = script->lines[client];
    for (const Part& part : parts) all.insert(all.end(), part.lines[client].begin(), part.lines[client].end());
  });
  return std::shared_ptr<const Script>(script);
}

std::optional<Error> read_clients(const TableFile& file, Workload& workload) {
  std::set<std::pair<std::string_view, std::size_t>> listed;
  for (std::size_t at = file.next_line(0); at < file.size(); at = file.next_line(at)) {
    Fields fields = file.line_at(at);
    const std::string_view role = fields.text();
    const auto id = fields.number<std::size_t>();
    const int firm = fields.number<int>(), site = fields.number<std::uint8_t>();
    const auto place = [&](auto& plans) -> auto& {
      plans.resize(std::max(plans.size(), id + 1));
      return plans[id];
    };
    if (!fields.ok() || id > file.size() || site >= kSites)
      return file.error_at(at, "expected a role, an id, a firm and a site from 0 to 2");
    if (!listed.emplace(role, id).second) return file.error_at(at, "this client is listed twice");
    if (role == "publisher") {
      place(workload.publishers) = {site};
    } else if (role == "subscriber") {
      place(workload.subscribers) = {site, firm};
    } else {
      return file.error_at(at, "the role is neither publisher nor subscriber");
    }
  }
  return std::nullopt;
}

/// Lists the values of each text attribute that the publisher always sets, unless there are too many.
std::string advertisement_of(EventSource& events, const ColumnNames& columns) {
  std::map<Column, std::set<std::string_view>> seen;
  for (Column c = 0; c < columns.size() && events.due() != kEndOfTime; ++c) seen[c];
  for (std::vector<Datum> row(columns.size()); events.due() != kEndOfTime && !seen.empty();) {
    events.take(row);
    for (auto it = seen.begin(); it != seen.end();) {
      const Datum& value = row[it->first];
      it->second.insert(value.text());
      const bool listable = value.kind == Datum::Kind::text && value.text().find('\'') == std::string_view::npos;
      it = listable && it->second.size() <= kMaxAdvertisedValues ? std::next(it) : seen.erase(it);
    }
  }
  std::vector<std::string> terms;
  for (const auto& [c, values] : seen)
    terms.push_back(fmt::format("{} IN ('{}')", columns[c], fmt::join(values, "','")));
  return fmt::format("{}", fmt::join(terms, " AND "));
}

}  // namespace

Result<Workload> read_trace(const std::filesystem::path& folder) {
  const auto clients = TableFile::open(folder / "clients.tsv"), events = TableFile::open(folder / "events.tsv"),
             changes = TableFile::open(folder / "changes.tsv");
  for (const auto* file : {&clients, &events, &changes})
    if (!*file) return file->error();

  Workload workload;
  if (const auto error = read_clients(*clients, workload)) return *error;
  const auto format = EventFormat::of_header(events->header(), workload.columns);
  if (!format) return events->error_at(0, format.error().message);
  const auto published = index(*events, workload.publishers.size(), 0,
                               [&, row = std::vector<Datum>(workload.columns.size())](Fields& fields) mutable {
                                 format->read(fields, row);
                                 return fields.empty();
                               });
  if (!published) return published.error();
  const auto changed =
      index(*changes, workload.subscribers.size(), kStanding,
            [change = PlannedChange()](Fields& fields) mutable { return read_change(fields, change); });
  if (!changed) return changed.error();

  for (std::size_t p = 0; p < workload.publishers.size(); ++p) {
    PublisherPlan& plan = workload.publishers[p];
    plan.events = [script = *published, p, format = *format] {
      return std::make_unique<TracedEvents>(Cursor(script, p), format);
    };
    plan.advertisement = [make = plan.events, columns = workload.columns] {
      return advertisement_of(*make(), columns);
    };
  }
  for (std::size_t s = 0; s < workload.subscribers.size(); ++s)
    workload.subscribers[s].changes = [script = *changed, s] {
      return std::make_unique<TracedChanges>(Cursor(script, s));
    };
  workload.length = 1 + std::max((*published)->last_due, (*changed)->last_due);
  for (const Offsets& lines : (*published)->lines)
    workload.events_per_second += static_cast<double>(lines.size()) * kSecond / std::max(workload.length, kSecond);
  return workload;
}

}  // namespace weir::bench
