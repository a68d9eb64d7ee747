#pragma once

// The tables of `weir top` and `weir status`.

#include "admin/status/overview.h"

namespace weir::cli {

std::string totals_of(const admin::Overview& overview);
/// If there are more than `most` brokers, it shows those in trouble and then the busiest. Columns that do not fit in
/// `width` are left out, starting with those that say least about trouble.
std::string broker_table(const admin::Overview& overview, std::size_t most, std::size_t width);
std::string stream_table(const admin::Overview& overview, std::size_t most);
/// Empty if no session is behind.
std::string slow_session_table(const admin::Overview& overview, std::size_t most);
std::string notice_lines(const admin::Overview& overview, std::size_t most);

}  // namespace weir::cli
