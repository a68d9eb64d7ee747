#include "tools/deploy/backup_manifest.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <xxhash.h>

#include <boost/json.hpp>

#include "admin/status/fields.h"
#include "runtime/disk/folder.h"
#include "runtime/os/files.h"
#include "runtime/os/process.h"

namespace weir::deploy {

namespace fs = std::filesystem;
namespace json = boost::json;

fs::path Manifest::path_for(const fs::path& folder) {
  return (folder.has_filename() ? folder : folder.parent_path()).string().append(kExtension);
}

Result<Manifest> Manifest::read(const fs::path& path) {
  const Result<std::string> text = os::read_file(path);
  if (!text) return text.error();
  json::error_code malformed;
  const json::value stored = json::parse(*text, malformed);
  if (!admin::field(stored, "segments").is_array()) return Error{Code::data_lost, path.string() + " is damaged"};
  Manifest manifest{admin::number(stored, "backup")};
  for (const json::value& row : admin::list(stored, "segments"))
    manifest.segments[admin::number(row, "segment")] = {admin::number(row, "bytes"), admin::text(row, "version"),
                                                        admin::text(row, "xxh3")};
  return manifest;
}

std::optional<Error> Manifest::write(const fs::path& path) const {
  json::array rows;
  for (const auto& [segment, file] : segments)
    rows.push_back({{"segment", segment}, {"bytes", file.bytes}, {"version", file.version}, {"xxh3", file.hash}});
  return os::replace_file(path,
                          json::serialize(json::object{{"backup", backup}, {"segments", std::move(rows)}}) + '\n');
}

std::optional<Error> Manifest::check(const fs::path& folder) const {
  for (const auto& [segment, file] : segments) {
    const std::string name = disk::segment_file_name(segment);
    if (os::is_absent(folder / name)) return Error{Code::data_lost, "it lacks " + name};
    const Result<std::string> hash = hash_of_file(folder / name);
    if (!hash) return hash.error();
    if (*hash != file.hash) return Error{Code::data_lost, name + " is not as its manifest says"};
  }
  std::size_t found = 0;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder))
    found += disk::segments_among({entry.path().filename().string()}).size();
  if (found > segments.size()) return Error{Code::data_lost, "it has segments of another backup too"};
  return std::nullopt;
}

Result<std::string> hash_of_file(const fs::path& path) {
  const os::Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return os::last_error("cannot open " + path.string());
  const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state(XXH3_createState(), XXH3_freeState);
  XXH3_64bits_reset(state.get());
  std::string piece(1 << 20, '\0');
  for (ssize_t count = 0; (count = read(*file, piece.data(), piece.size())) != 0;) {
    if (count < 0) return os::last_error("cannot read " + path.string());
    XXH3_64bits_update(state.get(), piece.data(), count);
  }
  return fmt::format("{:016x}", XXH3_64bits_digest(state.get()));
}

}  // namespace weir::deploy
