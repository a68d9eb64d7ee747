#pragma once

#include <set>

#include "client/core.h"
#include "tests/sim/check/history.h"
#include "tests/sim/world/process.h"

namespace weir::sim {

class App;

/// An action that runs inside the callback that brings an answer, so that the next request follows it with no delay.
using Then = std::function<void()>;

/// The base of Publisher and Subscriber. It has one channel of the production client, and records in the History all
/// that it asks and is told. Its App owns it.
class Actor {
 public:
  Actor(const Actor&) = delete;

  App& app() { return app_; }
  const std::string& name() const { return name_; }
  /// Whether it may make requests.
  bool active() const { return incarnation_.left == kNotYet && !incarnation_.asked_to_close; }
  bool left() const { return incarnation_.left != kNotYet; }
  bool opened() const { return incarnation_.opened != kNotYet; }
  bool resumed() const { return resumed_; }
  std::optional<Code> ending() const { return incarnation_.ending; }
  /// The broker that serves it, or empty.
  const std::string& broker() const { return broker_; }
  std::size_t unanswered() const { return thens_.size(); }

  void close();
  /// Releases the channel without closing it, while the process goes on.
  void drop();

 protected:
  friend class App;

  Actor(App& app, std::string name, Incarnation& incarnation);
  template <class Options>
  void listen(Options& options) {
    options.name = name_;
    options.on_status = [this](const ConnectionStatus& status) { on_status(status); };
    options.on_ended = [this](const Ending& ending) { on_ended(ending); };
  }
  /// Records that the request is being sent, and returns its tag.
  Tag expect(Request& request, Then then);
  /// Records the answer, and returns the action that was to follow it.
  Then record_answer(Tag tag, Request& request, Code code);

  App& app_;
  std::string name_;
  Incarnation& incarnation_;
  client::Channel* channel_ = nullptr;

 private:
  void on_status(const ConnectionStatus& status);
  void on_ended(const Ending& ending);

  std::string broker_;
  bool resumed_ = false;
  std::deque<Then> thens_;
  Tag answered_ = 0;
};

/// How a publisher uses the attribute "sequence".
enum class Sequencing { none, sequenced, standby };

/// One incarnation of a publisher.
class Publisher final : public Actor {
 public:
  Publisher(App& app, std::string name, std::optional<Predicate> advertisement, Sequencing sequencing,
            PublisherOptions options);

  std::optional<std::int64_t> last_sequence() const;
  const std::optional<Predicate>& advertisement() const { return advertisement_; }
  const Publication& publish(EventContent content, Then then = {});

 private:
  void on_answer(const PublishAnswer& answer);

  std::optional<Predicate> advertisement_;
  std::size_t incarnation_index_;
  bool is_keyed_;
  std::uint64_t sequence_epoch_;
  Duration key_ttl_;
  std::vector<Publication*> sent_;
};

/// One incarnation of a session's subscriber.
class Subscriber final : public Actor {
 public:
  Subscriber(App& app, SessionLife& life, SessionOptions options);

  SessionLife& life() { return life_; }
  /// The serials of the events that this process has had, in order.
  std::vector<std::uint64_t> received() const;

  const Change& subscribe(SubscriptionId id, Predicate filter, Then then = {});
  const Change& modify(SubscriptionId id, Predicate filter, Then then = {});
  const Change& unsubscribe(SubscriptionId id, Then then = {});
  const Change& send(Change change, Then then = {});
  void erase();
  const SessionIncarnation& record() const { return record_; }

  std::vector<std::string> waits;  ///< What it has been told that it is waiting for.

 private:
  client::SessionChannel& channel() { return static_cast<client::SessionChannel&>(*channel_); }
  Receipt receipt_of(const Delivery& delivery, std::string_view verb);
  void listen_for_keys(SessionOptions& options);
  void on_answer(const ChangeAnswer& answer);

  SessionLife& life_;
  SessionIncarnation& record_;
};

/// One run of an application that uses the production client. The Cluster owns it.
class App final : public Process {
 public:
  App(SimNetwork& network, Host& host, History& history, std::vector<std::string> servers);

  History& history() { return history_; }
  client::Core& core() { return *core_; }

  /// These open a publisher or a session. The object that is returned lasts until the run ends.
  Publisher& publisher(std::string name, std::optional<Predicate> advertisement = {},
                       Sequencing sequencing = Sequencing::none, PublisherOptions options = {});
  Subscriber& subscriber(SessionLife& life, OpenMode mode = OpenMode::either, bool accept_gap = false) {
    return subscriber(life, SessionOptions{.mode = mode, .accept_gap = accept_gap});
  }
  Subscriber& subscriber(SessionLife& life, SessionOptions options) {
    return subscribers_.emplace_back(*this, life, std::move(options));
  }

  /// Makes the application take up to this long to process what it was given, and so to confirm a checkpoint.
  void set_confirm_delay(Duration delay) { confirm_delay_ = delay; }
  void pause_reading(bool paused);
  /// Does what a callback's publish() does while the window is full.
  void hold_deliveries(bool holds);
  /// While this is false, the application goes on reading but confirms no checkpoint.
  void set_confirming(bool confirms);
  /// Whether it is running, and reads and confirms as fast as it can.
  bool is_attentive() const { return running() && is_reading_ && !overflow_ && !reads_slowly() && confirms_; }
  /// Whether it was started with that broker's address, or any broker has sent it that.
  bool was_told_of(const std::string& address) const { return addresses_told_.contains(address); }

 private:
  void begin_turn(Instant now) override { core_->begin_turn(now); }
  Instant end_turn() override { return core_->end_turn(); }
  void on_frame(ConnectionId connection, Bytes frame) override;
  void on_closed(ConnectionId connection) override { core_->on_closed(connection); }
  void on_killed() override;
  void on_checkpoint(Checkpoint checkpoint);

  History& history_;
  std::set<std::string> addresses_told_;
  Duration confirm_delay_{};
  Checkpoint confirmed_{};
  std::optional<Checkpoint> withheld_;
  bool is_reading_ = true, confirms_ = true;
  std::shared_ptr<void> overflow_;
  std::deque<Publisher> publishers_;
  std::deque<Subscriber> subscribers_;
  std::unique_ptr<client::Core> core_;
};

}  // namespace weir::sim
