#include "core/directory/keys.h"

#include <fmt/core.h>

#include "base/buffer.h"
#include "core/cluster/known_write.h"
#include "ports/name_keys.h"

namespace weir::directory {
namespace {

/// A stored value begins with the revision that it was restored with, or with zero.
std::string stored(Directory::Revision restored_revision, std::string_view bytes) {
  Buffer out;
  out.append_varint(restored_revision);
  out.append(bytes);
  return std::string(out.view());
}

}  // namespace

std::string prefix_of(std::uint64_t generation) {
  return generation == 0 ? "" : fmt::format("{}{}/", kGenerationKeys, generation);
}

std::string done_key(std::uint64_t generation, std::string_view broker, std::uint32_t tenure) {
  const std::string key = fmt::format("{}done/{}", prefix_of(generation), broker);
  return tenure == 0 ? key : fmt::format("{}/{}", key, tenure);
}

std::string compared_key(Store::Revision root, std::string_view broker) {
  return fmt::format("compared/{}/{}", root, broker);
}

std::string empty_disk_key(std::string_view broker) { return fmt::format("empty-disks/{}", broker); }

std::string stored_as_new(std::string_view bytes) { return bytes.empty() ? "" : stored(0, bytes); }

std::string stored_as_restored(const Directory::Value& value) { return stored(value.revision, value.bytes); }

Directory::Revision revision_of(std::uint64_t generation, Store::Revision stored) {
  return generation << kStoreRevisionBits | stored;
}

Directory::Value value_from(std::uint64_t generation, const Store::Value& stored) {
  if (stored.revision == 0) return {};
  Reader in(stored.bytes);
  const Directory::Revision restored_revision = in.varint();
  return {std::string(in.rest()), restored_revision ? restored_revision : revision_of(generation, stored.revision)};
}

std::optional<Store::Revision> store_revision_of(std::uint64_t generation, Directory::Revision revision) {
  if (revision == 0) return 0;
  if (revision >> kStoreRevisionBits != generation) return std::nullopt;
  return revision & ((Store::Revision{1} << kStoreRevisionBits) - 1);
}

}  // namespace weir::directory
