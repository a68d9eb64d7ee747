#pragma once

#include <memory>
#include <set>

#include "core/cluster/peers.h"
#include "core/directory/broker_lifetime.h"
#include "core/directory/folder_check.h"
#include "core/directory/rebuild.h"
#include "core/directory/watches.h"

namespace weir::directory {

/// Decides when etcd may be used, and when it must be rebuilt, from the writes that this broker and its peers know of.
/// The Guard owns it.
///
///     starting --> checking <--> in use
///        ^  \         |            |
///        |   +--------+------------+--> rebuilding
///        +----------------------------------+
class EtcdState final : private Rebuild::Owner {
 public:
  enum class State {
    starting,    ///< The root has not yet shown that etcd holds this broker's generation.
    checking,    ///< Contact with etcd has been interrupted, and the witnesses are being polled.
    in_use,      ///< etcd has all that the witnesses knew of, and contact has been unbroken since.
    rebuilding,  ///< etcd lacks something, or its root is not what this broker expects.
  };
  using Names = std::function<std::optional<Entries>()>;
  using WantedMove = std::function<std::optional<Member>(const Membership&)>;
  using Then = std::function<void(const Store::Answer&)>;

  /// `names` and `wanted_move` are as in Rebuild::Owner. `on_entered` is called whenever a state begins, or begins
  /// afresh.
  EtcdState(Context& context, Store& store, Peers& peers, LocalCopy& local, BrokerLifetime& lifetime, Watches& watches,
            Names names, WantedMove wanted_move, std::function<void(State)> on_entered);

  State state() const { return state_; }
  bool has_been_in_use() const override { return has_been_in_use_; }
  bool is_enrolled() const { return context_.cluster.self != kNoBroker; }
  std::uint64_t generation() const { return local_.header().newest.generation; }
  Store::Writes required() const;
  /// Some broker has confirmed all writes up to this revision of etcd's own.
  Store::Revision confirmed() const { return local_.header().confirmed.revision; }
  const Store::WriteId& seen() const { return seen_; }
  /// That of the latest answer.
  const std::string& refusal() const { return refusal_; }
  Store::Done validated(Then then);
  void note_write(const Store::WriteId& write);
  void note_confirmed(const Store::WriteId& write);

  void start();
  /// Returns whether etcd's root, which may be unreadable, is the one that this broker expects. If not, it acts on
  /// that.
  bool accept_root(const std::optional<Root>& root);
  void begin_checking() { enter(State::checking); }
  void begin_using();
  void begin_rebuilding();

  /// Null unless the directory is being rebuilt.
  Rebuild* rebuild() const { return rebuild_.get(); }
  /// Whether watchers are given the local copy's values, since etcd has none that can be used.
  bool is_using_local_values() const { return rebuild_ && (rebuild_->has_joined() || is_awaiting_comparisons_); }
  /// As Guard::order_rebuild().
  bool order_rebuild(std::set<std::string> without);
  void obey_recorded_order();
  std::string rebuild_command() const;
  /// Empty unless etcd holds another cluster, or is being rebuilt.
  std::string trouble() const;

 private:
  void tell_peers();
  void on_peers_known_write(const KnownWrite& theirs, const Store::WriteId& confirmed);
  void enter(State state);
  void set_awaiting_comparisons(bool is_awaiting);

  std::optional<Entries> names() override { return names_(); }
  std::optional<Member> wanted_move(const Membership& membership) override { return wanted_move_(membership); }
  bool is_out_of_reach(const std::string& broker) override;
  bool is_known_to_share_history() const override;
  void on_awaiting_comparisons() override;
  void on_foreign_root() override;
  void on_left_behind() override { lifetime_.stop_as_left_behind(); }
  void on_generation(std::uint64_t generation) override;
  void on_rebuild_joined() override;
  void on_membership(const Directory::Value& membership) override;
  bool on_empty_etcd() override;

  Context& context_;
  Store& store_;
  Peers& peers_;
  LocalCopy& local_;
  BrokerLifetime& lifetime_;
  Watches& watches_;
  const Names names_;
  const WantedMove wanted_move_;
  const std::function<void(State)> on_entered_;
  std::unique_ptr<Rebuild> rebuild_;
  FolderCheck folder_check_{store_, local_, lifetime_};

  State state_ = State::starting;
  std::string refusal_, logged_refusal_;
  bool has_been_in_use_ = false, has_joined_a_rebuild_ = false, is_etcd_foreign_ = false;
  bool is_awaiting_comparisons_ = false;
  bool has_only_its_own_membership_ = false;    ///< It was given that to enrol with, and not etcd's.
  Store::WriteId seen_;                         ///< The newest write in any answer since the last interruption.
  std::optional<RebuildOrder> recorded_order_;  ///< As etcd last showed it, until it is obeyed.
  std::uint64_t interruptions_ = 0;             ///< The highest count in any answer so far.
  std::uint64_t rebuilds_ = 0;  ///< Rises when one begins or ends, which voids all operations in flight.
};

}  // namespace weir::directory
