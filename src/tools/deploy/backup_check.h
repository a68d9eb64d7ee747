#pragma once

#include <filesystem>

#include "runtime/disk/label.h"

namespace weir::deploy {

/// Returns the label of a copy of that broker's data folder, or says what is wrong with the copy. It reads every
/// record, and changes nothing. A write that was under way when the copy was taken is no flaw.
Result<disk::Label> check_backup(const std::filesystem::path& folder, const std::string& broker);

}  // namespace weir::deploy
