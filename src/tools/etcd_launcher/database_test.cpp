// tests/end_to_end/etcd_loss_test.py has etcd write the file. These are the cases that it cannot be made to write at
// will.

#include "tools/etcd_launcher/database.h"

#include <gtest/gtest.h>

#include "base/buffer.h"
#include "runtime/os/files.h"
#include "tests/support/scratch_folder.h"

namespace weir::launcher {
namespace {

constexpr std::uint32_t kPageBytes = 256;
using Records = std::vector<std::pair<std::string, std::string>>;

template <class... Numbers>
std::string packed(Numbers... numbers) {
  Buffer out;
  (out.append_fixed(numbers), ...);
  return std::string(out.view());
}

std::string page(std::uint64_t id, std::uint16_t kind, std::uint16_t count, const std::string& body) {
  std::string bytes = packed(id, kind, count, std::uint32_t{0}) + body;
  bytes.resize(kPageBytes);
  return bytes;
}

std::string meta(std::uint64_t id, std::uint64_t root, std::uint64_t transaction) {
  constexpr std::uint64_t kUnused = 0;
  const std::string fields = packed(0xed0cdaedU, 2U, kPageBytes, 0U, root, kUnused, kUnused, kUnused, transaction);
  std::uint64_t checksum = 0xcbf29ce484222325;
  for (const char byte : fields) checksum = (checksum ^ static_cast<std::uint8_t>(byte)) * 0x100000001b3;
  return page(id, 4, 0, fields + packed(checksum));
}

std::string leaf(std::uint64_t id, const Records& records) {
  std::string elements, data;
  for (const auto& [key, value] : records) {
    const std::uint32_t distance = 16 * records.size() - elements.size() + data.size();
    elements += packed(0U, distance, std::uint32_t(key.size()), std::uint32_t(value.size()));
    data += key + value;
  }
  return page(id, 2, records.size(), elements + data);
}

std::string branch(std::uint64_t id, std::uint64_t first, std::uint64_t second) {
  return page(id, 1, 2, packed(0U, 0U, first, 0U, 0U, second));
}

std::string buckets(std::uint64_t id, std::uint64_t root) {
  return leaf(id, {{"key", packed(root, std::uint64_t{0})}});
}
Records::value_type put(char key, char value) { return {std::string(17, 'r'), {0x0a, 1, key, 0x2a, 1, value}}; }
Records::value_type erase(char key) { return {std::string(18, 'r'), {0x0a, 1, key}}; }

/// The earlier transaction has only page 5.
std::string database(std::uint64_t last_leaf = 6) {
  return meta(0, 2, 8) + meta(1, 3, 9) + buckets(2, 5) + buckets(3, 4) + branch(4, 5, last_leaf) +
         leaf(5, {put('a', '1'), put('b', '1'), put('x', '1')}) + leaf(6, {put('a', '2'), erase('b')});
}

class DatabaseTest : public testing::Test {
 protected:
  std::optional<KeyValues> keys_in(const std::string& bytes) {
    EXPECT_FALSE(os::replace_file(folder_ / "db", bytes));
    return read_database(folder_ / "db", [](std::string_view key) { return key != "x"; });
  }

 private:
  os::ScratchFolder folder_;
};

TEST_F(DatabaseTest, GivesTheLatestValuesAndNoDeletedKey) { EXPECT_EQ(keys_in(database()), (KeyValues{{"a", "2"}})); }

TEST_F(DatabaseTest, TakesTheEarlierTransactionIfTheLastIsTorn) {
  std::string bytes = database();
  bytes[kPageBytes + 40] ^= 1;
  EXPECT_EQ(keys_in(bytes), (KeyValues{{"a", "1"}, {"b", "1"}}));
}

/// The pages that are missing may have the deletions.
TEST_F(DatabaseTest, GivesNothingOfATreeThatIsDamaged) {
  EXPECT_FALSE(keys_in(""));
  EXPECT_FALSE(keys_in(database().substr(0, 6 * kPageBytes)));
  EXPECT_FALSE(keys_in(database(/*last_leaf=*/4)));
}

TEST_F(DatabaseTest, SurvivesDamageToTheHeadOfAnyPage) {
  for (std::size_t at = 0; at < database().size(); ++at) {
    if (at % kPageBytes >= 80) continue;
    std::string bytes = database();
    bytes[at] ^= '\xff';
    EXPECT_LE(keys_in(bytes).value_or(KeyValues{}).size(), 3U);
  }
}

}  // namespace
}  // namespace weir::launcher
