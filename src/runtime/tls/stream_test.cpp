#include "runtime/tls/stream.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>

#include "runtime/tls/certificates.h"

namespace weir::tls {
namespace {

using Side = Context::Side;
using testing::HasSubstr;

class TlsTest : public testing::Test {
 protected:
  ~TlsTest() override { std::filesystem::remove_all(folder_); }

  /// A context that trusts our authority, with a certificate from `issuer` if there is one.
  Context context(Side side, const Identity* issuer) {
    std::filesystem::create_directories(folder_);
    Files files{folder_ / "ca.pem"};
    std::ofstream(files.authority) << ours_.certificate;
    if (issuer) {
      const Identity identity = *issue(*issuer, "a1", {"10.0.0.1", "a1.example.org"});
      std::ofstream(files.certificate = folder_ / "a1.pem") << identity.certificate;
      std::ofstream(files.key = folder_ / "a1.key") << identity.key;
    }
    return *Context::load(side, files);
  }

  /// Carries bytes both ways, `piece` at a time, and returns what the server understood of `message`.
  static std::string tell(Stream& caller, Stream& server, const std::string& message, std::size_t piece = 1 << 20) {
    Buffer unsent, heard, ignored;
    unsent.append(message);
    const auto carry = [&](Stream& from, Stream& to, Buffer& plain) {
      const Bytes bytes = from.outgoing().view().substr(0, piece);
      to.open(bytes, plain);
      from.outgoing().consume(bytes.size());
    };
    while (caller.has_to_send(unsent) || !server.outgoing().empty()) {
      caller.seal(unsent, 50'000);
      carry(caller, server, heard);
      carry(server, caller, ignored);
    }
    return std::string(heard.view());
  }

  const Identity ours_ = make_authority("ours"), theirs_ = make_authority("theirs");
  const std::filesystem::path folder_ = testing::TempDir() + "weir-tls-" + std::to_string(getpid());
};

TEST_F(TlsTest, CarriesEveryByteHoweverTheRecordsAreCut) {
  std::string message;
  for (int number = 0; number < 40'000; ++number) message += std::to_string(number);
  for (const std::size_t piece : {1, 7, 16'406, 1 << 20}) {
    Stream caller(context(Side::client, nullptr), "10.0.0.1"), server(context(Side::server, &ours_));
    EXPECT_EQ(tell(caller, server, message, piece), message);
  }
}

TEST_F(TlsTest, ACallerTellsNothingToAServerFromAnotherAuthority) {
  Stream caller(context(Side::client, nullptr), "10.0.0.1"), server(context(Side::server, &theirs_));
  EXPECT_EQ(tell(caller, server, "secret"), "");
  EXPECT_TRUE(caller.distrusts_peer());
}

TEST_F(TlsTest, ACallerTellsNothingToAnotherHost) {
  for (const std::string host : {"10.0.0.2", "a2.example.org", ".example.org", "a1", "", "a1.example.org"}) {
    Stream caller(context(Side::client, nullptr), host), server(context(Side::server, &ours_));
    EXPECT_EQ(tell(caller, server, "secret"), host == "a1.example.org" ? "secret" : "") << host;
  }
}

TEST_F(TlsTest, AMutualServerHearsOnlyCallersFromItsAuthority) {
  for (const Identity* issuer : {static_cast<const Identity*>(nullptr), &theirs_, &ours_}) {
    Stream caller(context(Side::client, issuer), "10.0.0.1"), server(context(Side::mutual_server, &ours_));
    EXPECT_EQ(tell(caller, server, "hello"), issuer == &ours_ ? "hello" : "");
  }
}

TEST_F(TlsTest, AnAlteredByteEndsTheStream) {
  Stream caller(context(Side::client, nullptr), "10.0.0.1"), server(context(Side::server, &ours_));
  ASSERT_EQ(tell(caller, server, "hello"), "hello");
  Buffer plain, heard;
  plain.append("buy 100");
  caller.seal(plain, 100);
  caller.outgoing().data()[9] ^= 1;
  EXPECT_FALSE(server.open(caller.outgoing().view(), heard));
  EXPECT_TRUE(heard.empty());
}

TEST_F(TlsTest, NoticesACallerWithoutTls) {
  Stream server(context(Side::server, &ours_));
  Buffer heard;
  EXPECT_FALSE(server.open("GET / HTTP/1.1", heard));
  EXPECT_TRUE(server.peer_is_plain());
}

TEST_F(TlsTest, NamesTheFileThatCannotBeUsed) {
  EXPECT_THAT(Context::load(Side::client, {"nowhere.pem"}).error().message, HasSubstr("nowhere.pem"));
}

}  // namespace
}  // namespace weir::tls
