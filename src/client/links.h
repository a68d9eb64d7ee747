#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <vector>

#include "client/address_book.h"
#include "client/detours.h"
#include "client/pace.h"
#include "client/routes.h"
#include "ports/network.h"
#include "protocol/client_messages.h"
#include "weir/client_options.h"

namespace weir::client {

class Channel;

/// Decides when a broker has been quiet for too long. It takes several looks, each timed from the one before, so
/// that however long this process is paused or stuck, the broker is charged for one look at most.
class LivenessTimer {
 public:
  void restart(Instant now, Duration limit) { limit_ = limit, heard(now); }
  void heard(Instant now) { looks_ = 0, due_ = now + limit_ / 2; }
  Instant due() const { return due_; }

  bool expired(Instant now) {
    if (now < due_) return false;
    due_ = now + limit_ / (2 * kLaterLooks);
    return ++looks_ > kLaterLooks;
  }

 private:
  static constexpr int kLaterLooks = 3;

  Duration limit_{};
  Instant due_;
  int looks_ = 0;
};

/// The connection to one broker.
struct Link {
  struct Unconfirmed {
    Checkpoint checkpoint;  ///< What the application calls it.
    std::uint64_t number;   ///< What the broker calls it.
  };

  ConnectionId connection{};
  LivenessTimer liveness_timer;
  bool welcomed = false;
  /// It has not been welcomed as soon as a near broker would have done it. The broker may be dead, swamped or far away,
  /// so the call stays open while others are tried too.
  bool is_overdue = false;
  /// It tries out another path to the broker, and carries nothing until it has taken the place of the link in use.
  bool is_trial = false;
  Instant overdue_at = kNever;                                  ///< kNever once it is welcomed or overdue.
  Routes sessions;                                              ///< Those of `channels` that get deliveries.
  boost::unordered_flat_map<wire::Channel, Channel*> channels;  ///< Open, or being opened.
  wire::Channel last_channel = 0;
  std::size_t questions = 0;
  std::size_t partial_bytes = 0;  ///< At the liveness timer's last look.
  std::vector<Unconfirmed> unconfirmed;
  Instant unused_since = kNever;

  Buffer waiting;  ///< Requests that go with whatever is next written, or else at `waiting_until`.
  Instant waiting_until = kNever;
  wire::Channel last_to_request = 0;
  /// A busy link's changes mostly leave with its next confirmation, which it has to send anyway.
  Pace events{200us, 200us}, changes{8ms, 6ms};

  std::string address, broker;
  std::string via;  ///< The address of the broker that forwards it. Empty if it is direct.
  Instant dialled_at, welcomed_at;
  Instant next_direct_trial;  ///< If it is forwarded.
};

/// A client's connections: at most one in use for each address, dialled on demand and closed when unused.
///
/// Beside those there may be trials. While a broker that is needed does not answer, they go through other brokers, and
/// the first to be welcomed comes into use. While such a detour is in use, the trials are direct, and one comes into
/// use when it has lasted a few seconds.
class Links {
 public:
  Links(Network& network, AddressBook& book, std::string credential, Detours::OnUnreachable on_unreachable)
      : network_(network), book_(book), credential_(std::move(credential)), detours_(std::move(on_unreachable)) {}

  using List = boost::container::small_vector<std::unique_ptr<Link>, 2>;

  const List& all() const { return links_; }
  Link* find(ConnectionId connection) const {
    for (const auto& link : links_) {
      if (link->connection == connection) return link.get();
    }
    return nullptr;
  }

  /// Dials if there is no link yet.
  Link& to(const std::string& address, Instant now);
  /// Says that no other broker will do. If this one does not answer, and that is said for long, detours are tried.
  void insist_on(std::string_view address, Instant now);
  Buffer& output(Link& link);
  template <class Message>
  void send(Link& link, const Message& message) {
    wire::write(output(link), message);
  }
  /// Where to write requests that can wait a moment, if `pace` says that the link is busy.
  Buffer& paced_output(Link& link, Pace& pace, Instant now);

  void on_welcome(Link& link, const wire::Welcome& welcome, Instant now);
  /// To be called when a link has failed. `was_refused`: a broker said so, with an Ended.
  void note_failure(const Link& link, std::string_view reason, bool was_refused, Instant now);
  /// Starts the direct trials that are due, and puts into use those trials that have succeeded. Returns the links
  /// that they have replaced, which are closed.
  List review_trials(Instant now);
  /// Closes the link, and hands it over so that whatever used it can be told.
  std::unique_ptr<Link> remove(Link& link);

  Duration round_trip(const Link& link) const { return network_.round_trip(link.connection); }
  /// A link that has just become overdue, if there is one.
  Link* find_overdue(Instant now);
  /// A link whose broker has been quiet for too long, if there is one.
  Link* find_silent(Instant now);
  /// Writes requests that have waited enough, closes links that have long been unused, and returns when the links next
  /// need a turn.
  Instant tidy(Instant now);

  bool paused() const { return paused_; }
  void pause(bool paused, Instant now);

 private:
  Link* in_use(std::string_view address) const;
  Link& dial(std::string_view address, std::string_view via, Instant now);
  std::size_t count_trials(std::string_view address) const;
  void end_trials(std::string_view address);
  Link* find_successful_trial(Instant now) const;

  Network& network_;
  AddressBook& book_;
  List links_;
  bool paused_ = false;
  bool may_have_trials_ = false;  ///< If not, every link is direct and in use, and a turn need not look.
  std::string credential_;
  Detours detours_;
};

}  // namespace weir::client
