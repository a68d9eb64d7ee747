// What arrays cost: checking an event, and matching it against 20,000 filters on members and positions.

#include <fmt/format.h>

#include <ctime>
#include <random>

#include "matching/filter/event.h"
#include "matching/index/index.h"
#include "weir/array.h"

namespace {

using namespace weir;

constexpr std::size_t kFilters = 20'000, kEvents = 128, kTags = 10'000, kSymbols = 2'000;

std::string make_event(std::mt19937& dice, std::size_t levels) {
  ArrayWriter tags, bids;
  tags.begin_array();
  for (int n = 0; n < 3; ++n) tags.value(fmt::format("tag{}", dice() % kTags));
  tags.end_array();
  bids.begin_array();
  for (std::size_t level = 0; level < levels; ++level) {
    bids.begin_array();
    bids.value(static_cast<double>(dice() % 10'000) / 100);
    bids.value(static_cast<std::int64_t>(dice() % 1000));
    bids.end_array();
  }
  bids.end_array();
  Event event;
  event.set("symbol", fmt::format("S{}", dice() % kSymbols));
  return std::string(event.set_array("tags", tags.json()).set_array("bids", bids.json()).bytes());
}

/// In microseconds of processor time for each event.
double time_of(std::size_t rounds, auto work) {
  const std::clock_t began = std::clock();
  for (std::size_t round = 0; round < rounds; ++round) work();
  return 1e6 * static_cast<double>(std::clock() - began) / CLOCKS_PER_SEC / static_cast<double>(rounds * kEvents);
}

}  // namespace

int main() {
  std::mt19937 dice(std::random_device{}());
  Index index;
  for (std::uint32_t tag = 0; tag < kFilters; ++tag) {
    const std::string selector =
        tag % 2 ? fmt::format("'tag{}' IN tags", dice() % kTags)
                : fmt::format("symbol = 'S{}' AND bids[0][0] > {}", dice() % kSymbols, dice() % 100);
    index.add(*Filter::parse(selector), tag);
  }
  fmt::print("levels  bytes  check_us  match_us  matches\n");
  for (const std::size_t levels : {1, 20, 1000}) {
    std::vector<std::string> events;
    while (events.size() < kEvents) events.push_back(make_event(dice, levels));
    const std::vector<Bytes> views(events.begin(), events.end());
    const std::size_t rounds = 10 + 1000 / levels;
    std::size_t refused = 0;
    const double check = time_of(rounds, [&] {
      for (const Bytes event : views) refused += validate_event(event).code != Code::ok;
    });
    if (refused > 0) return 1;
    Matches matches;
    Index::Scratch scratch;
    const auto match = [&] {
      index.match(views, matches, scratch);
      index.absorb(scratch);
    };
    time_of(rounds, match);
    const double matching = time_of(rounds, match);
    fmt::print("{:6} {:6} {:9.2f} {:9.2f} {:8.1f}\n", levels, events[0].size(), check, matching,
               static_cast<double>(matches.all().size()) / kEvents);
  }
}
