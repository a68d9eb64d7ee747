#pragma once

#include <map>
#include <utility>

#include "core/cluster/peers.h"
#include "core/cluster/settings.h"
#include "core/directory/local_copy.h"
#include "core/directory/witnesses.h"
#include "protocol/peer_type.h"

namespace weir::directory {

/// Exchanges what this broker knows of etcd with the witnesses, by getting a fresh reply from enough of them. It also
/// replies to other brokers' polls. The Confirmer owns it.
///
/// A query leaves the poller's newest write with the witness, and the reply brings back all the unconfirmed writes that
/// have been left there. The newest confirmed one needs no field, because Peers sends it ahead of anything else on a
/// link. So of two polls that share a witness, the later hears of the earlier one's write.
class PeerPoll {
 public:
  enum class Purpose : std::uint8_t {
    check,         ///< To hear of any write that etcd must have.
    confirm,       ///< To tell of a write. A witness replies once that is on its disk.
    check_branch,  ///< Both at once. The write is one that only the poller's branch of etcd has, if that has forked.
  };
  struct Query {
    static constexpr auto kType = wire::PeerType::poll_query;
    static constexpr int kFieldNumbers[] = {1, 2, 3};
    std::uint64_t number;
    Purpose purpose;
    KnownWrite seen;
  };
  struct Reply {
    static constexpr auto kType = wire::PeerType::poll_reply;
    static constexpr int kFieldNumbers[] = {1, 2, 3, 4, 50, 51};
    std::uint64_t number;
    std::uint64_t generation;
    Store::Writes unconfirmed;
    bool may_have_forgotten = false;  ///< It has not checked etcd since it started, and its disk may be old or empty.
    bool is_unsealed = false;         ///< Its disk is known to be one of those: see LocalCopy::Header.
    /// It is using etcd, and has read it since the query came. So it knows of whatever an unsealed witness has lost.
    bool has_read_etcd = false;
  };

  PeerPoll(const Settings& settings, TurnClock& clock, Peers& peers, LocalCopy& local)
      : settings_(settings), clock_(clock), peers_(peers), local_(local) {}

  /// Begins a new poll, and forgets all replies so far. `seen` is the newest write that etcd has shown this broker.
  void begin(Purpose purpose, const Store::WriteId& seen);
  /// Rises with every poll, and is never zero.
  std::uint64_t number() const { return number_; }
  Purpose purpose() const { return purpose_; }
  /// Asks whoever has not been asked on its present link. Call it in every turn until has_enough_replies().
  void ask(const std::vector<BrokerId>& brokers);
  bool has_enough_replies(const Witnesses& witnesses) const;
  /// Whether it has taken so long that an operator should be told.
  bool is_overdue() const { return clock_.now - began_ >= settings_[setting::failback_delay]; }
  bool has_replied(BrokerId broker) const;
  bool has_replied_unsealed(BrokerId broker) const { return has_replied(broker) && asked_.at(broker).is_unsealed; }
  /// Whether a write could have been confirmed by only unsealed witnesses and silent ones, who may still know of it.
  bool rests_on_unsealed_witnesses(const Witnesses& witnesses) const;

  /// Returns false if the frame is not part of a poll.
  bool on_frame(Link from, Bytes frame);
  /// Sends the replies that were waiting for this broker's disk. Call it in every turn.
  void send_replies();
  /// Says that this broker has finished a check, and so knows of every write that its disk may have lost.
  void on_caught_up();
  /// Call these when this broker sends a read of the root, and when it gets the answer while it is using etcd.
  void on_read_sent();
  void on_read_answered();
  /// Whether some broker has polled this one since the last call.
  bool take_was_asked() { return std::exchange(was_asked_, false); }

 private:
  struct Asked {
    Link link;
    bool has_replied = false, may_have_forgotten = false, is_unsealed = false, has_read_etcd = false;
  };
  struct OwedReply {
    Link link;
    std::uint64_t number;
    Journal::Mark after;
    bool has_read_etcd = false;
  };

  const Settings& settings_;
  TurnClock& clock_;
  Peers& peers_;
  LocalCopy& local_;
  std::uint64_t number_ = 1;
  Purpose purpose_ = Purpose::check;
  KnownWrite seen_;
  Instant began_;
  bool was_asked_ = false, may_have_forgotten_ = true;
  std::map<BrokerId, Asked> asked_;
  std::map<BrokerId, OwedReply> owed_;        ///< Only a peer's latest poll matters.
  std::map<BrokerId, OwedReply> owed_again_;  ///< Once this broker has caught up.
  /// Checks are owed a further reply after a read of etcd. For the second, that read has been sent.
  std::map<BrokerId, OwedReply> owed_after_next_read_, owed_after_read_;
};

}  // namespace weir::directory
