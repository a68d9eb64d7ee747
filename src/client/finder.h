#pragma once

#include <map>

#include "base/split_mix.h"
#include "client/channel.h"
#include "client/links.h"

namespace weir::client {

/// Finds each channel's broker, and finds it again when it is lost.
///
/// Any broker can be asked with an Open, and any may be dead, silent, cut off or out of date. So the finder never
/// stakes everything on one: while an Open is unanswered it goes on asking others, leaving the first in place, and the
/// first Opened wins. It does the same for an open channel whose requests stop being answered.
class Finder {
 public:
  Finder(Links& links, AddressBook& book, SplitMix& random, const Instant& now)
      : links_(links), book_(book), random_(random), now_(now) {}

  void start(Channel& channel);
  /// Leaves every broker, abruptly, and stops searching.
  void stop(Channel& channel);
  /// To be called when an open channel has sent requests.
  void expect_answers(Channel& channel);

  void on_welcome(Link& link);
  void on_overdue(Link& link);
  void on_opened(Channel& channel, Link& link, const wire::Opened& opened);
  void on_redirect(Channel& channel, Link& link, const wire::Redirect& redirect);
  /// The channel's number on this link is no more: the link is gone, or the broker has ended the channel.
  void forget(Channel& channel, Link& link);
  void on_link_lost(Channel& channel, Link& link, std::string_view reason);
  /// Another link to the same broker has taken the place of this one.
  void on_link_replaced(Channel& channel, Link& link);

  /// Acts on the searches that are due.
  void run();
  Instant due() const { return due_; }

 private:
  void ask_around(Channel& channel);
  void check_progress(Channel& channel);
  void attempt(Channel& channel, const std::string& address, bool directed);
  void retry_lost_broker(Channel& channel);
  Attempt send_open(Channel& channel, const std::string& address, bool directed);
  void abandon(const Attempt& attempt);
  void abandon_pending(Search& search);
  void report_loss(Channel& channel, const Link& link, std::string_view reason);

  AddressBook::Choice whom_to_ask(const Search& search) const;
  Duration pause(const Search& search);
  Duration patience(const Search& search) const;
  void schedule(Channel& channel, Instant due);

  Links& links_;
  AddressBook& book_;
  SplitMix& random_;
  const Instant& now_;
  Instant due_ = kNever;  ///< The first of the timers, which every turn asks for.
  Instant round_;         ///< When the latest pause ends.
  std::map<std::pair<Instant, std::uint64_t>, Channel*> timers_;
  /// By a searching channel's serial: the broker to which it lost its connection, until that has been tried again.
  std::map<std::uint64_t, std::string> lost_addresses_;
};

}  // namespace weir::client
