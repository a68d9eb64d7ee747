#pragma once

// `weir restore --drill` marks a data folder with a random number, for good. It is the name of an empty file.

#include <cstdint>
#include <optional>

#include "weir/error.h"

namespace weir::disk {

/// Returns zero if the folder is not a drill's.
Result<std::uint64_t> read_drill(int folder);
/// Replaces any earlier number. Once it has returned, the new one survives a power cut.
[[nodiscard]] std::optional<Error> begin_drill(int folder);

}  // namespace weir::disk
