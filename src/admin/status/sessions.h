#pragma once

// Sessions and publishers as the brokers have stored them. A tenant sees only its own, under its own names for them.
// The brokers are read a page at a time, so what changes meanwhile may be shown as it was before or after.

#include "admin/status/observer.h"
#include "base/time.h"

namespace weir::admin {

struct Listing {
  std::map<std::string, boost::json::object> rows;  ///< By name.
  Error shortfall;                                  ///< Why some may be missing.
};

/// Whoever may monitor sees all sessions as TENANT/NAME, or if `tenant` is given, that one's.
Result<Listing> list_sessions(Observer& cluster, std::string_view tenant = {});
/// The same for publishers, under the names that their events' IDs have.
Result<Listing> list_publishers(Observer& cluster, std::string_view tenant = {});

struct PublisherAt {
  const BrokerHealth* broker = nullptr;  ///< Its stream's primary. It is null if there is no such name.
  boost::json::value state;              ///< Its row as the "publisher", and what an order to delete it must quote.
};
/// The brokers must have been read.
Result<PublisherAt> find_publisher(Observer& cluster, std::string_view name);

/// The broker that leads the session's group.
Result<const BrokerHealth*> edge_of(Observer& cluster, std::string_view session);

/// The session's "broker", "state" and "subscriptions".
Reply show_session(Observer& cluster, std::string_view session);

/// Waits until every session group has saved where the tenant's wider entitlement takes effect. Every broker must have
/// heard of it already.
Error await_widening(Observer& cluster, std::string_view tenant, Duration patience);

}  // namespace weir::admin
