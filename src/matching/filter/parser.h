#pragma once

#include <vector>

#include "base/buffer.h"
#include "matching/filter/misleading.h"
#include "weir/error.h"

namespace weir {

/// Appends the selector's program (program.h), which is usable only if the code returned is Code::ok.
Error parse_selector(Bytes selector, Buffer& program, SelectorOrigin origin = SelectorOrigin::offered);

/// The parts of a well-formed selector that NOT, AND and OR join, in order.
std::vector<Bytes> tests_in(Bytes selector);

}  // namespace weir
