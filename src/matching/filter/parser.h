#pragma once

#include "base/buffer.h"
#include "matching/filter/misleading.h"
#include "weir/error.h"

namespace weir {

/// Appends the selector's program (program.h), which is usable only if the code returned is Code::ok.
Error parse_selector(Bytes selector, Buffer& program, SelectorOrigin origin = SelectorOrigin::offered);

}  // namespace weir
