#include "gateway/stomp/protocol_handler.h"

#include <gmock/gmock.h>

#include "protocol/client/answers.h"
#include "tests/support/client_harness.h"
#include "tests/support/known_issue.h"

namespace weir::stomp {
namespace {

using client::Harness;
using client::Lines;
using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;
using testing::StartsWith;

constexpr Bytes kBroker = "broker:1";
constexpr LogId kLog{1};
/// So large that the gateway makes no second message until the client has read the first.
constexpr std::size_t kLarge = 100'000;

/// What the connections of one gateway share.
struct Gateway {
  Instant now{1h};
  SendOrder order;
  AdoptedSends::Table adopters;
  Bytes connect_command = "CONNECT";
  Lines returned_names;
  std::size_t sends_given_up = 0;
  std::size_t arriving_bytes = 0;  ///< The size of the frame that each native client has begun to read.
  bool is_etcd_slow = false, has_ample_buffers = true, uses_websockets = false;
  bool has_unread_input = false;  ///< In every connection's socket.
  Environment::OnRank on_rank;    ///< Kept here while etcd is slow.
};

const wire::Welcome kWelcome{"a1", 0, 100'000'000, {}, wire::kClientVersions.newest};
constexpr Bytes kUpgrade =
    "GET / HTTP/1.1\r\nHost: h\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
    "Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n";

/// A short frame from a client, whose mask is all zeros.
std::string websocket_frame(websocket::Opcode opcode, Bytes payload) {
  return std::string{char(0x80 | raw(opcode)), char(0x80 | payload.size()), 0, 0, 0, 0}.append(payload);
}

/// One connection. The test plays both its STOMP client and the cluster.
class Caller final : private Environment {
 public:
  explicit Caller(Gateway& gateway, Bytes headers = "client-id:desk\naccept-version:1.2") : gateway_(gateway) {
    if (gateway.uses_websockets) protocol.on_received(kUpgrade, gateway.now);
    send(fmt::format("{}\n{}", gateway.connect_command, headers));
    say(0, kWelcome, wire::Reply{1, "{}"});
    heard(0);
  }

  void turn() {
    for (int pass = 0; pass < 3; ++pass) {
      protocol.advance(gateway_.now);
      for (Client* client : clients_)
        if (client) client->harness.turn();
    }
  }
  void pass(Duration time) {
    gateway_.now += time;
    turn();
  }

  // ---- The STOMP client ----

  void send(Bytes head) {
    const std::string frame = std::string(head) + "\n\n" + '\0';
    protocol.on_received(gateway_.uses_websockets ? websocket_frame(websocket::Opcode::text, frame) : frame,
                         gateway_.now);
    turn();
  }
  /// Takes the gateway's output, as its socket would. Each line is a frame's command and its most telling header.
  Lines take_output() {
    Lines lines;
    Decoder decoder(Version::v1_2, kFrameLimits);
    while (const std::optional<Frame> frame = *decoder.next(protocol.transport().output())) {
      const Bytes detail = frame->find("code").value_or(frame->find("receipt-id").value_or(""));
      lines.push_back(fmt::format("{} {}", frame->command, frame->find("message-id").value_or(detail)));
    }
    return lines;
  }
  std::string bytes_after(Duration time) {
    pass(time);
    std::string bytes(protocol.transport().output().view());
    protocol.transport().output().clear();
    return bytes;
  }
  /// Takes the output, and acknowledges it as the client's TCP would.
  Lines read() {
    Lines lines = take_output();
    protocol.transport().on_in_flight(0);
    turn();
    return lines;
  }
  Lines read_all() {
    Lines all;
    for (Lines more = read(); !more.empty(); more = read()) all.insert(all.end(), more.begin(), more.end());
    return all;
  }

  // ---- The cluster. Native clients are numbered as they are made, and the first is the one that publishes. ----

  template <class... Messages>
  void say(std::size_t client, const Messages&... messages) {
    harness(client).say(kBroker, messages...);
    turn();
  }
  Lines heard(std::size_t client) { return clients_.at(client) ? harness(client).heard(kBroker) : Lines(); }
  std::string bookmark_left(std::size_t client) {
    heard(client);
    return harness(client).bookmark;
  }
  void deliver(std::size_t client, std::uint64_t number, std::size_t bytes = 1) {
    Event event;
    event.set_payload(std::string(bytes, 'x'));
    Buffer frame;
    client::write_deliveries(frame, {"p", number, event.bytes()}, {{1, {1}}});
    harness(client).feed(kBroker, frame.view());
    turn();
  }

  /// Makes a subscription that is durable if it has a name, and returns the number of its native client.
  std::size_t subscribe(Bytes id, Bytes name = "", Bytes ack = "auto") {
    const std::string durable = name.empty() ? "" : fmt::format("\nactivemq.subscriptionName:{}", name);
    send(fmt::format("SUBSCRIBE\nid:{}\ndestination:*\nack:{}{}", id, ack, durable));
    const std::size_t client = clients_.size() - 1;
    say(client, kWelcome, wire::Opened{1, kLog});
    say(client, wire::Answered{1, 1});
    heard(client);
    read();
    return client;
  }

 private:
  struct Client final : NativeClient {
    Client(ClientOptions options, std::vector<Client*>& all, const Gateway& gateway)
        : harness(std::move(options)), all(all), gateway(gateway) {
      all.push_back(this);
    }
    ~Client() override { *std::ranges::find(all, this) = nullptr; }
    void wake() override {}
    client::Core& core() override { return harness.core; }
    std::size_t arriving_bytes() const override { return gateway.arriving_bytes; }

    Harness harness;
    std::vector<Client*>& all;
    const Gateway& gateway;
  };

  Harness& harness(std::size_t client) {
    WEIR_CHECK(clients_.at(client));
    return clients_[client]->harness;
  }
  Result<std::unique_ptr<NativeClient>> dial(ClientOptions options) override {
    options.servers = {std::string(kBroker)};
    options.is_inside_first_server = true;
    return std::unique_ptr<NativeClient>(std::make_unique<Client>(std::move(options), clients_, gateway_));
  }
  void issue_rank(OnRank done) override {
    if (!gateway_.is_etcd_slow) return done(wire::Rank{1});
    gateway_.on_rank = std::move(done);
  }
  void wake() override {}
  bool has_unread_input() const override { return gateway_.has_unread_input; }
  bool has_ample_buffers() const override { return gateway_.has_ample_buffers; }
  void count(Counter counter) override { events_taken += counter == Counter::event_taken; }
  void on_sends_given_up(std::size_t count) override { gateway_.sends_given_up += count; }
  std::string make_connection_id() override { return "1"; }
  std::string borrow_name() override { return "borrowed"; }
  void return_name(std::string name) override { gateway_.returned_names.push_back(std::move(name)); }
  SendOrder& send_order() override { return gateway_.order; }
  AdoptedSends::Table& adopters() override { return gateway_.adopters; }

  Gateway& gateway_;
  std::vector<Client*> clients_;

 public:
  std::size_t events_taken = 0;  ///< The SENDs that have been given to the publisher.
  ProtocolHandler protocol{*this, gateway_.now};
};

class Stomp : public testing::Test {
 protected:
  Gateway gateway;
};

// ---- Confirming and closing ----

/// STOMP forces this limit of `ack:auto`. A client that has read the message and one that has only had it put in its
/// socket's buffer send the very same thing, which is nothing. With ACKs the two can be told apart.
TEST_F(Stomp, OnlyAcksShowWhetherAMessageThatReachedTheClientsMachineWasRead) {
  for (const Bytes mode : {"auto", "client"}) {
    Caller caller(gateway);
    const auto session = caller.subscribe("1", "s", mode);
    caller.deliver(session, 1);
    caller.say(session, wire::Checkpoint{7});
    caller.read();
    EXPECT_EQ(caller.heard(session), mode == "auto" ? Lines{"confirm 7"} : Lines{});
  }
}

/// This shows a known issue, so its check is expected to fail. Only the client's machine has the message.
TEST_F(Stomp, WithoutAcksAMessageIsStillConfirmedThoughTheClientMayNeverReadIt) {
  Caller caller(gateway);
  const auto session = caller.subscribe("1", "s", "auto");
  caller.deliver(session, 1);
  caller.say(session, wire::Checkpoint{7});
  caller.read();
  EXPECTED_TO_FAIL(EXPECT_THAT(caller.heard(session), IsEmpty()), "confirm 7");
}

TEST_F(Stomp, AMessageIsConfirmedOnlyOnceTheClientsMachineHasIt) {
  Caller caller(gateway);
  const auto session = caller.subscribe("1", "s");
  caller.deliver(session, 1);
  caller.say(session, wire::Checkpoint{7});
  EXPECT_EQ(caller.take_output(), Lines{"MESSAGE p:1"});
  caller.protocol.transport().on_in_flight(1);
  caller.turn();
  EXPECT_THAT(caller.heard(session), IsEmpty());
  EXPECT_TRUE(caller.protocol.awaits_reader());
  caller.read();
  EXPECT_EQ(caller.heard(session), Lines{"confirm 7"});
}

TEST_F(Stomp, OutputThatWasDiscardedIsNeverConfirmed) {
  Caller caller(gateway);
  const auto session = caller.subscribe("1", "s");
  caller.deliver(session, 1, 2 * kLarge);
  caller.say(session, wire::Checkpoint{7});
  caller.protocol.shed({Code::quota_exceeded, "full"});
  EXPECT_THAT(caller.read(), IsEmpty());
  EXPECT_THAT(caller.heard(session), Not(Contains("confirm 7")));
}

TEST_F(Stomp, AFrameThatWaitsBehindUnreadMessagesIsNotChargedForTheirMemoryAgain) {
  Caller caller(gateway);
  const auto session = caller.subscribe("1");
  for (const std::uint64_t number : {1, 2}) caller.deliver(session, number, kLarge);
  const std::size_t held = caller.protocol.buffered_bytes();
  gateway.arriving_bytes = kLarge;
  caller.turn();
  EXPECT_EQ(caller.protocol.buffered_bytes(), held);
  gateway.arriving_bytes = 10 * kLarge;
  caller.turn();
  EXPECT_GE(caller.protocol.buffered_bytes(), 3 * gateway.arriving_bytes);
}

TEST_F(Stomp, AClientThatIsStillReadingAfterItsDisconnectIsNotTimedOut) {
  Caller caller(gateway);
  const auto session = caller.subscribe("1", "s");
  for (const std::uint64_t number : {1, 2, 3}) caller.deliver(session, number, kLarge);
  caller.send("DISCONNECT\nreceipt:bye");
  caller.say(session, wire::Checkpoint{7});
  for (const Bytes message : {"MESSAGE p:1", "MESSAGE p:2", "MESSAGE p:3"}) {
    caller.pass(kSlowReaderTimeout / 2);
    ASSERT_THAT(caller.read(), ElementsAre(message));
  }
  caller.say(session, wire::Ended{1, Code::closed});
  EXPECT_EQ(caller.read(), Lines{"RECEIPT bye"});
}

TEST_F(Stomp, ADisconnectGetsNoReceiptUnlessItsDurableSubscriptionsHaveClosed) {
  Caller caller(gateway);
  caller.subscribe("1", "s");
  caller.send("DISCONNECT\nreceipt:bye");
  caller.pass(kCloseTimeout);
  EXPECT_EQ(caller.read(), Lines{"ERROR unavailable"});
}

TEST_F(Stomp, MessagesThatWereAcknowledgedBetweenTwoCheckpointsDoNotComeAgain) {
  std::string bookmark;
  for (const std::uint64_t next : {1, 2, 3}) {
    Caller caller(gateway);
    caller.send("SUBSCRIBE\nid:1\ndestination:*\nack:client-individual\nactivemq.subscriptionName:s");
    caller.say(1, kWelcome, wire::Opened{.channel = 1, .log = kLog, .bookmark = bookmark});
    for (const std::uint64_t number : {1, 2, 3, 4, 5}) caller.deliver(1, number);
    caller.say(1, wire::Checkpoint{7});
    ASSERT_EQ(caller.read().at(1), fmt::format("MESSAGE p:{}", next));
    caller.send(fmt::format("ACK\nid:p\\c{} 1", next));
    caller.send("ACK\nid:p\\c5 1");  // It must not cover those before it.
    caller.send("DISCONNECT\nreceipt:bye");
    caller.pass(1s);
    ASSERT_THAT(caller.read(), IsEmpty());
    EXPECT_THAT(caller.heard(1), Not(Contains("confirm 7")));
    bookmark = caller.bookmark_left(1);
    caller.say(1, wire::Ended{1, Code::closed});
    EXPECT_EQ(caller.read(), Lines{"RECEIPT bye"});
  }
}

TEST_F(Stomp, ADisconnectGetsItsReceiptOnlyIfTheWholeBookmarkIsSaved) {
  std::string full;
  while (full.size() < wire::kMaxBookmarkBytes) full += fmt::format("{:0125}:1\n", full.size());
  const auto last_frames = [this](Bytes earlier_bookmark, Code answer) {
    Caller caller(gateway);
    caller.send("SUBSCRIBE\nid:1\ndestination:*\nack:client\nactivemq.subscriptionName:s");
    caller.say(1, kWelcome, wire::Opened{.channel = 1, .log = kLog, .bookmark = earlier_bookmark});
    for (const std::uint64_t number : {1, 2}) caller.deliver(1, number);
    caller.read();
    caller.send("ACK\nid:p\\c1 1");
    caller.send("DISCONNECT\nreceipt:bye");
    caller.pass(1s);
    EXPECT_TRUE(caller.bookmark_left(1).ends_with("p:1\n"));
    caller.say(1, wire::Ended{1, answer});
    return caller.read();
  };
  EXPECT_EQ(last_frames(Bytes(full).substr(128), Code::closed), Lines{"RECEIPT bye"});
  EXPECT_EQ(last_frames(full, Code::closed), Lines{"ERROR quota_exceeded"});
  EXPECT_EQ(last_frames("", Code::disk_full), Lines{"ERROR disk_full"});
  EXPECT_EQ(last_frames("", Code::quota_exceeded), Lines{"ERROR quota_exceeded"});
}

TEST_F(Stomp, MessagesThatNeedNoAckAreBookmarkedOnceTheyHaveReachedAClientThatIsStillThere) {
  for (const bool hangs_up : {false, true}) {
    Caller caller(gateway);
    caller.send("SUBSCRIBE\nid:1\ndestination:*\nactivemq.subscriptionName:s");
    caller.say(1, kWelcome, wire::Opened{.channel = 1, .log = kLog});
    caller.say(1, wire::Answered{1, 1});
    caller.deliver(1, 1);
    caller.send("UNSUBSCRIBE\nid:1");
    caller.deliver(1, 2);
    caller.send("DISCONNECT\nreceipt:bye");
    caller.pass(1s);
    ASSERT_EQ(caller.take_output(), (Lines{"CONNECTED ", "MESSAGE p:1"}));
    ASSERT_EQ(caller.bookmark_left(1), "");
    if (hangs_up) {
      caller.protocol.transport().abort_output();
      caller.turn();
      caller.pass(1s);
      EXPECT_TRUE(caller.protocol.is_over());  // It would still be waiting, had it left a bookmark.
      continue;
    }
    caller.read();
    caller.pass(1s);
    ASSERT_THAT(caller.read(), IsEmpty());
    EXPECT_EQ(caller.bookmark_left(1), "p:1\n");
    caller.say(1, wire::Ended{1, Code::closed});
    EXPECT_EQ(caller.read(), Lines{"RECEIPT bye"});
  }
}

TEST_F(Stomp, ASendWaitsForADurableSubscribeThatTheClientHasAlreadyLeft) {
  Caller caller(gateway);
  caller.send("SUBSCRIBE\nid:1\ndestination:*\nactivemq.subscriptionName:s");
  caller.send("UNSUBSCRIBE\nid:1");
  caller.send("SEND\ndestination:d");
  caller.say(0, wire::Opened{1, kLog});
  EXPECT_THAT(caller.heard(0), Not(Contains(StartsWith("publish"))));
  caller.say(1, kWelcome, wire::Opened{1, kLog});
  caller.say(1, wire::Answered{1, 1});
  EXPECT_THAT(caller.heard(0), Contains(StartsWith("publish")));
}

TEST_F(Stomp, ASendDoesNotWaitForTheClientToReadASubscriptionThatItHasLeft) {
  Caller caller(gateway);
  caller.send("SUBSCRIBE\nid:1\ndestination:*\nactivemq.subscriptionName:s");
  caller.say(1, kWelcome, wire::Opened{.channel = 1, .log = kLog});
  caller.deliver(1, 1);
  caller.send("UNSUBSCRIBE\nid:1");
  caller.send("SEND\ndestination:d");
  caller.deliver(1, 2);  // It is dropped, so the SUBSCRIBE behind it can never take effect.
  caller.say(0, wire::Opened{1, kLog});
  EXPECT_THAT(caller.heard(0), Contains(StartsWith("publish")));
  caller.read();
  caller.pass(1s);
  EXPECT_EQ(caller.bookmark_left(1), "p:1\n");
}

TEST_F(Stomp, ASendWaitsForTheClientToReadTheBacklogOfAnotherSelector) {
  Caller caller(gateway);
  caller.send("SUBSCRIBE\nid:1\ndestination:*\nactivemq.subscriptionName:s");
  caller.say(1, kWelcome, wire::Opened{.channel = 1, .log = kLog});
  caller.say(1, wire::Listed{1, {1}, {"price > 1"}});
  caller.deliver(1, 1);
  caller.say(1, wire::Checkpoint{7});  // The SUBSCRIBE takes effect once this is confirmed.
  caller.send("UNSUBSCRIBE\nid:1");
  caller.send("SEND\ndestination:d");
  caller.say(0, wire::Opened{1, kLog});
  caller.pass(50ms);
  Lines heard = caller.heard(0);
  EXPECT_THAT(heard, Not(Contains(StartsWith("publish"))));  // The old selector would decide whether it is delivered.

  caller.read();
  EXPECT_THAT(caller.heard(1), Contains("confirm 7"));
  caller.say(1, wire::Answered{1, 1});
  std::ranges::copy(caller.heard(0), std::back_inserter(heard));
  EXPECT_THAT(heard, Contains(StartsWith("publish")));
}

TEST_F(Stomp, ASendDoesNotWaitForTheBacklogOfASubscriptionThatIsResumedAsItWas) {
  Caller caller(gateway);
  caller.send("SUBSCRIBE\nid:1\ndestination:*\nselector:price > 1\nactivemq.subscriptionName:s");
  caller.say(1, kWelcome, wire::Opened{1, kLog});
  caller.say(1, wire::Listed{1, {1}, {"price > 1"}});
  caller.deliver(1, 1);
  caller.say(1, wire::Checkpoint{7});
  caller.send("SEND\ndestination:d");
  caller.say(0, wire::Opened{1, kLog});
  caller.pass(50ms);
  EXPECT_THAT(caller.heard(0), Contains(StartsWith("publish")));
}

/// The change that resumes it is never answered, as when a site is down. One message comes.
void resume_during_an_outage(Caller& caller, const std::string& mode) {
  caller.send("SUBSCRIBE\nid:1\ndestination:*\nactivemq.subscriptionName:s\nack:" + mode);
  caller.say(1, kWelcome, wire::Opened{.channel = 1, .log = kLog});
  caller.say(1, wire::Listed{1, {1}, {"TRUE"}});
  caller.deliver(1, 1);
  caller.read();
}

TEST_F(Stomp, ResumingASubscriptionAsItWasHoldsBackNeitherAnAcksReceiptNorLeaving) {
  for (const std::string leave : {"DISCONNECT", "UNSUBSCRIBE\nid:1"}) {
    Caller caller(gateway);
    resume_during_an_outage(caller, "client");
    caller.send("ACK\nid:p:1 1\nreceipt:ack");
    caller.say(1, wire::BookmarkSaved{1, 1});
    EXPECT_EQ(caller.read(), Lines{"RECEIPT ack"});
    caller.send(leave + "\nreceipt:bye");
    for (int second = 0; second < 3; ++second) caller.pass(1s);
    ASSERT_THAT(caller.heard(1), Contains("close gracefully 1"));
    EXPECT_EQ(caller.bookmark_left(1), "p:1\n");
    caller.say(1, wire::Ended{1, Code::closed});
    EXPECT_EQ(caller.read(), Lines{"RECEIPT bye"});
  }
}

TEST_F(Stomp, WithoutAcksLeavingWaitsForTheWholeBacklogThroughAnOutage) {
  Caller caller(gateway);
  resume_during_an_outage(caller, "auto");
  caller.send("UNSUBSCRIBE\nid:1\nreceipt:bye");
  for (int second = 0; second < 3; ++second) caller.pass(1s);
  EXPECT_THAT(caller.heard(1), Not(Contains("close gracefully 1")));
  caller.deliver(1, 2);
  EXPECT_EQ(caller.read(), Lines{"MESSAGE p:2"});
}

TEST_F(Stomp, AnEventWithoutADestinationIsNeverGivenOneThatItDoesNotMatch) {
  Caller caller(gateway);
  const auto session = caller.subscribe("1");
  caller.send("SUBSCRIBE\nid:1\ndestination:/topic/orders\nreplace:true");
  caller.deliver(session, 1);
  EXPECT_THAT(std::string(caller.protocol.transport().output().view()), testing::HasSubstr("destination:/topic/>\n"));
}

/// While the tenant's buffers are full the broker's answer is not read, so that must not be what frees them.
TEST_F(Stomp, ASubscriptionThatWaitsForItsBookmarkHoldsNoUnacknowledgedMessages) {
  Caller caller(gateway);
  caller.send("SUBSCRIBE\nid:1\ndestination:*\nack:client\nactivemq.subscriptionName:s");
  caller.say(1, kWelcome, wire::Opened{.channel = 1, .log = kLog});
  for (std::uint64_t number = 1; number <= 500; ++number) caller.deliver(1, number);
  caller.say(1, wire::Checkpoint{7});
  caller.read_all();
  caller.send("ACK\nid:p\\c1 1");
  const std::size_t held = caller.protocol.buffered_bytes();
  caller.send("DISCONNECT\nreceipt:bye");
  caller.pass(1s);
  EXPECT_LT(caller.protocol.buffered_bytes(), held / 10);
  EXPECT_THAT(caller.heard(1), Not(Contains("confirm 7")));
  EXPECT_EQ(caller.bookmark_left(1), "p:1\n");
}

TEST_F(Stomp, ADurableSubscriptionThatIsClosingIsWaitedForAtTheLimit) {
  for (const Bytes next : {"SUBSCRIBE\nid:new\ndestination:*", "UNSUBSCRIBE"}) {
    Caller caller(gateway);
    for (std::size_t id = 0; id < kMostDurables; ++id) caller.subscribe(std::to_string(id), std::to_string(id));
    caller.send("UNSUBSCRIBE\nid:0");
    caller.send(fmt::format("{}\nactivemq.subscriptionName:new", next));
    ASSERT_FALSE(caller.protocol.has_failed());
    caller.say(1, wire::Ended{1, Code::closed});
    EXPECT_THAT(caller.heard(kMostDurables + 1), ElementsAre(StartsWith("open 1 stomp:desk:new")));
    caller.send("SUBSCRIBE\nid:more\ndestination:*\nactivemq.subscriptionName:more");
    EXPECT_EQ(caller.protocol.has_failed(), next != "UNSUBSCRIBE");
  }
}

TEST_F(Stomp, MessagesGoOnUpToAReceiptAlthoughTheClientHasSaidThatItIsLeaving) {
  for (const Bytes last : {"DISCONNECT", "UNSUBSCRIBE\nid:1"}) {
    Caller caller(gateway);
    const auto session = caller.subscribe("1");
    for (const std::uint64_t number : {1, 2}) caller.deliver(session, number, kLarge);
    caller.send("SUBSCRIBE\nid:1\nreplace:true\nreceipt:r");
    caller.send(last);
    caller.say(session, wire::Answered{1, 2});
    EXPECT_EQ(caller.read_all(), (Lines{"MESSAGE p:1", "MESSAGE p:2", "RECEIPT r"}));
  }
}

TEST_F(Stomp, NoReceiptFollowsAMessageThatWasDropped) {
  Caller caller(gateway);
  const auto session = caller.subscribe("1");
  for (const std::uint64_t number : {1, 2}) caller.deliver(session, number, kLarge);
  caller.send("UNSUBSCRIBE\nid:1\nreceipt:r");
  caller.send("NONSENSE");
  caller.say(session, wire::Answered{1, 2});
  caller.pass(kCloseTimeout);
  EXPECT_EQ(caller.read_all(), (Lines{"MESSAGE p:1", "ERROR protocol_error"}));
}

TEST_F(Stomp, NoReceiptForALaterSubscriptionComesBeforeTheRefusalOfAnEarlierOne) {
  Caller caller(gateway);
  const auto session = caller.subscribe("1");
  for (const char* id : {"2", "3", "4"}) caller.send(fmt::format("SUBSCRIBE\nid:{0}\ndestination:*\nreceipt:{0}", id));
  caller.say(session, wire::Answered{1, 2}, wire::Refused{1, 3, 3, Code::quota_exceeded, "too many"},
             wire::Answered{1, 4});
  caller.pass(kCloseTimeout);
  EXPECT_EQ(caller.read_all(), (Lines{"RECEIPT 2", "ERROR quota_exceeded"}));
}

// ---- The order of answers ----

TEST_F(Stomp, NoReceiptComesBeforeTheRefusalOfAnEarlierFrameThatWentToAnotherSession) {
  for (const Bytes later : {"SUBSCRIBE\nid:2\nreplace:true", "UNSUBSCRIBE\nid:2", "ACK\nid:p\\c1 2"}) {
    Caller caller(gateway);
    const auto first = caller.subscribe("1", "a"), second = caller.subscribe("2", "b", "client");
    caller.send("SUBSCRIBE\nid:1\nreplace:true");
    caller.send(fmt::format("{}\nreceipt:later", later));
    EXPECT_THAT(caller.heard(second), IsEmpty());
    caller.say(first, wire::Refused{1, 2, 2, Code::quota_exceeded, "too many"});
    caller.pass(kCloseTimeout);
    EXPECT_EQ(caller.read_all(), Lines{"ERROR quota_exceeded"});
  }
}

TEST_F(Stomp, ReceiptsOfEveryKindComeInTheOrderOfTheirFrames) {
  Caller caller(gateway);
  const auto plain = caller.subscribe("1"), durable = caller.subscribe("2", "s");
  caller.send("SEND\ndestination:d\nreceipt:1");
  caller.send("ACK\nid:p\\c1 1\nreceipt:2");
  caller.send("SEND\ndestination:d\nreceipt:3");
  caller.send("ACK\nid:p\\c1 1\nreceipt:4");
  caller.send("SUBSCRIBE\nid:1\nreplace:true\nreceipt:5");
  caller.send("UNSUBSCRIBE\nid:2\nreceipt:6");
  caller.send("SEND\ndestination:d\nreceipt:7");
  EXPECT_THAT(caller.read(), IsEmpty());
  caller.say(0, wire::Opened{1, kLog});
  caller.say(0, wire::Answered{1, 2});
  EXPECT_EQ(caller.read(), (Lines{"RECEIPT 1", "RECEIPT 2", "RECEIPT 3", "RECEIPT 4"}));
  EXPECT_THAT(caller.heard(durable), IsEmpty());
  caller.say(plain, wire::Answered{1, 2});
  caller.say(durable, wire::Ended{1, Code::closed});
  caller.say(0, wire::Answered{1, 3});
  EXPECT_EQ(caller.read(), (Lines{"RECEIPT 5", "RECEIPT 6", "RECEIPT 7"}));
}

TEST_F(Stomp, DurableSubscriptionsOpenTogetherButAnswerInOrderUpToARefusal) {
  Caller caller(gateway);
  caller.read();
  for (const int number : {1, 2, 3, 4}) {
    caller.send(fmt::format("SUBSCRIBE\nid:{0}\ndestination:*\ndurable:true\nreceipt:{0}", number));
    caller.say(number, kWelcome);
  }
  for (const int number : {4, 2}) {
    caller.say(number, wire::Opened{1, kLog});
    caller.say(number, wire::Answered{1, 1});
    caller.deliver(number, number);
  }
  caller.say(3, wire::Ended{1, Code::quota_exceeded});
  caller.say(1, wire::Opened{1, kLog});
  EXPECT_THAT(caller.read(), IsEmpty());
  caller.say(1, wire::Answered{1, 1});
  EXPECT_EQ(caller.read(), (Lines{"RECEIPT 1", "RECEIPT 2", "MESSAGE p:2"}));
  caller.pass(1min);
  EXPECT_EQ(caller.read(), Lines{"ERROR quota_exceeded"});
}

TEST_F(Stomp, ADurableSubscriptionMayEndWhileItsOutputIsHeld) {
  Caller caller(gateway);
  caller.read();
  for (const int number : {1, 2, 3}) {
    caller.send(fmt::format("SUBSCRIBE\nid:{0}\ndestination:*\ndurable:true\nreceipt:{0}", number));
    caller.say(number, kWelcome, wire::Opened{1, kLog});
  }
  caller.deliver(3, 1);
  EXPECT_EQ(caller.read(), Lines{"MESSAGE p:1"});
  caller.say(3, wire::Answered{1, 1});
  caller.deliver(3, 2);
  caller.say(1, wire::Ended{1, Code::quota_exceeded});
  caller.pass(5s);
  caller.say(2, wire::Answered{1, 1});
  caller.pass(1min);
  EXPECT_EQ(caller.read(), Lines{"ERROR quota_exceeded"});
}

TEST_F(Stomp, MissedMessagesAndADisconnectDoNotWaitForEverForAnEarlierSubscription) {
  Caller caller(gateway);
  caller.read();
  for (const int number : {1, 2}) {
    caller.send(fmt::format("SUBSCRIBE\nid:{0}\ndestination:*\ndurable:true\nack:client\nreceipt:{0}", number));
    caller.say(number, kWelcome, wire::Opened{1, kLog});
  }
  caller.deliver(2, 1);
  EXPECT_EQ(caller.read(), Lines{"MESSAGE p:1"});
  caller.send("DISCONNECT\nreceipt:bye");
  caller.pass(kCloseTimeout);
  EXPECT_EQ(caller.read(), Lines{"ERROR unavailable"});
}

TEST_F(Stomp, AnErrorThatEndsASessionOrAPublisherNamesItsFrame) {
  for (const std::size_t client : {0, 1}) {
    Caller caller(gateway);
    caller.send(client == 0 ? "SEND\ndestination:d\nreceipt:r"
                            : "SUBSCRIBE\nid:1\ndestination:*\ndurable:true\nreceipt:r");
    if (client == 1) caller.say(1, kWelcome);
    caller.say(client, wire::Ended{1, Code::forbidden});
    EXPECT_THAT(caller.protocol.transport().output().view(), testing::HasSubstr("receipt-id:r\n"));
    EXPECT_EQ(caller.read(), (Lines{"CONNECTED ", "ERROR forbidden"}));
  }
}

TEST_F(Stomp, ARefusedSubscribeDeletesOnlyASessionThatItHasMade) {
  for (const bool resumed : {false, true}) {
    Caller caller(gateway);
    caller.send("SUBSCRIBE\nid:1\ndestination:*\ndurable:true");
    caller.say(1, kWelcome, wire::Opened{.channel = 1, .log = kLog, .resumed = resumed});
    caller.heard(1);
    caller.say(1, wire::Refused{1, 1, 1, Code::quota_exceeded, "too many"}, wire::Answered{1, 1});
    EXPECT_THAT(caller.heard(1), Contains(testing::HasSubstr("erase")).Times(resumed ? 0 : 1));
  }
}

TEST_F(Stomp, AnUnsubscribeWhoseIdAndNameDisagreeIsRefused) {
  for (const Bytes name : {"", "s"}) {
    Caller caller(gateway);
    caller.subscribe("1", name);
    caller.send("UNSUBSCRIBE\nid:1\nactivemq.subscriptionName:other");
    EXPECT_TRUE(caller.protocol.has_failed());
  }
}

TEST_F(Stomp, TheErrorIsForTheEarliestFrameThatIsRefusedAndNoLaterOneGetsAReceipt) {
  Caller caller(gateway);
  for (const int number : {1, 2, 3}) caller.send(fmt::format("SEND\ndestination:d\nreceipt:{}", number));
  caller.say(0, wire::Opened{1, kLog});
  caller.send("NONSENSE");
  caller.say(0, wire::Refused{1, 2, 2, Code::forbidden, "no"}, wire::Answered{1, 3});
  EXPECT_EQ(caller.read(), (Lines{"CONNECTED ", "RECEIPT 1", "ERROR forbidden"}));
}

/// The client may be waiting for the later receipt before it sends those ACKs.
TEST_F(Stomp, AChangeThatWaitsForAcksHoldsUpNoReceipt) {
  Caller caller(gateway);
  const auto session = caller.subscribe("1", "s", "client-individual");
  for (const std::uint64_t number : {1, 2}) caller.deliver(session, number);
  caller.read();
  caller.send("SUBSCRIBE\nid:1\nreplace:true\nreceipt:change");
  caller.send("SEND\ndestination:d\nreceipt:send");
  caller.send("ACK\nid:p\\c1 1\nreceipt:ack");
  caller.say(0, wire::Opened{1, kLog});
  caller.say(0, wire::Answered{1, 1});
  caller.say(session, wire::BookmarkSaved{1, 1});
  EXPECT_EQ(caller.read(), (Lines{"RECEIPT send", "RECEIPT ack"}));
}

// ---- ACKs ----

/// The SEND may be waiting for room on a disk, which only those ACKs can free.
TEST_F(Stomp, AcksPassTheFramesThatWaitForAnEarlierSend) {
  Caller caller(gateway);
  const auto session = caller.subscribe("1", "s", "client");
  caller.deliver(session, 1);
  caller.say(session, wire::Checkpoint{7});
  caller.deliver(session, 2);
  caller.say(session, wire::Checkpoint{8});
  caller.read();
  caller.send("SEND\ndestination:d\nreceipt:1");
  caller.send("SUBSCRIBE\nid:1\nreplace:true\nreceipt:2");
  for (int count = 0; count < 5000; ++count) {
    ASSERT_TRUE(caller.protocol.wants_input());
    caller.send("ACK\nid:p\\c1 1");
  }
  EXPECT_EQ(caller.heard(session), Lines{"confirm 7"});
  caller.send("SEND\ndestination:d\nreceipt:3");
  caller.send("ACK\nid:p\\c2 1\nreceipt:4");
  EXPECT_EQ(caller.heard(session), Lines{"confirm 8"});
  EXPECT_THAT(caller.read(), IsEmpty());

  caller.say(0, wire::Opened{1, kLog});
  caller.say(0, wire::Answered{1, 1});
  caller.say(session, wire::Answered{1, 2});
  caller.say(0, wire::Answered{1, 2});
  caller.say(session, wire::BookmarkSaved{1, 1});
  EXPECT_EQ(caller.read(), (Lines{"RECEIPT 1", "RECEIPT 2", "RECEIPT 3", "RECEIPT 4"}));
}

TEST_F(Stomp, NoAckPassesANack) {
  for (const bool does_a_frame_wait : {false, true}) {
    Caller caller(gateway);
    const auto session = caller.subscribe("1", "s", "client");
    caller.deliver(session, 1);
    caller.deliver(session, 2);
    caller.say(session, wire::Checkpoint{7});
    caller.read();
    if (does_a_frame_wait) {
      caller.send("SEND\ndestination:d\nreceipt:1");
      caller.send("SUBSCRIBE\nid:2\ndestination:*\nreceipt:2");
    }
    caller.send("NACK\nid:p\\c1 1");
    caller.send("ACK\nid:p\\c2 1");
    EXPECT_THAT(caller.heard(session), testing::Not(testing::Contains("confirm 7"))) << does_a_frame_wait;
  }
}

TEST_F(Stomp, NoAckPassesAFrameThatWillBeRefused) {
  for (const Bytes refused :
       {"NACK\nid:p\\c1 1", "nack\nid:p\\c1 1", "ABORT\ntransaction:t", "SEND\ndestination:/queue/q"})
    for (const bool is_first_to_wait : {true, false}) {
      Caller caller(gateway);
      const auto session = caller.subscribe("1", "s", "client");
      for (const std::uint64_t number : {1, 2}) caller.deliver(session, number);
      caller.say(session, wire::Checkpoint{7});
      caller.read();
      for (const int id : {2, 3})
        caller.send(fmt::format("SUBSCRIBE\nid:{0}\ndestination:*\ndurable:true\nreceipt:{0}", id));
      if (!is_first_to_wait) caller.send("SUBSCRIBE\nid:4\ndestination:*\nreceipt:4");
      caller.send(refused);
      caller.send("ACK\nid:p\\c2 1");
      EXPECT_THAT(caller.heard(session), Not(Contains("confirm 7"))) << refused << is_first_to_wait;
    }
}

TEST_F(Stomp, TheSearchForAcksKeepsLittleAndRefusesNoFrameOutOfTurn) {
  gateway.has_ample_buffers = false;
  for (const Bytes later : {"SEND\nno colon", "ACK", "ACK\nid:p\\c1 1\ntransaction:t", "NONSENSE"}) {
    Caller caller(gateway);
    const auto session = caller.subscribe("1", "s", "client");
    caller.deliver(session, 1);
    caller.say(session, wire::Checkpoint{7});
    caller.read();
    caller.send("SEND\ndestination:d\nreceipt:1");
    caller.send("SUBSCRIBE\nid:2\ndestination:*\nreceipt:2");
    for (int count = 0; count < 1000 && caller.protocol.wants_input(); ++count) caller.send(later);
    EXPECT_FALSE(caller.protocol.wants_input() || caller.protocol.has_failed());
    EXPECT_THAT(caller.heard(session), IsEmpty());

    caller.say(0, wire::Opened{1, kLog});
    caller.say(0, wire::Answered{1, 1});
    EXPECT_EQ(caller.read(), Lines{"RECEIPT 1"});
    EXPECT_TRUE(caller.protocol.has_failed());
  }
}

TEST_F(Stomp, AnAckFarBehindAWaitingFrameIsReadIfTheTenantHasAmpleBuffers) {
  Caller caller(gateway);
  const auto session = caller.subscribe("1", "s", "client");
  caller.deliver(session, 1);
  caller.say(session, wire::Checkpoint{7});
  caller.read();
  caller.send("SEND\ndestination:d\nreceipt:1");
  caller.send("SUBSCRIBE\nid:2\ndestination:*\nreceipt:2");
  for (int count = 0; count < 5000 && caller.protocol.wants_input(); ++count) caller.send("SEND\ndestination:d");
  gateway.has_ample_buffers = false;
  EXPECT_FALSE(caller.protocol.wants_input());
  gateway.has_ample_buffers = true;
  ASSERT_TRUE(caller.protocol.wants_input());
  caller.send("ACK\nid:p:1 1");
  EXPECT_THAT(caller.heard(session), Contains("confirm 7"));
}

TEST_F(Stomp, AnAckIsReadBehindALargeSend) {
  Caller caller(gateway);
  const auto session = caller.subscribe("1", "s", "client");
  caller.deliver(session, 1);
  caller.say(session, wire::Checkpoint{7});
  caller.read();
  caller.send("SEND\ndestination:d\nreceipt:1");
  caller.send("SUBSCRIBE\nid:2\ndestination:*\nreceipt:2");
  caller.protocol.on_received("SEND\ndestination:d\n\n" + std::string(2 * kSmallFrameBytes, 'x'), gateway.now);
  caller.turn();
  ASSERT_TRUE(caller.protocol.wants_input());
  caller.send("the rest of the body");
  caller.send("ACK\nid:p:1 1");
  EXPECT_THAT(caller.heard(session), Contains("confirm 7"));
}

TEST_F(Stomp, AnAcksReceiptWaitsUntilThePositionIsSaved) {
  for (const Code outcome : {Code::ok, Code::disk_full}) {
    Caller caller(gateway);
    caller.send("SUBSCRIBE\nid:1\ndestination:*\nack:client\nactivemq.subscriptionName:s");
    caller.say(1, kWelcome, wire::Opened{.channel = 1, .log = kLog});
    for (const std::uint64_t number : {1, 2, 3}) caller.deliver(1, number);
    caller.read();
    caller.send("ACK\nid:p:2 1\nreceipt:ack");
    caller.send("SEND\ndestination:d\nreceipt:send");
    ASSERT_THAT(caller.read(), IsEmpty());
    EXPECT_EQ(caller.events_taken, 0u);
    EXPECT_THAT(caller.heard(1), Contains("save 1 #1 p:2\n"));
    caller.say(1, wire::BookmarkSaved{1, 1, outcome});
    EXPECT_EQ(caller.protocol.transport().output().view().find("saved:false") == Bytes::npos, outcome == Code::ok);
    EXPECT_EQ(caller.read(), Lines{"RECEIPT ack"});
    EXPECT_EQ(caller.events_taken, 1u);
  }
}

TEST_F(Stomp, TheReceiptOfAnAckThatSkipsAMessageSaysThatItIsNotSaved) {
  Caller caller(gateway);
  caller.send("SUBSCRIBE\nid:1\ndestination:*\nack:client-individual\nactivemq.subscriptionName:s");
  caller.say(1, kWelcome, wire::Opened{.channel = 1, .log = kLog});
  for (const std::uint64_t number : {1, 2, 3, 4}) caller.deliver(1, number);
  for (const int number : {2, 4}) {
    caller.read();
    caller.send(fmt::format("ACK\nid:p:{} 1\nreceipt:early", number));
    EXPECT_THAT(caller.protocol.transport().output().view(), testing::HasSubstr("saved:false"));
  }
  caller.read();
  caller.send("ACK\nid:p:1 1\nreceipt:first");
  EXPECT_THAT(caller.heard(1), Contains("save 1 #1 p:2\n"));
  caller.say(1, wire::BookmarkSaved{1, 1, Code::ok});
  EXPECT_THAT(caller.protocol.transport().output().view(), Not(testing::HasSubstr("saved:false")));
  EXPECT_EQ(caller.read(), Lines{"RECEIPT first"});
}

TEST_F(Stomp, AnAcksReceiptDoesNotWaitForFurtherAcks) {
  Caller caller(gateway);
  caller.send("SUBSCRIBE\nid:1\ndestination:*\nack:client\nactivemq.subscriptionName:s");
  caller.say(1, kWelcome, wire::Opened{.channel = 1, .log = kLog});
  for (std::uint64_t number = 1; number <= 10'020; ++number) {
    caller.deliver(1, number, number > 10'000 ? 100'000 : 1);
    caller.read();
  }
  caller.send("ACK\nid:p:1 1\nreceipt:ack");
  EXPECT_THAT(caller.protocol.transport().output().view(), testing::HasSubstr("saved:false"));
}

TEST_F(Stomp, AnAckOfVersionOneCoversOnlyTheSubscriptionThatGotTheMessage) {
  Caller caller(gateway, "client-id:desk");
  const auto alerts = caller.subscribe("alerts", "a", "client"), orders = caller.subscribe("orders", "o", "client");
  for (const auto session : {alerts, orders}) {
    caller.deliver(session, 1);
    caller.say(session, wire::Checkpoint{7});
  }
  EXPECT_EQ(caller.read(), (Lines{"MESSAGE p:1", "MESSAGE p:1 orders"}));
  caller.send("ACK\nmessage-id:p:1");
  EXPECT_EQ(caller.heard(alerts), Lines{"confirm 7"});
  EXPECT_THAT(caller.heard(orders), IsEmpty());
  caller.send("ACK\nmessage-id:p:1 orders");
  EXPECT_EQ(caller.heard(orders), Lines{"confirm 7"});
}

TEST_F(Stomp, ALaterVersionsAckMustSayWhichOfSeveralSubscriptionsItIsFor) {
  Caller caller(gateway);
  caller.subscribe("alerts", "a", "client");
  caller.subscribe("orders", "o", "client");
  caller.send("ACK\nid:p\\c1");
  EXPECT_TRUE(caller.protocol.has_failed());
}

TEST_F(Stomp, ALateAckDoesNotCountForTheNextSubscriptionWithThatId) {
  Caller caller(gateway);
  caller.deliver(caller.subscribe("1", "alerts", "client"), 1);
  caller.send("UNSUBSCRIBE\nid:1");
  const auto orders = caller.subscribe("1", "orders", "client");
  caller.deliver(orders, 1);
  caller.say(orders, wire::Checkpoint{7});
  caller.send("ACK\nid:p\\c1 1");  // It is meant for the message of "alerts".
  EXPECT_THAT(caller.heard(orders), IsEmpty());
  EXPECT_THAT(caller.protocol.transport().output().view(), testing::HasSubstr("ack:p\\c1#1 1\n"));
  caller.send("ACK\nid:p\\c1#1 1");
  EXPECT_EQ(caller.heard(orders), Lines{"confirm 7"});
}

TEST_F(Stomp, ALateAckOfAnOlderVersionDoesNotCountForTheNextSubscriptionWithThatId) {
  for (const Bytes version : {"1.0", "1.1"}) {
    Caller caller(gateway, fmt::format("client-id:desk\naccept-version:{}", version));
    const Bytes ack = version == "1.0" ? "ACK\nmessage-id:p:1" : "ACK\nsubscription:1\nmessage-id:p\\c1";
    caller.deliver(caller.subscribe("1", "alerts", "client"), 1);
    caller.send("UNSUBSCRIBE\nid:1");
    const auto orders = caller.subscribe("1", "orders", "client");
    caller.deliver(orders, 1);
    caller.say(orders, wire::Checkpoint{7});
    caller.send(ack);
    EXPECT_THAT(caller.heard(orders), IsEmpty());
    EXPECT_EQ(caller.read(), Lines{"MESSAGE p:1#1 1"});
    caller.send(fmt::format("{}#1 1", ack));
    EXPECT_EQ(caller.heard(orders), Lines{"confirm 7"});
  }
}

TEST_F(Stomp, AFreshIdKeepsThePlainMessageIdsOfVersionOneOne) {
  Caller caller(gateway, "client-id:desk\naccept-version:1.1");
  caller.subscribe("1", "alerts", "client");
  caller.send("UNSUBSCRIBE\nid:1");
  caller.deliver(caller.subscribe("2", "orders", "client"), 1);
  EXPECT_EQ(caller.read(), Lines{"MESSAGE p:1"});
}

TEST_F(Stomp, ChangesThatWaitForAcksNeverStopTheReadingOfThoseAcks) {
  Caller caller(gateway);
  const auto session = caller.subscribe("1", "s", "client");
  const std::string replace = fmt::format("SUBSCRIBE\nid:1\nreplace:true\nselector:a = '{}'", std::string(60'000, 'x'));
  while (caller.protocol.wants_input()) caller.send(replace);
  EXPECT_FALSE(caller.protocol.has_failed());
  caller.deliver(session, 1);
  caller.say(session, wire::Checkpoint{7});
  caller.pass(1s);
  EXPECT_EQ(caller.read(), (Lines{"MESSAGE p:1", "ERROR quota_exceeded"}));
}

TEST_F(Stomp, OneSkippedMessageDoesNotStopTheRest) {
  Caller caller(gateway);
  const auto session = caller.subscribe("1", "s", "client-individual");
  for (std::uint64_t number = 1; number < kPauseAtUnacknowledged + 10; ++number) {
    caller.deliver(session, number);
    ASSERT_EQ(caller.read(), Lines{fmt::format("MESSAGE p:{}", number)});
    if (number > 1) caller.send(fmt::format("ACK\nid:p\\c{} 1", number));
  }
  caller.pass(2 * kSkippedAckTimeout);
  EXPECT_THAT(caller.read(), IsEmpty());
}

TEST_F(Stomp, AChangeThatWaitsForASkippedMessageEndsInAnErrorButASlowClientIsWaitedFor) {
  for (const bool skips : {false, true}) {
    Caller caller(gateway);
    const auto session = caller.subscribe("1", "s", "client-individual");
    for (const std::uint64_t number : {1, 2}) caller.deliver(session, number);
    caller.read();
    caller.send("SUBSCRIBE\nid:1\nreplace:true\nreceipt:r");
    caller.say(session, wire::Checkpoint{7});
    caller.send(fmt::format("ACK\nid:p\\c{} 1", skips ? 2 : 1));
    caller.pass(kSkippedAckTimeout - 1s);
    EXPECT_FALSE(caller.protocol.has_failed());
    for (int second = 0; second < 3; ++second) caller.pass(1s);
    caller.pass(kCloseTimeout);
    EXPECT_EQ(caller.read(), skips ? Lines{"ERROR quota_exceeded"} : Lines{});
  }
}

/// A replay stands still while a change waits, so the client gets no later message that it could acknowledge.
TEST_F(Stomp, AChangeDoesNotWaitInSilenceForEverForTheOnlyMessage) {
  Caller caller(gateway);
  const auto session = caller.subscribe("1", "s", "client-individual");
  caller.deliver(session, 1);
  caller.read();
  caller.send("SUBSCRIBE\nid:1\nreplace:true");
  caller.say(session, wire::Checkpoint{7});
  caller.pass(kSlowReaderTimeout - 1s);
  EXPECT_FALSE(caller.protocol.has_failed());
  for (int second = 0; second < 3; ++second) caller.pass(1s);
  caller.pass(kCloseTimeout);
  EXPECT_EQ(caller.read(), Lines{"ERROR quota_exceeded"});
}

// ---- Version 1.0, and other brokers' dialects ----

TEST_F(Stomp, InVersionOneAnAckMayCarryAnIdOfItsOwn) {
  Caller caller(gateway, "client-id:desk");
  const auto session = caller.subscribe("1", "s", "client");
  caller.deliver(session, 1);
  caller.say(session, wire::Checkpoint{7});
  caller.send("ACK\nid: 42\nmessage-id: p:1");
  EXPECT_EQ(caller.heard(session), Lines{"confirm 7"});
}

TEST_F(Stomp, TheFirstFrameDecidesWhatAHeartbeatIs) {
  const auto after_heartbeats = [this](Bytes command, Bytes connect) {
    gateway.connect_command = command;
    Caller caller(gateway, connect);
    caller.read();
    std::string output;
    for (int count = 0; count < 2; ++count) output += caller.bytes_after(4s);
    caller.protocol.transport().send("RECEIPT");
    return output + caller.bytes_after(0s);
  };
  const std::string sorted = "accept-version:1.2\nheart-beat:0,4000";
  constexpr Bytes kWithNuls("\n\0\n\0RECEIPT", 11), kWithLineFeeds = "\n\nRECEIPT", kWithNone = "RECEIPT\n";
  EXPECT_EQ(after_heartbeats("STOMP", sorted), kWithNuls);
  EXPECT_EQ(after_heartbeats("STOMP", "accept-version:1.2"), kWithNone);
  EXPECT_EQ(after_heartbeats("CONNECT", sorted), kWithNone);
  for (const Bytes command : {"STOMP", "CONNECT"}) {
    EXPECT_EQ(after_heartbeats(command, "accept-version:1.1,1.2\nheart-beat:0,4000"), kWithLineFeeds);
    EXPECT_EQ(after_heartbeats(command, "heart-beat:0,4000\naccept-version:1.2"), kWithLineFeeds);
    EXPECT_EQ(after_heartbeats(command, sorted + "\nheart-beat-as:eol"), kWithLineFeeds);
    EXPECT_EQ(after_heartbeats(command, "heart-beat-as:nul\n" + sorted), kWithNuls);
  }
}

TEST_F(Stomp, HeartbeatsComeAtTheAgreedRate) {
  Caller caller(gateway, "accept-version:1.1,1.2\nheart-beat:0,4000");
  std::string output;
  for (Duration waited = 100ms; waited <= 7500ms; waited += 100ms) {
    caller.pass(100ms);
    output += caller.protocol.transport().output().view();
    caller.protocol.transport().output().clear();
    if (waited < 4s) continue;
    ASSERT_EQ(output.substr(output.find('\0') + 1), "\n");
  }
}

TEST_F(Stomp, VersionOneHasNoHeartbeats) {
  Caller caller(gateway, "heart-beat:100,100");
  caller.read();
  caller.pass(1min);
  EXPECT_EQ(caller.protocol.transport().backlog(), 0);
  EXPECT_FALSE(caller.protocol.has_failed());
}

TEST_F(Stomp, InVersionOneADestinationIsEnoughToUnsubscribeUnlessItIsAmbiguous) {
  for (const bool is_ambiguous : {false, true}) {
    Caller caller(gateway, "login:a");
    const auto session = caller.subscribe("1");
    caller.send(fmt::format("SUBSCRIBE\nid:2\ndestination:{}", is_ambiguous ? "*" : "other"));
    caller.send("UNSUBSCRIBE\ndestination:*\nreceipt:r");
    caller.say(session, wire::Answered{1, 2});
    ASSERT_EQ(caller.protocol.has_failed(), is_ambiguous);
    if (is_ambiguous) continue;
    EXPECT_THAT(caller.heard(session), Contains("change 1 #3 1 []"));
    caller.say(session, wire::Answered{1, 3});
    EXPECT_EQ(caller.read(), Lines{"RECEIPT r"});
  }
}

TEST_F(Stomp, OtherBrokersDurableHeadersMakeADurableSubscriptionOrAnError) {
  for (const Bytes way : {"durable-subscription-name:n", "durable-subscriber-name:n", "activemq.subcriptionName:n",
                          "durable:True\nauto-delete:false", "persistent:true"}) {
    Caller named(gateway), nameless(gateway, "accept-version:1.2");
    for (Caller* caller : {&named, &nameless}) caller->send(fmt::format("SUBSCRIBE\nid:n\ndestination:*\n{}", way));
    EXPECT_THAT(nameless.read(), Contains("ERROR invalid_request")) << way;
    named.send("SUBSCRIBE\nid:again\ndestination:*\nactivemq.subscriptionName:n");
    named.pass(kCloseTimeout);
    EXPECT_THAT(named.read(), Contains("ERROR duplicate_subscription")) << way;
  }
}

// ---- Publishers ----

TEST_F(Stomp, AConnectionWaitsUntilAnEarlierOneOfItsClientIdHasPublishedWhatItRead) {
  Caller first(gateway);
  first.send("SEND\ndestination:d");
  first.send("DISCONNECT");
  Caller second(gateway), other(gateway, "client-id:other");
  EXPECT_THAT(second.read(), IsEmpty());
  EXPECT_EQ(other.read(), Lines{"CONNECTED "});
  second.pass(kHandoverTimeout);
  EXPECT_EQ(second.read(), Lines{"CONNECTED "});
  second.send("SEND\ndestination:d");
  EXPECT_THAT(second.heard(0), IsEmpty());

  first.say(0, wire::Opened{1, kLog});
  first.say(0, wire::Answered{1, 1});
  second.turn();
  EXPECT_THAT(second.heard(0), ElementsAre(StartsWith("open 1 stomp:desk")));
}

TEST_F(Stomp, AnEarlierConnectionThatNeverStopsSendingIsEndedOnceWhatItReadIsSaved) {
  Caller first(gateway), second(gateway);
  first.send("SEND\ndestination:d\nreceipt:r");
  first.say(0, wire::Opened{1, kLog});
  second.send("SEND\ndestination:d");
  first.turn();
  first.pass(kHandoverTimeout);
  second.turn();
  EXPECT_THAT(second.heard(0), IsEmpty());
  first.say(0, wire::Answered{1, 1});
  EXPECT_EQ(first.read(), (Lines{"CONNECTED ", "RECEIPT r", "ERROR fenced"}));
  second.turn();
  EXPECT_THAT(second.heard(0), ElementsAre(StartsWith("open 1 stomp:desk")));
}

TEST_F(Stomp, ConnectedWaitsForARankWhichEveryOpenThenCarries) {
  gateway.is_etcd_slow = true;
  Caller caller(gateway), anonymous(gateway, "accept-version:1.2");
  EXPECT_EQ(anonymous.read(), Lines{"CONNECTED "});
  EXPECT_THAT(caller.read(), IsEmpty());
  gateway.on_rank(wire::Rank{42});
  caller.send("SEND\ndestination:d");
  caller.send("SUBSCRIBE\nid:1\ndestination:*\nactivemq.subscriptionName:s");
  caller.send("UNSUBSCRIBE\nactivemq.subscriptionName:t");
  EXPECT_EQ(caller.read(), Lines{"CONNECTED "});
  EXPECT_EQ(caller.heard(0), Lines{"open 1 stomp:desk rank 42"});
  EXPECT_EQ(caller.heard(1), Lines{"open 1 stomp:desk:s rank 42"});
  EXPECT_EQ(caller.heard(2), Lines{"open 1 stomp:desk:t erase rank 42"});
}

TEST_F(Stomp, ThePlainSubscriptionsOfAClientIdHaveNoRank) {
  Caller caller(gateway);
  caller.send("SUBSCRIBE\nid:1\ndestination:*");
  EXPECT_THAT(caller.heard(1), ElementsAre(Not(testing::HasSubstr("rank"))));
}

TEST_F(Stomp, SendsThatAreStillBeingSavedAreNotTimedOut) {
  Caller caller(gateway);
  for (int count = 0; count < 3; ++count) caller.send("SEND\ndestination:d");
  caller.send("DISCONNECT\nreceipt:bye");
  caller.say(0, wire::Opened{1, kLog});
  for (const std::uint64_t number : {1, 2, 3}) {
    caller.pass(kCloseTimeout * 3 / 4);
    ASSERT_FALSE(caller.protocol.is_over());
    caller.say(0, wire::Answered{1, number});
  }
  EXPECT_EQ(caller.read(), (Lines{"CONNECTED ", "RECEIPT bye"}));
}

TEST_F(Stomp, TheSendsOfAClientThatHasHungUpOutlastAnOutage) {
  Caller caller(gateway);
  caller.send("SEND\ndestination:d");
  caller.protocol.transport().on_hung_up();
  caller.turn();
  for (int day = 0; day < 3; ++day) caller.pass(24h);
  ASSERT_FALSE(caller.protocol.is_over());
  caller.say(0, wire::Opened{1, kLog});
  caller.say(0, wire::Answered{1, 1});
  EXPECT_TRUE(caller.protocol.is_over());
  EXPECT_EQ(gateway.sends_given_up, 0u);
}

/// This shows a known issue, so its check is expected to fail. A connection counts against its tenant until it is over.
TEST_F(Stomp, AConnectionWithUnsavedSendsStillKeepsItsPlaceThroughAnOutage) {
  Caller caller(gateway);
  caller.send("SEND\ndestination:d");
  caller.protocol.transport().on_hung_up();
  caller.turn();
  for (int wait = 0; wait < 4; ++wait) caller.pass(kCloseTimeout);
  EXPECTED_TO_FAIL(EXPECT_TRUE(caller.protocol.is_over()), "Actual: false");
}

void send_and_leave_during_an_outage(Caller& caller) {
  caller.send("SEND\ndestination:d");
  caller.protocol.transport().on_hung_up();
  caller.turn();
  caller.pass(kCloseTimeout);
}

TEST_F(Stomp, OneClosedConnectionPublishesTheSendsOfManyAfterAnOutage) {
  Caller first(gateway, "passcode:a");
  send_and_leave_during_an_outage(first);
  for (int count = 0; count < 100; ++count) {
    Caller later(gateway, "passcode:a");
    send_and_leave_during_an_outage(later);
    ASSERT_TRUE(later.protocol.is_over());
  }
  EXPECT_TRUE(first.protocol.keeps_sends());
  first.say(0, wire::Opened{1, kLog});
  first.say(0, wire::Answered{1, 1});
  first.say(0, wire::Ended{2, Code::quota_exceeded});  // The next name is one too many for the tenant.
  first.say(0, wire::Opened{3, kLog});
  first.say(0, wire::Answered{3, 99});
  EXPECT_FALSE(first.protocol.is_over());
  first.say(0, wire::Answered{3, 100});
  EXPECT_TRUE(first.protocol.is_over());
  EXPECT_EQ(gateway.sends_given_up, 0u);
  EXPECT_THAT(gateway.adopters, IsEmpty());
}

TEST_F(Stomp, AConnectionThatMayBeShedForItsOwnBacklogTakesNoSends) {
  Caller large(gateway, "passcode:a"), small(gateway, "passcode:a");
  for (int count = 0; count < 1000; ++count) large.send("SEND\ndestination:d");
  for (Caller* caller : {&large, &small}) send_and_leave_during_an_outage(*caller);
  EXPECT_FALSE(large.protocol.keeps_sends());
  EXPECT_FALSE(small.protocol.is_over());
}

TEST_F(Stomp, SendsAreNotPassedOnToAnotherCredentialOrIfABrokerMayHaveThem) {
  Caller first(gateway, "passcode:a"), other(gateway, "passcode:b"), opened(gateway, "passcode:a");
  opened.send("SEND\ndestination:d");
  opened.say(0, wire::Opened{1, kLog});
  for (Caller* caller : {&first, &other, &opened}) {
    send_and_leave_during_an_outage(*caller);
    EXPECT_FALSE(caller->protocol.is_over());
  }
}

TEST_F(Stomp, ARevocationAlsoEndsTheSendsOfClientsThatHaveLeft) {
  Caller first(gateway, "passcode:a"), second(gateway, "passcode:a");
  for (Caller* caller : {&first, &second}) send_and_leave_during_an_outage(*caller);
  for (Caller* caller : {&first, &second}) {
    caller->protocol.refuse({Code::unauthenticated, "revoked"});
    caller->turn();
  }
  EXPECT_EQ(gateway.sends_given_up, 2u);
}

TEST_F(Stomp, SendsAreStillSavedAfterADisconnectHasTimedOut) {
  Caller caller(gateway);
  caller.send("SEND\ndestination:d");
  caller.send("DISCONNECT\nreceipt:bye");
  caller.pass(kCloseTimeout);
  EXPECT_EQ(caller.read(), (Lines{"CONNECTED ", "ERROR unavailable"}));
  ASSERT_FALSE(caller.protocol.is_over());
  caller.say(0, wire::Opened{1, kLog});
  caller.say(0, wire::Answered{1, 1});
  EXPECT_TRUE(caller.protocol.is_over());
  EXPECT_EQ(gateway.sends_given_up, 0u);
}

TEST_F(Stomp, ASendThatWaitsBehindAChangeIsPublishedThoughTheChangeNeverFinishes) {
  enum class Mishap { output_broke, subscription_taken, outage };
  for (const Mishap mishap : {Mishap::output_broke, Mishap::subscription_taken, Mishap::outage}) {
    Caller caller(gateway);
    const auto changing = caller.subscribe("1", "a"), other = caller.subscribe("2", "b");
    caller.deliver(changing, 1);
    caller.say(changing, wire::Checkpoint{7});
    caller.send("SUBSCRIBE\nid:1\nreplace:true");
    caller.send("SEND\ndestination:d");
    caller.say(0, wire::Opened{1, kLog});
    ASSERT_EQ(caller.events_taken, 0u);
    if (mishap == Mishap::output_broke) caller.protocol.transport().abort_output();
    if (mishap == Mishap::subscription_taken) caller.say(other, wire::Ended{1, Code::fenced});
    if (mishap == Mishap::outage) caller.protocol.transport().on_hung_up();
    caller.turn();
    if (mishap == Mishap::outage) caller.pass(kSlowReaderTimeout);
    EXPECT_THAT(caller.heard(0), Contains(StartsWith("open 1 stomp:desk")));
    EXPECT_EQ(caller.events_taken, 1u);
  }
}

/// Otherwise a later connection at another broker would take the name, and the SEND would be fenced.
TEST_F(Stomp, TheStreamKeepsHearingOfASendThatTheGatewayHoldsBack) {
  for (const bool is_behind_a_waiting_frame : {false, true}) {
    Caller caller(gateway);
    const auto session = caller.subscribe("1");
    caller.send("SUBSCRIBE\nid:1\nreplace:true");
    if (is_behind_a_waiting_frame)
      caller.send("SUBSCRIBE\nid:2\ndestination:*\nactivemq.subscriptionName:s\nreceipt:r");
    ASSERT_TRUE(caller.protocol.wants_input());
    caller.send("SEND\ndestination:d");
    ASSERT_THAT(caller.heard(0), ElementsAre(StartsWith("open 1 stomp:desk")));
    caller.say(0, wire::Opened{1, kLog});
    for (int count = 0; count < 10; ++count) {
      caller.pass(500ms);
      ASSERT_THAT(caller.heard(0), ElementsAre(StartsWith("publish")));
    }
    EXPECT_EQ(caller.events_taken, 0u);

    caller.say(session, wire::Answered{1, 2});
    if (is_behind_a_waiting_frame) {
      caller.say(session + 1, kWelcome, wire::Opened{1, kLog});
      caller.say(session + 1, wire::Answered{1, 1});
    }
    EXPECT_EQ(caller.events_taken, 1u);
    caller.say(0, wire::Answered{1, 1});
    caller.heard(0);
    caller.pass(500ms);
    EXPECT_THAT(caller.heard(0), IsEmpty());
  }
}

TEST_F(Stomp, ASendWhoseNameIsRefusedWhileItIsHeldBackDoesNotCancelTheFramesBeforeIt) {
  for (const Code refusal : {Code::forbidden, Code::fenced}) {
    Caller caller(gateway);
    caller.send("SUBSCRIBE\nid:1\ndestination:*\nactivemq.subscriptionName:s\nreceipt:first");
    caller.send("SUBSCRIBE\nid:2\ndestination:*\nactivemq.subscriptionName:t\nreceipt:second");
    caller.send("SEND\ndestination:d");
    caller.say(0, wire::Ended{1, refusal});
    for (const std::size_t session : {1, 2}) {
      ASSERT_FALSE(caller.protocol.has_failed());
      caller.say(session, kWelcome, wire::Opened{1, kLog});
      caller.say(session, wire::Answered{1, 1});
    }
    for (const std::size_t session : {1, 2}) caller.say(session, wire::Ended{1, Code::closed});
    EXPECT_EQ(caller.read(),
              (Lines{"CONNECTED ", "RECEIPT first", "RECEIPT second", fmt::format("ERROR {}", name_of(refusal))}));
    EXPECT_EQ(caller.events_taken, 0u);
  }
}

TEST_F(Stomp, AWaitingFrameWithNoSendBehindItDoesNotTakeThePublishersName) {
  Caller caller(gateway);
  caller.send("SUBSCRIBE\nid:1\ndestination:*");
  caller.send("SUBSCRIBE\nid:2\ndestination:*\nactivemq.subscriptionName:s\nreceipt:r");
  gateway.has_unread_input = true;
  caller.send("SUBSCRIBE\nid:3\ndestination:SEND");
  EXPECT_THAT(caller.heard(0), IsEmpty());
}

TEST_F(Stomp, ASendIsPublishedThoughTheSubscriptionBeforeItIsTakenAwayButNotIfThatIsRefused) {
  struct Case {
    bool was_opened;
    Code ending;
    std::size_t published;
  };
  for (const Case& that : {Case{true, Code::fenced, 1}, Case{false, Code::fenced, 1},
                           Case{true, Code::session_deleted, 1}, Case{false, Code::quota_exceeded, 0}}) {
    Caller caller(gateway);
    caller.send("SUBSCRIBE\nid:1\ndestination:*\nactivemq.subscriptionName:s");
    caller.send("SEND\ndestination:d\nreceipt:r");
    caller.say(1, kWelcome);
    if (that.was_opened) caller.say(1, wire::Opened{1, kLog});
    caller.say(1, wire::Ended{1, that.ending});
    ASSERT_EQ(caller.events_taken, that.published) << name_of(that.ending);
    if (that.published > 0) {
      caller.say(0, wire::Opened{1, kLog});
      caller.say(0, wire::Answered{1, 1});
    }
    EXPECT_EQ(caller.read(), (Lines{"CONNECTED ", fmt::format("ERROR {}", name_of(that.ending))}));
  }
}

TEST_F(Stomp, AConnectionKeepsItsPlaceUntilItHasReadWhatCameWhileItsConnectWaited) {
  gateway.has_unread_input = true;
  Caller first(gateway), second(gateway);
  EXPECT_EQ(first.read(), Lines{"CONNECTED "});
  EXPECT_THAT(second.read(), IsEmpty());
  gateway.has_unread_input = false;
  first.turn();
  second.turn();
  EXPECT_EQ(second.read(), Lines{"CONNECTED "});
}

TEST_F(Stomp, ABusyConnectionThatOnlyConsumesDoesNotHoldUpALaterOne) {
  gateway.has_unread_input = true;
  Caller first(gateway);
  for (int count = 0; count < 2; ++count) first.send("ACK\nid:1\nfiller:" + std::string(kSmallFrameBytes / 2, 'x'));
  Caller second(gateway);
  EXPECT_EQ(second.read(), Lines{"CONNECTED "});
}

TEST_F(Stomp, AClientWhoseBytesAreWaitingInTheSocketIsNotTakenForSilent) {
  Caller caller(gateway, "accept-version:1.2\nheart-beat:200,0");
  gateway.has_unread_input = true;
  caller.pass(2s);
  EXPECT_FALSE(caller.protocol.has_failed());
  gateway.has_unread_input = false;
  caller.pass(2s);
  EXPECT_TRUE(caller.protocol.has_failed());
}

TEST_F(Stomp, HeartbeatsAreReadAndMissedWhileAFrameWaits) {
  Caller caller(gateway, "accept-version:1.2\nheart-beat:200,0");
  caller.send("SUBSCRIBE\nid:1\ndestination:*");
  caller.send("SEND\ndestination:d");
  EXPECT_TRUE(caller.protocol.wants_input());
  caller.pass(2s);
  EXPECT_TRUE(caller.protocol.has_failed());
  EXPECT_EQ(caller.events_taken, 1u);
}

TEST_F(Stomp, AConnectionThatIsAwaitedAtAnotherBrokerFinishesItsBacklogAndEnds) {
  Caller caller(gateway);
  caller.send("SEND\ndestination:d");
  caller.say(0, wire::Opened{1, kLog});
  gateway.has_unread_input = true;
  caller.say(0, wire::Answered{1, 1, /*is_awaited=*/true});
  caller.pass(kHandoverTimeout);
  ASSERT_TRUE(caller.protocol.wants_input());
  gateway.has_unread_input = false;
  caller.send("SEND\ndestination:d\nreceipt:r");
  caller.say(0, wire::Answered{1, 2});
  EXPECT_EQ(caller.read(), (Lines{"CONNECTED ", "RECEIPT r", "ERROR fenced"}));
}

TEST_F(Stomp, AConnectionThatIsAwaitedCannotKeepItsPlaceByFlooding) {
  Caller caller(gateway);
  caller.send("SEND\ndestination:d");
  caller.say(0, wire::Opened{1, kLog});
  gateway.has_unread_input = true;
  caller.say(0, wire::Answered{1, 1, /*is_awaited=*/true});
  caller.pass(kHandoverTimeout);
  const std::string ack = "ACK\nid:1\nfiller:" + std::string(kMostQueuedInput / 64, 'x');
  for (int count = 0; count < 64; ++count) caller.send(ack);
  EXPECT_EQ(caller.read(), (Lines{"CONNECTED ", "ERROR fenced"}));
}

TEST_F(Stomp, SendsThatAreGivenUpAreReportedToTheOperator) {
  Caller fenced(gateway), stalled(gateway, "client-id:other");
  for (Caller* caller : {&fenced, &stalled}) {
    caller->send("SEND\ndestination:d");
    caller->protocol.transport().on_hung_up();
    caller->turn();
  }
  fenced.say(0, wire::Ended{1, Code::fenced});
  EXPECT_EQ(gateway.sends_given_up, 1u);
  stalled.protocol.shed({Code::quota_exceeded, "full"});
  stalled.pass(kCloseTimeout);
  EXPECT_EQ(gateway.sends_given_up, 2u);
}

TEST_F(Stomp, ANameThatTheClusterHadNoRoomForIsNotLentAgain) {
  Caller refused(gateway, "accept-version:1.2"), served(gateway, "accept-version:1.2");
  refused.send("SEND\ndestination:d");
  refused.say(0, wire::Ended{1, Code::quota_exceeded});
  EXPECT_TRUE(refused.protocol.is_over());
  EXPECT_THAT(gateway.returned_names, IsEmpty());

  served.send("SEND\ndestination:d");
  served.say(0, wire::Opened{1, kLog});
  served.say(0, wire::Ended{1, Code::quota_exceeded});
  EXPECT_EQ(gateway.returned_names, Lines{"borrowed"});
}

TEST_F(Stomp, AFrameThatKeepsAcksFromBeingReadIsRefusedInTheEnd) {
  for (const bool has_ample_buffers : {false, true}) {
    Caller caller(gateway);
    caller.deliver(caller.subscribe("1", "s", "client"), 1);
    caller.read();
    gateway.has_ample_buffers = has_ample_buffers;
    caller.send("SEND\ndestination:d\nreceipt:1");
    caller.say(0, wire::Opened{1, kLog});
    caller.send("SUBSCRIBE\nid:2\ndestination:*\nreceipt:2");
    caller.pass(kUnreadAckTimeout / 2);
    while (caller.protocol.wants_input()) caller.send("SEND\ndestination:d\nx:" + std::string(10'000, 'x'));
    caller.send("ACK\nid:p:1 1");
    caller.pass(kUnreadAckTimeout - 1s);
    ASSERT_FALSE(caller.protocol.has_failed());
    caller.pass(1s);
    caller.pass(kCloseTimeout);
    EXPECT_THAT(caller.protocol.transport().output().view(), testing::HasSubstr("receipt-id:2"));
    EXPECT_EQ(caller.read(), Lines{"ERROR quota_exceeded"});
    EXPECT_EQ(caller.events_taken, 1u);
    EXPECT_FALSE(caller.protocol.is_over());  // The SEND before the refused frame is still to be saved.
  }
}

TEST_F(Stomp, AWebSocketsPingIsAnsweredBehindAWaitingFrame) {
  gateway.uses_websockets = true;
  Caller caller(gateway, "accept-version:1.2");
  caller.send("SUBSCRIBE\nid:1\ndestination:*");
  caller.send("SEND\ndestination:d");
  ASSERT_THAT(caller.protocol.transport().output().view(), testing::HasSubstr("CONNECTED"));
  ASSERT_EQ(caller.events_taken, 0u);
  caller.protocol.transport().output().clear();
  ASSERT_TRUE(caller.protocol.wants_input());
  caller.protocol.on_received(websocket_frame(websocket::Opcode::ping, "hi"), gateway.now);
  EXPECT_EQ(caller.protocol.transport().output().view(), "\x8a\x02hi");
}

}  // namespace
}  // namespace weir::stomp
