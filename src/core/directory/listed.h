#pragma once

#include <fmt/format.h>

#include <string>
#include <vector>

namespace weir::directory {

/// Joins the names for a message to the operator, and only counts those beyond the first few.
inline std::string listed(const std::vector<std::string>& names) {
  constexpr std::size_t kMostListed = 10;
  if (names.size() <= kMostListed) return fmt::format("{}", fmt::join(names, ", "));
  return fmt::format("{} and {} more", fmt::join(names.begin(), names.begin() + kMostListed, ", "),
                     names.size() - kMostListed);
}

}  // namespace weir::directory
