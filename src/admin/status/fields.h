#pragma once

// These functions read a broker's JSON reply. A reply is not trusted, so a field that is missing or has the wrong type
// reads as empty, zero or false.

#include <boost/json/value.hpp>
#include <string>

#include "base/duration_histogram.h"

namespace weir::admin {

inline const boost::json::value& field(const boost::json::value& object, std::string_view key) {
  static const boost::json::value kNothing;
  const boost::json::value* found = object.is_object() ? object.get_object().if_contains(key) : nullptr;
  return found ? *found : kNothing;
}

inline std::string text(const boost::json::value& object, std::string_view key) {
  const boost::json::string* found = field(object, key).if_string();
  return found ? std::string(*found) : std::string();
}

inline std::uint64_t number(const boost::json::value& value) {
  boost::json::error_code ignored;
  return value.to_number<std::uint64_t>(ignored);
}

inline std::uint64_t number(const boost::json::value& object, std::string_view key) {
  return number(field(object, key));
}

inline bool flag(const boost::json::value& object, std::string_view key) {
  return field(object, key) == boost::json::value(true);
}

inline const boost::json::array& list(const boost::json::value& object, std::string_view key) {
  static const boost::json::array kNone;
  const boost::json::array* found = field(object, key).if_array();
  return found ? *found : kNone;
}

inline const boost::json::object& table(const boost::json::value& object, std::string_view key) {
  static const boost::json::object kNone;
  const boost::json::object* found = field(object, key).if_object();
  return found ? *found : kNone;
}

/// Decodes one of the histograms under "timings" in a report.
inline DurationHistogram histogram(const boost::json::value& report, std::string_view timing) {
  const boost::json::value& written = field(field(report, "timings"), timing);
  DurationHistogram durations;
  std::uint64_t bucket = number(written, "first");
  for (const boost::json::value& count : list(written, "counts")) {
    if (bucket >= DurationHistogram::kBuckets) break;
    durations.buckets[bucket++] = number(count);
    durations.count += number(count);
  }
  boost::json::error_code ignored;
  durations.total = 1us * field(written, "sum_us").to_number<double>(ignored);
  return durations;
}

}  // namespace weir::admin
