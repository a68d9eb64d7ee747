#pragma once

#include <cstdint>
#include <type_traits>

namespace weir {

/// A broker's place in the membership. Never reused.
enum class BrokerId : std::uint32_t {};
inline constexpr BrokerId kNoBroker{0xffffffff};

/// A replicated log: the streams come first, then each broker's session groups.
enum class LogId : std::uint32_t {};
inline constexpr LogId kNoLog{0xffffffff};

/// One socket, as the shell names it. Never reused within a process, and never zero.
enum class ConnectionId : std::uint64_t {};

/// The number inside an id or other enum.
template <class E>
constexpr auto raw(E id) {
  return static_cast<std::underlying_type_t<E>>(id);
}

}  // namespace weir
