#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace weir::disk {

/// The last of the reserve, as a few files that segments use in turn when the file system has nothing left. Space that
/// was given back could be taken by another program first, so these never are. The SegmentWriter owns it, and its calls
/// block.
class ReserveFiles {
 public:
  /// Takes over those that an earlier process has left in the folder.
  ReserveFiles(int folder, std::uint64_t file_bytes, std::size_t count);

  /// The size of those that no segment uses.
  std::uint64_t free_bytes() const;
  /// Makes those that are lacking, out of so much room.
  void top_up(std::uint64_t room);
  /// Deletes those that no segment uses.
  void give_back();

  /// Replaces the segment's file, which need not exist, with one that has the same contents and room for `bytes`.
  /// Returns false if there is none. The folder must be flushed before the call, and again afterwards.
  [[nodiscard]] bool lend_to(const std::string& segment_name, std::uint64_t bytes);
  /// Returns false unless that segment's file was lent to it, and has now been taken back.
  [[nodiscard]] bool take_back(const std::string& segment_name);

 private:
  struct File {
    std::string name;
    bool is_free = false;
    std::string borrower = {};
  };

  void keep_if_allocated(File& file) const;

  const int folder_;
  const std::uint64_t file_bytes_;
  std::vector<File> files_;
};

}  // namespace weir::disk
