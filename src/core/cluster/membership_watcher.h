#pragma once

#include "core/cluster/context.h"
#include "ports/directory.h"
#include "weir/error.h"

namespace weir {

/// Keeps the ClusterView up to date with the directory's membership, and adds this broker to that. The Broker owns it.
/// The membership is one key, so that a thousand brokers starting together cost one write and one watch each.
///
/// A name has one holder. A process that enrols at a new address begins a new tenure, which ends the last one. A disk
/// from a tenure that has ended cannot take the name back, although it may be used at the present holder's address.
/// An empty disk at a former address may be a replaced machine that was wiped, or an operator moving the broker back.
/// So it *challenges* the holder, and gets the name only if there is no answer.
class MembershipWatcher {
 public:
  /// What the watcher needs from the rest of the broker.
  struct Owner {
    std::function<Enrolment()> last_enrolment = [] { return Enrolment{}; };
    std::function<void(Enrolment)> on_enrolled = [](Enrolment) {};
    /// The name belongs to another process now. This one must stop.
    std::function<void(const Member& holder)> on_replaced = [](const Member&) {};
    /// etcd has lost the write with which this process enrolled. It must start again.
    std::function<void()> on_enrolment_lost = [] {};
  };
  Owner owner;

  /// `founders` becomes the membership if the directory has none yet.
  MembershipWatcher(Context& context, Directory& directory, Member self, Membership founders);

  /// Whether this broker is in the membership. Until it is, the ClusterView is empty and the broker can do nothing.
  bool enrolled() const { return context_.cluster.self != kNoBroker; }
  void work();

  /// Reads the membership afresh, and says whether the directory answered.
  void refresh(std::function<void(bool reached)> done);
  /// Changes one member's entry, unless `change` returns an error. The ClusterView is up to date when that is called.
  void update(std::string name, std::function<Error(Member&)> change, std::function<void(Error)> done);

 private:
  void apply(const Directory::Value& value);
  bool stop_if_replaced(const Membership& membership);
  void enrol(const Directory::Value& current);
  bool must_challenge(const Membership& membership, const Member& listed) const;
  bool has_won_challenge(Membership membership, BrokerId id, const Directory::Value& current);
  void answer_challenge();
  void write(const Membership& membership, const Directory::Value& current);

  Context& context_;
  Directory& directory_;
  const Member self_;
  const Membership founders_;
  bool enrolling_ = false, is_answering_ = false, has_challenged_ = false;
  Directory::Revision challenge_revision_ = 0;  ///< Of the last membership in which a challenge was seen to stand.
  Instant challenge_won_at_ = kNever;
};

}  // namespace weir
