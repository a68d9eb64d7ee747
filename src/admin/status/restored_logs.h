#pragma once

#include "admin/status/observer.h"

namespace weir::admin {

/// Each log that starts from a backup begins a timeline of its own, which undoes what an operator has confirmed or
/// cleared since the last. This waits until every log has started, and all brokers that answer know what was lost.
/// Returns false if that has not happened in 20 s, or if the caller may not see it.
bool await_restored_logs(const ClientOptions& cluster);

}  // namespace weir::admin
