#include "base/protobuf.h"

#include <gtest/gtest.h>

#include <random>

namespace weir {
namespace {

using namespace std::string_literals;

struct Inner {
  static constexpr int kFieldNumbers[] = {1};
  std::string text;
  bool operator==(const Inner&) const = default;
};

struct Sample {
  static constexpr int kFieldNumbers[] = {1, 2, 3, 4, 300};
  std::uint32_t small = 5;
  std::int64_t is_signed = 0;
  Inner inner;
  std::vector<std::uint64_t> numbers;
  std::vector<Inner> inners;
  bool operator==(const Sample&) const = default;
};

TEST(Protobuf, ZeroIsNotWrittenAndWhatIsAbsentReadsAsZero) {
  EXPECT_EQ(proto::encoded(Sample{.small = 0}), "");
  EXPECT_EQ(proto::decoded<Sample>(""), Sample{.small = 0});
}

TEST(Protobuf, NestedMessagesOfEveryLengthSurvive) {
  for (const std::size_t size : {0, 1, 125, 126, 127, 128, 16'380, 16'381, 16'384, 3 << 20}) {
    const Inner inner{std::string(size, 'x')};
    const Sample sample{~0u, std::numeric_limits<std::int64_t>::min(), inner, {0, ~0ull}, {inner, {}, inner}};
    EXPECT_TRUE(proto::decoded<Sample>(proto::encoded(sample)) == sample) << size;
  }
}

TEST(Protobuf, ReadsWhatOtherWritersMayWrite) {
  const std::string unpacked = "\x20\x07\x20\x08", repeated_scalar = "\x08\x01\x08\x02";
  const std::string unknown = "\x48\x01\x49........\x4a\x01.\x4d....";
  EXPECT_EQ(proto::decoded<Sample>(unpacked + unknown + repeated_scalar), (Sample{.small = 2, .numbers = {7, 8}}));
}

TEST(Protobuf, RefusesWhatIsMalformed) {
  const std::string too_large = "\x08\x80\x80\x80\x80\x10", wrong_type = "\x0a\x00"s, number_zero = "\x00\x00"s;
  const std::string group = "\x4b", cut_short = "\x1a\x05.", bad_inner = "\x1a\x01\x0a", bad_list = "\x22\x01\x80";
  for (const std::string& bytes : {too_large, wrong_type, number_zero, group, cut_short, bad_inner, bad_list})
    EXPECT_FALSE(proto::decoded<Sample>(bytes)) << testing::PrintToString(bytes);
}

TEST(Protobuf, WhateverIsReadFromDamagedBytesCanBeWrittenBack) {
  const std::string sound = proto::encoded(Sample{1, -2, {"three"}, {4, 500}, {{"six"}, {}}});
  std::mt19937 random(1);
  for (int round = 0; round < 20'000; ++round) {
    std::string bytes = sound;
    for (int count = 0; count < 2; ++count) bytes[random() % bytes.size()] = static_cast<char>(random());
    const auto sample = proto::decoded<Sample>(bytes);
    if (!sample) continue;
    Buffer out;
    proto::encode_keeping_unknown_fields(out, *sample, bytes);
    ASSERT_EQ(proto::decoded<Sample>(out.view()), sample);
  }
}

}  // namespace
}  // namespace weir
