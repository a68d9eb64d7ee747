#pragma once

#include "admin/status/health.h"

namespace weir::admin {

/// Compares all the copies of a log that are in reach, before `weir recover` restarts it on `broker`, from that
/// broker's copy or from nothing. Returns an error that says what to do instead, if that would give up more than it has
/// to.
Error check_recovery(const Health& health, std::string_view log, std::string_view broker, bool empty);

}  // namespace weir::admin
