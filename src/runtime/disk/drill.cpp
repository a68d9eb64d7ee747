#include "runtime/disk/drill.h"

#include <fmt/core.h>

#include "runtime/disk/folder.h"

namespace weir::disk {

static std::string drill_file_name(std::uint64_t drill) { return fmt::format("{:016x}.drill", drill); }

Result<std::uint64_t> read_drill(int folder) {
  const auto names = names_in(folder);
  if (!names) return names.error();
  const std::vector<std::uint64_t> drills = numbers_among(*names, drill_file_name);
  return drills.empty() ? 0 : drills.back();
}

std::optional<Error> begin_drill(int folder) {
  const auto names = names_in(folder);
  if (!names) return names.error();
  if (auto error = create_empty_file(folder, drill_file_name(random_id()))) return error;
  for (const std::uint64_t earlier : numbers_among(*names, drill_file_name))
    if (auto error = remove_file(folder, drill_file_name(earlier))) return error;
  return flush_folder(folder);
}

}  // namespace weir::disk
