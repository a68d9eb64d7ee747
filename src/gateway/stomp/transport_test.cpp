#include "gateway/stomp/transport.h"

#include <gmock/gmock.h>

namespace weir::stomp {
namespace {

using namespace std::string_literals;
using testing::HasSubstr;

/// With the key of the example in RFC 6455.
const std::string kUpgrade =
    "GET /any HTTP/1.1\r\nHost: h\r\nUpgrade: websocket\r\nConnection: keep-alive, Upgrade\r\nSec-WebSocket-Version: "
    "13\r\n"
    "Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Protocol: v10.stomp, v12.stomp\r\n\r\n";

std::string masked(std::uint8_t first, Bytes payload) {
  std::string frame(1, first);
  frame += payload.size() < 126 ? std::string(1, 0x80 | payload.size())
                                : std::string{'\xfe', char(payload.size() >> 8), char(payload.size())};
  frame += "mask";
  for (std::size_t at = 0; at < payload.size(); ++at) frame += payload[at] ^ "mask"[at % 4];
  return frame;
}

Transport upgraded() {
  Transport transport;
  transport.on_received(kUpgrade);
  transport.output().clear();
  return transport;
}

TEST(Transport, ProvesThatItReadTheKeyAndPicksTheNewestProtocol) {
  Transport transport;
  for (const char letter : kUpgrade) transport.on_received({&letter, 1});
  EXPECT_THAT(transport.output().view(),
              HasSubstr("Accept: s3pPLMBiTxaQ9kYGzzhZRbK+xOo=\r\nSec-WebSocket-Protocol: v12.stomp\r\n"));
}

TEST(Transport, JoinsFragmentsAroundAPingHoweverTheyAreSplit) {
  const std::string tail(300, 'x'),
      stream = masked(0x01, "SEN") + masked(0x89, "hi") + masked(0x00, "") + masked(0x80, tail);
  for (const std::size_t piece : {1, 3, 7, 1000}) {
    Transport transport = upgraded();
    for (std::size_t at = 0; at < stream.size(); at += piece) transport.on_received(Bytes(stream).substr(at, piece));
    EXPECT_EQ(transport.input().view(), "SEN" + tail);
    EXPECT_EQ(transport.output().view(), "\x8a\x02hi");
  }
}

TEST(Transport, SendsAsBinaryWhatIsNotText) {
  Transport transport = upgraded();
  transport.send("é");
  transport.send("\xff");
  EXPECT_EQ(transport.output().view(), "\x81\x02é\x82\x01\xff");
}

TEST(Transport, ClosesOnAFrameThatBreaksTheRules) {
  for (const std::string& frame :
       {"\x81\x01x"s, masked(0xc1, "reserved"), masked(0x83, "opcode"), masked(0x80, "no start"),
        masked(0x09, "split ping"), masked(0x89, std::string(126, 'p'))}) {
    Transport transport = upgraded();
    transport.on_received(frame);
    EXPECT_TRUE(transport.has_hung_up() && transport.input().empty());
    EXPECT_EQ(transport.output().view(), "\x88\x02\x03\xea");
  }
}

TEST(Transport, RefusesARequestThatNeverEnds) {
  Transport transport;
  transport.on_received("GET /" + std::string(20'000, 'x'));
  EXPECT_TRUE(transport.is_closed());
}

}  // namespace
}  // namespace weir::stomp
