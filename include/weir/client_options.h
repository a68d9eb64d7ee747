#pragma once

// What an application tells the client library, and what it hears back. Views in a callback's argument last only for
// the call. Callbacks may call the library, but must not throw.

#include <cstdint>
#include <functional>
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
  yes,    ///< Its answer will come in its turn.
  full,   ///< Not taken: the window is full. Try again after some answers.
  ended,  ///< Not taken: the publisher or session is closing or has ended.
};

/// One event, handed to a session once however many of its filters accept it. Its ID is `publisher:number`.
struct Delivery {
  std::string_view publisher;
  std::uint64_t number = 0;
  EventView event;
  std::span<const SubscriptionId> subscriptions;  ///< Exactly those whose filter accepts it.
};

/// `Code::ok` means that the event is saved. Anything else means that it will never be delivered.
struct PublishAnswer {
  Tag tag = 0;
  Code code = Code::ok;
  std::string_view message;
  std::uint64_t number = 0;    ///< A saved event's ID is `publisher:number`.
  std::string_view publisher;  ///< Its name, or the pseudonym by which a secure cluster hides that from others.
};

enum class ChangeOp : std::uint8_t { subscribe, modify, unsubscribe };

/// With `Code::ok`, this is the exact point among the session's deliveries at which the change takes effect.
/// Anything else means that the subscription is as it was.
struct ChangeAnswer {
  Tag tag = 0;
  Code code = Code::ok;
  std::string_view message;
  ChangeOp op = ChangeOp::subscribe;
  SubscriptionId id = 0;
};

/// A publisher or session found its broker, or lost it. This is only news: the library reconnects by itself.
struct ConnectionStatus {
  bool connected = false;
  std::string_view broker;  ///< Empty if no broker was reached.
  std::string_view address;
  std::string_view reason;  ///< Why it is not connected.
};

/// The last that is heard of a publisher or session. `Code::closed` if the application asked for it.
struct Ending {
  Error error;
  std::size_t unanswered = 0;  ///< Requests that get no answer. Each may or may not have taken effect.
};

struct PublisherOptions {
  std::string name;           ///< A later process with the same name fences this one out. Empty: one is made up.
  std::string advertisement;  ///< A selector that all its events satisfy: others are refused. Empty: anything.
  std::size_t window_events = 256 << 10;  ///< The most that may be unanswered.
  std::size_t window_bytes = 32 << 20;

  std::function<void(const PublishAnswer&)> on_answer;  ///< Once for each event, in the order published.
  std::function<void(const ConnectionStatus&)> on_status;
  std::function<void(const Ending&)> on_ended;
};

struct SessionOptions {
  /// A named session outlives the process, with its subscriptions and all that it is owed.
  /// Empty: a name is made up, and closing the session deletes it.
  std::string name;
  std::size_t window_changes = 64 << 10;  ///< The most that may be unanswered.
  std::size_t window_bytes = 32 << 20;

  std::function<void(const Delivery&)> on_event;
  std::function<void(const ChangeAnswer&)> on_answer;  ///< Once for each change, in the order sent.
  std::function<void(const ConnectionStatus&)> on_status;
  std::function<void(const Ending&)> on_ended;
};

/// Stands for every delivery that a client had made when it was issued. Later ones are greater.
enum class Checkpoint : std::uint64_t {};

struct ClientOptions {
  std::vector<std::string> servers;  ///< HOST:PORT of one or more brokers, best first. Others are learned from them.
  /// For a secure cluster: the tenant's credential, and the PEM file of the authority that vouches for the brokers.
  /// Left empty, they are taken from WEIR_CREDENTIAL (which may also be @FILE) and WEIR_CA.
  std::string credential, ca;
  std::uint64_t seed = 0;  ///< For simulations. It must differ between processes; 0 draws one at random.

  /// Unset, an event counts as handled when `on_event` returns, and no later process gets it again. An application
  /// that buffers or hands events on sets this, and calls `confirm()` once it has finished with all that came before.
  /// Be prompt: changes wait for it.
  std::function<void(Checkpoint)> on_checkpoint;

  /// More brokers that may be asked to forward a connection to one that cannot be reached. Those given and those
  /// learned of are asked anyway.
  std::vector<std::string> forwarders;
  /// Called again and again while a broker that is needed has been out of reach for six seconds, both directly and
  /// through others. If no broker at all answers, it names the first server. This is only news: the library keeps
  /// trying.
  std::function<void(std::string_view address, std::string_view reason)> on_unreachable;
  /// The client runs inside the first of its servers, as a broker's gateway does. That broker is then asked first and
  /// for longer where a channel belongs, and is not asked to forward, since it has the same links as the client.
  bool is_inside_first_server = false;
  std::string source_host;  ///< The numeric address that connections are made from. Empty: the system chooses.
};

}  // namespace weir
