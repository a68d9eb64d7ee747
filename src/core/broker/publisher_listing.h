#pragma once

// One broker's part in `weir publisher` (admin/status/sessions.h puts the parts together), and its figures of
// feeds.

#include <boost/json/object.hpp>

#include "core/broker/caller.h"
#include "core/broker/logs.h"

namespace weir {

/// A page of the names in the streams that are led here, in order, from the first after `after`. If `tenant` is given,
/// it has only those that this tenant opened last.
boost::json::object list_publishers(const Context& context, Logs& logs, std::string_view tenant,
                                    std::string_view after);

/// An operator may give a publisher as TENANT/NAME, or as it appears in event IDs.
std::string known_name(Accounts& accounts, std::string_view publisher);

/// A name that some caller has asked for, in a stream that is led here.
struct FoundPublisher {
  std::string name;
  LogId stream;
  StreamWriter& writer;

  const PublisherTable::Publisher& record() const { return *writer.publisher_table().find(name); }
};
/// It may be a deleted one. A tenant gives its own name for it or the pseudonym, and finds only what it opened last.
std::optional<FoundPublisher> find_publisher(Context& context, Logs& logs, const Caller& caller,
                                             std::string_view given);
/// Says which streams are led here, and has the "publisher" if there is one.
boost::json::object show_publisher(const Context& context, Logs& logs, const std::optional<FoundPublisher>& found);

/// A *feed* is a name that has sequence numbers, and that has not been closed.
struct FeedFigures {
  Duration longest_silence{};       ///< Of those that have published within a day.
  std::size_t without_standby = 0;  ///< Their process would itself have stood by, but no other is doing so.
};
FeedFigures figures_of_feeds(const Context& context, Logs& logs);

}  // namespace weir
