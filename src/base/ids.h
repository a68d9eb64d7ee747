#pragma once

#include <cstdint>
#include <type_traits>

namespace weir {

/// A broker's index in the membership. It is never reused.
enum class BrokerId : std::uint32_t {};
inline constexpr BrokerId kNoBroker{0xffffffff};

/// A replicated log: the streams come first, then each broker's session groups.
enum class LogId : std::uint32_t {};
inline constexpr LogId kNoLog{0xffffffff};

/// The runtime's number for one socket. It is never zero, and is never reused within a process.
enum class ConnectionId : std::uint64_t {};

/// The number inside an id or other enum.
template <class E>
constexpr auto raw(E id) {
  return static_cast<std::underlying_type_t<E>>(id);
}

}  // namespace weir
