#pragma once

#include "bench/generator/oracle/datum.h"
#include "weir/event.h"

namespace weir::bench {

/// Gives the event those attributes that the row has.
inline Event& set_attributes(Event& event, const ColumnNames& columns, Row row) {
  for (std::size_t i = 0; i < row.size(); ++i) {
    switch (row[i].kind) {
      case Datum::Kind::absent:
        break;
      case Datum::Kind::integer:
        event.set(columns[i], row[i].integer());
        break;
      case Datum::Kind::real:
        event.set(columns[i], row[i].real());
        break;
      case Datum::Kind::boolean:
        event.set(columns[i], row[i].bits != 0);
        break;
      case Datum::Kind::text:
        if (row[i].is_array)
          event.set_array(columns[i], row[i].text());
        else
          event.set(columns[i], row[i].text());
    }
  }
  return event;
}

}  // namespace weir::bench
