#pragma once

#include <vector>

#include "base/time.h"
#include "protocol/client_messages.h"

namespace weir::client {

struct Link;

/// One Open: a channel's number on one link.
struct Attempt {
  Link* link = nullptr;
  wire::Channel number = 0;
  bool directed = false;  ///< A Redirect named this broker.
};

/// Where a channel is open, and how the search for its broker is going. The Finder owns this.
struct Search {
  Attempt current;               ///< Without a link unless the channel is open.
  std::vector<Attempt> pending;  ///< Opens not yet answered, oldest first.
  LogId log = kNoLog;
  bool ever_opened = false;
  bool erasing = false;  ///< Every pending Open asks for the session to be deleted.
  bool loss_reported = false;
  int hops = 0;                     ///< Redirects followed since the last pause.
  int host_answers_left = 0;        ///< For so many more of its answers, only the client's host broker is asked.
  Instant since;                    ///< When the search began, or an open channel last made progress.
  Instant due = kNever;             ///< When to ask around next.
  std::uint64_t answered_then = 0;  ///< How far an open channel had got when `due` was set.

  bool open() const { return current.link != nullptr; }
  bool idle() const { return !open() && pending.empty() && due == kNever; }
};

}  // namespace weir::client
