#pragma once

#include <cstdlib>
#include <filesystem>

#include "base/check.h"

namespace weir::os {

/// An empty folder that is deleted with all it holds. For tests.
class ScratchFolder {
 public:
  ScratchFolder() {
    std::string name = std::filesystem::temp_directory_path() / "weir-test-XXXXXX";
    WEIR_CHECK(mkdtemp(name.data()));
    path_ = name;
  }
  ScratchFolder(const ScratchFolder&) = delete;
  ~ScratchFolder() { std::filesystem::remove_all(path_); }

  const std::filesystem::path& path() const { return path_; }
  std::filesystem::path operator/(const std::string& name) const { return path_ / name; }

 private:
  std::filesystem::path path_;
};

}  // namespace weir::os
