#pragma once

#include <array>
#include <map>
#include <memory>
#include <optional>

#include "core/cluster/settings.h"
#include "core/log/replica.h"
#include "protocol/stored_records.h"
#include "tests/support/memory_disk.h"

namespace weir {

/// A few brokers that have nothing but a Replica of one stream. Their network, disks and directory are in memory, and
/// nothing happens in them at random: each step() delivers all that was sent, and then gives each broker one turn.
class ReplicaGroup {
 public:
  static constexpr std::uint32_t kBrokers = 3, kMostBrokers = 4;
  static constexpr LogId kLog{0};

  /// A state machine whose state is the text of all its entries. An exclamation mark counts as malformed.
  struct Text final : StateMachine {
    std::unique_ptr<StateMachine> make_empty() const override { return std::make_unique<Text>(); }
    bool can_read(Bytes entry) const override { return entry.find('!') == Bytes::npos; }
    void apply(Offset, Bytes entry) override { text += entry; }
    bool write_snapshot_part(Buffer& out, Cursor&) const override {
      out.append(text);
      return true;
    }
    void write_snapshot_entry(Buffer& out, Offset, Bytes entry) const override { out.append(entry); }
    void read_snapshot(Bytes parts) override {
      if (!can_read(parts)) throw UnreadableRecord("a snapshot");
      text += parts;
    }

    std::string text;
  };

  /// One run of a broker's process. It is its own end of the network and of the directory.
  class Process final : Network, Directory {
    friend ReplicaGroup;
    struct ConfiguredContext : Context {
      ConfiguredContext(ReplicaGroup& group, BrokerId self) {
        random.seed(++group.starts_);
        clock.now = group.now_;
        read_time_of_day = [&group] { return group.time_of_day; };
        cluster.self = self;
        group.describe(cluster);
      }
    };

   public:
    Process(ReplicaGroup& group, BrokerId self, MemoryDisk& disk)
        : group_(group), disk_(disk), context_(group, self), journal_(context_, disk) {
      peers_.identities().raise_start(group.starts_);  // As if the directory had been written since the last start.
      auto found = std::make_unique<LocalLog>(journal_, kLog);
      journal_.load([&](const Record& record, Location location) { found->restore(record, location); });
      found->end_restoring();
      replica.emplace(services_, kLog, std::move(found), group.make_machine_(),
                      [this](bool is_leading) { leadership.push_back(is_leading); });
      note_state();
    }

    // These are for tests of the roles that sit on top of a replica.
    Context& context() { return context_; }
    Peers& peers() { return peers_; }
    Directory& directory() { return *this; }
    MemoryDisk& disk() { return disk_; }
    std::function<void()> work = [] {};  ///< Called in each turn, after the replica has worked.

    const std::string& text() const { return static_cast<const Text&>(replica->state_machine()).text; }

    std::vector<std::string_view> states;  ///< Every state that the replica has been seen in, in order.
    std::vector<bool> leadership;          ///< What `on_leading` has been called with.
    bool does_disk_hang = false;
    std::size_t link_backlog = 0;     ///< What each of its links claims to have queued.
    std::size_t other_writes = 0;     ///< How many bytes other logs write to its journal in each turn.
    bool is_paused = false;           ///< It takes no input and has no turns.
    std::optional<BrokerId> deaf_to;  ///< Nothing from that broker reaches it, not even the end of a connection.

   private:
    ConnectionId dial(std::string_view address) override {
      const ConnectionId near{++group_.connections_}, far{++group_.connections_};
      const BrokerId peer{static_cast<std::uint32_t>(std::stoul(std::string(address)))};
      ends_[near] = {peer, far};
      if (Process* other = group_.processes_[raw(peer)].get()) other->ends_[far] = {context_.cluster.self, near, true};
      return near;
    }
    Buffer& output(ConnectionId connection) override { return ends_[connection].unsent; }
    std::size_t backlog(ConnectionId) const override { return link_backlog; }
    void pause_input(ConnectionId, bool) override {}
    void close(ConnectionId connection) override { ends_.erase(connection); }

    void get(std::string key, Done done) override { requests_.push_back({key, std::nullopt, {}, done}); }
    void swap(std::string key, Revision expected, std::string bytes, Done done) override {
      requests_.push_back({key, expected, bytes, done});
    }
    void watch(std::string, Changed) override {}

    void note_state() {
      static constexpr std::array kNames{"Founding", "Waiting", "TakingOver", "Following", "Leading"};
      const std::string_view name = kNames.at(replica->state().index());
      if (states.empty() || states.back() != name) states.push_back(name);
    }

    void read_from(ConnectionId connection) {
      End& end = ends_.at(connection);
      if (end.peer == deaf_to) return;
      if (std::exchange(end.is_unaccepted, false)) peers_.on_accepted(connection);
      Process* other = end.peer == kNoBroker ? nullptr : group_.processes_[raw(end.peer)].get();
      if (!other || !other->ends_.contains(end.far)) {
        ends_.erase(connection);
        return peers_.on_closed(connection);
      }
      const Buffer input = std::exchange(other->ends_.at(end.far).unsent, {});
      Bytes frames = input.view(), frame;
      while (ends_.contains(connection) && wire::split_frame(frames, frame, frames.size()) == wire::Split::frame) {
        if (const Link from = peers_.on_frame(connection, frame)) {
          const auto keep_no_mark = [&](const replication::KeptMark& asked) {
            peers_.send(from, replication::KeptMark{.log = asked.log, .answer = asked.question});
          };
          WEIR_CHECK(replication::dispatch(frame, [&](const auto& message) { replica->receive(from, message); }) ||
                     wire::dispatch<replication::KeptMark>(frame, keep_no_mark));
        }
        note_state();
      }
    }

    void answer_requests() {
      for (const Request& request : std::exchange(requests_, {})) {
        Value& value = group_.directory_[request.key];
        const bool is_swapped = group_.is_directory_up && request.expected == value.revision;
        if (is_swapped) value = {request.bytes, value.revision + 1};
        request.done(group_.is_directory_up ? Answer{true, is_swapped, value} : Answer{});
      }
    }

    void take_turn() {
      context_.clock.now = group_.now_;
      context_.clock.housekeeping = group_.now_ >= next_housekeeping_;
      if (context_.clock.housekeeping) next_housekeeping_ = group_.now_ + context_.settings[setting::heartbeat];
      group_.describe(context_.cluster);
      peers_.gossip().set_spare_bytes(journal_.spare_bytes());
      peers_.gossip().set_disk_health(journal_.disk_health());

      std::vector<ConnectionId> connections;
      for (const auto& [connection, end] : ends_) connections.push_back(connection);
      for (const ConnectionId connection : connections)
        if (ends_.contains(connection)) read_from(connection);
      answer_requests();
      if (!does_disk_hang && disk_.asked > journal_.flushed()) journal_.on_flushed(disk_.asked);

      if (other_writes)
        journal_.release(journal_.write({Record::Kind::entry, LogId{1}, 0, 1, 0, std::string(other_writes, 'x')}));

      peers_.work();
      replica->work();
      work();
      journal_.work();
      note_state();
    }

    /// This broker's end of a connection.
    struct End {
      BrokerId peer = kNoBroker;
      ConnectionId far{};
      bool is_unaccepted = false;
      Buffer unsent;
    };
    struct Request {
      std::string key;
      std::optional<Revision> expected;  ///< Set only for a swap.
      std::string bytes;
      Done done;
    };

    ReplicaGroup& group_;
    MemoryDisk& disk_;
    std::map<ConnectionId, End> ends_;
    std::vector<Request> requests_;
    Instant next_housekeeping_;
    ConfiguredContext context_;
    Journal journal_;
    Peers peers_{context_, *this};
    Placements placements_{context_.clock, context_.cluster, *this};
    LogServices services_{context_, peers_, placements_, journal_, *this};

   public:
    std::optional<Replica> replica;  ///< It is last because it refers to the members above.
  };

  using MakeMachine = std::function<std::unique_ptr<StateMachine>()>;
  explicit ReplicaGroup(MakeMachine make_machine = [] { return std::make_unique<Text>(); })
      : make_machine_(std::move(make_machine)) {
    membership_.shape = {.sites = 1, .streams = 1};
    for (std::uint32_t id = 0; id < kBrokers; ++id)
      membership_.members.push_back({.name = std::to_string(id), .peer_address = std::to_string(id)});
  }

  /// The brokers in the order in which the layout wants them to hold the log.
  std::vector<BrokerId> holders() const { return Layout(membership_, kRelayFanout).holders(kLog); }
  Process& operator[](BrokerId broker) { return *processes_[raw(broker)]; }

  void start(BrokerId broker) {
    disks_[raw(broker)].asked = 0;
    processes_[raw(broker)] = std::make_unique<Process>(*this, broker, disks_[raw(broker)]);
  }
  void kill(BrokerId broker) { processes_[raw(broker)].reset(); }
  void erase_disk(BrokerId broker) { disks_[raw(broker)].files.clear(); }
  /// Adds a fourth broker to the membership. It has yet to be started.
  void add_broker() {
    membership_.members.push_back({.name = std::to_string(kBrokers), .peer_address = std::to_string(kBrokers)});
    ++membership_revision_;
  }
  void drain(BrokerId broker) {
    membership_.members[raw(broker)].draining = true;
    ++membership_revision_;
  }

  /// Lets a millisecond pass.
  void step() {
    now_ += 1ms;
    for (const auto& process : processes_)
      if (process && !process->is_paused) process->take_turn();
  }
  void run_for(Duration duration) {
    for (const Instant end = now_ + duration; now_ < end;) step();
  }
  /// Returns false if the condition has not come true within a minute.
  [[nodiscard]] bool run_until(const std::function<bool()>& condition) {
    for (const Instant end = now_ + 60s; now_ < end && !condition();) step();
    return condition();
  }
  /// Gives that broker an operator's order, and returns its answer.
  Code recover(BrokerId broker, bool empty) {
    Replica& replica = *(*this)[broker].replica;
    const auto answer = std::make_shared<std::optional<Code>>();
    replica.recover({(*this)[broker].context().random() | 1, replica.placement().revision, empty,
                     [] { return Error{}; }, [answer](const Error& error) { *answer = error.code; }});
    return run_until([&] { return answer->has_value(); }) ? **answer : Code::unavailable;
  }

  bool is_directory_up = true;
  Duration time_of_day{};  ///< It stands still unless a test moves it.

 private:
  static constexpr std::uint32_t kRelayFanout = 40;

  void describe(ClusterView& cluster) const {
    if (cluster.membership_revision == membership_revision_) return;
    cluster.membership = membership_;
    cluster.layout = Layout(membership_, kRelayFanout);
    cluster.membership_revision = membership_revision_;
  }

  const MakeMachine make_machine_;
  Instant now_{1h};
  Membership membership_;
  std::uint64_t membership_revision_ = 1, starts_ = 0, connections_ = 0;
  std::map<std::string, Directory::Value> directory_;
  std::array<MemoryDisk, kMostBrokers> disks_;
  std::array<std::unique_ptr<Process>, kMostBrokers> processes_;
};

}  // namespace weir
