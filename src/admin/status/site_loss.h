#pragma once

#include "admin/status/health.h"

namespace weir::admin {

/// Says where copies are kept, and what losing one of so many sites would cost.
std::string describe_copies(bool are_in_two_sites, std::size_t sites);
/// The same for a running cluster.
std::string describe_copies(const Health& health);

/// Names each site of which no broker answers, and says what to do about it.
void judge_sites(Health& health);
/// The brokers that must be retired to give up the site of that name or number. It is an error if one of them answers,
/// or if one of another site does not, since what that one holds would be given up too.
Result<std::vector<std::string>> brokers_to_give_up(const Health& health, std::string_view site);

/// Warns if brokers disagree about `copies`, or if it cannot be as they ask.
void judge_copies(Health& health);
/// With copies in two sites, reports each site whose sessions would not fit in the others.
void judge_room_for_a_lost_site(Health& health);

/// Whether giving up the site, which must exist, is a reason to recover a log that waits. `placement` is the reply to
/// the request of that name. It is an error if the site had a copy, but an absent broker of another site may have one
/// too.
Result<bool> is_lost_with_site(const Health& health, std::string_view site, const boost::json::value& placement);

}  // namespace weir::admin
