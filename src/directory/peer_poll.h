#pragma once

#include <map>

#include "cluster/peers.h"
#include "wire/peer_type.h"

namespace weir::directory {

/// Up to ten brokers, `self` first, spread evenly over the sites. Retired brokers are left out.
std::vector<BrokerId> sample_of_brokers(const Roster& roster, BrokerId self);

/// Finds out what the rest of the cluster knows of etcd, by getting a fresh reply from enough other brokers.
/// A reply needs no contents, because Peers sends a broker's newest known write ahead of anything else on a link.
///
/// A broker that was paused, cut off or stopped may know nothing of the writes that etcd has lost, and so may a few
/// others with it. Enough is therefore more than half of a sample of all brokers. So that brokers which are dead for
/// good cannot stop the rest, less will do after a while: exactly half, or a holder of every stream.
class PeerPoll {
 public:
  struct Query {
    static constexpr auto kType = wire::PeerType::poll_query;
    std::uint64_t number;
  };
  struct Reply {
    static constexpr auto kType = wire::PeerType::poll_reply;
    std::uint64_t number;
  };

  PeerPoll(Context& context, Peers& peers) : context_(context), peers_(peers) {}

  /// Begins a new poll, and forgets all replies so far.
  void restart();
  /// As restart(), but if the last poll had to make do without a majority, this one does not wait for one either.
  void repeat();
  /// Rises with every poll, and is never zero.
  std::uint64_t number() const { return number_; }
  /// Asks whoever has not been asked on its present link. Call it in every turn until has_enough_replies().
  void work();
  bool has_enough_replies() const;
  /// Some broker of this cluster has been in touch. That is no reply, but this broker is then not alone.
  void note_contact() { has_had_contact_ = true; }
  /// Whether it has waited so long for a majority that less will do.
  bool is_overdue() const { return context_.now - began_ >= context_.settings.settle; }
  void set_holders(LogId stream, BrokerId primary, BrokerId backup) { holders_[stream] = {primary, backup}; }
  /// Those of the sample that have not replied.
  std::vector<BrokerId> missing() const;

  /// Returns false if the frame is not part of a poll.
  bool on_frame(Link from, Bytes frame);

 private:
  struct Asked {
    Link link;
    bool has_replied = false;
  };

  void ask(BrokerId broker);
  bool has_replied(BrokerId broker) const;
  std::size_t replies() const { return sample_.size() - missing().size(); }
  bool has_heard_from_every_stream() const;

  Context& context_;
  Peers& peers_;
  std::uint64_t number_ = 1;
  Instant began_;
  bool has_had_contact_ = false;  ///< During this poll.
  std::vector<BrokerId> sample_;
  std::map<BrokerId, Asked> asked_;
  std::map<LogId, std::pair<BrokerId, BrokerId>> holders_;
};

}  // namespace weir::directory
