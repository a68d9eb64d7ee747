#pragma once

#include "admin/status/observer.h"

namespace weir::admin {

struct ExplainRequest {
  std::string session;
  std::string event;  ///< The event, in its wire encoding.
  /// The publisher decides the stream, and so the path. If it is empty, the first stream that could carry the event is
  /// used.
  std::string publisher;
  std::string own_prefix;  ///< "TENANT/", if the caller gives its own sessions with that in front.
  /// The event has been delivered already, so its publisher only chooses the path, and is not asked to take it again.
  bool is_published = false;
};

/// Follows the flows up from the session's edge to a stream's primary, and asks each broker what it would do with the
/// event now. Nothing is published. The answer's `hops` are in the order in which the event would pass them, each with
/// a `verdict` and `reasons` for people (docs/monitoring.md).
Reply explain(Observer& cluster, const ExplainRequest& request);

}  // namespace weir::admin
