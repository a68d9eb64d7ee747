#include "bench/generator/measure/outcome.h"

#include <boost/describe/class.hpp>
#include <boost/json.hpp>
#include <set>

namespace weir::bench {

BOOST_DESCRIBE_STRUCT(Histogram, (), (counts, max))
BOOST_DESCRIBE_STRUCT(Findings, (), (counts, examples, owed, races))
BOOST_DESCRIBE_STRUCT(Tally, (),
                      (subscriptions, events_acked, changes_acked, refused, deliveries, foreign_deliveries,
                       reconnections, by_sites, by_second, slow_delivery, publish_ack, change_ack, lateness, findings))
BOOST_DESCRIBE_STRUCT(ShardFigures, (),
                      (index, site, threads, connections, sessions, sessions_checked, load_seconds, audit_seconds,
                       cores, peak_rss_mb, clock_error_ms, clock_drift_ms))
BOOST_DESCRIBE_STRUCT(Outcome, (),
                      (run, seed, load, shard_count, started_unix, seconds, interrupted, shards, tally, brokers))

/// Boost 1.81 can write a map whose keys are numbers, but not read one.
using BySecond = decltype(Tally::by_second);
BySecond tag_invoke(boost::json::value_to_tag<BySecond>, const boost::json::value& pairs) {
  BySecond seconds;
  for (const auto& pair : pairs.as_array())
    seconds[pair.at(0).as_int64()] = boost::json::value_to<Histogram>(pair.at(1));
  return seconds;
}

std::string to_file(const Outcome& outcome) { return boost::json::serialize(boost::json::value_from(outcome)) + "\n"; }

Result<Outcome> from_file(std::string_view text) {
  try {
    auto outcome = boost::json::value_to<Outcome>(boost::json::parse(text));
    if (!outcome.shards.empty() && outcome.tally.findings.counts.size() == kWrongNames.size()) return outcome;
  } catch (const std::exception&) {
  }
  return Error{Code::invalid_request, "not a result file of this version of weir bench"};
}

Result<Outcome> merge(std::vector<Outcome> parts) {
  if (parts.empty()) return Error{Code::invalid_request, "there is nothing to merge"};
  std::ranges::sort(parts, {}, [](const Outcome& part) { return part.shards.front().index; });
  Outcome whole = parts.front();
  whole.shards.clear();
  whole.tally = {};
  std::set<int> present;
  for (const Outcome& part : parts) {
    if (part.run != whole.run) return Error{Code::invalid_request, "the files are from different runs"};
    for (const ShardFigures& shard : part.shards) {
      if (!present.insert(shard.index).second)
        return Error{Code::invalid_request, fmt::format("shard {} is given twice", shard.index)};
      whole.shards.push_back(shard);
    }
    whole.tally.add(part.tally);
    whole.interrupted |= part.interrupted;
  }
  for (int index = 0; index < whole.shard_count; ++index)
    if (!present.contains(index)) whole.tally.findings.note(Wrong::failed, "there is no result from shard {}", index);
  return whole;
}

}  // namespace weir::bench
