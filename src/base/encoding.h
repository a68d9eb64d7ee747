#pragma once

// What the positional encoding (base/codec.h) and the Protobuf encoding (base/protobuf.h) have in common.

#include <cstdint>
#include <vector>

namespace weir {

template <class T>
inline constexpr bool kIsVector = false;
template <class T>
inline constexpr bool kIsVector<std::vector<T>> = true;

/// Maps 0, -1, 1, -2... to 0, 1, 2, 3..., so that a small negative number makes a short varint.
inline std::uint64_t zigzag(std::int64_t value) { return (static_cast<std::uint64_t>(value) << 1) ^ (value >> 63); }
inline std::int64_t unzigzag(std::uint64_t value) { return static_cast<std::int64_t>((value >> 1) ^ -(value & 1)); }

}  // namespace weir
