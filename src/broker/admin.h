#pragma once

#include "broker/roles.h"

namespace weir {

/// Answers an operator's question or command (docs/operations.md). `roles` is null until the broker has enrolled.
void answer_operator(std::string_view json, Membership& membership, Roles* roles,
                     std::function<void(std::string)> reply);

}  // namespace weir
