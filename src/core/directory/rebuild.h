#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "core/cluster/context.h"
#include "core/directory/keys.h"
#include "core/directory/local_copy.h"

namespace weir::directory {

using Entries = std::vector<std::pair<std::string, Directory::Value>>;

/// One broker's share of writing a new generation of etcd's contents. EtcdState owns it for as long as the rebuild
/// lasts. There is no coordinator, and every broker takes these steps:
///
///  0. It makes sure that its folder has not missed a restore, for which it may wait for all (rebuild_histories.cpp).
///  1. It marks the root as incomplete at the next generation, unless another has. That stops all other brokers too.
///  2. It writes every value that it knows, unless etcd has a newer one for that key by then.
///  3. It writes its "done" key, which says whether etcd still had the newest write that this broker knew of.
///  4. When every broker on the new membership is done or retired, it sees that the names, placements and tenants of
///     the old generation are carried over, and then marks the root as complete.
///
/// No broker uses the directory between its steps 1 and 4, so the new generation has all that any of them acted on.
/// A primary that has yet to take step 1 can still make a name. So from step 3 on, a copy here takes new names only
/// from a broker that knows that the rebuild has ended (Follower::may_take()).
/// Every step may be repeated. If etcd may have gone back again meanwhile, the broker begins again at step 1.
class Rebuild {
 public:
  /// What a rebuild needs from the rest of the broker. Any of these calls but the first three may destroy the Rebuild.
  class Owner {
   public:
    /// The entries for the publishers and sessions in this broker's logs, or nothing if they cannot be read yet.
    virtual std::optional<Entries> names() = 0;
    /// Dials the broker of that name, unless it is linked, and returns whether the last call failed.
    virtual bool is_out_of_reach(const std::string& broker) = 0;
    /// As MembershipWatcher::wanted_move().
    virtual std::optional<Member> wanted_move(const Membership& membership) = 0;
    virtual void on_foreign_root() = 0;
    /// The cluster has been restored to before what this broker knows, and has gone on from there.
    virtual void on_left_behind() = 0;
    /// Whether etcd has shown this process all that its folder knew of, or the process has joined a rebuild.
    virtual bool is_known_to_share_history() const = 0;
    /// Whether this process has had etcd's contents confirmed by the witnesses, so that it need wait for nobody.
    virtual bool has_been_in_use() const = 0;
    /// The broker waits in step 0. It should answer the operator, but may link to no peer until it has joined.
    virtual void on_awaiting_comparisons() = 0;
    /// etcd has no root. Returns whether this broker has enough of its cluster to begin a rebuild.
    virtual bool on_empty_etcd() = 0;
    /// A later generation than this broker's has been completed.
    virtual void on_generation(std::uint64_t generation) = 0;
    /// The root now stops every broker that reads it.
    virtual void on_rebuild_joined() = 0;
    /// The newest membership that any broker has written into the new generation so far.
    virtual void on_membership(const Directory::Value& membership) = 0;

   protected:
    ~Owner() = default;
  };

  /// The local copy must know its cluster. `name` is this broker's.
  Rebuild(Context& context, Store& store, LocalCopy& local, std::string name, Owner& owner);

  void work();
  /// For a value that this broker learns from a peer after the rebuild has begun.
  void add(const std::string& key, const Directory::Value& value);
  /// Records an operator's assurance that these brokers are gone. They are retired once all others are done. The
  /// assurance may be old by then, so none is retired while it answers calls.
  void go_without(std::set<std::string> brokers) { given_up_ = std::move(brokers); }

  bool has_joined() const { return attempt_->generation != 0; }
  /// The brokers that had not compared, or were not done, when this one last looked.
  const std::vector<std::string>& waiting_for() const { return attempt_->waiting_for; }

 private:
  /// All progress since step 1. Answers hold a weak pointer to it, so they are ignored once it has been replaced.
  struct Attempt {
    std::uint64_t generation = 0;  ///< Zero until step 1 is done.
    bool has_compared_histories = false;
    std::set<std::string> compared;  ///< The "compared" keys that have been seen.
    std::optional<std::uint64_t> interruptions;
    Store::WriteId newest;
    std::deque<Entries::value_type> unwritten;
    std::size_t in_flight = 0;
    std::map<std::string, Directory::Revision> queued_names;
    std::string done_as;             ///< The "done" key that this broker has written, if any.
    Instant disk_deadline = kNever;  ///< Until when step 3 waits for this broker's own disk.
    std::set<std::string> done;      ///< The "done" keys that have been seen.
    std::vector<std::string> waiting_for;
    std::map<std::string, Member> moves;  ///< The "moving" keys that have been seen.
    std::set<std::string> staying;        ///< The "done" keys of brokers that have no "moving" key.
    Store::Revision moving_revision = 0;  ///< Of this broker's "moving" key.
    bool has_lost_writes = false;         ///< Some "done" key says so.
    bool has_kept_a_write = false;        ///< Some broker found the newest write that it knew of.
    Store::Revision checked_root = 0;     ///< The root under which check_for_another_history() has found none.
    std::set<std::string> empty_disks;    ///< The "done" keys of brokers that knew of no write.
    std::deque<Entries::value_type> uncarried;
    std::string carried_to;         ///< The last key of the old generation that this broker has queued.
    std::string others_carried_to;  ///< The same for all brokers, when this one last looked.
    Instant carry_at = kNever;      ///< When this broker takes that task over, unless it moves on by then.
    Root root;                      ///< As it was last read.

    bool was_etcd_intact() const { return has_kept_a_write && !has_lost_writes; }
  };
  using Then = std::function<void(const Store::Answer&)>;

  Store::Done expect_answer(Then then, std::function<void()> if_unreached = {});
  void get(std::string key, Then then);
  void swap(std::string key, Store::Revision expected, std::string bytes, Then then);

  void on_root(const Store::Value& stored);
  void check_for_another_history(const Root& root, const Store::Value& stored);
  void join(std::uint64_t generation);
  void write_entry(Entries::value_type entry, bool is_carried);
  void on_membership(const Store::Value& stored, Store::Revision root_revision);
  std::string own_done_key(const Membership& membership) const;
  bool queue_names();
  void finish_own_part(const std::string& key);
  void wait_for_others(Membership membership, const Store::Value& stored, Store::Revision root_revision);
  void write_done_key(const std::string& key);
  void read_done_key(const std::string& key);

  // Step 0 (rebuild_histories.cpp). `stored` is etcd's LatestStarts.
  void compare_histories(const Store::Value& stored, const Store::Value& stored_root, const Root& root);
  bool have_all_compared(const Membership& membership, Store::Revision root);
  void await_comparisons(const Membership& membership, const Store::Value& stored_root, Root root);

  // Before step 3, at a new address (rebuild_moves.cpp).
  void move_with_others(Membership membership, const Store::Value& stored);
  void replace_membership(const Membership& membership, const Store::Value& stored);

  // Step 4 (rebuild_carry_over.cpp).
  void carry_over(const Membership& membership, std::function<void()> when_done);
  void carry_page_after(const std::string& key);
  bool should_carry(const Entries::value_type& old, const Directory::Value& present) const;

  Context& context_;
  Store& store_;
  LocalCopy& local_;
  const std::string name_;
  Owner& owner_;
  std::shared_ptr<Attempt> attempt_ = std::make_shared<Attempt>();
  std::set<std::string> given_up_;
  Instant next_root_read_;
};

}  // namespace weir::directory
