#pragma once

#include "bench/generator/oracle/datum.h"
#include "bench/generator/workload/table_file.h"

namespace weir::bench {

/// The columns of a trace's events.tsv.
class EventFormat {
 public:
  /// Appends the attributes' names to `columns`.
  static Result<EventFormat> of_header(Fields header, ColumnNames& columns);

  /// Reads the fields after the time and the publisher, and returns the payload's length. The row points into them.
  std::uint32_t read(Fields& fields, std::span<Datum> row) const;

 private:
  enum class Type : std::uint8_t { string, strings, integer, real };

  static Datum read_value(Type type, Fields& fields);

  std::vector<Type> types_;
  bool has_payload_ = false;
};

}  // namespace weir::bench
