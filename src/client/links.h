#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "base/waits.h"
#include "client/address_book.h"
#include "client/dial_pacer.h"
#include "client/link_position.h"
#include "client/liveness_timer.h"
#include "client/parked_links.h"
#include "client/proxy_policy.h"
#include "client/routes.h"
#include "ports/network.h"
#include "protocol/client/connection.h"
#include "weir/client_options.h"

namespace weir::client {

class Channel;

/// The connection to one broker, and what the client keeps for it. Links owns it.
struct Link {
  struct Unconfirmed {
    Checkpoint checkpoint;  ///< What the application calls it.
    wire::Checkpoint sent;  ///< As the broker sent it.
  };

  struct SentRequest {
    wire::Channel channel = 0;  ///< Zero if there is none.
    std::uint64_t number = 0;
    Instant at;  ///< When it was added.
  };

  ConnectionId connection{};
  LivenessTimer liveness_timer;
  bool welcomed = false, knows_epochs = false;
  bool is_waiting_to_dial = false;  ///< See Network. Its timers do not run yet, since the broker is not to blame.
  /// Welcome has not come as soon as a nearby broker would have sent it. The broker may be dead, overloaded or far
  /// away, so the connection stays open while others are tried too.
  bool is_overdue = false;
  /// It tests another path to the broker, and carries nothing until it replaces the link that is in use.
  bool is_trial = false;
  Instant overdue_at = kNever;                                  ///< kNever once it is welcomed or overdue.
  Routes sessions;                                              ///< Those of `channels` that get deliveries.
  boost::unordered_flat_map<wire::Channel, Channel*> channels;  ///< Open, or being opened.
  wire::Channel last_channel = 0;
  std::size_t admin_requests = 0;  ///< How many are using it.
  std::size_t partial_bytes = 0;   ///< How much of a frame had arrived at the liveness timer's last check.
  std::vector<Unconfirmed> unconfirmed;
  std::string parts;           ///< What has arrived of a frame that the broker has split.
  std::size_t held_bytes = 0;  ///< This and the next belong to the DeliveryHold.
  bool has_asked_to_stop = false;
  Instant next_stall_check;  ///< When to ask again whether TCP is getting our own bytes through.
  Instant unused_since = kNever;

  Buffer waiting;  ///< Lingering requests. They go with whatever is written next, or else at `waiting_until`.
  Instant waiting_until = kNever;
  Instant next_events;        ///< When the next packet of events may leave.
  SentRequest timed_event;    ///< One event at a time, until it is answered.
  Duration time_to_answer{};  ///< The recent mean of those.
  wire::Channel last_to_publish = 0;
  /// The last change that has been written, until it is answered, and the last that is in `waiting`.
  SentRequest unanswered_change, waiting_change;

  LinkPosition position;
  std::string address, broker;
  std::string via;                             ///< The address of the broker that proxies it. Empty if it is direct.
  Instant wanted_at, dialled_at, welcomed_at;  ///< It may wait between the first two for its turn to dial.
  std::uint64_t last_ping = 0, last_pong = 0;
  Instant next_direct_trial;  ///< Only for a proxied link.

  bool has_waited_to_dial() const { return dialled_at > wanted_at; }
};

/// A client's connections to brokers. The Core owns it. At most one is in use for each address. It is dialled on
/// demand, and closed when it has been unused for a while.
///
/// There may also be *trials*, which test another path. While a broker that is needed does not answer, trials go
/// through proxies, and the first to be welcomed comes into use. While a proxied link is in use, trials are direct, and
/// one comes into use when it has lasted a few seconds.
///
/// A path may lose only large packets, and so carry a Welcome and heartbeats but no work. After a failure, the Hello
/// and the Welcome are therefore padded, on both legs if the link is proxied. Such a path then looks as broken as it
/// is.
class Links {
 public:
  Links(Network& network, AddressBook& book, std::string credential, ProxyPolicy::OnUnreachable on_unreachable)
      : network_(network), book_(book), credential_(std::move(credential)), proxy_policy_(std::move(on_unreachable)) {}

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
  /// Null if there is none.
  Link* in_use(std::string_view address) const;
  /// When a broker may next be dialled on the chance that it can do better than one that is being waited for.
  Instant next_spare_dial() const;
  const DialPacer& pacer() const { return pacer_; }
  /// Notes that no other broker will do. If that goes on while this one does not answer, proxies are tried.
  void note_needed(std::string_view address, Instant now);
  Buffer& output(Link& link);
  template <class Message>
  void send(Link& link, const Message& message) {
    wire::write(output(link), message);
  }
  /// These return the buffer for requests that linger if the link is busy, so that several share a packet.
  Buffer& output_for_events(Link& link, Instant now);
  Buffer& output_for_changes(Link& link, wire::Channel channel, Instant now);
  /// Call it after adding changes to their buffer, with the last of them.
  void on_changes_added(Link& link, Link::SentRequest last);
  void on_events_added(Link& link, Link::SentRequest last);
  void on_answered(Link& link, wire::Channel channel, std::uint64_t through, Instant now);

  void on_welcome(Link& link, const wire::Welcome& welcome, Instant now);
  /// Call when a link has failed. `was_refused` means that the broker ended it with an Ended.
  void note_failure(const Link& link, std::string_view reason, bool was_refused, Instant now);
  /// Starts the direct trials that are due, and puts into use those trials that have succeeded. Returns the links
  /// that they have replaced, which are closed.
  List review_trials(Instant now);
  /// Closes the link, and hands it over so that whatever used it can be told.
  std::unique_ptr<Link> remove(Link& link);
  /// The same for a link that may still work. If it has publishers open, its connection joins the ParkedLinks.
  std::unique_ptr<Link> give_up(Link& link, Instant now);
  ParkedLinks& parked() { return parked_; }

  Duration round_trip(const Link& link) const { return network_.round_trip(link.connection); }
  /// A link that was waiting to dial and has now begun, if there is one.
  Link* find_dialled(Instant now);
  /// A link that has just become overdue, if there is one.
  Link* find_overdue(Instant now);
  /// A link whose broker has been quiet for too long, if there is one.
  Link* find_silent(Instant now);
  /// A link on which TCP has been resending in vain, though the broker may still be heard, if there is one.
  Link* find_stalled(Instant now);
  /// Writes requests that have lingered long enough, closes links that have long been unused, and returns the time of
  /// the next timeout.
  Instant end_turn(Instant now);
  /// When a turn is next needed to write lingering requests.
  Instant lingers_until() const;

  bool paused() const { return paused_; }
  void pause(bool paused, Instant now);

 private:
  Buffer& output_by(Link& link, Instant deadline, Instant now);
  std::unique_ptr<Link> take_out(Link& link);
  Link& dial(std::string_view address, std::string_view via, bool is_trial, Instant now);
  static void start_timers(Link& link, Instant now);
  void greet(Link& link, const wire::Hello& hello);
  void send_padded(Link& link, wire::Hello hello);
  std::size_t count_trials(std::string_view address) const;
  void end_trials(std::string_view address);
  Link* find_successful_trial(Instant now) const;

  Network& network_;
  AddressBook& book_;
  List links_;
  ParkedLinks parked_{network_};
  Instant keeps_no_idle_links_until_;
  bool paused_ = false;
  bool may_have_trials_ = false;  ///< False if every link is direct and in use, which lets a turn skip review_trials().
  std::string credential_;
  std::set<std::string> ever_stalled_;        ///< The addresses of the links that find_stalled() has returned.
  std::map<std::string, Patience> patience_;  ///< By address.
  Instant last_silence_ = Instant::min();     ///< When a broker that had answered was last given up.
  ProxyPolicy proxy_policy_;
  DialPacer pacer_;
};

}  // namespace weir::client
