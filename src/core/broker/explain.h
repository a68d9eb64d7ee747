#pragma once

// One broker's part in `weir explain` (admin/status/explain.h puts the parts together). All of it is read from the
// indexes and summaries that route real events, and nothing is recorded for it beforehand.

#include <boost/json/object.hpp>

#include "core/broker/roles.h"

namespace weir {

/// The event that an operator has asked about, and the stream that it would come from.
struct ExplainQuery {
  EventView event;
  flow::Stream stream = 0;
  Summary::EntryId first_entry = 0;  ///< A summary is read a slice at a time. Each answer says where the next begins.
  std::uint64_t first_selector = 0;  ///< So are a session's selectors. This counts those that have been read.
  bool is_by_tenant = false;  ///< Indexes and summaries hold other tenants' filters, so only the selectors are read.
};

/// Whether this broker is the session's edge, and for each stream that it leads, whether the event could come from it.
boost::json::object locate(Roles& roles, EventView event, std::string_view session, std::string_view publisher);

/// Whether the session's filters and this edge's summary accept the event, and where the stream comes from.
Result<boost::json::object> explain_at_edge(Roles& roles, const ExplainQuery& query, std::string_view session);

/// Whether the relay or stream that serves this flow would forward the event on it. A relay adds whether its own
/// summary accepts the event, and where the stream comes from.
Result<boost::json::object> explain_at_parent(Roles& roles, const ExplainQuery& query, std::string_view child,
                                              flow::Id flow);

}  // namespace weir
