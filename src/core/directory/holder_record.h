#pragma once

#include "core/cluster/membership_watcher.h"
#include "core/directory/guard.h"

namespace weir::directory {

/// The process that has last taken a broker's name.
struct Holder {
  static constexpr int kFieldNumbers[] = {1, 2, 3, 4, 5};
  std::uint64_t incarnation = 0;
  std::uint32_t tenure = 0;
  std::uint64_t folder = 0;    ///< As in BrokerLifetime.
  std::string listener;        ///< As in Runtime.
  bool may_have_twin = false;  ///< Whose lease has yet to end. A process that starts meanwhile must wait too.
};

/// Keeps this broker's Holder in the directory, since the membership does not change when a machine is replaced at its
/// own address. The Broker owns it.
///
/// A process that finds its record overwritten steps aside. One that overwrites the record of another folder and
/// another listener cannot know that its predecessor has stopped, and first has the membership say so. The membership
/// then names the folder too, so that the predecessor cannot take the name back merely by starting again.
///
/// If only the listener differs, the machine has either rebooted or been cloned. That is not listed, since every power
/// cut would be, and changes to tenants wait for the TenantLease of such a *twin* to end.
///
/// The witnesses keep every broker's record, so that a rebuild puts back that of a machine which takes no part in it.
class HolderRecord {
 public:
  HolderRecord(Context& context, Guard& directory, MembershipWatcher& membership, std::uint64_t incarnation);

  /// Call it in every turn once the broker is enrolled.
  void work();

 private:
  void give_way();
  bool may_predecessor_be_running(const Directory::Value& present) const;
  void note_possible_twin(const Holder& last);
  void replace(const Directory::Value& present);
  void write(Directory::Revision expected);
  Holder own() const;

  Context& context_;
  Guard& directory_;
  LocalCopy& local_;
  BrokerLifetime& lifetime_;
  MembershipWatcher& membership_;
  const std::uint64_t incarnation_;
  const std::string key_;
  bool is_writing_ = false;
  bool has_recorded_twin_ = false;
  bool watches_all_records_ = false;
  /// The highest revisions at which the record has named this process, and another.
  Directory::Revision own_revision_ = 0, others_revision_ = 0;
  std::uint32_t others_tenure_ = 0;  ///< In the record at `others_revision_`.
};

}  // namespace weir::directory
