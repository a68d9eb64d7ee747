#include "bench/generator/workload/event_format.h"

#include <map>

namespace weir::bench {

Result<EventFormat> EventFormat::of_header(Fields header, ColumnNames& columns) {
  const std::map<std::string_view, Type> types{
      {"string", Type::string}, {"strings", Type::strings}, {"int", Type::integer}, {"float", Type::real}};
  EventFormat format;
  header.text();  // Skips the time.
  header.text();  // Skips the client.
  while (!header.empty()) {
    const std::string_view column = header.text();
    format.has_payload_ = column == "payload:bytes";
    if (format.has_payload_ && !header.empty())
      return Error{Code::invalid_request, "payload:bytes must be the last column"};
    if (format.has_payload_) break;
    const std::size_t colon = column.rfind(':');
    const auto type = types.find(column.substr(colon + 1));
    if (colon == column.npos || type == types.end())
      return Error{Code::invalid_request, "a column is not NAME:string|strings|int|float"};
    columns.emplace_back(column.substr(0, colon));
    format.types_.push_back(type->second);
  }
  return format;
}

std::uint32_t EventFormat::read(Fields& fields, std::span<Datum> row) const {
  for (std::size_t i = 0; i < types_.size(); ++i) row[i] = read_value(types_[i], fields);
  return has_payload_ && !fields.empty() ? fields.number<std::uint32_t>() : 0;
}

Datum EventFormat::read_value(Type type, Fields& fields) {
  const std::string_view field = fields.text();
  if (field.empty()) return {};
  if (type == Type::string) return Datum::of_text(field);
  if (type == Type::integer) return Datum::of_integer(fields.parse<std::int64_t>(field));
  if (type == Type::real) return Datum::of_real(fields.parse<double>(field));
  fields.expect(is_plain_array(field));
  return Datum::of_array(field);
}

}  // namespace weir::bench
