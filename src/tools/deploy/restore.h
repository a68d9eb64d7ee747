#pragma once

// What `weir restore` does to the data folders of a stopped host. Everything that can be refused comes before the first
// change, nothing is deleted, and a command that was interrupted may be given again.

#include <filesystem>
#include <vector>

#include "weir/error.h"

namespace weir::deploy {

/// The data folder of one broker or etcd member.
struct DataFolder {
  std::string name;
  std::filesystem::path path;
  std::filesystem::path backup = {};  ///< Where its copy is, if one is to be put in place.
  std::string etcd_peer = {};         ///< For an etcd member, the address at which the others reach it.

  bool is_etcd() const { return !etcd_peer.empty(); }
};

/// One sentence for each folder, that says what was done.
using RestoreReport = std::vector<std::string>;

/// Copies each backup, verifies the copy, and puts that in the folder's place. The folder is moved aside. An etcd
/// member is left empty if the backup has no data of it from the same address.
Result<RestoreReport> restore_from_backups(const std::vector<DataFolder>& folders, bool is_drill);

/// Declares that the brokers' folders have gone back in a way that their seals do not show.
Result<RestoreReport> declare_rollback(const std::vector<DataFolder>& folders, bool is_drill);

/// Declares that the brokers' folders are copies which have lost nothing, and seals them again.
Result<RestoreReport> declare_move(const std::vector<DataFolder>& folders);

}  // namespace weir::deploy
