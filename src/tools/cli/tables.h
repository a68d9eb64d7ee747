#pragma once

// The tables of `weir top` and `weir status`.

#include "admin/status/pulse.h"

namespace weir::cli {

std::string totals_of(const admin::Pulse& pulse);
/// If there are more than `most`, those in trouble and then the busiest.
std::string broker_table(const admin::Pulse& pulse, std::size_t most);
std::string stream_table(const admin::Pulse& pulse, std::size_t most);
/// Empty if no session is behind.
std::string slow_session_table(const admin::Pulse& pulse, std::size_t most);
std::string news_lines(const admin::Pulse& pulse, std::size_t most);

}  // namespace weir::cli
