#include "matching/filter/event.h"

#include <fmt/format.h>

#include <array>
#include <cmath>

#include "matching/filter/untyped.h"

namespace weir {
namespace {

using namespace event_format;

[[gnu::cold, gnu::noinline]] Error invalid(Bytes name, std::string_view problem) {
  return {Code::invalid_event, fmt::format("attribute '{}' {}", name, problem)};
}

/// Detects a repeated attribute name. A small Bloom filter shows nearly every name to be new, without a string
/// comparison.
class NameSet {
 public:
  bool add(Bytes name) {
    const std::size_t mix = name.size() * 29 + name.front() * 7 + name[name.size() / 2] * 67 + name.back();
    std::uint64_t& word = seen_[mix / 64 % seen_.size()];
    const std::uint64_t bit = std::uint64_t{1} << mix % 64;
    for (std::size_t i = 0; (word & bit) && i < count_; ++i)
      if (Bytes(names_[i].data, names_[i].size) == name) return false;
    word |= bit;
    names_[count_++] = {name.data(), name.size()};
    return true;
  }

 private:
  struct Name {  // Unlike a string_view, an array of these costs nothing to construct.
    const char* data;
    std::size_t size;
  };
  std::array<std::uint64_t, 8> seen_{};
  std::array<Name, kMaxAttributes> names_;
  std::size_t count_ = 0;
};

/// Each string has just one encoding, since a short one's cell serves as its key. Counts long ones in `string_bytes`.
bool is_string_cell(std::uint64_t cell, std::size_t& string_bytes) {
  const std::uint64_t top = cell >> kTopByte, rest = cell << 8 >> 8;
  if (top < kLongString) return rest >> 8 * top == 0;
  const std::size_t offset = string_bytes, size = rest & kSpanMask;
  string_bytes += size;
  return top == kLongString && rest >> kOffsetShift == offset && size >= kLongString;
}

/// Whether one of the values is text and the other is what that reads as.
bool are_text_and_reading(const Value& first, const Value& second) {
  const bool is_text_first = type_of(first) == Type::string;
  const Bytes* text = std::get_if<Bytes>(is_text_first ? &first : &second);
  return text && read_untyped(*text) == (is_text_first ? second : first);
}

/// Without this check a publisher could have subscribers shown one value while filters and entitlements saw another.
[[gnu::noinline]] Error validate_second_values(const EventView& event) {
  std::optional<Attribute> first;
  for (auto at = event.begin_values(); at != event.end(); ++at) {
    if (!at.is_second_value()) {
      first = *at;
      continue;
    }
    if (!first || first->name != at.name() || !are_text_and_reading(first->value, (*at).value))
      return invalid(at.name(), "has a second value that does not go with its first");
    first.reset();
  }
  return {};
}

}  // namespace

Error validate_event(Bytes bytes) {
  if (bytes.size() > kMaxEventBytes)
    return {Code::event_too_large,
            fmt::format("the event has {} bytes; the limit is {}", bytes.size(), kMaxEventBytes)};
  const EventView event(bytes);
  if (event.value_count() > kMaxAttributes && event.size() > kMaxAttributes)
    return {Code::event_too_large, fmt::format("the event has more than {} attributes", kMaxAttributes)};

  NameSet names;
  std::size_t count = 0, shape_bytes = kHeaderBytes, string_bytes = 0;
  bool has_second_values = false;
  for (auto at = event.begin_values(); at != event.end(); ++at, ++count) {
    const Bytes name = at.name();
    const std::uint64_t cell = event.cell(count);
    shape_bytes += 2 + name.size();
    if (name.empty())
      return {Code::invalid_event, fmt::format("an attribute's name must have 1 to {} bytes", kMaxAttributeNameBytes)};
    if (name == kPayloadKey) return invalid(name, "is reserved for the payload");
    has_second_values |= at.is_second_value();
    if (!at.is_second_value() && !names.add(name)) return invalid(name, "is given twice");
    if (at.type() == Type::real && std::isnan(std::bit_cast<double>(cell))) return invalid(name, "is NaN");
    if (at.type() > Type::boolean || (at.type() == Type::boolean && cell > 1) ||
        (at.type() == Type::string && !is_string_cell(cell, string_bytes)))
      return invalid(name, "is not encoded properly");
  }
  if (count != event.value_count() || shape_bytes != event.shape().size() ||
      shape_bytes + count * kCellBytes + string_bytes > bytes.size())
    return {Code::invalid_event, "the event is not encoded properly"};
  return has_second_values ? validate_second_values(event) : Error{};
}

}  // namespace weir
