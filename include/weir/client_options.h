#pragma once

// What an application tells the client library, and what it hears back. Views in a callback's argument last only for
// the call. Callbacks may call the library, but must not throw.

#include <chrono>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "weir/error.h"
#include "weir/event.h"

namespace weir {

/// Chosen by the application, and unique among one session's live subscriptions.
using SubscriptionId = std::int64_t;

/// Any number that the application attaches to a request, and gets back with the answer.
using Tag = std::uint64_t;

/// What became of a request when it was made.
enum class Queued : std::uint8_t {
  yes,    ///< Queued. It will be answered after the requests before it.
  full,   ///< Not queued, because the window is full. Try again after some answers.
  ended,  ///< Not queued, because the publisher or session is closing or has ended.
};

using Time = std::chrono::sys_time<std::chrono::nanoseconds>;

/// One event, handed to a session once however many of its filters accept it. Its ID is `publisher:number`.
struct Delivery {
  std::string_view publisher;
  std::uint64_t number = 0;
  EventView event;
  std::span<const SubscriptionId> subscriptions;  ///< The session's subscriptions whose filters accept the event.
  /// When its stream saved it, if SessionOptions::wants_times is set. It is zero if version 0.1.0 did.
  Time time{};
  bool has_key = false;  ///< This is known when the time is.
};

/// `Code::ok` means that the event is saved. Anything else means that it will never be delivered.
struct PublishAnswer {
  Tag tag = 0;
  Code code = Code::ok;
  std::string_view message;
  std::uint64_t number = 0;    ///< A saved event's ID is `publisher:number`.
  std::string_view publisher;  ///< The publisher's name, or in a secure cluster the pseudonym that others see.
  /// With `Code::ok`: the publisher's name had got beyond the event's sequence number, so the event was not published
  /// again, and has no ID.
  bool is_duplicate = false;
};

/// `ensure` modifies the subscription if the session has it, and otherwise subscribes, as one request.
enum class ChangeOp : std::uint8_t { subscribe, modify, unsubscribe, ensure };

/// What a subscribe or a modify may ask for, of publishers that have a PublisherOptions::key.
struct ChangeOptions {
  /// The answer is followed by the last values that the filter accepts, and then by exactly the later events.
  bool snapshot = false;
  /// Until its next change, the subscription is told of each key that leaves it.
  bool leaves = false;
};

/// With `Code::ok`, this is the exact point among the session's deliveries at which the change takes effect.
/// Anything else means that the subscription is as it was.
struct ChangeAnswer {
  Tag tag = 0;
  Code code = Code::ok;
  std::string_view message;
  ChangeOp op = ChangeOp::subscribe;  ///< An `ensure` is answered as the `subscribe` or `modify` that it became.
  SubscriptionId id = 0;
};

/// The filters that a session holds, by the ids of their subscriptions.
using HeldFilters = std::map<SubscriptionId, std::string>;

/// Reports that a publisher or session has connected to its broker, or lost it. The application need do nothing,
/// because the library reconnects by itself.
struct ConnectionStatus {
  bool connected = false;
  std::string_view broker;  ///< Empty if no broker was reached.
  std::string_view address;
  std::string_view reason;      ///< Why it is not connected.
  bool resumed = false;         ///< For a connected session: an earlier process made it, so it did not start afresh.
  bool is_standing_by = false;  ///< For a standby that is not connected: another process has the name.
  /// For a publisher that is connected or standing by, as Publisher::last_sequence().
  std::optional<std::int64_t> last_sequence;
};

/// The argument of a publisher's or session's last callback. The code is `Code::closed` if the application asked for
/// the end.
struct Ending {
  Error error;
  std::size_t unanswered = 0;  ///< Requests that get no answer. Each may or may not have taken effect.
};

struct PublisherOptions {
  std::string name;  ///< A later process with the same name fences this one out. If empty, a name is generated.
  /// A selector that all its events must satisfy, or they are refused. If empty, any event is allowed.
  std::string advertisement;
  std::size_t window_events = 256 << 10;  ///< The most events, and bytes of them, that may be unanswered.
  std::size_t window_bytes = 32 << 20;

  std::function<void(const PublishAnswer&)> on_answer;  ///< Once for each event, in the order published.
  std::function<void(const ConnectionStatus&)> on_status;
  std::function<void(const Ending&)> on_ended;

  /// Names an integer attribute that rises with each event. The brokers remember the highest for the publisher's name,
  /// and do not publish an event at or below it again. Events then wait for a full disk, and are not refused.
  std::string sequence;
  /// Waits until no living process has the name, instead of fencing it out. With `sequence`, queued events are answered
  /// as duplicates meanwhile, as that process gets beyond them.
  bool is_standby = false;
  /// Raises the name's last sequence number to this. After an operator has recovered the stream that number may be
  /// lost, and a publisher with a `sequence` ends with `data_lost` until one process has given this.
  std::optional<std::int64_t> resume_after;
  /// Names up to seven attributes, with commas. The brokers keep the name's last event for each value of those. An
  /// event in which `$delete` is true deletes its key.
  std::string key;
  /// Sequence numbers are compared within an epoch, such as the day 20270108. A higher epoch begins them afresh, and
  /// every event of a lower one is then a duplicate.
  std::uint64_t sequence_epoch = 0;
  /// Unless it is zero, a key that has had no event for so long loses its value, and subscriptions that ask for leaves
  /// are told. That holds for all the name's values, until another process opens the name.
  std::chrono::milliseconds key_ttl{};
};

/// Whether a named session is expected to exist already.
enum class OpenMode : std::uint8_t {
  either,  ///< Resume it if it exists, and otherwise create it, unless the cluster may have lost it: that is
           ///< `data_lost`.
  create,  ///< End with `session_exists` if it exists.
  resume,  ///< End with `no_such_session` unless it exists.
};

/// Where in the past a new session begins.
struct ReplayStart {
  Time time{};
  /// If this is given, it begins with the event `publisher:number` instead, and at that one's time for other
  /// publishers.
  std::string publisher;
  std::uint64_t number = 0;
  /// So many of its first subscribes apply to the past, up to 256. None is answered until all have been made.
  std::uint32_t subscriptions = 1;
  /// With OpenMode::either, a session that has filters already is resumed where it stopped, instead of being refused.
  bool or_resume = false;
};

struct SessionOptions {
  /// A named session outlives the process, with its subscriptions and the events that it has yet to receive. If the
  /// name is empty, one is generated, and closing the session deletes it. Only those begin with `~`.
  std::string name;
  std::size_t window_changes = 64 << 10;  ///< The most changes, and bytes of them, that may be unanswered.
  std::size_t window_bytes = 32 << 20;

  /// An event counts as handled even if this is not set, so a named session's later processes do not get it.
  std::function<void(const Delivery&)> on_event;
  std::function<void(const ChangeAnswer&)> on_answer;  ///< Once for each change, in the order sent.
  std::function<void(const ConnectionStatus&)> on_status;
  std::function<void(const Ending&)> on_ended;

  OpenMode mode = OpenMode::either;
  /// Lets a session that was told `data_lost` go on beyond the lost events. Without `gap_filters` it keeps its stored
  /// filters, or is told `data_lost` again if those are known to be wrong.
  bool accept_gap = false;
  /// A change, or the replay of what the session has missed, has been held up for a second or two. The argument says
  /// for people what it is waiting for. Nothing need be done, and the change is answered in the end.
  std::function<void(std::string_view waiting_for)> on_waiting;

  /// ChangeOptions::snapshot needs the first of these. They are called directly after `on_answer`, for each row and
  /// then once. Unless the error is `ok`, it says why some rows may be missing or old. A subscription that has both a
  /// snapshot and leaves gets another snapshot, without an answer, when its tenant's entitlement is widened.
  std::function<void(const Delivery&)> on_snapshot;
  std::function<void(SubscriptionId, const Error&)> on_snapshot_end;
  /// ChangeOptions::leaves needs this. That event has deleted its key, or replaced a value which those subscriptions
  /// accepted with one that they reject. Only the key's attributes are given.
  std::function<void(const Delivery&)> on_left;
  bool wants_times = false;
  /// Unless it is zero, the session gets only the latest event for each publisher and key in so long a time.
  std::chrono::milliseconds conflate{};
  /// Replays what the streams have kept since then, and goes on with live events. The session must be new.
  std::optional<ReplayStart> from;
  /// The library holds snapshots until they are whole. Beyond so many bytes of one it drops rows, and reports
  /// `quota_exceeded`.
  std::size_t snapshot_bytes = SIZE_MAX;
  /// Called once, when the session has had the events that it missed or is replaying, and has reached the live ones.
  std::function<void()> on_caught_up;
  /// With `accept_gap`: so many of the first changes give all the session's filters, and a `subscribe` among them
  /// counts as an `ensure`. If the session is stopped at a gap, they replace the stored ones from there on, and no
  /// later event comes until all have been made. If one is then refused, the session ends with that code, and stays
  /// stopped.
  std::uint32_t gap_filters = 0;
};

/// Stands for every delivery that a client had made when it was issued. Later ones are greater.
enum class Checkpoint : std::uint64_t {};

struct ClientOptions {
  std::vector<std::string> servers;  ///< HOST:PORT of one or more brokers, best first. Others are learned from them.
  /// For a secure cluster: the tenant's credential, and the PEM file of the certificate authority that signed the
  /// brokers' certificates. If they are empty, they are taken from WEIR_CREDENTIAL (which may also be @FILE) and
  /// WEIR_CA.
  std::string credential, ca;
  std::uint64_t seed = 0;  ///< For simulations. It must differ between processes; 0 draws one at random.

  /// If this is not set, an event counts as handled when `on_event` returns, and is then confirmed so that no later
  /// process gets it again. An application that buffers events or hands them on sets this, and calls `confirm()` once
  /// it has finished with every event that came before the checkpoint. Confirm promptly, because changes wait for it.
  std::function<void(Checkpoint)> on_checkpoint;

  /// More brokers that may be asked to proxy a connection to one that cannot be reached. The `servers`, and the brokers
  /// that are learned from them, may be asked anyway.
  std::vector<std::string> forwarders;
  /// Called repeatedly once a broker that is needed has been unreachable for six seconds, both directly and through
  /// proxies. If no broker at all answers, it names the first server. The application need do nothing, because the
  /// library keeps trying.
  std::function<void(std::string_view address, std::string_view reason)> on_unreachable;
  /// Set this if the client runs inside the first of its servers, as a broker's gateway does. That broker is then asked
  /// first, and for longer, where a publisher or session belongs. It is not used as a proxy, since it can reach only
  /// what the client can.
  bool is_inside_first_server = false;
  std::string source_host;  ///< The numeric address that connections are made from. If empty, the system chooses.
  /// Added to the names that are generated for sessions. A client inside a broker names that broker's process here, so
  /// that its sessions are deleted once the process is gone. Applications leave it empty.
  std::string session_suffix;
};

}  // namespace weir
