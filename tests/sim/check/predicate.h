#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "weir/event.h"

namespace weir::sim {

/// The attributes of a simulated event.
struct EventContent {
  std::string topic;
  double level = 0;                 ///< Sent as an integer when it is one.
  std::optional<std::int64_t> key;  ///< Absent from most, so that filters meet unknowns.
  std::size_t payload_bytes = 0;
  std::optional<std::int64_t> sequence;
  bool deletes = false;

  /// Builds the real event. `serial` distinguishes it from all others.
  Event encode(std::uint64_t serial) const;
  std::string describe() const;
};

/// A conjunction. Whatever is left unset is not tested.
struct Clause {
  std::vector<std::string> topics;
  bool topics_excluded = false;
  std::string topic_prefix;
  std::optional<double> at_least, below;
  std::optional<std::int64_t> key;
  std::optional<std::int64_t> key_other_than;
  bool key_absent = false;

  bool accepts(const EventContent& content) const;
  std::string selector() const;
};

/// A filter that can both evaluate an EventContent and write itself as a selector. With no clauses it accepts nothing.
struct Predicate {
  std::vector<Clause> any_of;

  bool accepts(const EventContent& content) const;
  std::string selector() const;
};

inline Predicate topic_is(std::string topic) { return {{Clause{.topics = {std::move(topic)}}}}; }
inline Predicate everything() { return {{Clause{}}}; }

}  // namespace weir::sim
