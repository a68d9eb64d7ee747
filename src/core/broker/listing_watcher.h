#pragma once

#include "core/cluster/findings.h"
#include "core/cluster/membership_watcher.h"
#include "core/directory/guard.h"

namespace weir {

/// The key that a log's primary writes, in each generation but the first, once the directory has all the log's names.
std::string listed_key(LogId log);

/// After a rebuild of etcd, polls it until every log has been listed (see BindingAudit), and then says so in the
/// Context's NameListing. Until then a name that has no binding may belong to a log that is away. Roles owns it.
class ListingWatcher {
 public:
  ListingWatcher(Context& context, directory::Guard& directory, MembershipWatcher& membership_watcher)
      : context_(context), directory_(directory), membership_watcher_(membership_watcher) {}

  void work();
  /// Names the logs that are awaited.
  void add_to(Findings& findings) const;

 private:
  void on_keys(const directory::Guard::Revisions& keys);
  void read_membership();
  void end_poll();
  std::vector<std::string> awaited(bool streams) const;

  Context& context_;
  directory::Guard& directory_;
  MembershipWatcher& membership_watcher_;
  directory::Guard::Revisions keys_;  ///< As the last poll found them.
  bool is_polling_ = false;
  Instant next_poll_;
};

}  // namespace weir
