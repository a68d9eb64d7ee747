#pragma once

#include <boost/json/fwd.hpp>

#include "core/broker/roles.h"

namespace weir {

using AddToReport = std::function<void(boost::json::object& report)>;

/// Answers an operator's question or command (docs/internals/wire.md). `roles` is null until the broker has enrolled.
void answer_operator(const Caller& caller, std::string_view json, directory::Guard& directory,
                     MembershipWatcher& membership_watcher, Roles* roles, const AddToReport& add_to_report,
                     std::function<void(std::string)> reply);

}  // namespace weir
