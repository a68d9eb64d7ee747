#pragma once

#include "admin/csv/event_reader.h"
#include "jsonl/read.h"
#include "tools/cli/terminal.h"

namespace weir::cli {

/// Makes events of the lines that `weir pub` is given, which are JSON objects or the rows of a table.
class EventInput {
 public:
  struct Item {
    Result<EventView> event;  ///< The view lasts until the next call.
    std::uint64_t line;       ///< Where it begins.
  };

  /// Without `table`, the lines are JSON. So many lines at the start of a table are passed over.
  /// A line that is a JSON array is the attribute `array_name`, unless that is empty.
  EventInput(std::optional<csv::EventReader> table, std::uint64_t skipped, std::string array_name)
      : table_(std::move(table)), skipped_(skipped), array_name_(std::move(array_name)) {}

  /// Returns nothing if the line ends no event. `number` is the line's own.
  std::optional<Item> read(const Terminal::Line& line, std::uint64_t number);
  void finish();
  /// Why no more may be read, if so.
  const std::optional<Error>& failure() const { return failure_; }

 private:
  Result<EventView> read_json(std::string_view line);
  void fail(const Error& error);

  std::optional<csv::EventReader> table_;
  jsonl::EventReader json_;
  const std::uint64_t skipped_;
  const std::string array_name_;
  std::uint64_t began_at_ = 0;
  bool has_begun_ = false, is_array_ = false, has_noted_labels_ = false;
  std::optional<Error> failure_;
};

}  // namespace weir::cli
