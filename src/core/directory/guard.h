#pragma once

#include <set>

#include "core/directory/confirmer.h"

namespace weir::directory {

/// Implements the Directory, which never goes back in time, on top of etcd, which does if it is restored from a backup
/// or loses its disks. The Broker owns it. docs/architecture.md explains the scheme.
///
/// Every operation requires etcd to have the newest write that this broker knows of. After any interruption of contact
/// with etcd, answers are held back until it has been *checked*: the witnesses have said what they know, and etcd has
/// shown that it has that too. If etcd lacks a write, the directory is unreachable to its users until the brokers have
/// rebuilt it.
///
/// For that to work, the witnesses must know of a write before anyone relies on it. So no value is passed on, to its
/// writer or to any reader, until its write has been *confirmed*: the witnesses have been told of it, and etcd has
/// answered once more without an interruption. That confirms all earlier writes too. Brokers tell each other how far
/// writes are confirmed, so a reader seldom has to poll.
///
/// If etcd has forked, a higher revision says nothing about a lower one. So a poll ends only when etcd has shown the
/// poller's write together with every write that other polls have left at the witnesses. All confirmed writes are then
/// on one branch, and a broker that is answered from another finds a write missing.
///
/// This class sends the operations and holds their answers. EtcdState decides whether etcd may be used, and the
/// Confirmer polls the witnesses.
class Guard final : public Directory {
 public:
  using Names = EtcdState::Names;

  /// `name` is this broker's. `names` and `wanted_move` are as in Rebuild::Owner.
  Guard(Context& context, Store& store, Peers& peers, Journal& journal, std::string name, Runtime runtime, Names names,
        EtcdState::WantedMove wanted_move);

  void get(std::string key, Done done) override;
  void swap(std::string key, Revision expected, std::string bytes, Done done) override;
  void swap_unconfirmed(std::string key, Revision expected, std::string bytes, Done done) override;
  void watch(std::string prefix, Changed changed) override;
  void catch_up(const std::string& prefix, std::function<void(bool reached)> done) override {
    watches_.catch_up(prefix, std::move(done));
  }
  void remember(const std::string& key, const Value& value) override;
  /// Calls `done` once every value that is remembered now is on this broker's disk, or with false if that takes long.
  void await_flush(std::function<void(bool is_flushed)> done);
  void expect_change() override;
  std::string why_unreached() const override;
  Revision rebuilt_at() const override;
  void set_unreadable(const std::string& key, bool is_unreadable) override;

  /// Does for one key what a rebuild does: it writes the value, with its revision, unless the key has one at least as
  /// new. A value of the present generation is never written. If the answer has an older value, ask again.
  void put_back(std::string key, Value value, Done done);
  using Revisions = std::map<std::string, Revision>;
  /// Finds the keys under the prefix, or some of them if etcd fails. Only an ordinary read that succeeds afterwards
  /// shows that etcd was fit for use. `found` has those of earlier pages.
  void list_unchecked(const std::string& prefix, const std::function<void(const Revisions&, bool is_whole)>& done,
                      Revisions found = {});

  /// The journal's records must be restored into it before the first turn.
  LocalCopy& local_copy() { return local_; }
  /// Returns false if the frame is not for the guard.
  bool on_peer_frame(Link from, Bytes frame) { return confirmer_.poll().on_frame(from, frame); }
  void work();
  Watches& watches() { return watches_; }
  BrokerLifetime& lifetime() { return lifetime_; }
  bool is_witness() const { return replacer_.witnesses().includes(context_.cluster.self); }

  // ---- For operators ----

  std::uint64_t generation() const { return etcd_.generation(); }
  /// Null unless the directory is being rebuilt.
  const Rebuild* rebuild() const { return etcd_.rebuild(); }
  /// Rebuilds the directory even if nothing is known to be wrong with it, and retires those brokers if they are not
  /// done when all others are. Returns false if this broker may not begin a rebuild yet.
  bool order_rebuild(std::set<std::string> without) { return etcd_.order_rebuild(std::move(without)); }
  /// Whether etcd holds no cluster, and this broker knows of none.
  bool awaits_founding() const { return founding_.awaits_founding(); }
  std::string trouble() const override;
  /// Why the witnesses tolerate fewer failures than they should. It is empty if there is no such reason, and at every
  /// broker but the one in charge of replacing them.
  std::string risk() const { return etcd_.state() == State::in_use ? replacer_.risk() : ""; }
  /// The brokers that are draining, but may not be stopped yet because they are still needed as witnesses.
  std::vector<std::string> draining_witnesses() const { return replacer_.draining_witnesses(); }

 private:
  using State = EtcdState::State;

  bool is_just_rebuilt() const { return etcd_.state() == State::starting && etcd_.has_been_in_use(); }
  bool can_leave_confirming_to_others() const;
  void on_entered(State state);
  void send_later(std::function<void()> send, Done done);
  bool fail_if_unusable(Done& done);
  void send_swap(const std::string& key, Revision expected, const std::string& bytes, const Store::Done& finish);
  Store::Done when_usable(const std::string& key, Done done, bool needs_confirming = true);

  Context& context_;
  Store& store_;
  Peers& peers_;
  LocalCopy local_;
  BrokerLifetime lifetime_;
  Watches watches_;
  EtcdState etcd_;
  FoundingWait founding_;
  WitnessReplacer replacer_;
  Confirmer confirmer_;

  bool has_started_ = false;
  HeldAnswers unsent_;     ///< Operations that wait for the first read of the root after a rebuild.
  HeldAnswers unchecked_;  ///< They came after an interruption.
  HeldAnswers unflushed_;  ///< Each is held under a mark in the journal, and not under a revision.
  std::vector<std::function<void()>> next_turn_;  ///< Callbacks that may not run inside the call that caused them.
  std::set<std::string> unreadable_keys_;         ///< The first few whose values this build cannot decode.
};

}  // namespace weir::directory
