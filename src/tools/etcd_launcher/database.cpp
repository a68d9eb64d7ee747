// etcd's database is a bbolt file: B+ trees of pages, which are called buckets. Each of the first two pages leads to a
// tree that lists the buckets, and the one that was written last counts. The bucket "key" has a record for each change
// that has not been compacted away, in the order of their revisions.

#include "tools/etcd_launcher/database.h"

#include <fstream>
#include <set>

#include "base/protobuf.h"

namespace weir::launcher {
namespace {

constexpr std::uint32_t kMagic = 0xed0cdaed;
constexpr std::uint16_t kBranchPage = 1, kLeafPage = 2;
constexpr std::size_t kPageHeaderBytes = 16, kElementBytes = 16, kBucketHeaderBytes = 16, kMetaBytes = 80;
constexpr std::uint64_t kLongestPage = 64 << 20;
constexpr int kDeepestTree = 32;
/// A record's own key is its revision. That of a deletion has one more byte.
constexpr std::size_t kRevisionBytes = 17;

/// The fields of etcd's KeyValue message that matter here.
struct Change {
  static constexpr int kFieldNumbers[] = {1, 5};
  Bytes key, value;
};

/// What one of the first two pages says.
struct Meta {
  std::uint64_t page_bytes = 0, root = 0, transaction = 0;
};

std::uint64_t fnv1a(Bytes bytes) {
  std::uint64_t hash = 0xcbf29ce484222325;
  for (const char byte : bytes) hash = (hash ^ static_cast<std::uint8_t>(byte)) * 0x100000001b3;
  return hash;
}

class Database {
 public:
  using Visit = std::function<void(Bytes key, Bytes value)>;

  explicit Database(const std::filesystem::path& file) : file_(file, std::ios::binary) {}

  /// Returns whether the whole bucket could be read.
  bool visit_bucket(Bytes name, const Visit& visit) {
    const std::optional<Meta> first = meta_at(0);
    if (!first) return false;
    const Meta second = meta_at(first->page_bytes).value_or(*first);
    meta_ = second.transaction > first->transaction ? second : *first;

    std::string bucket;
    const auto find_bucket = [&](Bytes key, Bytes value) {
      if (key == name) bucket = value;
    };
    if (!visit_tree(meta_.root, 0, find_bucket) || bucket.size() < kBucketHeaderBytes) return false;
    // A small bucket has its only page in the list of buckets.
    const auto root = load<std::uint64_t>(bucket.data());
    return root == 0 ? visit_page(Bytes(bucket).substr(kBucketHeaderBytes), 0, visit) : visit_tree(root, 0, visit);
  }

 private:
  /// Empty unless the file has all those bytes.
  std::string read(std::uint64_t offset, std::uint64_t count) {
    if (count > kLongestPage) return {};
    std::string bytes(count, '\0');
    file_.clear();
    if (!file_.seekg(offset).read(bytes.data(), count)) return {};
    return bytes;
  }

  std::optional<Meta> meta_at(std::uint64_t offset) {
    const std::string page = read(offset, kMetaBytes);
    if (page.empty()) return std::nullopt;
    const Bytes fields = Bytes(page).substr(kPageHeaderBytes, kMetaBytes - kPageHeaderBytes - sizeof(std::uint64_t));
    if (load<std::uint32_t>(fields.data()) != kMagic) return std::nullopt;
    if (load<std::uint64_t>(fields.data() + fields.size()) != fnv1a(fields)) return std::nullopt;
    return Meta{.page_bytes = load<std::uint32_t>(&fields[8]),
                .root = load<std::uint64_t>(&fields[16]),
                .transaction = load<std::uint64_t>(&fields[48])};
  }

  bool visit_tree(std::uint64_t page, int depth, const Visit& visit) {
    if (depth > kDeepestTree || !visited_.insert(page).second) return false;
    const std::string header = read(page * meta_.page_bytes, kPageHeaderBytes);
    if (header.empty() || load<std::uint64_t>(header.data()) != page) return false;
    const std::uint64_t further_pages = load<std::uint32_t>(&header[12]);
    return visit_page(read(page * meta_.page_bytes, (1 + further_pages) * meta_.page_bytes), depth, visit);
  }

  bool visit_page(Bytes page, int depth, const Visit& visit) {
    if (page.size() < kPageHeaderBytes) return false;
    const auto kind = load<std::uint16_t>(&page[8]), count = load<std::uint16_t>(&page[10]);
    if ((kind != kBranchPage && kind != kLeafPage) || page.size() < kPageHeaderBytes + count * kElementBytes)
      return false;
    for (std::size_t index = 0; index < count; ++index) {
      const Bytes element = page.substr(kPageHeaderBytes + index * kElementBytes);
      const bool is_sound = kind == kLeafPage ? visit_record(element, visit)
                                              : visit_tree(load<std::uint64_t>(&element[8]), depth + 1, visit);
      if (!is_sound) return false;
    }
    return true;
  }

  /// `element` reaches to the end of its page. It says how far after it the record is, and how long its two parts are.
  static bool visit_record(Bytes element, const Visit& visit) {
    Reader in(element);
    in.bytes(load<std::uint32_t>(&element[4]));
    const Bytes key = in.bytes(load<std::uint32_t>(&element[8]));
    const Bytes value = in.bytes(load<std::uint32_t>(&element[12]));
    if (in.ok()) visit(key, value);
    return in.ok();
  }

  std::ifstream file_;
  Meta meta_;
  std::set<std::uint64_t> visited_;  ///< Damage can make a page lead to itself.
};

}  // namespace

std::optional<KeyValues> read_database(const std::filesystem::path& file,
                                       const std::function<bool(std::string_view key)>& is_wanted) {
  KeyValues values;
  bool is_sound = true;
  const auto apply = [&](Bytes revision, Bytes record) {
    const std::optional<Change> change = proto::decoded<Change>(record);
    is_sound &= change.has_value();
    if (!change || !is_wanted(change->key)) return;
    if (revision.size() > kRevisionBytes) {
      values.erase(std::string(change->key));
    } else {
      values[std::string(change->key)] = change->value;
    }
  };
  if (!Database(file).visit_bucket("key", apply) || !is_sound) return std::nullopt;
  return values;
}

std::uint64_t last_revision_in(const std::filesystem::path& file) {
  std::uint64_t last = 0;
  Database(file).visit_bucket("key", [&](Bytes revision, Bytes) {
    last = 0;
    for (const char byte : revision.substr(0, sizeof last)) last = last << 8 | static_cast<std::uint8_t>(byte);
  });
  return last;
}

}  // namespace weir::launcher
