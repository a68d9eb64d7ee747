#pragma once

#include "ports/directory.h"
#include "sim/world/process.h"

namespace weir::sim {

/// The directory: a linearizable map on a host of its own, which can be cut off or slowed like any other.
class Etcd {
 public:
  explicit Etcd(Fabric& fabric) : fabric_(fabric), host_(fabric.add_host("etcd", 0)) {}

  Host& host() { return host_; }
  const std::map<std::string, Directory::Value>& keys() const { return keys_; }
  /// Rises by one with each write.
  Directory::Revision revision() const { return revision_; }
  /// How many reads and swaps it has been sent.
  std::uint64_t requests() const { return requests_; }

  // ---- Faults ----

  void set_down(bool down) { down_ = down; }
  /// So many operations in a hundred time out. Such a swap may have happened, may happen later, or may never.
  void set_flaky(unsigned percent) { flaky_percent_ = percent; }
  /// Swaps from that host time out, and wait somewhere on the way until they are let through.
  void waylay_swaps(const Host& from) { waylaid_host_ = &from; }
  void stop_waylaying() { waylaid_host_ = nullptr; }
  std::size_t waylaid() const { return waylaid_.size(); }
  void let_swaps_through();
  /// Revisions go on from where they were, so whatever is written next looks like news to those who knew the old keys.
  void lose_data() { keys_.clear(); }
  void set_watch_lag(Duration lag) { watch_lag_ = lag; }

  /// What one process sees of it. It lasts until the run ends.
  Directory& connect(Process& process) { return clients_.emplace_back(*this, process); }

 private:
  using Changed = std::function<void(const std::string& key, const Directory::Value&)>;
  using Operation = std::function<Directory::Answer()>;

  class Client : public Directory {
   public:
    Client(Etcd& etcd, Process& process) : etcd_(etcd), process_(process) {}
    void get(std::string key, Done done) override;
    void swap(std::string key, Revision expected, std::string bytes, Done done) override;
    void watch(std::string prefix, Changed changed) override;

   private:
    Etcd& etcd_;
    Process& process_;
  };

  struct Watch {
    Process* process;
    std::string prefix;
    Changed changed;
    Directory::Revision told = 0;
    bool scheduled = false;
  };

  bool reachable(Process& process) const;
  void request(Process& process, Operation operation, Directory::Done done);
  Directory::Value value_of(const std::string& key) const;
  void write(const std::string& key, const std::string& bytes);
  void schedule(Watch& watch, Duration at_least = {});
  void tell(Watch& watch);

  Fabric& fabric_;
  Host& host_;
  std::map<std::string, Directory::Value> keys_;
  Directory::Revision revision_ = 1;
  std::deque<Client> clients_;
  std::deque<Watch> watches_;
  const Host* waylaid_host_ = nullptr;
  std::vector<Operation> waylaid_;
  std::uint64_t requests_ = 0;
  bool down_ = false;
  unsigned flaky_percent_ = 0;
  Duration watch_lag_{};
};

}  // namespace weir::sim
