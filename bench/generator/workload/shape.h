#pragma once

// Loads of Tidewater's size that have little else in common with it. Each is hard for a broker in a way of its own.

#include "bench/generator/workload/churn.h"

namespace weir::bench {

struct Clients {
  std::vector<double> publisher_shares = std::vector<double>(24, 1.0 / 24);
  Habits habits;
};

/// The functions that generate the events and filters of one kind of synthetic load.
struct Shape {
  ColumnNames columns;
  /// Fills in every column of an event that is due then, and returns the payload's length.
  std::function<std::uint32_t(Random& random, Micros when, std::span<Datum> row)> write_event;
  FilterWriter write_filter;
  Clients clients;
  std::string description;
  /// Unless it is empty, each site's clients use the two functions of the shape in that place instead.
  std::vector<Shape> by_site;
};

/// Readings from 200,000 devices: a dozen attributes, many absent, a large payload now and then, and OR, NOT and LIKE.
Shape telemetry();
/// Vehicles in cities whose crowds drift, and boxes on the map. No filter has a set.
Shape rides();
/// Auctions of advertising space. Filters have many sets, none of them selective, and NOT IN.
Shape adverts();
/// Lines of logs: long strings, matched by their beginnings, their ends and words inside them.
Shape logs();
/// Transfers among millions of numbered accounts, where the obvious set tells nothing.
Shape payments();
/// Three keys, one of them hot, with narrow bands that drift and ranges that have only one end.
Shape gauges();
/// Homes to let. Each filter tests a few of ten measures that are often absent, so hardly two have the same form.
Shape listings();
/// Each site publishes its own instruments, and its subscribers want few of the others'.
Shape regional();
/// Thresholds on a few thousand instruments, some with further tests, so that most filters lie within others.
Shape nested();
/// Quotes, and filters on a few symbols that do arithmetic with bids, asks and prices. In this shape and the next two,
/// a quiet symbol takes a third of the feed from `hot_from` on.
Shape spreads(Micros hot_from);
/// The same quotes, and filters that screen a sector or the whole market, with NOT IN.
Shape screens(Micros hot_from);
/// Quotes of 768,000 option contracts, which filters name by patterns.
Shape option_chains(Micros hot_from);
/// A whole load drawn from the seed, whose mean fan-out at two million filters is within half of `fanout`.
Result<Shape> random_shape(std::uint64_t seed, double fanout);

inline constexpr std::string_view kRandomShape = "random";

/// Tidewater first, and the random shape last.
std::vector<std::string> shape_names();
/// Whether the scenario hot-symbol is built into it.
bool has_hot_symbol(std::string_view shape);
/// For any of those names but Tidewater's. It ignores `recorders`. Only random and template loads heed `fanout`.
Result<Workload> shaped(const Recipe& recipe);

inline Datum sometimes(Random& random, double probability, Datum value) {
  return random.chance(probability) ? value : Datum{};
}

/// name(0), name(1) and so on.
std::vector<std::string> numbered(int count, const std::function<std::string(int)>& name);

}  // namespace weir::bench
