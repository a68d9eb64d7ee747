// Writes a full-size trace of one industry's load, for `weir bench --trace`. README.md lists the loads.
//
//     build/bench/traces/write_trace chat /dev/shm/chat --seconds 10
//     build/bench/traces/write_trace chat          # only describes it

#include <CLI/CLI.hpp>
#include <filesystem>
#include <fstream>

#include "bench/generator/oracle/predicate.h"
#include "bench/generator/workload/arrivals.h"
#include "bench/generator/workload/event_format.h"
#include "bench/generator/workload/parallel.h"
#include "bench/traces/load.h"

namespace weir::bench::traces {
namespace {

constexpr double kSubscribers = 30'000, kFirms = 400, kFilters = 2e6, kEventRate = 500'000, kChangeRate = 150'000;

struct Options {
  double scale = 1, seconds = 10;
  std::uint64_t seed = 1;
  unsigned threads = std::thread::hardware_concurrency();

  int scaled(double full) const { return std::max(kSites, static_cast<int>(full * scale)); }
  Micros end() const { return static_cast<Micros>(seconds * kSecond); }
};

/// The seed's independent sequences.
enum Purpose { kSizes, kEventTimes, kEvents, kChangeTimes, kChanges, kWho, kMood };

struct Change {
  Micros due, born;
  int slot, subscriber, subscription;
  PlannedChange::Op op;
};

double in_seconds(Micros time) { return static_cast<double>(time) / kSecond; }

/// Gives `items` out to `owners` in runs of uneven length, at least one each. Returns each item's owner.
std::vector<int> deal(int items, int owners, double skew, Random dice) {
  std::vector<double> shares = zipf_shares(owners, skew, 1);
  std::ranges::shuffle(shares, dice);
  std::vector<int> owner_of;
  double dealt = 0;
  for (int owner = 0; owner < owners; ++owner) {
    dealt += 1 + shares[owner] * (items - owners);
    owner_of.resize(std::lround(dealt), owner);
  }
  return owner_of;
}

template <class Visit>
void for_each_arrival(Random dice, double per_second, Micros end, Visit visit) {
  for (Arrivals arrivals(dice, per_second, true); arrivals.due() < end; arrivals.advance()) visit(arrivals.due());
}

/// Each filter has a slot, which a replacement takes over.
std::vector<Change> plan_changes(const Traffic& traffic, const Options& options) {
  using Op = PlannedChange::Op;
  const int slots = options.scaled(kFilters), subscribers = options.scaled(kSubscribers);
  std::vector<Change> changes;
  const auto add = [&](Micros due, int slot, Op op) { changes.push_back({due, 0, slot, 0, 0, op}); };
  const auto replace = [&](Micros due, int slot) {
    add(due, slot, Op::unsubscribe);
    add(due, slot, Op::subscribe);
  };
  for (int slot = 0; slot < slots; ++slot) add(kStanding, slot, Op::subscribe);

  Random dice(options.seed, kChanges);
  const double rate = kChangeRate * options.scale, steps = (1 + traffic.modifies) / 2;  // A replacement is two changes.
  for_each_arrival(Random(options.seed, kChangeTimes), rate * (1 - traffic.in_storms) * steps, options.end(),
                   [&](Micros due) {
                     int slot = dice.below(slots);
                     while (facts(slot).uniform() >= traffic.changing) slot = dice.below(slots);
                     if (dice.chance(traffic.modifies / steps))
                       add(due, slot, Op::modify);
                     else
                       replace(due, slot);
                   });
  if (traffic.in_storms > 0) {
    const int size = options.scaled(traffic.storm_filters);
    const double every = 2 * size / (rate * traffic.in_storms), step = 2 / (3 * rate);
    for (double start = every / 2; start + size * step < options.seconds; start += every) {
      const int first = dice.below(slots - size);
      for (int i = 0; i < size; ++i) replace(static_cast<Micros>((start + i * step) * kSecond), first + i);
    }
    std::ranges::stable_sort(changes, {}, &Change::due);
  }

  const std::vector<int> owner = deal(slots, subscribers, traffic.session_skew, Random(options.seed, kSizes));
  std::vector<int> subscribed(subscribers);
  std::vector<std::pair<int, Micros>> current(slots);
  for (Change& change : changes) {
    change.subscriber = owner[change.slot];
    if (change.op == Op::subscribe) current[change.slot] = {subscribed[change.subscriber]++, change.due};
    std::tie(change.subscription, change.born) = current[change.slot];
  }
  return changes;
}

void write_selector(const Load& load, const Options& options, const Change& change, Text& out) {
  load.filter({Random(options.seed, kWho, change.slot, change.subscription),
               Random(options.seed, kMood, change.slot, change.due), in_seconds(change.due), in_seconds(change.born),
               change.subscriber},
              out);
}

void write_event(const Load& load, const Options& options, std::size_t number, Micros due, Text& out) {
  Random dice(options.seed, kEvents, number);
  const int publisher = skewed(dice, load.traffic.publishers, load.traffic.publisher_skew);
  out("{}\t{}", due, publisher);
  const int payload = load.event({dice, in_seconds(due), publisher}, out);
  out("\t{}", payload);
}

std::string header_of_events(const Load& load) {
  std::string header = fmt::format("t_us publisher {} payload:bytes", load.columns);
  std::ranges::replace(header, ' ', '\t');
  return header;
}

/// Calls write_line(number, text) on all threads, and writes the lines in order.
template <class WriteLine>
void write_table(const std::filesystem::path& path, std::string_view header, std::size_t lines, unsigned threads,
                 WriteLine write_line) {
  constexpr std::size_t kLinesInAPart = 8192;
  std::ofstream file;
  file.exceptions(std::ios::failbit | std::ios::badbit);
  file.open(path);
  file << header << '\n';
  for (std::size_t first = 0; first < lines; first += threads * kLinesInAPart) {
    std::vector<Text> parts(threads);
    in_parallel(threads, threads, [&](std::size_t part) {
      Text text;
      const std::size_t begin = first + part * kLinesInAPart;
      for (std::size_t line = begin; line < std::min(lines, begin + kLinesInAPart); ++line) {
        write_line(line, text);
        text("\n");
      }
      parts[part] = std::move(text);
    });
    for (const Text& part : parts) file << part.view();
  }
  file.close();
}

void write_trace(const Load& load, const Options& options, const std::filesystem::path& folder) {
  std::filesystem::create_directories(folder);
  const std::size_t publishers = load.traffic.publishers;
  const std::vector<int> firms = deal(options.scaled(kSubscribers), options.scaled(kFirms), load.traffic.firm_skew,
                                      Random(options.seed, kSizes, 1));
  write_table(folder / "clients.tsv", "role\tid\tfirm\tsite", publishers + firms.size(), 1,
              [&](std::size_t line, Text& out) {
                if (line < publishers) return out("publisher\t{}\t0\t{}", line, line % kSites);
                const int firm = firms[line - publishers];
                out("subscriber\t{}\t{}\t{}", line - publishers, firm, firm % kSites);
              });

  const std::vector<Change> changes = plan_changes(load.traffic, options);
  write_table(folder / "changes.tsv", "t_us\tsubscriber\tsubscription\top\tselector", changes.size(), options.threads,
              [&](std::size_t line, Text& out) {
                constexpr const char* kOps[] = {"subscribe", "modify", "unsubscribe"};
                const Change& change = changes[line];
                out("{}\t{}\t{}\t{}\t", change.due, change.subscriber, change.subscription,
                    kOps[static_cast<int>(change.op)]);
                if (change.op != PlannedChange::Op::unsubscribe) write_selector(load, options, change, out);
              });

  std::vector<Micros> times;
  for_each_arrival(Random(options.seed, kEventTimes), kEventRate * options.scale, options.end(),
                   [&](Micros due) { times.push_back(due); });
  write_table(folder / "events.tsv", header_of_events(load), times.size(), options.threads,
              [&](std::size_t line, Text& out) { write_event(load, options, line, times[line], out); });
}

/// Reads a line of events.tsv into `row`, which then points into it. Returns about how many bytes the event has.
std::size_t read_event(std::string_view line, const EventFormat& format, std::span<Datum> row) {
  Fields fields(line);
  fields.text();  // Skips the time.
  fields.text();  // Skips the publisher.
  std::size_t bytes = format.read(fields, row);
  if (!fields.ok() || !fields.empty()) throw std::runtime_error(fmt::format("a malformed event: {}", line));
  for (const Datum& value : row)
    if (value.kind != Datum::Kind::absent) bytes += 8 + std::max(8u, value.length);  // A name takes about eight.
  return bytes;
}

/// Prints some filters, and estimates the fan-out by testing samples of the standing filters on samples of the events.
void describe(const Load& load, const Options& options) {
  constexpr int kSamples = 256, kInASample = 400, kShown = 6;
  ColumnNames names;
  const auto format = EventFormat::of_header(Fields(header_of_events(load)), names);
  if (!format) throw std::runtime_error(format.error().message);

  fmt::print("{}\n", load.about);
  double matches = 0, event_bytes = 0, selector_bytes = 0;
  Random dice(options.seed);
  for (int sample = 0; sample < kSamples; ++sample) {
    std::vector<Text> lines(kInASample);
    std::vector<std::vector<Datum>> rows(kInASample, std::vector<Datum>(names.size()));
    for (int i = 0; i < kInASample; ++i) {
      write_event(load, options, dice(), dice.below(options.end()), lines[i]);
      event_bytes += static_cast<double>(read_event(lines[i].view(), *format, rows[i]));
    }
    for (int i = 0; i < kInASample; ++i) {
      Text selector;
      const int slot = dice.below(options.scaled(kFilters)), subscriber = dice.below(options.scaled(kSubscribers));
      write_selector(load, options, {kStanding, kStanding, slot, subscriber, 0, PlannedChange::Op::subscribe},
                     selector);
      if (sample == 0 && i < kShown) fmt::print("    {:.300}\n", selector.view());
      const auto predicate = Predicate::parse(selector.view(), names);
      if (!predicate) throw std::runtime_error(fmt::format("{}: {}", predicate.error().message, selector.view()));
      selector_bytes += static_cast<double>(selector.view().size());
      matches += static_cast<double>(std::ranges::count_if(rows, [&](Row row) { return predicate->accepts(row); }));
    }
  }
  constexpr double kDrawn = kSamples * kInASample;
  fmt::print("An event has about {:.0f} bytes and matches {:.1f} filters. A selector has {:.0f} bytes.\n",
             event_bytes / kDrawn, matches / kDrawn / kInASample * options.scaled(kFilters), selector_bytes / kDrawn);
}

}  // namespace
}  // namespace weir::bench::traces

int main(int argc, char** argv) {
  using namespace weir::bench::traces;
  std::vector<Load> loads = consumer_loads();
  std::ranges::copy(machine_loads(), std::back_inserter(loads));
  std::ranges::copy(business_loads(), std::back_inserter(loads));
  std::vector<std::string> names;
  for (const Load& load : loads) names.emplace_back(load.name);

  std::string name, folder;
  Options options;
  CLI::App app("Write a trace of one industry's load");
  app.add_option("load", name)->required()->check(CLI::IsMember(names));
  app.add_option("folder", folder, "Without it, the load is only described");
  app.add_option("--scale", options.scale, "1 is 2M filters, 150k changes/s and 500k events/s")
      ->check(CLI::Range(0.001, 10.0));
  app.add_option("--seconds", options.seconds)->check(CLI::Range(0.1, 600.0));
  app.add_option("--seed", options.seed);
  app.add_option("--threads", options.threads)->check(CLI::Range(1, 256));
  CLI11_PARSE(app, argc, argv);

  const Load& load = *std::ranges::find(loads, name, &Load::name);
  try {
    if (folder.empty())
      describe(load, options);
    else
      write_trace(load, options, folder);
  } catch (const std::exception& error) {
    fmt::print(stderr, "write_trace: {}\n", error.what());
    return 1;
  }
}
