#include "gateway/stomp/frame.h"

#include <gtest/gtest.h>

#include "gateway/stomp/limits.h"

namespace weir::stomp {
namespace {

using namespace std::string_literals;

Result<std::vector<Frame>> decode(Bytes stream, std::size_t piece, Version version = Version::v1_2,
                                  FrameLimits limits = kFrameLimits) {
  Decoder decoder(version, limits);
  Buffer input;
  std::vector<Frame> frames;
  for (std::size_t at = 0; at < stream.size(); at += piece) {
    input.append(stream.substr(at, piece));
    for (;;) {
      auto next = decoder.next(input);
      if (!next) return next.error();
      if (!*next) break;
      frames.push_back(std::move(**next));
    }
  }
  return frames;
}

TEST(Decoder, ReadsTheSameHoweverTheStreamIsSplit) {
  const std::string stream =
      "\n\r\nSEND\r\na\\cb:1\\n:2\r\na\\cb:again\nempty:\n\r\nhello\0\nSEND\ncontent-length:3\n\n\0\n\0\0"s;
  const std::vector<Frame> expected{{"SEND", {{"a:b", "1\n:2"}, {"empty", ""}}, "hello"},
                                    {"SEND", {{"content-length", "3"}}, "\0\n\0"s}};
  for (std::size_t piece = 1; piece <= stream.size(); ++piece) EXPECT_EQ(*decode(stream, piece), expected) << piece;
}

TEST(Decoder, LeavesBackslashesAloneInVersionOne) {
  EXPECT_EQ(decode("CONNECT\npasscode:a\\tb\n\n\0"s, 99, Version::v1_0)->front().find("passcode"), "a\\tb");
}

TEST(Decoder, KeepsACarriageReturnThatEndsAHeaderOfVersionOnePointOne) {
  const std::string stream = "\r\nSEND\na:b\r\n\n\0SEND\r\na:b\r\n\r\n\0"s;
  const Frame with{"SEND", {{"a", "b\r"}}, ""}, without{"SEND", {{"a", "b"}}, ""};
  EXPECT_EQ(*decode(stream, 1, Version::v1_1), (std::vector{with, without}));
  EXPECT_EQ(*decode(stream, 1, Version::v1_2), (std::vector{without, without}));
}

TEST(Decoder, TakesABlankLineWithACarriageReturnToShowThatHeadersEndWithOne) {
  const std::string stream = "SEND\na:b\r\nc:\ncontent-length:1\r\n\r\nx\0SEND\r\na:b\r\r\n\r\n\0"s;
  const Frame mixed{"SEND", {{"a", "b"}, {"c", ""}, {"content-length", "1"}}, "x"}, two{"SEND", {{"a", "b\r"}}, ""};
  const auto frames = decode(stream, 1, Version::v1_1);
  ASSERT_TRUE(frames);
  EXPECT_EQ(*frames, (std::vector{mixed, two}));
}

TEST(Decoder, RefusesWhatIsMalformed) {
  for (const std::string& stream : {"SEND\nno colon\n"s, "SEND\n:nameless\n"s, "SEND\na:\\t\n"s, "SEND\na:b\\\n"s,
                                    "SEND\na:b\0\n"s, "SEND\ncontent-length:-1\n\n"s, "SEND\ncontent-length:1\n\nab"s})
    EXPECT_EQ(decode(stream, 1).error().code, Code::protocol_error) << stream;
}

TEST(Decoder, RefusesWhatIsTooLargeBeforeItHasAllCome) {
  const FrameLimits limits{.headers = 2, .head_bytes = 32, .body_bytes = 4};
  for (const std::string& stream :
       {std::string(33, 'S'), "SEND\na:1\na:1\na:1\n"s, "SEND\n\n12345"s, "SEND\ncontent-length:5\n\n"s})
    EXPECT_EQ(decode(stream, 1, Version::v1_2, limits).error().code, Code::event_too_large) << stream;
  EXPECT_EQ(decode(std::string(99, '\n') + "SEND\n\n1234\0"s, 1, Version::v1_2, limits)->size(), 1);
}

TEST(Encoder, LetsNoValuePassForAHeaderOrAFrame) {
  for (const Version version : {Version::v1_0, Version::v1_1, Version::v1_2}) {
    const auto frames = *decode(encode({"MESSAGE", {{"a:b", "1\nforged:2\n\n\0ERROR\n\n"s}}}, version), 1, version);
    ASSERT_EQ(frames.size(), 1);
    EXPECT_EQ(frames.front().headers.size(), 1);
  }
}

TEST(Decoder, DropsPaddingOnlyInVersionOne) {
  const std::string stream = "SEND\n a : b c\t\n\n\0"s;
  EXPECT_EQ(*decode(stream, 1, Version::v1_0), (std::vector<Frame>{{"SEND", {{"a", "b c"}}}}));
  EXPECT_EQ(*decode(stream, 1, Version::v1_1), (std::vector<Frame>{{"SEND", {{" a ", " b c\t"}}}}));
  EXPECT_EQ(decode("CONNECT\nclient-id: a\ncontent-length: 0\n\n\0"s, 1, Version::v1_0)->front().find("client-id"),
            " a");
}

}  // namespace
}  // namespace weir::stomp
