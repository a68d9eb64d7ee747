#include "runtime/disk/label.h"

#include <fmt/core.h>
#include <xxhash.h>

#include <sstream>

#include "runtime/os/files.h"

namespace weir::disk {
namespace {

constexpr const char* kFileName = "label";

/// This layout must be the same in every format, or one version would treat another's label as damaged.
std::string text_of(const Label& label) {
  const std::string text =
      fmt::format("format {}\ncluster {:016x}\nbroker {}\n", label.format, label.cluster, label.broker);
  return text + fmt::format("checksum {:016x}\n", XXH3_64bits(text.data(), text.size()));
}

std::optional<Label> parse(const std::string& text) {
  Label label;
  std::string key;
  std::istringstream in(text);
  in >> key >> label.format >> key >> std::hex >> label.cluster >> key >> label.broker;
  return text_of(label) == text ? std::optional(label) : std::nullopt;
}

}  // namespace

std::optional<std::string> Label::misfit_for(std::string_view name) const {
  if (format < kOldestFormat || format > kFormat)
    return fmt::format("is in format {}, and this build reads {} to {}", format, kOldestFormat, kFormat);
  if (broker != name) return fmt::format("belongs to the broker {}, and this is {}", broker, name);
  return std::nullopt;
}

Result<std::optional<Label>> read_label(const std::filesystem::path& folder) {
  const auto text = os::read_file(folder / kFileName);
  // A label that cannot be read just now may be another broker's, and must not be replaced.
  if (std::error_code failure; !text && (std::filesystem::exists(folder / kFileName, failure) || failure))
    return text.error();
  return text ? parse(*text) : std::nullopt;
}

Result<std::optional<Label>> check_label(const std::filesystem::path& folder, std::string_view broker) {
  Result<std::optional<Label>> label = read_label(folder);
  if (const auto misfit = label && *label ? (*label)->misfit_for(broker) : std::nullopt)
    return refuse_folder(folder, *misfit);
  return label;
}

bool label_names(const std::filesystem::path& folder, std::string_view broker) {
  const auto text = os::read_file(folder / kFileName);
  return text && text->find(fmt::format("broker {}\n", broker)) != std::string::npos;
}

std::optional<Error> write_label(const std::filesystem::path& folder, const Label& label) {
  return os::replace_file(folder / kFileName, text_of(label));
}

Error refuse_folder(const std::filesystem::path& folder, std::string_view whose) {
  return {Code::invalid_config,
          fmt::format("the data folder {} {}; start this broker on its own folder, or on an empty one", folder.string(),
                      whose)};
}

}  // namespace weir::disk
