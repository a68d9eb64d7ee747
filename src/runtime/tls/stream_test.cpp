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
      files.certificate = folder_ / "a1.pem";
      files.key = folder_ / "a1.key";
      std::ofstream(files.certificate) << identity.certificate;
      std::ofstream(files.key) << identity.key;
    }
    return *Context::load(side, files);
  }

  /// Carries bytes both ways, `piece` at a time, and returns what the server understood of `message`.
  static std::string transfer(Stream& client, Stream& server, const std::string& message, std::size_t piece = 1 << 20) {
    Buffer unsent, received, ignored;
    unsent.append(message);
    const auto carry = [&](Stream& from, Stream& to, Buffer& plain) {
      const Bytes bytes = from.outgoing().view().substr(0, piece);
      to.decrypt(bytes, plain);
      from.outgoing().consume(bytes.size());
    };
    while (client.has_to_send(unsent) || !server.outgoing().empty()) {
      client.encrypt(unsent, 50'000);
      carry(client, server, received);
      carry(server, client, ignored);
    }
    return std::string(received.view());
  }

  const Identity ours_ = make_authority("ours"), theirs_ = make_authority("theirs");
  const std::filesystem::path folder_ = testing::TempDir() + "weir-tls-" + std::to_string(getpid());
};

TEST_F(TlsTest, CarriesEveryByteHoweverTheRecordsAreSplit) {
  std::string message;
  for (int number = 0; number < 40'000; ++number) message += std::to_string(number);
  for (const std::size_t piece : {1, 7, 16'406, 1 << 20}) {
    Stream client(context(Side::client, nullptr), "10.0.0.1"), server(context(Side::server, &ours_));
    EXPECT_EQ(transfer(client, server, message, piece), message);
  }
}

TEST_F(TlsTest, ASessionIsResumedOnlyWithTheServerAndUnderTheNameThatItWasCheckedFor) {
  const Context clients = context(Side::client, nullptr), first = context(Side::server, &ours_);
  const auto call = [&](const Context& servers, const std::string& host) -> std::string {
    Stream client(clients, host, "7400"), server(servers);
    if (transfer(client, server, "hello") != "hello" || transfer(server, client, "welcome") != "welcome")
      return "refused";
    return client.was_resumed() ? "resumed" : "checked";
  };
  EXPECT_EQ(call(first, "10.0.0.1"), "checked");
  EXPECT_EQ(call(first, "10.0.0.1"), "resumed");
  EXPECT_EQ(call(first, "10.0.0.1"), "resumed");
  EXPECT_EQ(call(first, "10.0.0.2"), "refused");
  EXPECT_EQ(call(context(Side::server, &theirs_), "10.0.0.1"), "refused");
  const Context restarted = context(Side::server, &ours_);
  EXPECT_EQ(call(restarted, "10.0.0.1"), "checked");
  EXPECT_EQ(call(restarted, "10.0.0.1"), "resumed");
}

TEST_F(TlsTest, AKeyIsReplacedBeforeItIsWornOut) {
  Stream client(context(Side::client, nullptr), "10.0.0.1"), server(context(Side::server, &ours_));
  ASSERT_EQ(transfer(client, server, "hello"), "hello");
  client.limit_key_use(10'000);
  int updates = 0;
  for (int record = 0; record < 35; ++record) {
    const std::string text(1000, 'a' + record % 26);
    Buffer unsent, received;
    unsent.append(text);
    client.encrypt(unsent, unsent.size());
    updates += client.outgoing().size() > text.size() + 22;  // A KeyUpdate is a record of its own.
    ASSERT_TRUE(server.decrypt(client.outgoing().view(), received));
    client.outgoing().clear();
    ASSERT_EQ(received.view(), text);
  }
  EXPECT_EQ(updates, 3);
}

TEST_F(TlsTest, AServerRefusesAHelloThatAnnouncesAGreatLengthHoweverItIsSplit) {
  using namespace std::string_literals;
  const std::string header = "\x01\x01\xff\xb8"s;
  std::string in_four_records;
  for (const char byte : header) in_four_records += "\x16\x03\x01\x00\x01"s + byte;
  for (const std::string& bytes : {"\x16\x03\x01\x00\x04"s + header, in_four_records}) {
    Stream server(context(Side::server, &ours_));
    Buffer plain;
    EXPECT_FALSE(server.decrypt(bytes, plain));
    EXPECT_THAT(server.failure(), HasSubstr("too long"));
  }
}

TEST_F(TlsTest, AContextKnowsWhenItsFirstCertificateExpires) {
  const auto days_left = [](const Context& context) {
    return std::chrono::ceil<std::chrono::days>(context.validity_left()).count();
  };
  EXPECT_EQ(days_left(context(Side::mutual_server, &ours_)), 730);
  EXPECT_EQ(days_left(context(Side::client, nullptr)), 3650);
}

TEST(HandshakeLimit, SeesASecondHelloInTls13AndIgnoresWhatTls12Encrypts) {
  using namespace std::string_literals;
  const std::string change_cipher_spec = "\x14\x03\x03\x00\x01\x01"s, record = "\x16\x03\x03\x00\x04\x01\x01\xff\xb8"s;
  EXPECT_FALSE(HandshakeLimit().admits(change_cipher_spec + record, /*is_tls13=*/true));
  EXPECT_TRUE(HandshakeLimit().admits(change_cipher_spec + record, /*is_tls13=*/false));
}

TEST_F(TlsTest, AClientSendsNothingToAServerFromAnotherAuthority) {
  Stream client(context(Side::client, nullptr), "10.0.0.1"), server(context(Side::server, &theirs_));
  EXPECT_EQ(transfer(client, server, "secret"), "");
  EXPECT_TRUE(client.distrusts_peer());
}

TEST_F(TlsTest, AClientSendsNothingToAnotherHost) {
  for (const std::string host : {"10.0.0.2", "a2.example.org", ".example.org", "a1", "", "a1.example.org"}) {
    Stream client(context(Side::client, nullptr), host), server(context(Side::server, &ours_));
    EXPECT_EQ(transfer(client, server, "secret"), host == "a1.example.org" ? "secret" : "") << host;
  }
}

TEST_F(TlsTest, AMutualServerAcceptsOnlyClientsFromItsAuthority) {
  for (const Identity* issuer : {static_cast<const Identity*>(nullptr), &theirs_, &ours_}) {
    Stream client(context(Side::client, issuer), "10.0.0.1"), server(context(Side::mutual_server, &ours_));
    EXPECT_EQ(transfer(client, server, "hello"), issuer == &ours_ ? "hello" : "");
  }
}

TEST_F(TlsTest, AnAlteredByteEndsTheStream) {
  Stream client(context(Side::client, nullptr), "10.0.0.1"), server(context(Side::server, &ours_));
  ASSERT_EQ(transfer(client, server, "hello"), "hello");
  Buffer plain, received;
  plain.append("buy 100");
  client.encrypt(plain, 100);
  client.outgoing().data()[9] ^= 1;
  EXPECT_FALSE(server.decrypt(client.outgoing().view(), received));
  EXPECT_TRUE(received.empty());
}

TEST_F(TlsTest, NoticesAClientWithoutTls) {
  Stream server(context(Side::server, &ours_));
  Buffer received;
  EXPECT_FALSE(server.decrypt("GET / HTTP/1.1", received));
  EXPECT_TRUE(server.peer_is_plain());
}

TEST_F(TlsTest, NamesTheFileThatCannotBeUsed) {
  EXPECT_THAT(Context::load(Side::client, {"nowhere.pem"}).error().message, HasSubstr("nowhere.pem"));
}

}  // namespace
}  // namespace weir::tls
