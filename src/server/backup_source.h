#pragma once

#include <boost/json/object.hpp>
#include <filesystem>

#include "runtime/disk/file_disk.h"
#include "runtime/os/worker.h"

namespace weir::server {

/// One broker's part in `weir backup`. The broker process owns it, and calls it within turns.
///
/// A backup is a power cut that nobody suffers: every broker pauses its disk, and all resume only once all have paused.
/// What their disks had then is copied while they go on. journal/backups.md has the reasons.
class BackupSource {
 public:
  using Reply = std::function<void(std::string)>;
  /// Runs the task in a turn. Any thread may call it.
  using Post = std::function<void(std::function<void()>)>;

  BackupSource(disk::FileDisk& disk, std::filesystem::path folder, Post post)
      : disk_(disk), folder_(std::move(folder)), post_(std::move(post)) {}

  /// src/protocol/schema/README.md has the requests.
  void answer(const boost::json::object& request, Reply reply);

 private:
  enum class Stage { begun, paused, copying, over };

  void begin(std::uint64_t id, Reply reply);
  void pause(Duration limit, Reply reply);
  /// Has the worker make the answer, since it waits for the device.
  void reply_from_worker(std::function<std::string()> answer, Reply reply);

  disk::FileDisk& disk_;
  const std::filesystem::path folder_;
  const Post post_;
  std::uint64_t id_ = 0;
  Stage stage_ = Stage::over;
  std::optional<os::Worker> worker_;  ///< The first backup starts it.
};

}  // namespace weir::server
