#pragma once

#include "core/cluster/context.h"
#include "core/cluster/holder_probe.h"
#include "ports/directory.h"
#include "weir/error.h"

namespace weir {

/// Makes the entry's peer address a former one, and empties the others. Nobody can call it until it has moved.
void leave_address(Member& listed);
/// Gives an entry of the membership another's addresses. A new peer address begins a new tenure.
void move_member(Member& listed, const Member& to);
/// Records the mark of a drill, if the member's folder has a new one. The first of a drill draws a branch.
void note_drill(Membership& membership, Member& listed, std::uint64_t mark, std::mt19937_64& random);

/// Keeps the ClusterView up to date with the directory's membership, and adds this broker to that. The Broker owns it.
/// The membership is one key, so that a thousand brokers starting together cost one write and one watch each.
///
/// A name has one holder. A process that enrols at a new address begins a new tenure, which ends the last one. A disk
/// from a tenure that has ended cannot take the name back, although it may be used at the present holder's address.
/// An empty disk at a former address may be a replaced machine that was wiped, or an operator moving the broker back.
/// So it *challenges* the holder, and so does a disk that was displaced by another at the same address. The
/// challenger calls the holder and sets a flag in the membership. It gets the name only if the holder does not answer,
/// and neither the holder nor a peer that is linked to it clears the flag. Silence is not enough for an empty disk,
/// which also waits until an operator has retired the holder.
class MembershipWatcher {
 public:
  /// What the watcher needs from the rest of the broker.
  struct Owner {
    std::function<Enrolment()> last_enrolment = [] { return Enrolment{}; };
    std::function<std::uint64_t()> folder = [] { return std::uint64_t{0}; };  ///< As in Member.
    std::function<void(Enrolment)> on_enrolled = [](Enrolment) {};
    /// The name belongs to another process now. This one must stop.
    std::function<void(const Member& holder)> on_replaced = [](const Member&) {};
    /// The write with which this process enrolled has been lost or undone. It must start again.
    std::function<void(std::string_view why)> on_enrolment_lost = [](std::string_view) {};
    std::function<bool()> is_directory_being_rebuilt = [] { return false; };
    /// Dials that broker, unless it is linked.
    std::function<bool(BrokerId)> is_linked = [](BrokerId) { return false; };
  };
  Owner owner;

  /// `founders` becomes the membership if the directory has none yet. The network is for the HolderProbe.
  MembershipWatcher(Context& context, Directory& directory, Member self, Membership founders,
                    Network* network = nullptr);

  /// Whether this broker is in the membership. Until it is, the ClusterView is empty and the broker can do nothing.
  bool enrolled() const { return context_.cluster.self != kNoBroker; }
  void work();
  HolderProbe& probe() { return probe_; }
  /// Returns this broker's addresses, if all that keeps it from enrolling is that the membership has others.
  /// They are marked `is_challenged` if it may take them only when every other broker moves too.
  std::optional<Member> wanted_move(const Membership& membership);

  /// Reads the membership afresh, and says whether the directory answered.
  void refresh(std::function<void(bool reached)> done);
  /// Changes one member's entry, unless `change` returns an error. The ClusterView is up to date when that is called.
  void update(std::string name, std::function<Error(Member&)> change, std::function<void(Error)> done);
  /// Tries to make the change, at most once in a heartbeat. Call it again and again, until the ClusterView shows it.
  void report(const std::function<void(Membership&)>& change);
  // These two fail unless the directory still has the membership of the ClusterView.
  void set_names_lost_in(std::uint64_t generation, std::function<void(bool is_set)> done);
  void clear_lost_names(Directory::Revision now, std::function<void(bool is_cleared)> done);

 private:
  /// Calls `done` once the ClusterView has whatever the directory then holds.
  void replace(const Membership& next, std::function<void(const Directory::Answer&)> done);
  void apply(const Directory::Value& value);
  bool stop_if_replaced(const Membership& membership);
  void enrol(const Directory::Value& current);
  bool must_challenge(const Membership& membership, const Member& listed) const;
  bool has_won_challenge(Membership membership, BrokerId id, const Directory::Value& current);
  bool is_displaced_in(const Membership& membership) const;
  void challenge_during_rebuild();
  void give_up_challenge(const Membership& membership, const Member& holder);
  void answer_challenges();
  void record_configuration();
  Duration patience() const;
  void write(const Membership& membership, const Directory::Value& current);

  Context& context_;
  Directory& directory_;
  Member self_;
  Membership founders_;
  bool is_recording_configuration_ = false;
  HolderProbe probe_;
  bool enrolling_ = false, is_answering_ = false, has_won_ = false, has_reported_wait_ = false, has_challenges_ = false;
  Directory::Revision flag_set_at_ = 0;         ///< The write with which this process challenged the holder, if it has.
  Directory::Revision challenge_revision_ = 0;  ///< Of the last membership in which a challenge was seen to stand.
  Instant challenge_won_at_ = kNever, challenge_seen_at_;
  Instant rebuild_challenge_won_at_ = kNever;
  Directory::Value withheld_;  ///< The last membership in which this broker is listed but did not enrol.
  Instant vouch_at_ = kNever;  ///< When to answer for other brokers that have been challenged.
  Directory::Revision flags_revision_ =
      0;  ///< Of the last membership in which other brokers were seen to be challenged.
  Instant flags_seen_at_;
  Instant next_report_;
};

}  // namespace weir
