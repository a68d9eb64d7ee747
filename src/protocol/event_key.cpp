#include "protocol/event_key.h"

#include <fmt/format.h>

#include <cmath>
#include <set>

#include "base/codec.h"
#include "matching/filter/dimension.h"

namespace weir::wire {
namespace {

template <class Visit>
void for_each_name(Bytes attributes, Visit visit) {
  for (std::size_t start = 0; start <= attributes.size();) {
    const std::size_t end = std::min(attributes.find(',', start), attributes.size());
    visit(attributes.substr(start, end - start));
    start = end + 1;
  }
}

std::optional<Attribute> attribute_at(EventView event, std::uint8_t position) {
  for (auto at = event.begin(); at != event.end(); ++at)
    if (position-- == 0) return *at;
  return std::nullopt;
}

Value value_to_compare(EventView event, const Attribute& attribute) {
  if (type_of(attribute.value) == Type::string) return attribute.value;
  if (const auto text = event.find_text(attribute.name)) return *text;
  const double* real = std::get_if<double>(&attribute.value);
  if (real && *real == std::trunc(*real) && std::abs(*real) < 0x1p63) return static_cast<std::int64_t>(*real);
  return attribute.value;
}

template <class Number>
void append_number(std::string& out, Number number) {
  out.append(reinterpret_cast<const char*>(&number), sizeof number);
}

}  // namespace

Error check_key_attributes(Bytes attributes) {
  if (attributes.empty()) return {};
  bool is_valid = attributes.size() < kMaxKeyAttributes * (kMaxAttributeNameBytes + 1);
  std::set<Bytes> names;
  for_each_name(is_valid ? attributes : Bytes(), [&](Bytes name) {
    is_valid &= !name.empty() && name.size() <= kMaxAttributeNameBytes && names.insert(name).second;
  });
  if (is_valid && names.size() <= kMaxKeyAttributes) return {};
  return {Code::invalid_request, fmt::format("a key is 1 to {} different attributes, with commas", kMaxKeyAttributes)};
}

Error find_key(EventView event, Bytes attributes, std::string& positions) {
  positions.clear();
  Error error;
  for_each_name(attributes, [&](Bytes name) {
    std::size_t position = 0;
    auto at = event.begin();
    for (; at != event.end() && at.name() != name; ++at) ++position;
    if (at == event.end())
      error = {Code::invalid_event, fmt::format("attribute '{}' is in the key, but is missing", name)};
    positions += static_cast<char>(position);
  });
  return error;
}

bool is_deletion(EventView event) {
  for (auto at = event.begin_values(); at != event.end(); ++at)
    if (at.type() == Type::boolean && at.name() == kDeleteAttribute) return event.cell(at.index()) != 0;
  return false;
}

void write_key(std::string& key, EventView event, Bytes positions) {
  key.clear();
  for (const char position : positions) {
    const std::optional<Attribute> attribute = attribute_at(event, position);
    const Value value = attribute ? value_to_compare(event, *attribute) : Value();
    const Bytes* text = std::get_if<Bytes>(&value);
    const Facet facet = text ? Facet::text : type_of(value) == Type::boolean ? Facet::boolean : Facet::number;
    append_number(key, *key_of(value, facet, 0));
    key += static_cast<char>(value.index());
    // A matching Key is exact, except for these two.
    if (const auto* integer = std::get_if<std::int64_t>(&value)) append_number(key, std::uint16_t(*integer));
    if (text && text->size() > kMaxPlainKeyBytes) {
      append_number(key, std::uint32_t(text->size()));
      key += *text;
    }
  }
}

Event key_alone(EventView event, Bytes positions) {
  Event key;
  for (const char position : positions)
    if (const auto attribute = attribute_at(event, position)) {
      key.set(attribute->name, attribute->value);
      if (const auto text = event.find_text(attribute->name); text && type_of(attribute->value) != Type::string)
        key.set_second_value(attribute->name, *text);
    }
  return key;
}

}  // namespace weir::wire
