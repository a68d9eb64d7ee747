#include "runtime/tls/record_layer.h"

#include <gtest/gtest.h>

#include <random>

namespace weir::tls {
namespace {

using namespace std::string_literals;

constexpr char kAlert = 21, kHandshake = 22, kData = 23;

struct Plaintext {
  char type;
  std::string content;
};

TrafficKey sample_key() {
  Secret secret;
  secret.size = 32;
  return {secret, 7};
}

std::string sealed(const std::vector<Plaintext>& records) {
  TrafficKey key = sample_key();
  Buffer out;
  for (const auto& [type, content] : records) key.seal(type, content, out);
  return std::string(out.view());
}

/// What a server understands, and then why it failed.
std::string opened(Bytes encrypted, std::size_t piece = 1 << 20) {
  RecordLayer layer(sample_key(), sample_key(), /*is_server=*/true);
  Buffer plain, out;
  for (std::size_t at = 0; at < encrypted.size(); at += piece)
    if (!layer.open(encrypted.substr(at, piece), plain, out)) break;
  return std::string(plain.view()) + "|" + layer.failure();
}

class RecordLayerTest : public testing::Test {
  void SetUp() override {
    if (!AesGcm::is_supported()) GTEST_SKIP() << "this processor has no VAES";
  }
};

TEST_F(RecordLayerTest, DeliversNothingOfARecordWithAnyBitChanged) {
  const std::string record = sealed({{kData, "buy 100"}});
  ASSERT_EQ(opened(record), "buy 100|");
  for (std::size_t bit = 0; bit < 8 * record.size(); ++bit) {
    std::string altered = record + std::string(kRecordBytes + 100, '\0');
    altered[bit / 8] ^= static_cast<char>(1 << bit % 8);
    const std::string outcome = opened(altered);
    EXPECT_TRUE(outcome.starts_with('|') && outcome.size() > 1) << bit;
  }
}

TEST_F(RecordLayerTest, RefusesARecordThatIsRepeatedOrFollowsAGap) {
  const std::string both = sealed({{kData, "a"}, {kData, "b"}}), first = both.substr(0, both.size() / 2);
  EXPECT_EQ(opened(first + first), "a|bad record mac");
  EXPECT_EQ(opened(both.substr(first.size())), "|bad record mac");
}

TEST_F(RecordLayerTest, RefusesWhatMayNotFollowAHandshake) {
  const std::string update = "\x18\0\0\1\0"s;
  EXPECT_EQ(opened("\x15\3\3\0\2\1\0"s), "|unexpected_message") << "a close_notify that anybody could have sent";
  EXPECT_EQ(opened(sealed({{0, "\0\0"s}})), "|unexpected_message");
  EXPECT_EQ(opened(sealed({{20, "\1"}})), "|unexpected_message");
  EXPECT_EQ(opened(sealed({{kHandshake, ""}})), "|unexpected_message");
  EXPECT_EQ(opened(sealed({{kHandshake, "\4\0\0\0"s}})), "|unexpected_message");
  EXPECT_EQ(opened(sealed({{kHandshake, update + update}})), "|unexpected_message");
  EXPECT_EQ(opened(sealed({{kHandshake, "\x18"}, {kData, "a"}})), "|unexpected_message");
  EXPECT_EQ(opened(sealed({{kHandshake, "\x18\1\0\0"s}})), "|decode error");
  EXPECT_EQ(opened(sealed({{kHandshake, "\x18\0"s}, {kHandshake, "\0\1\2"s}})), "|illegal parameter");
  EXPECT_EQ(opened(sealed({{kAlert, "\1"}})), "|decode error");
  EXPECT_EQ(opened(sealed({{kData, std::string(kRecordBytes + 1, 'x')}})), "|record overflow");
}

TEST_F(RecordLayerTest, IgnoresWhatFollowsAnAlert) {
  EXPECT_EQ(opened(sealed({{kData, "a"}, {kAlert, "\1\0"s}, {kData, "b"}})), "a|");
  EXPECT_EQ(opened(sealed({{kAlert, "\2\x50"}, {kData, "b"}})), "|the other side says: internal error");
}

TEST_F(RecordLayerTest, TreatsRandomRecordsAlikeHoweverTheyAreSplit) {
  std::mt19937 random(1);
  for (int round = 0; round < 2000; ++round) {
    std::vector<Plaintext> records(1 + random() % 6);
    for (auto& [type, content] : records) {
      type = random() % 3 ? kData : static_cast<char>(kAlert + random() % 2);
      content.resize(random() % 7);
      for (char& byte : content) byte = "\0\0\0\1\4\x18"[random() % 6];
    }
    const std::string encrypted = sealed(records);
    ASSERT_EQ(opened(encrypted, 1 + random() % 40), opened(encrypted));
  }
}

}  // namespace
}  // namespace weir::tls
