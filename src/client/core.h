#pragma once

#include <memory>

#include "base/time.h"
#include "client/publisher_channel.h"
#include "client/session_channel.h"
#include "ports/network.h"

namespace weir::client {

/// The client's side of the protocol. Like Broker it has no sockets, clock or threads, and is driven in turns:
///
///     begin_turn(now);  any number of on_...() calls;  end_turn();  send all output
///
/// The application may call it and its channels inside a turn, from a callback, or between turns. Such calls only
/// queue work: they make no callbacks and leave the network alone, so a turn must follow. Given the same seed and
/// input it does the same things.
class Core {
 public:
  Core(ClientOptions options, Network& network);
  ~Core();

  /// Prefetches the memory that a turn will use. Steps 0 to 2 each follow pointers that the step before fetched, so
  /// leave some time between them.
  void prefetch_for_turn(int step) const;

  void begin_turn(Instant now);
  /// Returns when the next turn is due even if nothing happens.
  Instant end_turn();
  /// May be called during a callback that is slow to return, and then the output may be sent. It sends requests,
  /// confirmations and signs of life. It makes no callback, and opens and closes no connection.
  void work_during_callback(Instant now);
  /// Has `between` called now and then among the deliveries of a turn. It may call work_during_callback().
  void call_between_deliveries(std::function<void()> between);
  /// No turn before this gives up waiting for anything.
  Instant next_timeout() const;

  /// One frame without its length (protocol/frame.h). The bytes need only last for the call.
  void on_frame(ConnectionId connection, Bytes frame);
  void on_closed(ConnectionId connection);
  /// Call in place of on_closed() if the reason is known. Any code but `unavailable` ends the connection's channels.
  void on_failed(ConnectionId connection, const Error& error);

  /// A channel lasts, also after it has ended, until release() or the end of the core.
  PublisherChannel& open_publisher(PublisherOptions options);
  SessionChannel& open_session(SessionOptions options);
  /// Gives this rank (see wire::Open) to the channels that are opened from now on.
  void set_rank(wire::Rank rank);
  /// Drops the channel abruptly. It makes no more callbacks, and must not be used again.
  void release(Channel& channel);

  /// Sends an admin request to the first of the given servers that can be reached.
  void ask(std::string json, Duration timeout, std::function<void(Result<std::string>)> on_reply);
  /// Begins a RoundTripCheck, which goes on until awaited_broker() returns nothing.
  void begin_round_trip_check();
  /// The address of a broker with which some channel has yet to prove a round trip.
  std::string awaited_broker();
  /// See Client::checkpoint(). It needs no turn.
  Checkpoint checkpoint();
  /// See ClientOptions::on_checkpoint. It needs no turn if it returns false.
  bool confirm(Checkpoint checkpoint);
  /// See Session::stop().
  void stop(SessionChannel& session);
  void pause_reading(bool paused);
  /// Call it from a callback. No delivery follows until that has expired. See DeliveryHold.
  void hold_deliveries_during(std::weak_ptr<void> overflow);
  /// Calls Channel::note_dropped() for the channel whose `on_answer` is running, or else for every session.
  void note_dropped_by_callback(const Error& why);
  bool has_links() const;
  /// The memory that is used to drop duplicates, which grows with the number of publishers whose events have arrived.
  std::size_t dedup_table_bytes() const;
  /// How much has arrived of frames that come in parts.
  std::size_t split_frame_bytes() const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace weir::client
