#include "tools/deploy/restore.h"

#include <fmt/core.h>
#include <sys/stat.h>

#include <list>
#include <set>

#include "runtime/disk/drill.h"
#include "runtime/disk/folder.h"
#include "runtime/disk/label.h"
#include "runtime/disk/seal.h"
#include "runtime/os/files.h"
#include "runtime/os/process.h"
#include "tools/deploy/backup_check.h"
#include "tools/deploy/backup_manifest.h"
#include "tools/etcd_launcher/launcher.h"
#include "tools/etcd_launcher/wal.h"

namespace weir::deploy {
namespace {

namespace fs = std::filesystem;

Result<os::Descriptor> lock_stopped(const DataFolder& folder) {
  if (folder.is_etcd() && launcher::is_in_use(folder.path))
    return Error{Code::invalid_config,
                 fmt::format("etcd is using the folder {}; stop {} first", folder.path.string(), folder.name)};
  Result<os::Descriptor> lock = os::lock_folder(folder.path);
  if (lock || lock.error().code != Code::invalid_config) return lock;
  return Error{Code::invalid_config, fmt::format("{}; stop {} first", lock.error().message, folder.name)};
}

/// Whether that data is known to be from this etcd member's address. Any other names the members and the brokers of
/// another place, so a copy that started from it would call the original's brokers, and replace them.
bool was_written_here(const DataFolder& member, const fs::path& data) {
  return launcher::address_in_data(data) == member.etcd_peer;
}

/// Backups are often protected from writing, and neither a broker nor etcd could use such files.
void copy_writably(const fs::path& from, const fs::path& to) {
  for (const fs::directory_entry& entry : fs::directory_iterator(from)) {
    const fs::path copy = to / entry.path().filename();
    if (entry.is_directory())
      fs::create_directory(copy, entry.path());
    else
      fs::copy_file(entry.path(), copy);
    fs::permissions(copy, fs::perms::owner_write, fs::perm_options::add);
    if (entry.is_directory()) copy_writably(entry.path(), copy);
  }
}

/// A broker's folder with its seal, which nobody else can use meanwhile.
struct SealedFolder {
  std::string name;
  os::Descriptor lock;
  disk::Seal seal;
  std::uint64_t newest_segment = 0;
  bool predates_seals = false;

  static Result<SealedFolder> open(const DataFolder& folder) {
    const Error no_data{Code::invalid_config, fmt::format("{} has no data in {}", folder.name, folder.path.string())};
    if (os::is_absent(folder.path)) return no_data;
    auto lock = lock_stopped(folder);
    if (!lock) return lock.error();
    const auto label = disk::check_label(folder.path, folder.name);
    if (!label) return label.error();
    const auto names = disk::names_in(**lock);
    if (!names) return names.error();
    const std::vector<std::uint64_t> segments = disk::segments_among(*names);
    if (segments.empty()) return no_data;
    auto seal = disk::Seal::read(**lock);
    if (!seal) return seal.error();
    return SealedFolder{folder.name, std::move(*lock), std::move(*seal), segments.back(),
                        *label && (*label)->predates_seals()};
  }

  /// The journal does not know the new id, so the broker takes its files for copies, whatever their format.
  std::optional<Error> declare_restored(bool is_drill) {
    if (auto error = is_drill ? disk::begin_drill(*lock) : std::nullopt) return error;
    return seal.renew(disk::random_id(), newest_segment);
  }
};

Result<std::vector<SealedFolder>> open_brokers_folders(const std::vector<DataFolder>& folders) {
  std::vector<SealedFolder> all;
  for (const DataFolder& folder : folders) {
    if (folder.is_etcd()) continue;
    auto opened = SealedFolder::open(folder);
    if (!opened) return opened.error();
    all.push_back(std::move(*opened));
  }
  return all;
}

/// A copy of a backup beside the folder that it is to replace. It is deleted unless it is put in place. Its methods
/// throw fs::filesystem_error.
class Replacement {
 public:
  Replacement(const DataFolder& folder, os::Descriptor lock)
      : folder_(folder), target_(fs::canonical(folder.path)), lock_(std::move(lock)) {}
  Replacement(const Replacement&) = delete;
  ~Replacement() {
    std::error_code ignored;
    if (has_copy_) fs::remove_all(copy_, ignored);
  }

  /// Zero unless this is a broker's, and has data.
  std::uint64_t cluster() const { return cluster_; }
  /// Zero unless it has a Manifest.
  std::uint64_t backup() const { return backup_; }

  std::optional<Error> prepare(bool is_drill) {
    if (auto error = check_places()) return error;
    fs::remove_all(copy_);
    has_copy_ = fs::create_directory(copy_, target_);
    has_data_ = folder_.is_etcd() ? has_this_members_data() : !fs::is_empty(folder_.backup);
    if (has_data_) {
      // The lock shows that no process is using the backup.
      const auto source = os::lock_folder(folder_.backup);
      if (!source) return source.error();
      copy_writably(folder_.backup, copy_);
    }
    if (auto error = give_to_owner_of_target()) return error;
    if (auto error = folder_.is_etcd() ? std::nullopt : check_and_declare(is_drill)) return error;
    return os::flush_tree(copy_);
  }

  /// A crash between the two renames leaves no folder, which counts as an empty one.
  Result<std::string> put_in_place() {
    std::string text = has_data_ ? fmt::format("{} is restored from {}.", folder_.name, folder_.backup.string())
                                 : fmt::format("{} starts empty, since the backup has no data {}.", folder_.name,
                                               folder_.is_etcd() ? "that is known to be from its address" : "for it");
    if (!fs::is_empty(target_)) {
      fs::path aside = target_.string() + ".before-restore";
      for (int count = 2; fs::exists(aside); ++count)
        aside = fmt::format("{}.before-restore-{}", target_.string(), count);
      fs::rename(target_, aside);
      text += fmt::format(" What it had is in {}.", aside.string());
    }
    fs::rename(copy_, target_);
    has_copy_ = false;
    if (auto error = os::flush_folder_of(target_)) return *error;
    return text;
  }

 private:
  std::optional<Error> check_places() const {
    const auto refuse = [](std::string why) { return Error{Code::invalid_config, std::move(why)}; };
    if (!folder_.is_etcd() && !fs::is_directory(folder_.backup))
      return refuse(fmt::format("there is no folder {}; if {} is newer than the backup, make an empty one there",
                                folder_.backup.string(), folder_.name));
    const std::string backup = fs::weakly_canonical(folder_.backup).string() + '/';
    if (backup.starts_with(target_.string() + '/') || backup.starts_with(copy_.string() + '/') ||
        target_.string().starts_with(backup))
      return refuse(fmt::format("the backup {} overlaps the folder that it is to replace", folder_.backup.string()));
    struct stat own {
    }, parent{};
    if (fstat(*lock_, &own) != 0 || stat(target_.parent_path().c_str(), &parent) != 0)
      return os::last_error("cannot examine " + target_.string());
    if (own.st_dev != parent.st_dev)
      return refuse(
          fmt::format("{} is a mount point, and cannot be moved aside; empty it, copy the backup into it, and "
                      "run weir restore --in-place",
                      target_.string()));
    return std::nullopt;
  }

  bool has_this_members_data() const {
    return launcher::read_log_end(folder_.backup) && was_written_here(folder_, folder_.backup);
  }

  /// The command may be run as root for a service that is not.
  std::optional<Error> give_to_owner_of_target() const {
    struct stat owner {};
    // A folder that has only just been made belongs to root, and takes the owner of its parent.
    if (fstat(*lock_, &owner) != 0 ||
        (owner.st_uid == 0 && fs::is_empty(target_) && stat(target_.parent_path().c_str(), &owner) != 0))
      return os::last_error("cannot examine " + target_.string());
    if (geteuid() != 0) return std::nullopt;
    std::vector<fs::path> paths{copy_};
    paths.insert(paths.end(), fs::recursive_directory_iterator(copy_), {});
    for (const fs::path& path : paths)
      if (lchown(path.c_str(), owner.st_uid, owner.st_gid) != 0)
        return os::last_error("cannot give away " + path.string());
    return std::nullopt;
  }

  Error unfit(const Error& why) const {
    return {why.code, fmt::format("the backup {} will not do: {}", folder_.backup.string(), why.message)};
  }

  /// A copy of stopped brokers has none.
  std::optional<Error> check_manifest() {
    if (os::is_absent(Manifest::path_for(folder_.backup))) return std::nullopt;
    const Result<Manifest> manifest = Manifest::read(Manifest::path_for(folder_.backup));
    if (!manifest) return manifest.error();
    backup_ = manifest->backup;
    return manifest->check(copy_);
  }

  std::optional<Error> check_and_declare(bool is_drill) {
    if (const auto error = check_manifest()) return unfit(*error);
    if (!has_data_) {
      const auto empty = os::lock_folder(copy_);
      if (!empty) return empty.error();
      return is_drill ? disk::begin_drill(**empty) : std::nullopt;
    }
    const Result<disk::Label> label = check_backup(copy_, folder_.name);
    if (!label) return unfit(label.error());
    cluster_ = label->cluster;
    auto sealed = SealedFolder::open({folder_.name, copy_});
    return sealed ? sealed->declare_restored(is_drill) : sealed.error();
  }

  const DataFolder& folder_;
  const fs::path target_, copy_ = target_.string() + ".restoring";
  const os::Descriptor lock_;
  bool has_copy_ = false, has_data_ = false;
  std::uint64_t cluster_ = 0, backup_ = 0;
};

std::optional<Error> prepare_all(std::list<Replacement>& replacements, const std::vector<DataFolder>& folders,
                                 bool is_drill) try {
  for (const DataFolder& folder : folders) {
    auto lock = lock_stopped(folder);
    if (!lock) return lock.error();
    replacements.emplace_back(folder, std::move(*lock));
  }
  std::set<std::uint64_t> clusters, backups;
  for (Replacement& replacement : replacements) {
    if (auto error = replacement.prepare(is_drill)) return error;
    if (replacement.cluster() != 0) clusters.insert(replacement.cluster());
    if (replacement.backup() != 0) backups.insert(replacement.backup());
  }
  if (clusters.size() > 1) return Error{Code::invalid_config, "the brokers' backups are of different clusters"};
  if (backups.size() > 1) return Error{Code::invalid_config, "the brokers' folders are from different backups"};
  return std::nullopt;
} catch (const fs::filesystem_error& error) {
  return Error{Code::io_error, error.what()};
}

}  // namespace

Result<RestoreReport> restore_from_backups(const std::vector<DataFolder>& folders, bool is_drill) try {
  std::list<Replacement> replacements;
  if (const auto error = prepare_all(replacements, folders, is_drill))
    return Error{error->code, error->message + "; nothing was restored"};
  RestoreReport report;
  for (Replacement& replacement : replacements) {
    Result<std::string> done = replacement.put_in_place();
    if (!done) return done.error();
    report.push_back(std::move(*done));
  }
  return report;
} catch (const fs::filesystem_error& error) {
  return Error{Code::io_error, fmt::format("{}; some folders may have been replaced, so run this again", error.what())};
}

Result<RestoreReport> declare_rollback(const std::vector<DataFolder>& folders, bool is_drill) {
  auto all = open_brokers_folders(folders);
  if (!all) return all.error();
  for (const DataFolder& folder : folders) {
    if (!folder.is_etcd() || !launcher::read_log_end(folder.path) || was_written_here(folder, folder.path)) continue;
    if (is_drill || launcher::address_in_data(folder.path))
      return Error{Code::invalid_config,
                   fmt::format("the data in {} may have been written at another address; empty that folder, and the "
                               "brokers will rebuild etcd",
                               folder.path.string())};
  }
  RestoreReport report;
  for (SealedFolder& folder : *all) {
    if (auto error = folder.declare_restored(is_drill)) return *error;
    report.push_back(folder.name + " now counts as restored from a backup.");
  }
  return report;
}

Result<RestoreReport> declare_move(const std::vector<DataFolder>& folders) {
  auto all = open_brokers_folders(folders);
  if (!all) return all.error();
  for (const SealedFolder& folder : *all) {
    const bool needs_no_seal = folder.predates_seals && folder.seal.state() == disk::Seal::State::missing;
    if (!folder.seal.copy_id() && !needs_no_seal)
      return Error{Code::invalid_config, fmt::format("the files of {} are not one whole copy, with one seal; copy the "
                                                     "original again, into an empty folder",
                                                     folder.name)};
    if (folder.seal.newest_segment() > folder.newest_segment)
      return Error{Code::data_lost, fmt::format("the copy of {} lacks {}; copy the original again", folder.name,
                                                disk::segment_file_name(folder.seal.newest_segment()))};
  }
  RestoreReport report;
  for (SealedFolder& folder : *all) {
    if (folder.seal.state() != disk::Seal::State::broken) {
      report.push_back(folder.name + " needs no new seal. If it has been restored, or started as a copy, that stands.");
      continue;
    }
    if (auto error = folder.seal.renew(*folder.seal.copy_id(), folder.newest_segment)) return *error;
    report.push_back(folder.name + " now counts as the original. Never start the folder that it was copied from.");
  }
  return report;
}

}  // namespace weir::deploy
