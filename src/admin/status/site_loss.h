#pragma once

#include "admin/status/health.h"

namespace weir::admin {

/// Says where copies are kept, and what losing one of so many sites would cost.
std::string describe_copies(bool are_in_two_sites, std::size_t sites);
/// The same for a running cluster.
std::string describe_copies(const Health& health);

/// Warns if brokers disagree about `copies`, or if it cannot be as they ask.
void judge_copies(Health& health);

}  // namespace weir::admin
