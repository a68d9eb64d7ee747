#include "weir/error.h"

#include <array>

namespace weir {

std::string_view name_of(Code code) {
  static constexpr std::array kNames{"ok",
                                     "invalid_filter",
                                     "filter_too_large",
                                     "invalid_event",
                                     "event_too_large",
                                     "outside_advertisement",
                                     "unknown_subscription",
                                     "duplicate_subscription",
                                     "invalid_name",
                                     "invalid_request",
                                     "protocol_error",
                                     "fenced",
                                     "session_expired",
                                     "session_deleted",
                                     "data_lost",
                                     "disk_full",
                                     "closed",
                                     "unavailable",
                                     "invalid_config",
                                     "address_in_use",
                                     "io_error",
                                     "unauthenticated",
                                     "forbidden",
                                     "quota_exceeded",
                                     "entitlement_changed",
                                     "conflict",
                                     "no_such_session",
                                     "session_exists",
                                     "duplicate"};
  const auto number = static_cast<std::size_t>(code);
  return number < kNames.size() ? kNames[number] : "unknown";
}

}  // namespace weir
