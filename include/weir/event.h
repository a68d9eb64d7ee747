#pragma once

// An event is a few named, typed attributes and an opaque payload. Encoded, little-endian, it is:
//
//   header   4 bytes: the number of values in the low 12 bits, the size of the names in the high 20
//   names    for each value: a byte for its type, a byte for the length of its attribute's name, and the name
//   cells    8 bytes for each value: the number or boolean, a short string, or where a long string lies
//   strings  the long strings, in order
//   payload  the rest
//
// Header and names are the event's *shape*. A feed repeats a few shapes, so a reader that recognises one knows where
// every value is without looking at a name.
//
// An attribute has one value, unless it came as untyped text, such as a STOMP header, that reads as a number or a
// boolean. Then it has two: the text and that reading, in either order. The second follows the first at once, repeats
// the name, and has 128 added to its type. Applications are shown the first, and a selector's test takes whichever is
// of its own kind.
//
// An array is a string of JSON (weir/array.h) with a *mark*. The marks follow all other values. Each has the type
// kArrayMark, an empty name, and the index of its string in its cell. A reader that skips them sees only the string.

#include <algorithm>
#include <bit>
#include <bitset>
#include <concepts>
#include <cstdint>
#include <cstring>
#include <iterator>
#include <optional>
#include <string>
#include <string_view>
#include <variant>

namespace weir {

/// An attribute's value. A string is borrowed, from the event that was read or from the caller of set().
using Value = std::variant<std::string_view, std::int64_t, double, bool>;

/// The alternatives of Value, in order.
enum class Type : std::uint8_t { string, integer, real, boolean };

inline Type type_of(const Value& value) { return static_cast<Type>(value.index()); }

struct Attribute {
  std::string_view name;
  Value value;
};

inline constexpr std::size_t kMaxAttributes = 256;
inline constexpr std::size_t kMaxAttributeNameBytes = 255;
inline constexpr std::size_t kMaxEventBytes = (1 << 20) + (1 << 17);  ///< A payload of 1 MiB, and room for attributes.
/// Of all of an event's arrays together. Nested arrays and objects count, and so does all that is in them.
inline constexpr std::size_t kMaxArrayElements = 3500;
inline constexpr std::size_t kMaxArrayDepth = 16;

/// Which of an event's values are arrays, by their indexes.
class ArrayIndexes {
 public:
  bool has(std::size_t index) const { return index < indexes_.size() && indexes_[index]; }
  void add(std::uint64_t index) {
    if (index < indexes_.size()) indexes_[index] = true;
  }

 private:
  std::bitset<2 * kMaxAttributes> indexes_;
};

namespace event_format {

static_assert(std::endian::native == std::endian::little);

inline constexpr std::size_t kHeaderBytes = 4, kCellBytes = 8;
inline constexpr int kCountBits = 12;
inline constexpr std::uint8_t kSecondValue = 128;
inline constexpr std::uint8_t kArrayMark = kSecondValue | 64 | static_cast<std::uint8_t>(Type::integer);

/// A string's cell has its length in the top byte and its text below, padded with zeros. If the top byte is
/// kLongString instead, the rest is a length and, above it, an offset from the first long string.
inline constexpr std::uint64_t kLongString = 8;
inline constexpr int kTopByte = 56, kOffsetShift = 28;
inline constexpr std::uint64_t kSpanMask = (1 << kOffsetShift) - 1;

}  // namespace event_format

/// Reads an encoded event in place. It is safe on any bytes: malformed ones read as an event with less in it.
class EventView {
 public:
  template <bool kSkipsSecondValues>
  class BasicIterator;
  using Iterator = BasicIterator<true>;
  using ValueIterator = BasicIterator<false>;

  EventView() = default;
  EventView(std::string_view bytes) : bytes_(bytes) {
    using namespace event_format;
    if (bytes.size() < kHeaderBytes) return;
    std::uint32_t header;
    std::memcpy(&header, bytes.data(), sizeof header);
    const std::uint32_t count = header & ((1 << kCountBits) - 1), cells = kHeaderBytes + (header >> kCountBits);
    if (cells + count * kCellBytes <= bytes.size()) {
      count_ = count;
      cells_ = cells;
    }
  }

  std::string_view bytes() const { return bytes_; }
  /// The number of attributes.
  std::size_t size() const;
  Iterator begin() const;
  std::default_sentinel_t end() const { return {}; }
  std::optional<Value> find(std::string_view name) const;
  /// A string attribute's value, or the exact text from which a number or a boolean was read.
  std::optional<std::string_view> find_text(std::string_view name) const;
  std::string_view payload() const;

  /// An array's value is a string of JSON. These tell it from other strings.
  bool is_array(std::string_view name) const;
  bool has_arrays() const { return may_have_arrays() && first_mark() < count_; }
  ArrayIndexes arrays() const;
  /// Quicker than has_arrays(), and seldom true without it.
  bool may_have_arrays() const {
    return count_ > 1 && bytes_[cells_ - 1] == 0 &&
           static_cast<std::uint8_t>(bytes_[cells_ - 2]) == event_format::kArrayMark;
  }

  /// For readers that test values: these include the second value of an attribute that has two. The count also
  /// includes the marks of arrays.
  std::size_t value_count() const { return count_; }
  ValueIterator begin_values() const;

  /// Equal in events that have the same names and types in the same order.
  std::string_view shape() const { return {bytes_.data(), cells_}; }

  /// For readers that know the shape: the value at `index`, which is below value_count(), undecoded or decoded.
  std::uint64_t cell(std::size_t index) const {
    std::uint64_t cell;
    std::memcpy(&cell, cell_address(index), sizeof cell);
    return cell;
  }
  Value value(std::size_t index, Type type) const {
    switch (type) {
      case Type::string:
        return text(index);
      case Type::integer:
        return static_cast<std::int64_t>(cell(index));
      case Type::real:
        return std::bit_cast<double>(cell(index));
      default:
        return cell(index) != 0;
    }
  }
  std::string_view text(std::size_t index) const {
    using namespace event_format;
    const std::uint64_t bits = cell(index);
    if (bits >> kTopByte < kLongString) return {cell_address(index), bits >> kTopByte};
    return tail((bits >> kOffsetShift) & kSpanMask).substr(0, bits & kSpanMask);
  }

 private:
  std::size_t first_mark() const;
  const char* cell_address(std::size_t index) const {
    return bytes_.data() + cells_ + index * event_format::kCellBytes;
  }
  std::string_view tail(std::size_t offset) const {
    return bytes_.substr(std::min(bytes_.size(), cells_ + count_ * event_format::kCellBytes + offset));
  }

  std::string_view bytes_;
  std::uint32_t count_ = 0, cells_ = 0;
};

/// Yields each Attribute in the order in which it was set.
template <bool kSkipsSecondValues>
class EventView::BasicIterator {
 public:
  using value_type = Attribute;
  using difference_type = std::ptrdiff_t;

  explicit BasicIterator(const EventView& event) : event_(event) {}

  std::size_t index() const { return index_; }
  Type type() const { return static_cast<Type>(type_byte() & ~event_format::kSecondValue); }
  bool is_second_value() const { return type_byte() & event_format::kSecondValue; }
  std::string_view name() const { return {event_.bytes_.data() + at_ + 2, name_size()}; }
  Attribute operator*() const { return {name(), event_.value(index_, type())}; }

  BasicIterator& operator++() {
    do {
      at_ += 2 + name_size();
      ++index_;
    } while (kSkipsSecondValues && *this != std::default_sentinel && is_second_value());
    return *this;
  }
  void operator++(int) { ++*this; }
  bool operator==(std::default_sentinel_t) const {
    return index_ >= event_.count_ || at_ + 2 > event_.cells_ || at_ + 2 + name_size() > event_.cells_ ||
           type_byte() == event_format::kArrayMark;
  }

 private:
  std::uint8_t type_byte() const { return static_cast<std::uint8_t>(event_.bytes_[at_]); }
  std::size_t name_size() const { return static_cast<std::uint8_t>(event_.bytes_[at_ + 1]); }

  EventView event_;
  std::size_t index_ = 0, at_ = event_format::kHeaderBytes;
};

inline EventView::Iterator EventView::begin() const { return Iterator(*this); }
inline EventView::ValueIterator EventView::begin_values() const { return ValueIterator(*this); }

inline std::size_t EventView::size() const {
  std::size_t attributes = 0;
  for (Iterator at = begin(); at != end(); ++at) ++attributes;
  return attributes;
}

inline std::size_t EventView::first_mark() const {
  ValueIterator at = begin_values();
  while (at != end()) ++at;
  return at.index();
}

inline ArrayIndexes EventView::arrays() const {
  ArrayIndexes arrays;
  if (may_have_arrays())
    for (std::size_t mark = first_mark(); mark < count_; ++mark) arrays.add(cell(mark));
  return arrays;
}

inline bool EventView::is_array(std::string_view name) const {
  for (Iterator at = begin(); at != end(); ++at)
    if (at.name() == name) return arrays().has(at.index());
  return false;
}

inline std::optional<Value> EventView::find(std::string_view name) const {
  for (ValueIterator at = begin_values(); at != end(); ++at)
    if (at.name() == name) return value(at.index(), at.type());
  return std::nullopt;
}

inline std::optional<std::string_view> EventView::find_text(std::string_view name) const {
  for (ValueIterator at = begin_values(); at != end(); ++at)
    if (at.type() == Type::string && at.name() == name) return text(at.index());
  return std::nullopt;
}

inline std::string_view EventView::payload() const {
  using namespace event_format;
  if (cells_ == 0) return {};
  bool may_have_strings = false;
  for (std::size_t index = 0; index < count_; ++index) may_have_strings |= cell(index) >> kTopByte == kLongString;
  std::size_t strings = 0;
  for (ValueIterator at = begin_values(); may_have_strings && at != end(); ++at)
    if (at.type() == Type::string && cell(at.index()) >> kTopByte >= kLongString)
      strings += cell(at.index()) & kSpanMask;
  return tail(strings);
}

/// Builds an event, copying all that it is given. Reuse one with clear() to avoid allocating for each event.
///
///     weir::Event event;
///     event.set("room", "lab").set("celsius", 21.5).set_payload("hello");
///
/// Nothing here fails: an event that breaks a limit, repeats a name or holds NaN is refused when it is published.
class Event {
 public:
  Event& set(std::string_view name, Value value) {
    if (name.size() > kMaxAttributeNameBytes) name = {};  // An empty name is refused; a shortened one would not be.
    names_.push_back(static_cast<char>(value.index()));
    names_.push_back(static_cast<char>(name.size()));
    names_.append(name);
    const std::uint64_t cell = std::visit([this](auto held) { return make_cell(held); }, value);
    cells_.append(reinterpret_cast<const char*>(&cell), sizeof cell);
    return changed();
  }
  /// A `char` is a string of one byte. `std::int8_t` and `std::uint8_t` are integers.
  Event& set(std::string_view name, std::same_as<char> auto letter) { return set(name, std::string_view(&letter, 1)); }
  /// `json` is one line, such as `["halt", "late"]`. ArrayWriter (weir/array.h) can make it.
  Event& set_array(std::string_view name, std::string_view json) {
    const std::uint64_t index = cells_.size() / event_format::kCellBytes;
    marks_.append(reinterpret_cast<const char*>(&index), sizeof index);
    return set(name, json);
  }
  /// For gateways: follows set() with the attribute's second value. See the top of this file.
  Event& set_second_value(std::string_view name, Value value) {
    const std::size_t type_at = names_.size();
    set(name, value);
    names_[type_at] = static_cast<char>(value.index() | event_format::kSecondValue);
    return *this;
  }
  Event& set_payload(std::string_view payload) {
    payload_.assign(payload);
    return changed();
  }
  Event& clear() {
    names_.clear();
    cells_.clear();
    marks_.clear();
    strings_.clear();
    payload_.clear();
    return changed();
  }

  /// The encoding, valid until the event next changes. The first call after a change is not thread-safe.
  std::string_view bytes() const {
    using namespace event_format;
    if (!encoded_.empty()) return encoded_;
    const std::size_t marks = marks_.size() / kCellBytes;
    const std::size_t count = std::min<std::size_t>(cells_.size() / kCellBytes + marks, (1 << kCountBits) - 1);
    const auto header = static_cast<std::uint32_t>(count | (names_.size() + 2 * marks) << kCountBits);
    encoded_.append(reinterpret_cast<const char*>(&header), sizeof header).append(names_);
    for (std::size_t mark = 0; mark < marks; ++mark) encoded_ += {static_cast<char>(kArrayMark), 0};
    return encoded_.append(cells_).append(marks_).append(strings_).append(payload_);
  }
  EventView view() const { return bytes(); }

 private:
  Event& changed() {
    encoded_.clear();
    return *this;
  }

  std::uint64_t make_cell(std::int64_t integer) { return static_cast<std::uint64_t>(integer); }
  std::uint64_t make_cell(double real) { return std::bit_cast<std::uint64_t>(real); }
  std::uint64_t make_cell(bool boolean) { return boolean; }
  std::uint64_t make_cell(std::string_view text) {
    using namespace event_format;
    std::uint64_t cell = 0;
    if (text.size() < kLongString) {
      for (std::size_t i = 0; i < text.size(); ++i) cell |= std::uint64_t{static_cast<std::uint8_t>(text[i])} << 8 * i;
      return cell | text.size() << kTopByte;
    }
    cell = kLongString << kTopByte | (strings_.size() & kSpanMask) << kOffsetShift | (text.size() & kSpanMask);
    strings_.append(text);
    return cell;
  }

  std::string names_, cells_, marks_, strings_, payload_;
  mutable std::string encoded_;
};

}  // namespace weir
