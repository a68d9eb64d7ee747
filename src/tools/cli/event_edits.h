#pragma once

#include <deque>

#include "jsonl/read.h"

namespace weir::cli {

/// Reads one JSON value as an event that has only that attribute, or the dotted names of an object.
Result<EventView> read_as_attribute(jsonl::EventReader& reader, std::string_view name, std::string_view json);

/// Does to each event what `weir pub --set` and `--explode` ask.
class EventEdits {
 public:
  /// Each of `settings` is NAME=VALUE. `exploded` may be empty.
  static Result<EventEdits> of(const std::vector<std::string>& settings, std::string exploded);

  /// Call it only when has_next() is false. Without an explosion the view must last until next() is done with it.
  void take(EventView event);
  bool has_next() const { return whole_ || !elements_.empty(); }
  /// The view lasts until the next call.
  Result<EventView> next();

 private:
  void add_settings();

  std::vector<std::pair<std::string, std::string>> settings_;
  std::string exploded_;
  std::optional<EventView> whole_;
  std::deque<std::string> elements_;  ///< As JSON.
  Event rest_, edited_;
  std::unique_ptr<jsonl::EventReader> reader_ = std::make_unique<jsonl::EventReader>();
};

}  // namespace weir::cli
