#pragma once

#include <cstdint>
#include <string_view>

namespace weir {

/// How much a tenant has of each thing that is counted across the cluster.
struct Usage {
  static constexpr int kFieldNumbers[] = {1, 2, 3, 4, 5, 6};
  std::uint64_t connections = 0, sessions = 0, subscriptions = 0, filter_bytes = 0, publishers = 0, filter_work = 0;

  Usage& operator+=(const Usage& other);
  Usage& operator-=(const Usage& other);
  bool operator==(const Usage&) const = default;
};

/// Describes one field of Usage.
struct Resource {
  std::uint64_t Usage::*amount;
  std::string_view key;   ///< In JSON.
  std::string_view noun;  ///< In refusals.
};

inline constexpr Resource kConnections{&Usage::connections, "connections", "connections"};
inline constexpr Resource kSessions{&Usage::sessions, "sessions", "sessions"};
inline constexpr Resource kSubscriptions{&Usage::subscriptions, "subscriptions", "subscriptions"};
inline constexpr Resource kFilterBytes{&Usage::filter_bytes, "filter_bytes",
                                       "bytes of filters, as they are compiled and stored"};
inline constexpr Resource kPublishers{&Usage::publishers, "publishers", "publishers' names"};
inline constexpr Resource kFilterWork{&Usage::filter_work, "filter_work",
                                      "nanoseconds of estimated work for each event, in all its filters"};
inline constexpr Resource kResources[] = {kConnections, kSessions,   kSubscriptions,
                                          kFilterBytes, kPublishers, kFilterWork};

inline Usage& Usage::operator+=(const Usage& other) {
  for (const Resource& resource : kResources) this->*resource.amount += other.*resource.amount;
  return *this;
}

inline Usage& Usage::operator-=(const Usage& other) {
  for (const Resource& resource : kResources) this->*resource.amount -= other.*resource.amount;
  return *this;
}

}  // namespace weir
