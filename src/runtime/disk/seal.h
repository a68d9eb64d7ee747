#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "runtime/os/file_status.h"

namespace weir::disk {

/// Tells a data folder's own files from copies of them, by their times of birth, which no copy shares. Whoever has
/// locked the folder may use one. journal/seals.md has the reasons.
///
/// It is two empty files. The *stamp* has a random name, and the *seal's* name records the births of the stamp, the
/// folder and the newest segment. Both are replaced with each new segment, so a backup's are either not there any more,
/// or have been made again by whatever restored them. Names need no free block, and cannot be torn or damaged.
///
/// On a file system without times of birth, the stamp's time of change serves. No copy shares that either, but a change
/// of its owner or permissions then breaks the seal too.
class Seal {
 public:
  enum class State { missing, intact, broken };
  using Examine = std::function<Result<os::FileStatus>(int folder, const std::string& name)>;

  /// Changes nothing. The folder must stay open.
  static Result<Seal> read(int folder, Examine examine = os::status_of);

  State state() const { return state_; }
  /// The Disk::copy_id() that it records, even if it is broken. There is none if it is missing, or if the seals of
  /// different copies have been mixed.
  std::optional<std::uint64_t> copy_id() const { return copy_id_; }
  std::uint64_t newest_segment() const { return newest_segment_; }

  /// Seals the files as they are now, and removes all earlier seals. Once it has returned, a power cut leaves the seal
  /// intact, with that id.
  [[nodiscard]] std::optional<Error> renew(std::uint64_t copy_id, std::uint64_t newest_segment);

 private:
  struct Name;

  Seal(int folder, Examine examine) : folder_(folder), examine_(std::move(examine)) {}
  Result<Name> name_for(const std::string& stamp, std::uint64_t copy_id, std::uint64_t segment) const;
  Result<bool> fits(const Name& recorded) const;

  int folder_;
  Examine examine_;
  State state_ = State::missing;
  std::optional<std::uint64_t> copy_id_;
  std::uint64_t newest_segment_ = 0;
  std::vector<std::string> seals_, stamps_;  ///< A crash, or a copy over the folder, can leave several.
};

}  // namespace weir::disk
