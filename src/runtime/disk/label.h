#pragma once

#include <filesystem>
#include <optional>

#include "weir/error.h"

namespace weir::disk {

/// A small file in a data folder that names the cluster and the broker that own it. Every cluster numbers its logs and
/// offsets alike, so without the label another cluster's journal could be mistaken for an old copy of ours.
struct Label {
  /// Rises whenever an earlier build could not read what this one writes.
  static constexpr std::uint32_t kFormat = 6, kOldestFormat = 4;

  std::uint32_t format = kFormat;
  std::uint64_t cluster = 0;  ///< Membership::identity
  std::string broker;
};

/// Returns the cluster that the folder belongs to, or why this broker may not use it.
/// A damaged label counts as none, since a broker must be able to come back with any damage. The journal then
/// says whose it is. A label that cannot be read is an `io_error`. A label of an earlier format is
/// raised to the present one, so that earlier builds refuse the folder from then on.
Result<std::optional<std::uint64_t>> check_label(const std::filesystem::path& folder, std::string_view broker);

/// Whether the label has the line that names this broker, whatever else it has.
bool label_names(const std::filesystem::path& folder, std::string_view broker);

[[nodiscard]] std::optional<Error> write_label(const std::filesystem::path& folder, const Label& label);

/// `whose` finishes the sentence "the data folder ...".
Error refuse_folder(const std::filesystem::path& folder, std::string_view whose);

}  // namespace weir::disk
