#pragma once

// The codec that all messages and records used before they had tags.
//
// Turns plain structs into bytes and back, field by field in the order declared, so that a message's struct is its
// whole definition. Numbers and enums are varints (zigzag if signed), doubles are eight bytes, and strings and vectors
// have a count in front. A Bytes field is read in place: it points into the input.

#include <boost/pfr/core.hpp>
#include <limits>
#include <optional>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/encoding.h"

namespace weir {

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
    boost::pfr::for_each_field(value, [&](const auto& field) { encode(out, field); });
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
    // Grown as elements arrive, so that a false count cannot claim memory.
    value.clear();
    for (std::uint64_t count = in.varint(); count > 0 && in.ok(); --count) decode(in, value.emplace_back());
  } else {
    boost::pfr::for_each_field(value, [&](auto& field) { decode(in, field); });
  }
}

template <class T>
std::string encoded(const T& value) {
  Buffer out;
  encode(out, value);
  return std::string(out.view());
}

/// Bytes after the last known field are ignored, which lets a later version add fields at the end.
template <class T>
std::optional<T> decoded(Bytes bytes) {
  Reader in(bytes);
  T value{};
  decode(in, value);
  return in.ok() ? std::optional<T>(std::move(value)) : std::nullopt;
}

}  // namespace weir
