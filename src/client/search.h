#pragma once

#include <string>
#include <vector>

#include "base/time.h"
#include "client/link_position.h"
#include "protocol/client/opening.h"

namespace weir::client {

struct Link;

/// One Open that has been sent: its link, and the channel's number on that link.
struct Attempt {
  Link* link = nullptr;
  wire::Channel number = 0;
  bool was_redirected = false;  ///< A Redirect named this broker.
  /// It has not been sent, since the application has given the channel up, or the broker may not understand it.
  bool is_held_back = false;
};

/// Where a channel is open, and the state of the search for its broker. Each Channel has one, which the BrokerFinder
/// maintains. It has at most one attempt for each address.
struct Search {
  Attempt current;               ///< Its link is null unless the channel is open.
  std::vector<Attempt> pending;  ///< Opens not yet answered, oldest first.
  LogId log = kNoLog;
  wire::Claim claim = wire::kUnclaimed;  ///< The name's claim as last heard, on which every Open is conditional.
  std::uint64_t log_start = 0;           ///< From the last Opened.
  std::string receipt;                   ///< From the last Opened, Receipt or StandingBy.
  bool is_lost = false;                  ///< A Redirect has said so.
  bool lacks_room = false;               ///< See wire::NoRoom.
  bool ever_opened = false;
  bool erasing = false;           ///< Every pending Open asks for the session to be deleted.
  bool found_no_session = false;  ///< There turned out to be nothing to delete.
  bool loss_reported = false;
  bool is_awaited = false;      ///< The stream has said that a higher rank is waiting for the name.
  bool is_standing_by = false;  ///< That has been reported, and nothing else since.
  bool has_stood_by = false;
  bool has_tried_likely_address = false;  ///< The last attempt was made there because of an outage.
  bool has_met_old_broker = false;        ///< One that would not understand the Open.
  int hops = 0;                           ///< Redirects followed since the last backoff.
  int host_answers_left = 0;  ///< Only the client's host broker is asked, until it has answered this many more times.
  Instant since;              ///< When the search began, or an open channel last made progress.
  Instant due = kNever;       ///< When to try another broker, or to check an open channel's progress.
  std::uint64_t answered_at_last_check = 0;  ///< How far an open channel had got when `due` was set.
  /// The broker that a Redirect last named, or that last sent an Opened. Failing those, the first that answered.
  std::string likely_address;
  KeptPosition kept;

  bool open() const { return current.link != nullptr; }
  bool idle() const { return !open() && pending.empty() && due == kNever; }
};

}  // namespace weir::client
