#pragma once

// The positional encoding: a struct's members in the order declared, with no tags. The client protocol and batches of
// events use it. Other messages between brokers, and stored records, use base/protobuf.h.
//
// Numbers and enums are varints (zigzag if signed), doubles are eight bytes, and strings and vectors have a count in
// front. A Bytes member is read in place, so it points into the input.
//
// A struct may declare `kRequiredFields`. The members after so many are then optional: a reader leaves those that are
// absent at their initial values, and a writer leaves out those at the end that still have their initial values. Such a
// struct must be the last thing in its bytes.

#include <boost/pfr/core.hpp>
#include <limits>
#include <optional>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/encoding.h"

namespace weir {

template <class T>
consteval std::size_t required_fields() {
  static_assert(
      !requires { T::kFieldNumbers; }, "A struct with field numbers is encoded by base/protobuf.h.");
  if constexpr (requires { T::kRequiredFields; })
    return T::kRequiredFields;
  else
    return boost::pfr::tuple_size_v<T>;
}

/// How many of the first `kCount` members must be written.
template <class T, std::size_t kCount = boost::pfr::tuple_size_v<T>>
std::size_t fields_to_write(const T& value) {
  if constexpr (kCount > required_fields<T>()) {
    const T initial{};
    if (boost::pfr::get<kCount - 1>(value) == boost::pfr::get<kCount - 1>(initial))
      return fields_to_write<T, kCount - 1>(value);
  }
  return kCount;
}

template <class T>
void encode(Buffer& out, const T& value) {
  if constexpr (std::is_enum_v<T> || std::is_unsigned_v<T>) {
    out.append_varint(static_cast<std::uint64_t>(value));
  } else if constexpr (std::is_integral_v<T>) {
    out.append_varint(zigzag(value));
  } else if constexpr (std::is_floating_point_v<T>) {
    out.append_fixed(value);
  } else if constexpr (std::is_convertible_v<T, Bytes>) {
    out.append_varint(Bytes(value).size());
    out.append(value);
  } else if constexpr (kIsVector<T>) {
    out.append_varint(value.size());
    for (const auto& element : value) encode(out, element);
  } else {
    const std::size_t count = fields_to_write(value);
    boost::pfr::for_each_field(value, [&](const auto& field, auto index) {
      if (index < required_fields<T>() || index < count) encode(out, field);
    });
  }
}

template <class T>
void decode(Reader& in, T& value) {
  if constexpr (std::is_enum_v<T>) {
    std::underlying_type_t<T> number;
    decode(in, number);
    value = T{number};
  } else if constexpr (std::is_unsigned_v<T>) {
    const std::uint64_t number = in.varint();
    if (number > std::numeric_limits<T>::max()) in.fail();
    value = static_cast<T>(number);
  } else if constexpr (std::is_integral_v<T>) {
    value = static_cast<T>(unzigzag(in.varint()));
  } else if constexpr (std::is_floating_point_v<T>) {
    value = in.fixed<T>();
  } else if constexpr (std::is_convertible_v<T, Bytes>) {
    value = in.sized_bytes();
  } else if constexpr (kIsVector<T>) {
    // The vector grows as elements arrive, so that a false count cannot claim memory.
    value.clear();
    for (std::uint64_t count = in.varint(); count > 0 && in.ok(); --count) decode(in, value.emplace_back());
  } else {
    boost::pfr::for_each_field(value, [&](auto& field, auto index) {
      if (index < required_fields<T>() || !in.empty()) decode(in, field);
    });
  }
}

template <class T>
std::string encoded(const T& value) {
  Buffer out;
  encode(out, value);
  return std::string(out.view());
}

/// Bytes after the last known member are ignored, since a later version may have added members at the end.
template <class T>
std::optional<T> decoded(Bytes bytes) {
  Reader in(bytes);
  T value{};
  decode(in, value);
  return in.ok() ? std::optional<T>(std::move(value)) : std::nullopt;
}

}  // namespace weir
