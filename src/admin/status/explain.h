#pragma once

#include "admin/status/survey.h"

namespace weir::admin {

struct Inquiry {
  std::string session;
  std::string event;  ///< Encoded.
  /// Decides the stream, and so the path. Empty: the first stream that the event could be published on.
  std::string publisher;
};

/// Follows the flows up from the session's edge to a stream's primary, and asks each broker what it would do with the
/// event now. Nothing is published. The answer's `hops` are in the order in which the event would pass them, each with
/// a `verdict` and `reasons` for people (docs/monitoring.md).
Reply explain(Observer& cluster, const Inquiry& inquiry);

}  // namespace weir::admin
