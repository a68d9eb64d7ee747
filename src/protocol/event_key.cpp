#include "protocol/event_key.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "base/codec.h"
#include "matching/filter/untyped.h"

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

/// The values that an attribute has. Untyped text may have both.
struct KeyPart {
  std::optional<Bytes> text;
  std::optional<Value> reading;
};

KeyPart part_at(EventView event, std::uint8_t position) {
  KeyPart part;
  int reached = -1;
  for (auto at = event.begin_values(); at != event.end() && reached <= position; ++at) {
    reached += !at.is_second_value();
    if (reached != position) continue;
    if (at.type() == Type::string) {
      part.text = event.text(at.index());
    } else {
      part.reading = (*at).value;
    }
  }
  return part;
}

Value as_integer_if_whole(const Value& value) {
  const double* real = std::get_if<double>(&value);
  if (real && *real == std::trunc(*real) && *real >= -0x1p63 && *real < 0x1p63) return static_cast<std::int64_t>(*real);
  return value;
}

/// The number or boolean of which the part is a form, or else its text.
Value stem_value(const KeyPart& part) {
  if (!part.text) return as_integer_if_whole(part.reading.value_or(Value()));
  const std::optional<Value> reading = part.reading ? part.reading : read_untyped(*part.text);
  const bool is_form = reading && (type_of(*reading) == Type::boolean || is_shown_as_reading(*part.text, *reading));
  return is_form ? as_integer_if_whole(*reading) : *part.text;
}

/// A form is one of these, then its text, if any, and then a zero byte.
enum FormKind : char { kTyped = 't', kString = 's', kUntyped = 'u' };

FormKind kind_of_form(const KeyPart& part) {
  if (!part.text) return kTyped;
  return part.reading ? kUntyped : kString;
}

Bytes take_form(Bytes& forms) {
  const Bytes form = forms.substr(0, forms.find('\0'));
  forms.remove_prefix(form.size() + 1);
  return form;
}

bool are_equal_forms(Bytes one, Bytes other) {
  const bool needs_same_text = one[0] == kString || other[0] == kString || (one[0] == kUntyped && other[0] == kUntyped);
  return !needs_same_text || one.substr(1) == other.substr(1);
}

/// A key ends with the size of its stem.
using StemSize = std::uint16_t;

Bytes forms_of(Bytes key) { return key.substr(0, key.size() - sizeof(StemSize)).substr(stem_of(key).size()); }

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

Key key_prefix(const Value& value) {
  const Value exact = as_integer_if_whole(value);
  if (const bool* boolean = std::get_if<bool>(&exact)) return text_key(*boolean ? "true" : "false");
  // A filter knows a larger one only as the nearest double.
  constexpr std::int64_t kFirstRounded = std::int64_t{1} << 53;
  const auto* integer = std::get_if<std::int64_t>(&exact);
  if (!integer || *integer <= -kFirstRounded || *integer >= kFirstRounded) return *key_of(exact, Facet::number, 0);
  const fmt::format_int digits(*integer);
  return text_key({digits.data(), digits.size()});
}

void write_key(std::string& key, EventView event, Bytes positions) {
  key.clear();
  std::string forms;
  for (const char position : positions) {
    const KeyPart part = part_at(event, position);
    const Value value = stem_value(part);
    const Bytes* text = std::get_if<Bytes>(&value);
    if (key.empty()) append_number(key, text ? text_key(*text) : key_prefix(value));
    key += static_cast<char>(value.index());
    if (text) {
      append_number(key, std::uint16_t(text->size()));
      key += *text;
      continue;
    }
    if (const auto* integer = std::get_if<std::int64_t>(&value)) append_number(key, *integer);
    if (const double* real = std::get_if<double>(&value)) append_number(key, *real);
    if (const bool* boolean = std::get_if<bool>(&value)) append_number(key, *boolean);
    forms.append(1, kind_of_form(part)).append(part.text.value_or("")).append(1, '\0');
  }
  const StemSize stem_size = key.size();
  key += forms;
  append_number(key, stem_size);
}

Bytes stem_of(Bytes key) { return key.substr(0, load<StemSize>(key.data() + key.size() - sizeof(StemSize))); }

bool has_other_forms(Bytes key) { return !forms_of(key).empty(); }

bool are_same_key(Bytes one, Bytes other) {
  if (stem_of(one) != stem_of(other)) return false;
  for (Bytes ours = forms_of(one), theirs = forms_of(other); !ours.empty();)
    if (!are_equal_forms(take_form(ours), take_form(theirs))) return false;
  return true;
}

bool do_keys_look_alike(EventView one, Bytes positions, EventView other, Bytes other_positions) {
  const auto shown_by = [](EventView event) {
    return [event](char position) {
      return as_integer_if_whole(attribute_at(event, position).value_or(Attribute{}).value);
    };
  };
  return std::ranges::equal(positions, other_positions, {}, shown_by(one), shown_by(other));
}

std::string key_attributes(EventView event, Bytes positions) {
  std::string names;
  for (const char position : positions)
    if (const auto attribute = attribute_at(event, position)) names.append(attribute->name) += ',';
  return names;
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
