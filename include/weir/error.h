#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <utility>
#include <variant>

namespace weir {

/// Every reason Weir gives for a refusal. Numbers and names are stable: add to the end, never reuse.
enum class Code : std::uint8_t {
  ok = 0,
  invalid_filter = 1,
  filter_too_large = 2,
  invalid_event = 3,
  event_too_large = 4,
  outside_advertisement = 5,
  unknown_subscription = 6,
  duplicate_subscription = 7,
  invalid_name = 8,
  invalid_request = 9,
  protocol_error = 10,
  fenced = 11,           ///< Another process took over this session or publisher name.
  session_expired = 12,  ///< The session was disconnected or behind for longer than its time limit.
  session_deleted = 13,
  data_lost = 14,  ///< Both copies of something that the session needs are gone.
  disk_full = 15,
  closed = 16,  ///< The client itself asked to stop.
  unavailable = 17,
  invalid_config = 18,
  address_in_use = 19,
  io_error = 20,
  unauthenticated = 21,
  forbidden = 22,
  quota_exceeded = 23,
  entitlement_changed = 24,  ///< The session was made under an entitlement that its tenant no longer has.
  conflict = 25,  ///< What an operator's order was to change has changed since its sender read it. Nothing was done.
  no_such_session = 26,
  session_exists = 27,
  /// The publisher's name has got beyond this sequence number. Applications see PublishAnswer::is_duplicate instead.
  duplicate = 28,
};

/// The name by which scripts know a code, such as "invalid_filter".
std::string_view name_of(Code code);

struct Error {
  Code code = Code::ok;
  std::string message;
};

/// A value, or the reason why there is none.
template <class T>
class [[nodiscard]] Result {
 public:
  Result(T value) : outcome_(std::move(value)) {}
  Result(Error error) : outcome_(std::move(error)) {}

  explicit operator bool() const { return outcome_.index() == 0; }
  T& operator*() { return std::get<0>(outcome_); }
  const T& operator*() const { return std::get<0>(outcome_); }
  T* operator->() { return &**this; }
  const T* operator->() const { return &**this; }
  const Error& error() const { return std::get<1>(outcome_); }

 private:
  std::variant<T, Error> outcome_;
};

}  // namespace weir
