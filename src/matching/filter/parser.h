#pragma once

#include "base/buffer.h"
#include "weir/error.h"

namespace weir {

/// Appends the selector's program (program.h), which is usable only if the code returned is Code::ok.
Error parse_selector(Bytes selector, Buffer& program);

}  // namespace weir
