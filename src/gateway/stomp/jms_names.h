#pragma once

#include <string>

#include "base/buffer.h"
#include "weir/error.h"

namespace weir::stomp {

/// Rewrites the tests on JMS header fields, such as JMSPriority, as tests on the STOMP headers that carry them
/// (docs/stomp.md). It refuses a field that no header carries, since a test on that would silently never match. A name
/// in double quotes is left alone. The selector must be well formed.
Result<std::string> translate_jms_names(Bytes selector);

}  // namespace weir::stomp
