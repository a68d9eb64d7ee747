#pragma once

// Writes plain structs in the wire format of Protocol Buffers (proto3), and reads them back. It is for messages between
// brokers and for stored records, which other versions of Weir must be able to read. The schemas are in
// protocol/schema, whose README has the rules for changing them, and journal/formats.md says why no library is used.
//
// A struct gives one field number for each of its members, in the order in which they are declared:
//
//     struct Example {
//       static constexpr int kFieldNumbers[] = {1, 3, 2};
//       std::uint64_t id;
//       Bytes name;  // This was added last.
//       std::vector<Offset> offsets;
//     };
//
// Unsigned numbers, flags and enums are varints, and signed numbers are zigzag varints. Strings, Bytes and structs are
// length-delimited, and a vector is a repeated field. A field that is zero or empty is not written. A field that is
// absent reads as zero or empty, whatever its member's initialiser says. A Bytes member points into the input.

#include <algorithm>
#include <boost/pfr/core.hpp>
#include <limits>
#include <optional>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/check.h"
#include "base/encoding.h"

namespace weir::proto {

/// Is appended to every message. Only the test of rolling upgrades sets it, in a program of its own.
inline Bytes fields_of_a_later_build;

template <class T>
concept Message = requires {
  T::kFieldNumbers;
};

template <class T>
concept Number = std::is_integral_v<T> || std::is_enum_v<T>;

template <class T>
concept Text = std::is_convertible_v<T, Bytes>;

/// Protobuf has no list of lists, so an inner list is written as a message of this form.
template <class List>
struct InnerList {
  static constexpr int kFieldNumbers[] = {1};
  List items;
};

namespace detail {

enum WireType { kVarint = 0, kFixed64 = 1, kDelimited = 2, kFixed32 = 5 };

inline constexpr std::size_t kMaxKeyBytes = 5;

constexpr std::uint64_t key_of(int number, WireType type) { return static_cast<std::uint64_t>(number) << 3 | type; }

template <Message T>
consteval bool has_sound_numbers() {
  const auto is_sound = [](int number) { return number > 0 && std::ranges::count(T::kFieldNumbers, number) == 1; };
  return std::size(T::kFieldNumbers) == boost::pfr::tuple_size_v<T> && std::ranges::all_of(T::kFieldNumbers, is_sound);
}

/// Calls visit(number, member) for each member. The number is a std::integral_constant.
template <class T, class Visit>
[[gnu::always_inline]] inline void for_each_field(T& message, Visit&& visit) {
  using Plain = std::remove_const_t<T>;
  static_assert(has_sound_numbers<Plain>(), "Every member needs a field number of its own.");
  [&]<std::size_t... kIndex>(std::index_sequence<kIndex...>) __attribute__((always_inline)) {
    (visit(std::integral_constant<int, Plain::kFieldNumbers[kIndex]>{}, boost::pfr::get<kIndex>(message)), ...);
  }
  (std::make_index_sequence<boost::pfr::tuple_size_v<Plain>>{});
}

// ---- Writing ----

/// An upper bound on what write_field() writes. With so much room reserved, no single write has to check for room.
template <class T>
std::size_t max_size(const T& value) {
  std::size_t size = kMaxKeyBytes + kMaxVarintBytes;
  if constexpr (Text<T>) {
    size += value.size();
  } else if constexpr (kIsVector<T>) {
    for (const auto& element : value) size += max_size(element);
  } else if constexpr (!Number<T>) {
    static_assert(Message<T>, "This member's type needs kFieldNumbers.");
    for_each_field(value, [&](auto, const auto& field) { size += max_size(field); });
  }
  return size;
}

template <Number T>
std::uint64_t varint_of(T value) {
  if constexpr (std::is_signed_v<T>)
    return zigzag(value);
  else
    return static_cast<std::uint64_t>(value);
}

/// Writes a delimited field whose content `write` produces. Most are short, so one byte is left for the length, and
/// the content is moved if the length needs more.
template <class Write>
char* write_delimited(char* to, int number, Write&& write) {
  char* const length_at = store_varint(to, key_of(number, kDelimited));
  char* const content = length_at + 1;
  const std::size_t size = write(content) - content;
  if (size >= 0x80) {
    char length[kMaxVarintBytes];
    std::memmove(length_at + (store_varint(length, size) - length), content, size);
  }
  return store_varint(length_at, size) + size;
}

template <Message T>
char* write_fields(char* to, const T& message);

/// Writes a field even if it is empty, as an element of a list must be written.
template <class T>
[[gnu::always_inline]] inline char* write_element(char* to, int number, const T& value) {
  if constexpr (Text<T>)
    return store_bytes(store_varint(store_varint(to, key_of(number, kDelimited)), value.size()), value);
  else if constexpr (kIsVector<T>)
    return write_element(to, number, InnerList<T>{value});
  else
    return write_delimited(to, number, [&](char* content) { return write_fields(content, value); });
}

template <class T>
[[gnu::always_inline]] inline char* write_field(char* to, int number, const T& value) {
  if constexpr (Number<T>) {
    return value == T{} ? to : store_varint(store_varint(to, key_of(number, kVarint)), varint_of(value));
  } else if constexpr (Text<T>) {
    return value.empty() ? to : write_element(to, number, value);
  } else if constexpr (Message<T>) {
    char* const end = write_element(to, number, value);
    const bool is_empty = end == store_varint(to, key_of(number, kDelimited)) + 1;
    return is_empty ? to : end;
  } else if constexpr (Number<typename T::value_type>) {
    if (value.empty()) return to;
    return write_delimited(to, number, [&](char* packed) {
      for (const auto element : value) packed = store_varint(packed, varint_of(element));
      return packed;
    });
  } else {
    for (const auto& element : value) to = write_element(to, number, element);
    return to;
  }
}

template <Message T>
char* write_fields(char* to, const T& message) {
  for_each_field(message, [&](auto number, const auto& field) { to = write_field(to, number, field); });
  return to;
}

// ---- Reading ----

template <class T>
void set_to_zero(T& value) {
  if constexpr (Message<T>)
    for_each_field(value, [](auto, auto& field) { set_to_zero(field); });
  else
    value = T{};
}

/// A number that its member cannot hold is malformed. An enum keeps any value that fits, named or not.
template <Number T>
[[gnu::always_inline]] inline void read_number(Reader& in, T& value) {
  using Integer = typename std::conditional_t<std::is_enum_v<T>, std::underlying_type<T>, std::type_identity<T>>::type;
  const std::uint64_t number = in.varint();
  if constexpr (std::is_signed_v<Integer>) {
    static_assert(std::is_same_v<T, std::int64_t>);
    value = unzigzag(number);
  } else {
    if (number > std::numeric_limits<Integer>::max()) in.fail();
    value = static_cast<T>(number);
  }
}

/// Passes over the value that follows `key`, and returns its content if it is delimited.
inline Bytes skip_value(Reader& in, std::uint64_t key) {
  const std::uint64_t number = key >> 3, type = key & 7;
  if (number == 0) in.fail();
  if (type == kDelimited) return in.sized_bytes();
  if (type == kVarint)
    in.varint();
  else if (type == kFixed64 || type == kFixed32)
    in.bytes(type == kFixed64 ? 8 : 4);
  else
    in.fail();
  return {};
}

template <Message T>
bool read_fields(Bytes bytes, T& message);

/// Reads the content of a delimited field. A list gets further elements.
template <class T>
[[gnu::always_inline]] inline bool read_content(Bytes content, T& value) {
  if constexpr (Text<T>) {
    value = content;
    return true;
  } else if constexpr (Message<T>) {
    return read_fields(content, value);
  } else if constexpr (Number<typename T::value_type>) {
    // Each varint has exactly one byte whose top bit is clear.
    if (value.empty()) value.reserve(std::ranges::count_if(content, [](char byte) { return (byte & 0x80) == 0; }));
    Reader packed(content);
    while (!packed.empty()) read_number(packed, value.emplace_back());
    return packed.ok();
  } else if constexpr (kIsVector<typename T::value_type>) {
    InnerList<typename T::value_type> inner;
    if (!read_fields(content, inner)) return false;
    value.push_back(std::move(inner.items));
    return true;
  } else {
    set_to_zero(value.emplace_back());
    return read_content(content, value.back());
  }
}

template <class T>
inline constexpr WireType kWireType = Number<T> ? kVarint : kDelimited;

template <class T>
[[gnu::always_inline]] inline void read_value(Reader& in, T& value) {
  if constexpr (Number<T>)
    read_number(in, value);
  else if (!read_content(in.sized_bytes(), value))
    in.fail();
}

/// Reads fields in any order, and passes over those whose numbers the struct does not have.
template <Message T>
[[gnu::noinline]] bool read_in_any_order(Bytes bytes, T& message) {
  Reader in(bytes);
  while (!in.empty()) {
    const std::uint64_t key = in.varint();
    bool is_known = false;
    for_each_field(message, [&]<class Field>(auto number, Field& field) {
      if (key >> 3 != std::uint64_t{number}) return;
      is_known = true;
      if (key == key_of(number, kWireType<Field>)) return read_value(in, field);
      if constexpr (kIsVector<Field>) {
        if constexpr (Number<typename Field::value_type>)  // Another writer may leave a list of numbers unpacked.
          if (key == key_of(number, kVarint)) return read_number(in, field.emplace_back());
      }
      in.fail();
    });
    if (!is_known) skip_value(in, key);
  }
  return in.ok();
}

/// Our own writer puts fields in the order of their members, so one comparison for each member usually reads them all.
template <Message T>
[[gnu::flatten]] bool read_fields(Bytes bytes, T& message) {
  Reader in(bytes);
  for_each_field(message, [&]<class Field>(auto number, Field& field) {
    constexpr std::uint64_t kKey = key_of(decltype(number)::value, kWireType<Field>);
    if (kKey >= 0x80 || !in.rest().starts_with(static_cast<char>(kKey))) return;
    in.bytes(1);
    read_value(in, field);
  });
  return in.empty() ? in.ok() : read_in_any_order(in.rest(), message);
}

}  // namespace detail

using detail::max_size;

template <Message T>
void encode(Buffer& out, const T& message) {
  out.commit_to(detail::write_fields(out.room(detail::max_size(message)), message));
  if (!fields_of_a_later_build.empty()) [[unlikely]]
    out.append(fields_of_a_later_build);
}

template <Message T>
std::string encoded(const T& message) {
  Buffer out;
  proto::encode(out, message);
  return std::string(out.view());
}

/// Returns false if the bytes are malformed. No bytes at all are a sound message, in which every field is zero.
template <Message T>
[[nodiscard]] bool decode(Bytes bytes, T& message) {
  detail::set_to_zero(message);
  return detail::read_fields(bytes, message);
}

template <Message T>
std::optional<T> decoded(Bytes bytes) {
  T message{};
  if (!proto::decode(bytes, message)) return std::nullopt;
  return message;
}

/// Encodes `message`, which was decoded from `original` and may since have been changed, and keeps the fields of
/// `original` that this build does not know. It does so at every depth. Elements of a list are matched by position.
template <Message T>
void encode_keeping_unknown_fields(Buffer& out, const T& message, Bytes original) {
  using namespace detail;
  const auto contents_of = [&](int number) {
    std::vector<Bytes> contents;
    for (Reader in(original); !in.empty();) {
      const std::uint64_t key = in.varint();
      const Bytes content = skip_value(in, key);
      if (key == key_of(number, kDelimited)) contents.push_back(content);
    }
    return contents;
  };
  const auto merged = [](const auto& inner, const std::vector<Bytes>& originals, std::size_t index) {
    Buffer bytes;
    encode_keeping_unknown_fields(bytes, inner, index < originals.size() ? originals[index] : Bytes{});
    return std::string(bytes.view());
  };
  for_each_field(message, [&]<class Field>(auto number, const Field& field) {
    const auto write = [&](const auto& value) { out.commit_to(write_field(out.room(max_size(value)), number, value)); };
    if constexpr (Message<Field>) {
      write(merged(field, contents_of(number), 0));
    } else if constexpr (requires { Field::value_type::kFieldNumbers; }) {
      const std::vector<Bytes> originals = contents_of(number);
      std::vector<std::string> elements;
      for (const auto& element : field) elements.push_back(merged(element, originals, elements.size()));
      write(elements);
    } else {
      write(field);
    }
  });
  for (Reader in(original); !in.empty();) {
    const Bytes start = in.rest();
    const std::uint64_t key = in.varint();
    skip_value(in, key);
    WEIR_CHECK(in.ok());  // The caller has decoded these bytes.
    const auto is_this_number = [&](int number) { return key >> 3 == static_cast<std::uint64_t>(number); };
    if (std::ranges::none_of(T::kFieldNumbers, is_this_number))
      out.append(start.substr(0, start.size() - in.rest().size()));
  }
}

}  // namespace weir::proto
