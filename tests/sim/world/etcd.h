#pragma once

#include <set>

#include "ports/store.h"
#include "tests/sim/world/process.h"

namespace weir::sim {

/// A simulated etcd: a map on a host of its own, which can be cut off or slowed like any other. The Cluster owns it. It
/// is linearizable until restore() or lose_data() makes it go back in time, or fork() gives it two histories.
class Etcd {
 public:
  explicit Etcd(SimNetwork& network) : network_(network), host_(network.add_host("etcd", 0)) {}

  Host& host() { return host_; }
  const std::map<std::string, Store::Value>& keys() const { return contents_.keys; }
  /// Rises by one with each write.
  Store::Revision revision() const { return contents_.revision; }
  /// How many reads and swaps it has been sent, apart from those that brokers make at fixed intervals: reads of the
  /// root, and swaps of saved marks.
  std::uint64_t requests() const { return requests_; }
  std::uint64_t root_reads() const { return root_reads_; }
  std::uint64_t mark_swaps() const { return mark_swaps_; }

  // ---- Faults ----

  /// When etcd is up again, each of its clients counts one interruption.
  void set_down(bool down);
  bool is_down() const { return down_; }
  /// Makes that percentage of operations time out. A swap that times out may have happened, may happen later, or may
  /// never happen.
  void set_flaky(unsigned percent) { flaky_percent_ = percent; }
  /// Makes swaps from that host time out, and holds them in the network until let_swaps_through().
  void hold_swaps(const Host& from) { held_host_ = &from; }
  /// The same for everybody's swaps of one key.
  void hold_swaps_of(std::string key) { held_key_ = std::move(key); }
  /// The same for everybody's deletions.
  void hold_deletions() { holds_deletions_ = true; }
  void stop_holding_swaps() {
    holds_deletions_ = false;
    held_host_ = nullptr;
    held_key_.reset();
  }
  /// Swaps of saved marks are held too, but are not counted.
  std::size_t held_swaps() const { return held_swaps_.size() - held_marks_; }
  void let_swaps_through();
  void back_up() { backup_ = contents_; }
  /// Goes back to the last backup, or to nothing if there is none. Revisions go back too, and are handed out again.
  void restore() { go_back_to(backup_); }
  /// The same, and what that replaces becomes the backup.
  void swap_with_backup() { go_back_to(std::exchange(backup_, contents_)); }
  void lose_data() { go_back_to({}); }
  /// Gives etcd a second branch, which is at first a copy of the leading one. A member that is on it answers reads. It
  /// passes swaps to the leading branch and never answers them, unless `both_take_writes`.
  void fork(bool both_take_writes);
  /// An election makes the other branch the leading one.
  void switch_branches();
  /// From now on that host talks to a member on the other branch, or on the leading one.
  void set_on_other_branch(const Host& host, bool is_on_other);
  /// Only the leading branch is left.
  void end_fork();
  /// Writes a key, as a request does that a broker sent before it noticed that etcd had gone back.
  void plant(const std::string& key, const std::string& bytes) {
    ++contents_.revision;
    write(key, bytes);
  }
  void set_watch_lag(Duration lag) { watch_lag_ = lag; }

  /// Returns a client for one process. The client lasts until the run ends.
  Store& connect(Process& process) { return clients_.emplace_back(*this, process); }

 private:
  struct Contents {
    std::map<std::string, Store::Value> keys;
    Store::Revision revision = 1;
    std::map<std::uint64_t, Store::Revision> writers;  ///< The revision of each writer's latest write.
    Store::WriteId newest;
  };

  using Changed = std::function<void(const std::string& key, const Store::Value&)>;
  using Operation = std::function<Store::Answer()>;

  class Client : public Store {
   public:
    Client(Etcd& etcd, Process& process) : etcd_(etcd), process_(process) {}
    void get(std::string key, Writes required, Done done) override;
    void swap(std::string key, Revision expected, std::string bytes, Writes required, Done done) override;
    void list(std::string after, std::string end, std::function<void(const Page&)> done) override;
    void watch(std::string prefix, Changed changed) override;
    void unwatch(std::string prefix) override;

   private:
    Etcd& etcd_;
    Process& process_;
    /// The last write of each idle writer. As in the real client, a writer's ID is used again only if etcd has its last
    /// write.
    std::vector<WriteId> idle_writers_;
  };

  struct Watch {
    Process* process;
    std::string prefix;
    Changed changed;
    Store::Revision told = 0;
    bool scheduled = false;
  };

  bool reachable(Process& process) const;
  void request(Process& process, Operation operation, Store::Done done);
  Store::Value value_of(const std::string& key) const;
  Store::Answer answer(const std::string& key, bool swapped) const;
  bool has(Store::WriteId write) const;
  bool has_all(const Store::Writes& writes) const;
  void write(const std::string& key, const std::string& bytes);
  void go_back_to(Contents contents);
  void restart_watches();
  Store::Answer on_branch_of(Process& process, const Operation& operation);
  void schedule(Watch& watch, Duration at_least = {});
  void tell(Watch& watch);

  SimNetwork& network_;
  Host& host_;
  Contents contents_, backup_, other_branch_;
  std::set<const Host*> on_other_branch_;
  std::map<const Host*, std::uint64_t> changes_of_member_;
  bool both_take_writes_ = false;
  std::uint64_t interruptions_ = 1;  ///< The interruptions that every client counts.
  std::map<const Process*, std::uint64_t> failures_;
  std::uint64_t writers_made_ = 0;
  std::deque<Client> clients_;
  std::deque<Watch> watches_;
  const Host* held_host_ = nullptr;
  std::optional<std::string> held_key_;
  bool holds_deletions_ = false;
  std::vector<Operation> held_swaps_;
  std::uint64_t requests_ = 0, root_reads_ = 0, mark_swaps_ = 0;
  std::size_t held_marks_ = 0;
  bool down_ = false;
  unsigned flaky_percent_ = 0;
  Duration watch_lag_{};
};

}  // namespace weir::sim
