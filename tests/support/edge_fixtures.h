#pragma once

// Fixtures for the unit tests of the edge's parts. Each adds one layer of real parts to the one before, so a part is
// tested without any of those that depend on it. The clients, the session group's log and the one stream are fakes.

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "core/edge/changes/change_pipeline.h"
#include "tests/support/test_broker.h"

namespace weir {

/// The clients' connections. What is written to one can be read back as lines of text.
class FakeClients : public NullPorts {
 public:
  Buffer& output(ConnectionId connection) override { return outputs_[connection]; }
  std::size_t backlog(ConnectionId connection) const override {
    return unread.contains(connection) ? unread.at(connection) : 0;
  }

  Duration input_delay(ConnectionId) const override { return delay_of_input; }
  bool is_writable(ConnectionId) const override { return have_sockets_room; }

  /// Returns what has been sent since the last call, except for receipts and positions.
  /// "event 101 to 1:7 2:7,8" names channels and their subscriptions.
  std::vector<std::string> read(ConnectionId connection) {
    lines_.clear();
    Bytes frames = outputs_[connection].view();
    for (Bytes frame; wire::split_frame(frames, frame, frames.size()) == wire::Split::frame;) {
      const auto type = static_cast<wire::ClientType>(frame.front());
      if (type == wire::ClientType::receipt || type == wire::ClientType::position) continue;
      if (type == wire::ClientType::deliveries)
        add_deliveries(frame.substr(1));
      else if (!wire::dispatch<wire::Opened, wire::Redirect, wire::Answered, wire::Refused, wire::Checkpoint,
                               wire::Ended, wire::BookmarkSaved, wire::Existed>(
                   frame, [this](const auto& message) { lines_.push_back(text_of(message)); }))
        lines_.push_back("unknown frame");
    }
    outputs_[connection].clear();
    return lines_;
  }

  std::map<ConnectionId, std::size_t> unread;
  Duration delay_of_input{};
  bool have_sockets_room = false;

 private:
  static std::string text_of(const wire::Opened& message) { return fmt::format("opened after {}", message.taken); }
  static std::string text_of(const wire::Redirect&) { return "redirect"; }
  static std::string text_of(const wire::Answered& message) { return fmt::format("answered {}", message.through); }
  static std::string text_of(const wire::Refused& message) {
    return fmt::format("refused {} {}", message.first, name_of(message.code));
  }
  static std::string text_of(const wire::Checkpoint& message) { return fmt::format("checkpoint {}", message.number); }
  static std::string text_of(const wire::BookmarkSaved& message) {
    return fmt::format("saved {} {}", message.number, name_of(message.code));
  }
  static std::string text_of(const wire::Existed& message) { return fmt::format("existed {}", message.change); }
  static std::string text_of(const wire::Ended& message) { return fmt::format("ended {}", name_of(message.code)); }

  void add_deliveries(Bytes run) {
    wire::DeltaDecoder decoder;
    for (Reader in(run); !in.empty() && decoder.read_next(in);) {
      std::string& line = lines_.emplace_back(fmt::format("event {} to", decoder.number));
      for (std::uint64_t channel = in.varint(); channel != 0; channel = in.varint()) {
        std::vector<wire::SubscriptionId> ids(in.varint());
        for (wire::SubscriptionId& id : ids) id = unzigzag(in.varint());
        line += fmt::format(" {}:{}", channel, fmt::join(ids, ","));
      }
    }
  }

  std::map<ConnectionId, Buffer> outputs_;
  std::vector<std::string> lines_;
};

inline CompiledFilter compiled_for(const Account* account, std::string_view selector) {
  CompiledFilter compiled;
  EXPECT_EQ(FilterCompiler(account).compile(selector, compiled).code, Code::ok);
  return compiled;
}

inline FilterVersion add_indexed(FilterTable& filters, Session& session, wire::SubscriptionId id,
                                 std::string_view selector, FilterTable::Phase phase) {
  CompiledFilter compiled = compiled_for(session.account, selector);
  const FilterVersion version = filters.add(session, id, compiled);
  filters.index_queued();
  filters.set_phase(version, phase);
  return version;
}

/// A clock by which every piece of work takes the same time.
struct FakeWorkClock : WorkClock {
  explicit FakeWorkClock(Duration each) : each(each) {}
  Duration read() override { return total += each; }

  Duration each, total{};
};

/// A session group's log that saves its entries only when the test says so.
struct FakeGroupLog : GroupLog {
  static constexpr LogId kId{1};

  LogId id() const override { return kId; }
  const SessionTable& session_table() const override { return table; }
  const Placement& placement() const override { return where; }
  Offset head() const override { return entries; }
  Offset saved() const override { return entries - unsaved.size(); }
  bool can_append() const override { return true; }
  bool is_stuck_without_backup() const override { return stuck_without_backup; }
  bool is_congested() const override { return congested; }
  bool is_disk_nearly_full() const override { return nearly_full; }
  bool is_disk_exhausted() const override { return exhausted; }
  void work() override {}
  void append(Bytes entry, std::function<void()> on_saved) override {
    table.apply(++entries, entry);
    unsaved.push_back(std::move(on_saved));
  }

  void save() {
    for (const auto& on_saved : std::exchange(unsaved, {})) on_saved();
  }

  SessionTable table;
  Placement where;
  Offset entries = 0;
  std::vector<std::function<void()>> unsaved;
  bool stuck_without_backup = false, congested = false, nearly_full = false, exhausted = false;
};

/// A broker in a cluster of one, with no relays. The test plays the primary of the only stream.
class EdgeEnvironment : public testing::Test, protected TestBroker {
 protected:
  static constexpr ConnectionId kClient{1}, kOtherClient{2};
  static constexpr Offset kFirstHead = 100;

  EdgeEnvironment() {
    context.clock.now = Instant() + 1h;
    context.clock.started = context.clock.now;
    context.cluster.layout = Layout(context.cluster.membership, /*relay_fanout=*/0);
    placements.learn(LogId{0}, {.revision = 1, .epoch = 1, .primary = context.cluster.self});
  }

  /// Sends the edge an event with one attribute, `x`. Its number is its offset, so the first is 101.
  void publish(std::int64_t x) { publish_event(Event().set("x", x)); }
  /// All the copies are in one batch, which no round can divide.
  void publish_event(const Event& content, Offset copies = 1) {
    const std::string event(content.bytes());
    flow::EventWriter writer;
    wire::Dictionary dictionary;
    for (Offset offset = head + 1; offset <= head + copies; ++offset) {
      const wire::Publication publication{"publisher", offset, event};
      writer.add({offset, publication, dictionary.of(publication)});
    }
    send_batch({.to = head + copies, .events = writer.view()});
  }

  /// Answers every fence that the edge has sent.
  void answer_fences() {
    read_requests();
    marker_ = last_fence_;
    send_batch({.to = head});
  }

  void send_batch(flow::Batch batch) {
    read_requests();
    batch.flow = live_flow_;
    batch.from = std::exchange(head, batch.to);
    batch.marker = marker_;
    flows.receive(self, batch);
  }

  /// Reads what the edge has sent to the primary.
  void read_requests() {
    Buffer sent;
    peers.take_loopback(sent);
    Bytes frames = sent.view();
    for (Bytes frame; wire::split_frame(frames, frame, frames.size()) == wire::Split::frame;) {
      wire::dispatch<flow::Fence>(frame, [this](const flow::Fence& fence) {
        live_flow_ = fence.flow;
        last_fence_ = fence.number;
      });
    }
  }

  FakeClients clients;
  Offset head = kFirstHead;

 private:
  flow::Id live_flow_ = 0;
  flow::FenceNumber last_fence_ = 0, marker_ = 0;
};

/// Adds a SessionRegistry with one group.
class SessionsFixture : public EdgeEnvironment {
 protected:
  SessionsFixture() {
    auto owned = std::make_unique<FakeGroupLog>();
    log = owned.get();
    sessions.add_group(std::move(owned), [this](const auto& saved) { on_batches_saved(saved); });
    group = &sessions.groups().at(FakeGroupLog::kId);
  }

  virtual void on_stopping(Session&) {}
  virtual void on_batches_saved(const std::vector<SessionRef>&) {}

  /// Lets a test stand in for the owner of a field, when that is a part which the fixture leaves out.
  template <class Owner, class Value>
  static Value& as_owner(OwnedBy<Owner, Value>& field) {
    return const_cast<Value&>(field());
  }

  /// Creates a session that is attached to a new record, and is live without any filter.
  SessionRef add_session(std::string_view name, ChannelKey channel_key = {kClient, 1}) {
    const SessionRef session = &sessions.add(*group, channel_key, name);
    const SessionTable::Number number = log->table.unused_number();
    group->write(SessionTable::SessionOpened{number, name, /*instance=*/1, /*binding=*/9, /*entitlement=*/0});
    group->flush();
    group->attach(*session, number);
    session->set_state(Session::State::live);
    as_owner(session->join_fence) = 1;
    return session;
  }

  void save() {
    sessions.flush_groups();
    log->save();
  }

  std::vector<std::string> erased;
  SessionRegistry sessions{context.tenants, context.telemetry, clients,
                           [this](Session& session) { on_stopping(session); },
                           [this](const std::string& name, std::uint64_t) { erased.push_back(name); }};
  FakeGroupLog* log;
  SessionGroup* group;
};

/// Adds an attached Upstream, and the parts in filters/, rounds/ and progress/.
class DeliveryFixture : public SessionsFixture, private BatchSink {
 protected:
  DeliveryFixture() { pass_fences(); }

  virtual void on_batch(const flow::Batch&) {}
  void on_stopping(Session& session) override { dispatcher.writer().discard_held(session); }

  void pass_fences() {
    context.clock.now += 10ms;
    upstream.work(0, 0);
    answer_fences();
  }

  void confirm(std::uint64_t checkpoint, Checkpoints::Listener& listener) {
    checkpoints.confirm(kClient, checkpoint, listener);
    checkpoints.take_confirmations(listener);
  }

  FilterVersion add_filter(Session& session, wire::SubscriptionId id, std::string_view selector,
                           FilterTable::Phase phase = FilterTable::Phase::steady) {
    return add_indexed(dispatcher.filters(), session, id, selector, phase);
  }

  /// Runs a whole round. Returns whether it had time for all its events.
  bool deliver_live() { return dispatcher.run_round(); }

  /// Publishes an event, and has the Dispatcher deliver it.
  virtual void deliver(std::int64_t x) {
    publish(x);
    EXPECT_TRUE(deliver_live());
    dispatcher.sweep();
  }

  Upstream upstream{flows, *this};
  Dispatcher dispatcher{context, clients, upstream.summary()};
  LiveOffsets offsets{upstream, 1};
  Backlogs backlogs{context.settings, context.clock, clients, sessions};
  Checkpoints checkpoints{context.settings, context.clock,           clients, sessions, dispatcher,
                          offsets,          [](ClientConnection&) {}};

 private:
  void consume(const flow::Batch& batch) override {
    offsets.on_batch(batch);
    on_batch(batch);
    dispatcher.gather_live(batch);
  }
};

/// Adds CatchUp.
class CatchUpFixture : public DeliveryFixture {
 protected:
  CatchUpFixture() { catch_up.after_live_delivery(true); }

  virtual void on_progress(Session&) {}
  void on_batch(const flow::Batch& batch) override { catch_up.on_live_batch(batch); }
  void on_stopping(Session& session) override {
    DeliveryFixture::on_stopping(session);
    catch_up.on_stopping(session);
  }

  void deliver(std::int64_t x) override {
    publish(x);
    catch_up.after_live_delivery(deliver_live());
    dispatcher.sweep();
  }

  CatchUp catch_up{flows,   upstream, sessions,    dispatcher,
                   offsets, backlogs, checkpoints, [this](Session& session) { on_progress(session); }};
};

/// Adds the quotas and the ChangePipeline.
class ChangesFixture : public CatchUpFixture {
 protected:
  void on_progress(Session& session) override { changes.wake(session); }
  void on_batches_saved(const std::vector<SessionRef>& saved) override { changes.on_batches_saved(saved); }
  void on_stopping(Session& session) override {
    changes.on_stopping(session);
    CatchUpFixture::on_stopping(session);
  }

  LoadPacer load_pacer;
  QuotaKeeper quotas{context, sessions, dispatcher.filters(), load_pacer};
  ChangePipeline changes{context, clients,     upstream, sessions, dispatcher,
                         offsets, checkpoints, catch_up, quotas,   load_pacer};
};

}  // namespace weir
