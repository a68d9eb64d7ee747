#pragma once

#include <map>

#include "base/split_mix.h"
#include "client/channel.h"
#include "client/links.h"

namespace weir::client {

/// Finds each channel's broker, and finds it again after a failure. The Core owns it.
///
/// Any broker can be sent an Open, and answers with Opened or a Redirect. But any broker may also be dead, silent,
/// partitioned or out of date, so requests are hedged: while one Open is unanswered the finder sends others, and the
/// first Opened wins. It does the same for an open channel whose requests are no longer answered.
class BrokerFinder {
 public:
  BrokerFinder(Links& links, AddressBook& book, SplitMix& random, const Instant& now)
      : links_(links), book_(book), random_(random), now_(now) {}

  void start(Channel& channel);
  /// Closes the channel abruptly at every broker, and stops searching.
  void stop(Channel& channel);
  /// Call when an open channel has sent requests, to start the timer for their answers.
  void expect_answers(Channel& channel);
  /// The broker at which the channel is open has said why it does not answer. See wire::Heartbeat.
  void on_wait_explained(Channel& channel, bool is_in_touch);

  void on_dialled(Link& link);
  void on_welcome(Link& link);
  void on_overdue(Link& link);
  void on_opened(Channel& channel, Link& link, const wire::Opened& opened);
  /// The broker keeps the Open waiting on purpose, so no other need be asked for as long as it says so.
  void on_standing_by(Channel& channel, Link& link);
  void on_redirect(Channel& channel, Link& link, const wire::Redirect& redirect);
  /// Forgets the channel's number on this link, because the link is gone or the broker has ended the channel.
  void forget(Channel& channel, Link& link);
  void on_link_lost(Channel& channel, Link& link, std::string_view reason);
  /// Another link to the same broker has taken the place of this one.
  void on_link_replaced(Channel& channel, Link& link);

  /// Acts on the searches that are due.
  void run();
  Instant due() const { return due_; }

 private:
  void try_next_broker(Channel& channel);
  void check_progress(Channel& channel);
  void attempt(Channel& channel, const std::string& address, bool was_redirected);
  void on_claim(Channel& channel, const Link& link, wire::Claim claim);
  void retry_lost_broker(Channel& channel);
  Attempt send_open(Channel& channel, const std::string& address, bool was_redirected);
  void abandon(const Attempt& attempt);
  void await_answer(Channel& channel, const Link& link);
  void abandon_pending(Search& search);
  void report_loss(Channel& channel, const Link& link, std::string_view reason);

  AddressBook::Choice choose_broker(const Search& search) const;
  /// One that can be asked without a handshake. It is empty if there is none.
  std::string choose_connected_broker(const Search& search) const;
  /// How long to wait before retrying after a failure.
  Duration backoff(const Search& search);
  /// How long to wait for a broker's answer before asking another as well.
  Duration hedge_delay(const Search& search) const;
  void schedule(Channel& channel, Instant due);

  Links& links_;
  AddressBook& book_;
  SplitMix& random_;
  const Instant& now_;
  Instant due_ = kNever;       ///< The earliest of the timers. It is cached because every turn asks for it.
  Instant backoff_ends_at_;    ///< When the latest backoff ends.
  Instant progress_check_at_;  ///< The latest that has been scheduled.
  std::map<std::pair<Instant, std::uint64_t>, Channel*> timers_;
  /// By a searching channel's serial: the broker to which it lost its connection, until that has been tried again.
  std::map<std::uint64_t, std::string> lost_addresses_;
};

}  // namespace weir::client
