#pragma once

// One broker's part in `weir session list` and `show` (admin/status/sessions.h puts the parts together). Events wait
// while a broker answers, so each answer is one short page.

#include <boost/json/object.hpp>

#include "core/edge/edge.h"

namespace weir {

/// The sessions of the groups that are led here whose names begin with `prefix`, in order, from the first after
/// `after`. The names are given without that prefix.
boost::json::object list_sessions(const Edge& edge, const std::string& prefix, std::string_view after,
                                  const SessionScope& scope);

/// A session's subscriptions by ascending id, from `first` on. It has no "subscriptions" if the session is not here.
boost::json::object list_subscriptions(const Edge& edge, std::string_view session, wire::SubscriptionId first);

/// The figures of each tenant that has something here, or has been sent something from here.
boost::json::array tenant_figures(const Edge& edge, const Accounts& accounts);

struct SessionLookup {
  const SessionTable::Session* record = nullptr;
  const Session* attached = nullptr;
  bool is_in_doubt = false;  ///< See SessionTable::is_in_doubt().

  static SessionLookup of(const SessionGroup& group, const SessionTable::Session& record) {
    return {&record, group.attached(record.number), group.session_table().is_in_doubt(record)};
  }
  std::string_view state() const;
};

SessionLookup find_session(const Edge& edge, std::string_view name);

}  // namespace weir
