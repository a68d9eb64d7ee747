#pragma once

#include "base/metric.h"

namespace weir::metric {

inline const Counter bytes_rewritten({"bytes_rewritten", "Entries copied so that segments could be freed.",
                                      "journal_rewritten_bytes_total"});

inline const Timing flush({"flush", "One flush of the journal to disk."});

}  // namespace weir::metric
