// Times the index on one core, and prints a JSON object for each run. bench/index runs all the cases.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <ctime>
#include <deque>

#include "base/check.h"
#include "dearest.h"
#include "filter_bitmaps.h"
#include "hash_then_scan.h"
#include "matching/filter/event.h"
#include "matching/index/index.h"
#include "matching/index/kernels.h"
#include "runtime/heap/heap.h"
#include "runtime/os/process.h"
#include "workloads.h"

namespace weir::matching {
namespace {

struct Options {
  std::string shape = "tidewater", trace, kernels = match::usable_kernels().front().name;
  std::size_t filters = 2'000'000, events = 1'000'000, runs = 3, batch = 1, lag = 0, turn = 0, copies = 1, pulled = 0;
  double matches = 20, changes_per_event = 0.3;
  std::uint64_t seed = 1;
  bool yardstick = false, bitmaps = false;
  bool cpu_clock = false, warm_up = false, blind = false, explain = false, verify = false;
};

/// Made beforehand, so that every run does just the same and nothing but the index is timed.
struct Script {
  struct Change {
    std::size_t after_event;
    std::uint32_t place;
    Filter filter;
    bool fresh;
  };
  std::vector<std::string> selectors;  ///< Of the standing filters.
  std::vector<Filter> standing;
  std::vector<Change> changes;
  /// A modify is one change, while an unsubscribe and the subscribe that takes its place are two.
  std::size_t change_count = 0;
  std::string event_bytes;
  std::vector<Bytes> events;
  double parse_ns = 0, validate_ns = 0, filter_bytes = 0;
};

double now_ns(clockid_t clock = CLOCK_MONOTONIC) {
  timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec * 1e9 + time.tv_nsec;
}

double heap_bytes() { return os::allocated_bytes(); }

void write_standing(Script& script, Workload& workload, std::size_t count) {
  std::vector<std::string>& selectors = script.selectors;
  for (std::size_t place = 0; place < count; ++place) selectors.push_back(workload.selector(place, false));
  script.standing.reserve(count);
  const double before = heap_bytes(), start = now_ns();
  for (const std::string& selector : selectors) script.standing.push_back(*Filter::parse(selector));
  script.parse_ns = (now_ns() - start) / count;
  script.filter_bytes = sizeof(Filter) + (heap_bytes() - before) / count;
}

/// Stands for the summaries upstream of an edge: they pass what its filters want, and what some others like them would.
Index loose_summary(Workload& workload, const Script& script, std::size_t filters) {
  Index summary;
  for (std::size_t place = 0; place < filters; ++place)
    summary.add(
        place < script.standing.size() ? script.standing[place] : *Filter::parse(workload.selector(place, false)), 0);
  return summary;
}

Event next_event(Workload& workload, Index& summary) {
  for (std::vector<std::uint32_t> tags;;) {
    Event event = workload.event();
    summary.match(event.bytes(), tags);
    if (summary.size() == 0 || !tags.empty()) return event;
  }
}

std::unique_ptr<Workload> workload_for(const Options& options) {
  if (options.trace.empty())
    return make_workload(options.shape, options.filters * std::max<std::size_t>(1, options.pulled), options.matches,
                         options.seed);
  auto load = read_trace_load(options.trace);
  if (load) return std::move(*load);
  fmt::print(stderr, "{}\n", load.error().message);
  std::exit(1);
}

Script write_script(const Options& options) {
  constexpr std::size_t kUnchanging = 20;
  const auto workload = workload_for(options);
  Script script;
  write_standing(script, *workload, options.filters);
  Index summary = loose_summary(*workload, script, options.filters * options.pulled);
  std::mt19937_64 random(options.seed);
  std::vector<std::size_t> starts{0};
  for (std::size_t event = 0; event < options.events; ++event) {
    starts.push_back(script.event_bytes.append(next_event(*workload, summary).bytes()).size());
    while (script.change_count < options.changes_per_event * event) {
      const std::uint32_t place = kUnchanging + random() % (options.filters - kUnchanging);
      const auto [selector, fresh] = workload->change(place, random() % 9 == 0);
      script.changes.push_back(
          {event / options.batch * options.batch + options.batch - 1, place, *Filter::parse(selector), fresh});
      script.change_count += fresh ? 2 : 1;
    }
  }
  for (std::size_t i = 0; i < options.events; ++i)
    script.events.push_back(Bytes(script.event_bytes).substr(starts[i], starts[i + 1] - starts[i]));
  const double start = now_ns();
  for (const Bytes event : script.events) WEIR_CHECK(validate_event(event).code == Code::ok);
  script.validate_ns = (now_ns() - start) / options.events;
  return script;
}

struct Time {
  double ns = 0, slowest_ns = 0;
  double least_ns = 0;  ///< Counting each operation at the least that it has taken in any run so far.
};

/// Times every operation, the clock's own cost included. Another process can lengthen any of them, but hardly the same
/// one in every run, so the least time that each has taken is kept too.
class Stopwatch {
 public:
  explicit Stopwatch(clockid_t clock = CLOCK_MONOTONIC) : clock_(clock) {}

  void next_run() { operation_ = 0; }
  void time(Time& total, auto operation) {
    const double start = now_ns(clock_);
    operation();
    const double took = now_ns(clock_) - start;
    total.ns += took;
    total.slowest_ns = std::max(total.slowest_ns, took);
    if (operation_ == least_ns_.size()) least_ns_.push_back(took);
    float& least = least_ns_[operation_++];
    total.least_ns += least = std::min<float>(least, took);
  }
  double slowest_repeatable_ns() const { return std::ranges::max(least_ns_); }

 private:
  clockid_t clock_;
  std::vector<float> least_ns_;
  std::size_t operation_ = 0;
};

struct Totals {
  Time load, match, change, adapt;
  double warm_up_events = 0;
  MatchCounts counts;
  double bytes = 0;
  std::uint64_t matches = 0, checksum = 0;

  void count(Matches::Tags tags, std::size_t event) {
    matches += tags.size();
    for (const std::uint32_t tag : tags) checksum += (tag + 1) * (event + 1);
  }
};

/// Stands for the other processes that run between a broker's turns, and empty the core's own caches.
void evict() {
  static std::vector<char> other(8 << 20);
  for (std::size_t at = 0; at < other.size(); at += 64) ++other[at];
}

/// An index, and what its owner must remember.
class Holder {
 public:
  Holder(const Options& options, const Script& script, Stopwatch& watch, Totals& totals)
      : index(*std::ranges::find(match::usable_kernels(), options.kernels, &match::Kernels::name)),
        options_(options),
        watch_(watch),
        totals_(totals),
        handles_(options.filters) {
    if (options.verify) filters_ = script.standing;
    for (std::uint32_t place = 0; place < options.filters; ++place)
      watch.time(totals.load, [&] { handles_[place] = index.add(script.standing[place], place); });
    while (index.is_adapting()) watch.time(totals.load, [&] { index.adapt(); });
  }

  void apply(std::span<const Script::Change> changes) {
    // A broker has just looked the handles up and parsed the filters, so neither is the index's cache miss.
    std::vector<Index::Handle> soon;
    for (const Script::Change& change : changes) {
      soon.push_back(handles_[change.place]);
      change.filter.terms();
    }
    prefetch(soon, {.removes = options_.lag == 0});
    for (const Script::Change& change : changes) watch_.time(totals_.change, [&] { apply(change); });

    for (soon.clear(); outgoing_.size() > options_.lag; outgoing_.pop_front()) soon.push_back(outgoing_.front());
    prefetch(soon, {.adds = false});
    for (const Index::Handle handle : soon) watch_.time(totals_.change, [&] { index.remove(handle); });
  }

  /// Matches events until the index has seen enough to plan by, and has done adapting.
  void warm_up(std::span<const Bytes> events) {
    constexpr std::size_t kFewest = 10'000;
    Matches tags;
    std::size_t done = 0;
    for (; done < kFewest || index.is_adapting(); done += options_.batch) {
      const std::span<const Bytes> rest = events.subspan(done % events.size());
      index.match(rest.first(std::min(options_.batch, rest.size())), tags, scratch);
      watch_.time(totals_.adapt, [&] { index.absorb(scratch); });
      watch_.time(totals_.adapt, [&] { index.adapt(); });
    }
    totals_.warm_up_events = done;
    scratch = {};
  }

  void verify(Bytes event, Matches::Tags found) const {
    std::vector<std::uint32_t> expected;
    for (std::uint32_t place = 0; place < filters_.size(); ++place)
      if (filters_[place].accepts(event)) expected.push_back(place);
    std::vector<std::uint32_t> sorted(found.begin(), found.end());
    std::ranges::sort(sorted);
    WEIR_CHECK(sorted == expected);
  }

  Index index;
  Index::Scratch scratch;

 private:
  void prefetch(std::span<const Index::Handle> handles, match::Intent intent) {
    if (handles.size() > 1) watch_.time(totals_.change, [&] { index.prefetch(handles, intent); });
  }

  void apply(const Script::Change& change) {
    Index::Handle& handle = handles_[change.place];
    if (options_.verify) filters_[change.place] = change.filter;
    if (!change.fresh && options_.lag == 0) return index.replace(handle, change.filter);
    outgoing_.push_back(handle);
    handle =
        change.fresh ? index.add(change.filter, change.place) : index.add_beside(handle, change.filter, change.place);
  }

  const Options& options_;
  Stopwatch& watch_;
  Totals& totals_;
  std::vector<Index::Handle> handles_;
  std::deque<Index::Handle> outgoing_;
  std::vector<Filter> filters_;  ///< By place, if they are to be scanned.
};

Totals run_index(const Options& options, const Script& script, Stopwatch& watch) {
  Totals totals;
  Matches tags;
  const double before = heap_bytes();
  std::deque<Holder> holders;
  while (holders.size() < options.copies) holders.emplace_back(options, script, watch, totals);

  if (options.warm_up)
    for (Holder& holder : holders) holder.warm_up(script.events);

  if (Index& index = holders.front().index; options.explain)
    fmt::print(stderr, "{}{}", index.describe_plan(), Dearest().describe(index, script.events, script.selectors));

  auto change = script.changes.begin();
  for (std::size_t first = 0; first < options.events; first += options.batch) {
    const auto events = std::span(script.events).subspan(first, std::min(options.batch, options.events - first));
    if (options.turn && first % options.turn == 0) evict();
    Holder& holder = holders[options.turn ? first / options.turn % holders.size() : 0];
    // A broker has just read them from a socket.
    for (const Bytes event : events) WEIR_CHECK(validate_event(event).code == Code::ok);
    watch.time(totals.match, [&] { holder.index.match(events, tags, holder.scratch); });
    if (!options.blind) watch.time(totals.adapt, [&] { holder.index.absorb(holder.scratch); });
    for (std::size_t i = 0; i < events.size(); ++i) totals.count(tags[i], first + i);
    if (options.verify) holder.verify(events.back(), tags[events.size() - 1]);
    const auto due = change;
    while (change != script.changes.end() && change->after_event < first + events.size()) ++change;
    if (change != due) holder.apply({due, change});
  }
  totals.counts = holders.front().scratch.counts();
  totals.bytes = (heap_bytes() - before) / options.copies - options.filters * sizeof(Index::Handle);
  totals.load.ns /= options.copies;
  totals.load.least_ns /= options.copies;
  return totals;
}

Totals run_yardstick(const Script& script, clockid_t clock, auto scan) {
  Totals totals;
  Stopwatch watch(clock);
  std::vector<Filter> held = script.standing;
  std::vector<std::uint32_t> tags;
  for (std::uint32_t place = 0; place < held.size(); ++place) scan.add(held[place], place);
  auto change = script.changes.begin();
  for (std::size_t i = 0; i < script.events.size(); ++i) {
    watch.time(totals.match, [&] { scan.match(script.events[i], tags); });
    totals.count(tags, i);
    tags.clear();
    for (; change != script.changes.end() && change->after_event == i; ++change)
      watch.time(totals.change, [&] {
        scan.remove(std::exchange(held[change->place], change->filter), change->place);
        scan.add(change->filter, change->place);
      });
  }
  return totals;
}

void run(const Options& options) {
  const Script script = write_script(options);
  const double events = options.events, changes = std::max<std::size_t>(1, script.change_count);
  const clockid_t clock = options.cpu_clock ? CLOCK_THREAD_CPUTIME_ID : CLOCK_MONOTONIC;
  Stopwatch watch(clock);
  for (std::size_t run = 1; run <= options.runs; ++run) {
    watch.next_run();
    const Totals index = run_index(options, script, watch);
    fmt::print(
        R"({{"shape": "{}", "filters": {}, "seed": {}, "kernels": "{}", "batch": {}, "lag": {}, "turn": {}, "run": {}, )"
        R"("matches": {:.1f}, "event_ns": {:.0f}, "change_ns": {:.0f}, "load_ns": {:.0f}, "slowest_us": {:.0f}, )"
        R"("slowest_repeatable_us": {:.0f}, "index_bytes": {:.0f}, "filter_bytes": {:.0f}, "parse_ns": {:.0f}, )"
        R"("validate_ns": {:.0f})",
        options.trace.empty() ? options.shape : options.trace, options.filters, options.seed, options.kernels,
        options.batch, options.lag, options.turn, run, index.matches / events, index.match.ns / events,
        index.change.ns / changes, index.load.ns / options.filters,
        std::max({index.match.slowest_ns, index.change.slowest_ns, index.adapt.slowest_ns}) / 1e3,
        watch.slowest_repeatable_ns() / 1e3, index.bytes / options.filters, script.filter_bytes, script.parse_ns,
        script.validate_ns);
    fmt::print(R"(, "least_event_ns": {:.0f}, "least_change_ns": {:.0f}, "least_load_ns": {:.0f})",
               index.match.least_ns / events, index.change.least_ns / changes, index.load.least_ns / options.filters);
    fmt::print(R"(, "slowest_load_us": {:.0f})", index.load.slowest_ns / 1e3);
    fmt::print(R"(, "adapt_ms": {:.0f}, "warm_up_events": {:.0f})", index.adapt.ns / 1e6, index.warm_up_events);
    const auto& [matched, found, lookups, visits, checks, filters_run, bit_programs, constant_visits, bit_checks] =
        index.counts;
    fmt::print(R"(, "lookups": {:.1f}, "visits": {:.1f}, "checks": {:.1f}, "filters_run": {:.2f})",
               1.0 * lookups / matched, 1.0 * visits / matched, 1.0 * checks / matched, 1.0 * filters_run / matched);
    fmt::print(R"(, "bit_programs": {:.1f}, "constant_visits": {:.1f}, "bit_checks": {:.1f})",
               1.0 * bit_programs / matched, 1.0 * constant_visits / matched, 1.0 * bit_checks / matched);
    if (options.yardstick || options.bitmaps) {
      const Totals scan = options.bitmaps ? run_yardstick(script, clock, FilterBitmaps(script.standing))
                                          : run_yardstick(script, clock, HashThenScan());
      WEIR_CHECK(scan.matches == index.matches && scan.checksum == index.checksum);
      fmt::print(R"(, "scan_event_ns": {:.0f}, "scan_change_ns": {:.0f})", scan.match.ns / events,
                 scan.change.ns / changes);
    }
    fmt::print("}}\n");
    std::fflush(stdout);
  }
}

}  // namespace
}  // namespace weir::matching

int main(int argc, char** argv) {
  using namespace weir;
  heap::start_prefaulting();
  std::vector<std::string> kernels;
  for (const match::Kernels& usable : match::usable_kernels()) kernels.push_back(usable.name);
  matching::Options options;
  CLI::App app("Times the index on one core");
  app.option_defaults()->always_capture_default()->take_last();
  app.add_option("--shape", options.shape)->check(CLI::IsMember(matching::workload_names()));
  app.add_option("--trace", options.trace, "A folder that `weir bench --trace` would replay")->excludes("--shape");
  app.add_option("--kernels", options.kernels)->check(CLI::IsMember(kernels));
  app.add_option("--filters", options.filters)->check(CLI::Range(1000, 100'000'000));
  app.add_option("--events", options.events)->check(CLI::PositiveNumber);
  app.add_option("--matches", options.matches, "For each event, on average")->check(CLI::Range(0.001, 100.0));
  app.add_option("--changes", options.changes_per_event, "For each event");
  app.add_option("--runs", options.runs);
  app.add_option("--seed", options.seed);
  app.add_option("--batch", options.batch, "Events matched in one call")
      ->check(CLI::Range(std::size_t{1}, Matches::kMaxEvents));
  app.add_option("--lag", options.lag, "As at an edge, keep a modified filter's old version for this many changes");
  app.add_option("--turn", options.turn, "Empty the core's caches after this many events");
  app.add_option("--copies", options.copies, "Indexes that take turns, as brokers that share an L3 cache do")
      ->check(CLI::PositiveNumber);
  app.add_option("--pulled", options.pulled, "As at an edge, see only events that this many times the filters want");
  app.add_flag("--cpu-clock", options.cpu_clock, "Leave out time lost to other processes. This clock is slow to read");
  app.add_flag("--warm-up", options.warm_up, "Let the index adapt to the events before any is timed");
  app.add_flag("--blind", options.blind, "Never let the index learn from events, as at a backup")
      ->excludes("--warm-up");
  app.add_flag("--explain", options.explain, "Print the index's plan, and the filters whose checks take longest");
  app.add_flag("--verify", options.verify, "Compare one event in each batch with a scan of all the filters")
      ->excludes("--copies", "--lag");
  app.add_flag("--yardstick", options.yardstick, "Also run hash-then-scan, which knows only the Tidewater shape")
      ->excludes("--lag", "--copies");
  app.add_flag("--bitmaps", options.bitmaps, "Also run a bitmap of filters for each value, which suits many weak tests")
      ->excludes("--lag", "--copies", "--yardstick");
  CLI11_PARSE(app, argc, argv);
  matching::run(options);
}
