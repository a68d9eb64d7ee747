#pragma once

#include <filesystem>
#include <optional>

#include "weir/error.h"

namespace weir::disk {

/// A small file in a data folder that names the cluster and the broker that own it. Every cluster numbers its logs and
/// offsets alike, so without the label another cluster's journal could be mistaken for an old copy of ours.
struct Label {
  /// Rises whenever an earlier build could not read what this one writes.
  static constexpr std::uint32_t kFormat = 7, kOldestFormat = 4;

  std::uint32_t format = kFormat;
  std::uint64_t cluster = 0;  ///< Membership::identity
  std::string broker;

  /// Such a folder may have no Seal, and then counts as an original.
  bool predates_seals() const { return format < 7; }
  /// If that broker may not use the folder, this finishes the sentence "the folder ...".
  std::optional<std::string> misfit_for(std::string_view name) const;
};

/// Returns the folder's label, if it has one.
/// A damaged label counts as none, since a broker must be able to come back with any damage. The journal then
/// says whose it is. A label that cannot be read is an `io_error`.
Result<std::optional<Label>> read_label(const std::filesystem::path& folder);
/// The same, but it is an error too if this broker may not use the folder.
Result<std::optional<Label>> check_label(const std::filesystem::path& folder, std::string_view broker);

/// Whether the label has the line that names this broker, whatever else it has.
bool label_names(const std::filesystem::path& folder, std::string_view broker);

[[nodiscard]] std::optional<Error> write_label(const std::filesystem::path& folder, const Label& label);

/// `whose` finishes the sentence "the data folder ...".
Error refuse_folder(const std::filesystem::path& folder, std::string_view whose);

}  // namespace weir::disk
