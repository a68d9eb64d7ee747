#include "matching/filter/event.h"

#include <fmt/format.h>

#include <array>
#include <cctype>
#include <cmath>

#include "matching/filter/arrays.h"
#include "matching/filter/misleading.h"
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

/// Returns the name of the instruction that this name is, or that it can only be a slip for. Other names may begin with
/// a dollar, as $schema does.
Bytes instruction_like(Bytes written) {
  constexpr Bytes kWideDollar = "\uff04";
  if (written.find('$') == written.npos && written.find(kWideDollar) == written.npos) return {};
  const std::string name = plain_name_like(as_it_looks(written));
  if (!name.substr(std::min(name.find_first_not_of(" \t"), name.size())).starts_with('$')) return {};
  std::string word = "$";
  for (const unsigned char letter : name.substr(0, name.find('.')))
    if (std::isalnum(letter)) word += static_cast<char>(std::tolower(letter));
  if (word == kDeleteAttribute || word == "$deleted") return kDeleteAttribute;
  return word == kPayloadKey ? kPayloadKey : Bytes();
}

/// An instruction that is not understood must not be saved as an ordinary attribute.
[[gnu::noinline]] Error validate_instructions(const EventView& event, bool may_have_key) {
  bool has_delete = false, is_boolean = false;
  for (auto at = event.begin_values(); at != event.end(); ++at) {
    const Bytes instruction = instruction_like(at.name());
    if (instruction.empty()) continue;
    if (at.name() == kPayloadKey) return invalid(at.name(), "is reserved for the payload");
    if (at.name() != instruction)
      return invalid(at.name(), fmt::format("is too like '{}'; spell it so, or rename it", instruction));
    has_delete = true;
    is_boolean |= at.type() == Type::boolean;
  }
  if (has_delete && !is_boolean) return invalid(kDeleteAttribute, "must be the boolean true or false");
  if (!may_have_key && is_deletion(event))
    return invalid(kDeleteAttribute,
                   "can delete nothing, since the publisher has no key; give it the name and the key of the value");
  return {};
}

/// They must be all that follows the first `values`, and must mark different strings in order, which have no other
/// value.
[[gnu::noinline]] bool are_marks_proper(const EventView& event, std::size_t values, std::size_t shape_bytes) {
  const Bytes names = event.shape().substr(shape_bytes);
  if (names.size() != 2 * (event.value_count() - values)) return false;
  auto at = event.begin_values();
  for (std::size_t mark = values; mark < event.value_count(); ++mark) {
    const Bytes name = names.substr(2 * (mark - values), 2);
    if (static_cast<std::uint8_t>(name[0]) != kArrayMark || name[1] != 0) return false;
    while (at != event.end() && at.index() != event.cell(mark)) ++at;
    if (at == event.end() || at.type() != Type::string || at.is_second_value()) return false;
    if (++at; at != event.end() && at.is_second_value()) return false;
  }
  return true;
}

}  // namespace

bool is_deletion(EventView event) {
  for (auto at = event.begin_values(); at != event.end(); ++at)
    if (at.type() == Type::boolean && at.name() == kDeleteAttribute) return event.cell(at.index()) != 0;
  return false;
}

Error validate_event(Bytes bytes, bool may_have_key) {
  if (bytes.size() > kMaxEventBytes)
    return {Code::event_too_large,
            fmt::format("the event has {} bytes; the limit is {}", bytes.size(), kMaxEventBytes)};
  const EventView event(bytes);
  if (event.value_count() > kMaxAttributes && event.size() > kMaxAttributes)
    return {Code::event_too_large, fmt::format("the event has more than {} attributes", kMaxAttributes)};

  NameSet names;
  std::size_t count = 0, shape_bytes = kHeaderBytes, string_bytes = 0;
  bool has_second_values = false, may_have_instruction = false;
  for (auto at = event.begin_values(); at != event.end(); ++at, ++count) {
    const Bytes name = at.name();
    const std::uint64_t cell = event.cell(count);
    shape_bytes += 2 + name.size();
    if (name.empty())
      return {Code::invalid_event, fmt::format("an attribute's name must have 1 to {} bytes", kMaxAttributeNameBytes)};
    // White space comes before the dollar, and with a sign so does all that is not ASCII.
    may_have_instruction |= static_cast<signed char>(name.front()) <= '$';
    has_second_values |= at.is_second_value();
    if (!at.is_second_value() && !names.add(name)) return invalid(name, "is given twice");
    if (at.type() == Type::real && std::isnan(std::bit_cast<double>(cell))) return invalid(name, "is NaN");
    if (at.type() > Type::boolean || (at.type() == Type::boolean && cell > 1) ||
        (at.type() == Type::string && !is_string_cell(cell, string_bytes)))
      return invalid(name, "is not encoded properly");
  }
  const bool has_more = count != event.value_count() || shape_bytes != event.shape().size();
  if (event.shape().empty() || event.shape().size() + event.value_count() * kCellBytes + string_bytes > bytes.size() ||
      (has_more && !are_marks_proper(event, count, shape_bytes)))
    return {Code::invalid_event, "the event is not encoded properly"};
  if (may_have_instruction)
    if (Error error = validate_instructions(event, may_have_key); error.code != Code::ok) return error;
  if (has_second_values)
    if (Error error = validate_second_values(event); error.code != Code::ok) return error;
  return has_more ? validate_arrays(event) : Error{};
}

}  // namespace weir
