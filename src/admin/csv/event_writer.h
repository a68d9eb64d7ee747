#pragma once

#include <string>
#include <vector>

#include "weir/error.h"
#include "weir/event.h"

namespace weir::csv {

/// Writes events as the rows of a table, under a header. Cells have no types, and an array is its JSON.
class EventWriter {
 public:
  /// Only the attributes in `columns` are written. If there are none, the first event's are the columns.
  explicit EventWriter(std::vector<std::string> columns) : is_chosen_(!columns.empty()), columns_(std::move(columns)) {}

  /// Appends nothing and fails if the event has an attribute that would be left out unasked.
  Error write(std::string& out, const EventView& event);

 private:
  const bool is_chosen_;
  std::vector<std::string> columns_;
  bool has_header_ = false;
};

}  // namespace weir::csv
