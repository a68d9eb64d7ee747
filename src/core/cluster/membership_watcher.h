#pragma once

#include "core/cluster/context.h"
#include "ports/directory.h"
#include "weir/error.h"

namespace weir {

/// Keeps the ClusterView up to date with the directory's membership, and adds this broker to that. The Broker owns it.
/// The membership is one key, so that a thousand brokers starting together cost one write and one watch each.
class MembershipWatcher {
 public:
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
  void enrol(const Directory::Value& current);

  Context& context_;
  Directory& directory_;
  const Member self_;
  const Membership founders_;
  bool enrolling_ = false;
};

}  // namespace weir
