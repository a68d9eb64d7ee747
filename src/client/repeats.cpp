#include "client/repeats.h"

namespace weir::client {

Repeats::Row& Repeats::row_of(Bytes publisher, std::size_t columns) {
  auto found = rows_.find(publisher);
  if (found != rows_.end() && found->second.cells.size() >= columns) return found->second;
  settle();  // Cells are about to move.
  if (found == rows_.end()) found = rows_.emplace(publisher, Row()).first;
  found->second.cells.resize(columns, 0);
  return found->second;
}

void Repeats::clear_column(std::uint32_t column) {
  settle();
  for (auto& [publisher, row] : rows_) {
    if (column < row.cells.size()) row.cells[column] = 0;
  }
}

}  // namespace weir::client
