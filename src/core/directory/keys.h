#pragma once

// How the directory is laid out in etcd. docs/internals/disk.md describes the same for operators.

#include <optional>

#include "core/directory/witnesses.h"
#include "ports/directory.h"
#include "ports/store.h"

namespace weir::directory {

/// This key belongs to no generation. It says whose directory this is, which generation is the newest, and
/// which brokers are its witnesses.
struct Root {
  static constexpr const char* kKey = "root";
  static constexpr int kFieldNumbers[] = {1, 2, 3, 4, 5, 6, 7, 8, 30, 60};

  std::uint64_t cluster = 0;  ///< Membership::identity
  std::uint64_t generation = 0;
  bool is_complete = false;  ///< False while the brokers are still writing that generation.
  Witnesses witnesses;       ///< None until it is complete.
  /// The latest generation whose rebuild found that etcd had lost writes, or may have, and how many rebuilds in a row
  /// have found that it had lost none. Earlier builds recorded neither.
  std::uint64_t lost_writes_in = 0, intact_rebuilds = 0;
  std::uint64_t emptied_in = 0;     ///< The latest generation whose rebuild found etcd empty, and not merely old.
  std::uint64_t full_rebuilds = 0;  ///< How many rebuilds in a row every broker has taken part in, with its disk.
  /// How many in a row have lacked at most one disk, and so have had a holder of every log that was ever placed.
  std::uint64_t nearly_full_rebuilds = 0;
  /// A broker that has just started finds that this complete generation lacks writes. All must stop using it, and
  /// compare their histories, before the next begins.
  bool is_in_doubt = false;
};

/// An operator's order to rebuild, which `weir rebuild-etcd --plan` leaves in etcd. It holds for one generation.
struct RebuildOrder {
  static constexpr const char* kKey = "rebuild-order";
  static constexpr int kFieldNumbers[] = {1, 2, 3};

  std::uint64_t cluster = 0;         ///< Membership::identity
  std::uint64_t replaces = 0;        ///< The generation.
  std::vector<std::string> without;  ///< The brokers to retire instead of waiting for them.
};

/// Each rebuild writes its keys under a new prefix. So nothing has to be deleted first, and a late write that was meant
/// for an earlier generation does no harm.
std::string prefix_of(std::uint64_t generation);

/// The key that a broker writes when it has put all that it knows into a generation. It names the tenure, so that a
/// process that has been replaced cannot speak for its successor.
std::string done_key(std::uint64_t generation, std::string_view broker, std::uint32_t tenure = 0);
/// The key with the new addresses of the broker that has that "done" key.
inline std::string moving_key(const std::string& done) { return done + "/moving"; }

/// The key which says that a broker has shown what it knows of the streams' starts, or need not be awaited for that.
/// `root` is the root's revision, so that the key counts for one rebuild only.
std::string compared_key(Store::Revision root, std::string_view broker);
/// Its values.
inline constexpr const char *kHasCompared = "compared", *kIsExcused = "excused";

/// The key with which a broker tells `weir init` that it is running, and has no data of any cluster.
std::string empty_disk_key(std::string_view broker);

/// What to store for an ordinary write. Empty bytes stay empty, since they delete the key.
std::string stored_as_new(std::string_view bytes);

/// What to store for a value that a rebuild puts back. It keeps its revision, so brokers that hold the value see no
/// change.
std::string stored_as_restored(const Directory::Value& value);

/// The directory's revision for one of etcd's own.
Directory::Revision revision_of(std::uint64_t generation, Store::Revision stored);

/// The value that the directory's users see. An ordinary write's revision is above all of earlier generations, whatever
/// etcd's own revisions have done.
Directory::Value value_from(std::uint64_t generation, const Store::Value& stored);

/// etcd's own revision for a value of this generation, or for an absent one. A restored value's has to be read.
std::optional<Store::Revision> store_revision_of(std::uint64_t generation, Directory::Revision revision);

}  // namespace weir::directory
