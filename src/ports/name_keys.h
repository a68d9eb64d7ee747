#pragma once

#include <string_view>

namespace weir {

/// How the directory's keys for clients' names begin. They are the only keys that clients can have written.
inline constexpr std::string_view kSessionKeys = "sessions/", kPublisherKeys = "publishers/";

}  // namespace weir
