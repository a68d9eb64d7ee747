#pragma once

// `weir etcd`: starts one etcd member so that, whatever is on its disk, it either takes part safely or waits.
//
// etcd assumes that a member's disk never forgets. If it has, the member exits, or votes as if it had promised nothing.
// So the launcher first asks the other members, and replaces its own data with theirs if it must. These rules hold:
//
// - Data is given up only while a majority of the other members is working, or if every log has forked from every
//   other. Even then it is only moved aside.
// - A member without data runs no etcd, and so cannot vote, until a leader takes it in or it founds a new etcd.
// - It founds one only if a majority of the members have no data, and none that can be reached has any.
// - Every etcd that is founded has IDs of its own, so it refuses the members of an earlier one. Their watchdogs send
//   those back to the launcher, and they rejoin.
// - Members that start while there is no leader compare their logs with the others' first, and one that has forked
//   stays out. One that forks while it runs is sent back to the launcher by its watchdog.
// - A member takes the place of one with its name at another address only if its plan is the later one.
// - The names of sessions outlast the emptying of a member's folder, and are given to an etcd that has lost them.
// - Each step is chosen from what the disk and the others say now, so the launcher may be killed at any point.
//
// docs/runbooks.md has the operator's view, and journal/etcd-launcher.md the reasons.

#include "tools/etcd_launcher/config.h"

namespace weir::launcher {

/// Ends by replacing this process with etcd, so it returns only with a reason why it cannot. Call it on the main
/// thread.
Error launch(Config config);

/// The peer address at which a member last ran on that data folder, if the folder says.
std::optional<std::string> address_in_data(const std::filesystem::path& data);
/// Whether etcd is running on that data folder.
bool is_in_use(const std::filesystem::path& data);

}  // namespace weir::launcher
