#include "tools/deploy/backup.h"

#include <fmt/core.h>
#include <sys/stat.h>

#include <mutex>
#include <thread>

#include "runtime/os/files.h"
#include "runtime/os/process.h"
#include "tools/deploy/backup_copy.h"

namespace weir::deploy {
namespace {

namespace fs = std::filesystem;

/// The folder is about to be replaced, so it may hold nothing but an earlier backup.
std::optional<Error> check_replaceable(const fs::path& folder) {
  if (os::is_absent(folder)) return std::nullopt;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    const fs::path& path = entry.path();
    const bool is_ours =
        entry.is_directory() ? fs::exists(Manifest::path_for(path)) : path.extension() == Manifest::kExtension;
    if (!is_ours)
      return Error{Code::invalid_request, fmt::format("{} was not made by weir backup; give a new folder, or one that "
                                                      "has only an earlier backup",
                                                      path.string())};
  }
  struct stat own {
  }, parent{};
  if (stat(folder.c_str(), &own) != 0 || stat(folder.parent_path().c_str(), &parent) != 0)
    return os::last_error("cannot examine " + folder.string());
  if (own.st_dev == parent.st_dev) return std::nullopt;
  return Error{Code::invalid_request,
               folder.string() + " is a mount point, and cannot be replaced; give a folder in it"};
}

/// Otherwise one wrong --server would cost the only backup of another cluster.
std::optional<Error> check_same_cluster(const fs::path& folder, const std::vector<BrokersCut>& cut) {
  if (os::is_absent(folder)) return std::nullopt;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    const auto label = entry.is_directory() ? disk::read_label(entry.path()) : std::optional<disk::Label>();
    if (!label || !*label) continue;
    if (std::ranges::none_of(cut, [&](const BrokersCut& broker) { return broker.label.cluster == (*label)->cluster; }))
      return Error{Code::invalid_request, folder.string() + " has a backup of another cluster"};
  }
  return std::nullopt;
}

bool is_plain_name(const std::string& name) {
  return !name.empty() && !name.starts_with('.') && name.find('/') == name.npos;
}

Result<BackupReport> copy_all(const BackupCopy::Options& options, const std::vector<BrokersCut>& cut) {
  BackupReport report;
  for (const BrokersCut& broker : cut) {
    if (!is_plain_name(broker.label.broker)) return Error{Code::protocol_error, "a broker's name cannot be a folder's"};
    report.brokers += !broker.address.empty();
    for (const auto& [segment, file] : broker.manifest.segments) report.bytes += file.bytes;
  }
  std::atomic<bool> has_failed = false;
  std::mutex mutex;
  Error failure;
  std::vector<std::jthread> threads;
  threads.reserve(cut.size());
  for (const BrokersCut& broker : cut) {
    threads.emplace_back([&] {
      BackupCopy copy(options, broker, has_failed);
      const std::optional<Error> error = copy.run();
      const std::lock_guard lock(mutex);
      report.bytes_fetched += copy.bytes_fetched();
      if (error && !has_failed.exchange(true)) failure = {error->code, broker.label.broker + ": " + error->message};
    });
  }
  threads.clear();
  if (has_failed) return failure;
  return report;
}

Result<BackupReport> fill(const BackupOptions& options, const fs::path& folder, const fs::path& next) {
  if (auto error = check_replaceable(folder)) return *error;
  const auto cut = cut_cluster(options.cluster, options.on_retry);
  if (!cut) return cut.error();
  if (auto error = check_same_cluster(folder, *cut)) return *error;
  return copy_all({options.cluster, folder, next, options.bytes_per_second}, *cut);
}

}  // namespace

Result<BackupReport> back_up(const BackupOptions& options) try {
  fs::path folder = fs::weakly_canonical(fs::absolute(options.folder));
  if (!folder.has_filename()) folder = folder.parent_path();
  const fs::path next = folder.string() + ".backing-up", replaced = folder.string() + ".backing-up-replaced";
  const auto lock = os::lock_folder(next);
  if (!lock) return lock.error();
  fs::permissions(next, fs::perms::owner_all);
  for (const fs::directory_entry& entry : fs::directory_iterator(next)) fs::remove_all(entry);
  // A crash between the two renames below leaves the earlier backup under this name.
  if (!os::is_absent(replaced) && os::is_absent(folder)) fs::rename(replaced, folder);
  fs::remove_all(replaced);

  Result<BackupReport> report = fill(options, folder, next);
  if (auto error = report ? os::flush_tree(next) : std::nullopt) report = *error;
  if (!report) {
    fs::remove_all(next);
    return Error{report.error().code, report.error().message + ". No backup was made"};
  }
  if (!os::is_absent(folder)) fs::rename(folder, replaced);
  fs::rename(next, folder);
  if (auto error = os::flush_folder_of(folder)) return *error;
  fs::remove_all(replaced);
  return report;
} catch (const fs::filesystem_error& error) {
  return Error{Code::io_error, error.what()};
}

}  // namespace weir::deploy
