#pragma once

#include <deque>
#include <map>
#include <set>

#include "base/check.h"
#include "core/cluster/membership_watcher.h"
#include "core/log/replica.h"
#include "core/transit/stream/publisher_table.h"
#include "protocol/directory_value.h"

namespace weir {

/// A stream's primary and its backup, for unit tests of the roles that need a leading Replica. Both are real replicas,
/// with nothing above them, and with a network, disks and a directory that are in memory and never fail.
class TestPrimary {
 public:
  static constexpr LogId kStream{0};
  /// Connections with this id or a higher one belong to the test, which reads their output itself.
  static constexpr std::uint64_t kFirstClient = 1000;

  /// Answers in the next turn.
  struct MemoryDirectory : Directory {
    void get(std::string key, Done done) override {
      answers.push_back([=, this] { done({.reached = true, .value = values[key]}); });
    }
    void swap(std::string key, Revision expected, std::string bytes, Done done) override {
      const bool swapped = values[key].revision == expected;
      if (swapped) values[key] = {std::move(bytes), ++revision};
      answers.push_back([=, this] { done({.reached = true, .swapped = swapped, .value = values[key]}); });
    }
    void watch(std::string, Changed) override {}

    std::map<std::string, Value> values;
    Revision revision = 0;
    std::vector<std::function<void()>> answers;
  };

  /// One broker, which is also its own network and disk. Both ends of a connection know it by the same id.
  struct Node : Network, Disk {
    Node(TestPrimary& pair, BrokerId self) : pair(pair) {
      context.random.seed(raw(self));
      context.clock.started = pair.now_;
      context.clock.now = pair.now_;
      context.cluster = {.self = self,
                         .membership = pair.membership_,
                         .layout = Layout(pair.membership_, context.settings.relay_fanout),
                         .membership_revision = 1};
      peers.emplace(context, *this);
      host.emplace(Host{context, *peers, placements, journal});
      journal.load([](const auto&, auto) {});
      replica.emplace(*host, kStream, nullptr, std::make_unique<PublisherTable>(), [](bool) {});
    }

    ConnectionId dial(std::string_view) override {
      dialled.push_back(ConnectionId{++pair.last_connection_});
      return dialled.back();
    }
    Buffer& output(ConnectionId connection) override { return outputs[connection]; }
    std::size_t backlog(ConnectionId) const override { return 0; }
    void pause_input(ConnectionId connection, bool paused) override { is_input_paused[connection] = paused; }
    void close(ConnectionId) override {}

    std::vector<std::uint64_t> segments() override { return {}; }
    std::string read(std::uint64_t segment, std::uint64_t byte_offset, std::size_t length) override {
      return files.at(segment).substr(byte_offset, length);
    }
    bool fetch(std::uint64_t, std::uint64_t, std::size_t) override { return true; }
    std::uint64_t read_in_progress() const override { return 0; }
    void append(std::uint64_t segment, Buffer bytes) override { files[segment] += bytes.view(); }
    void remove(std::uint64_t segment) override { files.erase(segment); }
    void flush(std::uint64_t token) override { flush_requested = token; }
    std::uint64_t free_bytes() const override { return is_disk_full ? 0 : std::uint64_t{1} << 40; }

    /// While this is set, the broker takes no turns and what is sent to it waits.
    bool is_frozen = false;
    bool is_disk_full = false;
    /// While this is set, no flush finishes.
    bool is_disk_stalled = false;
    std::map<ConnectionId, bool> is_input_paused;

    TestPrimary& pair;
    std::vector<ConnectionId> dialled;  ///< Not yet accepted by the other broker.
    std::map<ConnectionId, Buffer> outputs;
    std::map<std::uint64_t, std::string> files;
    std::uint64_t flush_requested = 0;

    Context context;
    Placements placements{context.clock, context.cluster, pair.directory};
    Journal journal{context, *this};
    std::optional<Peers> peers;
    std::optional<Host> host;
    std::optional<Replica> replica;
  };

  /// Runs until the log has been founded and has settled.
  TestPrimary() {
    directory.values[Membership::kKey] = {encode_directory_value(membership_), ++directory.revision};
    run_for(1s);
    WEIR_CHECK(primary.replica->can_append());
  }

  /// Runs turns that are a millisecond apart.
  void run_for(Duration time) {
    for (const Instant end = now_ + time; now_ < end;) {
      now_ += 1ms;
      for (const auto& answer : std::exchange(directory.answers, {})) answer();
      take_turn(primary, backup);
      take_turn(backup, primary);
    }
  }

  /// Passes each frame in the buffer that is one of those messages to `visit`, and empties the buffer.
  template <class... Messages, class Visit>
  static void read_all(Buffer& buffer, Visit&& visit) {
    take_frames(buffer, [&](Bytes frame) { wire::dispatch<Messages...>(frame, visit); });
  }

 private:
  Instant now_ = Instant{} + 1h;
  std::uint64_t last_connection_ = 0;
  const Membership membership_{
      .members = {{.name = "primary", .peer_address = "primary:1"}, {.name = "backup", .peer_address = "backup:1"}}};

 public:
  /// Called in each of the primary's turns, for the roles under test.
  std::function<void()> work = [] {};
  MemoryDirectory directory;
  Node primary{*this, BrokerId{0}}, backup{*this, BrokerId{1}};

 private:
  template <class Visit>
  static void take_frames(Buffer& buffer, Visit&& visit) {
    Buffer taken;
    taken.swap(buffer);
    Bytes frames = taken.view();
    for (Bytes frame; wire::split_frame(frames, frame, frames.size()) == wire::Split::frame;) visit(frame);
  }

  static void receive(Node& node, Node& other) {
    for (const ConnectionId connection : std::exchange(other.dialled, {})) node.peers->on_accepted(connection);
    for (auto& [connection, output] : other.outputs) {
      if (raw(connection) >= kFirstClient) continue;
      take_frames(output, [&, connection = connection](Bytes frame) {
        if (!node.peers->owns(connection)) return;
        if (const Link link = node.peers->on_frame(connection, frame))
          replication::dispatch(frame, [&](const auto& message) { node.replica->receive(link, message); });
      });
    }
  }

  void take_turn(Node& node, Node& other) {
    if (node.is_frozen) return;
    node.context.clock.now = now_;
    if (!node.is_disk_stalled && node.flush_requested > node.journal.flushed())
      node.journal.on_flushed(node.flush_requested);
    receive(node, other);
    node.context.clock.housekeeping = now_.time_since_epoch() % node.context.settings.heartbeat < 1ms;
    node.peers->set_spare_bytes(node.journal.spare_bytes());
    node.peers->work();
    node.replica->work();
    if (&node == &primary) work();
    node.journal.work();
    node.context.clock.housekeeping = false;
  }
};

}  // namespace weir
