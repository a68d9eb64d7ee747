// Old readers meet new bytes, and new readers old bytes. Each "Next" struct is what a later version might declare.

#include <gtest/gtest.h>

#include "protocol/client/connection.h"
#include "protocol/directory_value.h"
#include "protocol/stored_records.h"
#include "tests/formats/messages.h"

namespace weir {
namespace {

using namespace std::string_literals;

template <class Message>
std::string frame_of(const Message& message) {
  Buffer out;
  wire::write(out, message);
  return std::string(out.view());
}

/// Any Bytes in the result point into `frame`.
template <class Message>
std::optional<Message> read_frame(const std::string& frame) {
  std::optional<Message> found;
  wire::dispatch<Message>(Bytes(frame).substr(wire::kLengthBytes), [&](const Message& message) { found = message; });
  return found;
}

struct NextFence {
  static constexpr auto kType = wire::PeerType::fence;
  static constexpr int kFieldNumbers[] = {1, 99, 2, 3};
  std::uint64_t flow;
  std::string added = "an initialiser, which reading ignores";
  std::uint64_t number;
  std::uint32_t membership_size;
};

TEST(APeerMessage, IsReadByAnOlderAndByANewerBroker) {
  const auto older = read_frame<flow::Fence>(frame_of(NextFence{7, "new", 8, 9})).value();
  EXPECT_EQ(frame_of(older), frame_of(flow::Fence{7, 8, 9}));
  const auto newer = read_frame<NextFence>(frame_of(flow::Fence{7, 8, 9})).value();
  EXPECT_EQ(frame_of(newer), frame_of(NextFence{7, "", 8, 9}));
}

struct NextSessionOpened {
  static constexpr auto kType = SessionTable::Note::session_opened;
  static constexpr int kFieldNumbers[] = {1, 2, 3, 99};
  std::uint32_t session;
  Bytes name;
  std::uint64_t instance, added;
};

TEST(AStoredNote, IsReadByAnOlderAndByANewerBroker) {
  SessionTable table;
  table.apply(1, frame_of(NextSessionOpened{4, "desk", 5, 6}));
  ASSERT_TRUE(table.find("desk"));
  EXPECT_EQ(table.find("desk")->instance, 5u);
  const std::string old_bytes = frame_of(SessionTable::SessionOpened{4, "desk", 5});
  EXPECT_EQ(frame_of(read_frame<NextSessionOpened>(old_bytes).value()), frame_of(NextSessionOpened{4, "desk", 5, 0}));
}

TEST(AStoredNote, ThatCannotBeReadIsNeverSkipped) {
  const std::string unknown_type = "\1\0\0\0\x63"s, malformed = "\2\0\0\0\1\x08"s, cut_short = "\5\0\0\0\1"s;
  for (const std::string& notes : {unknown_type, malformed, cut_short}) {
    EXPECT_FALSE(PublisherTable().can_read(encoded(notes)));
    SessionTable table;
    EXPECT_FALSE(table.can_read(notes));
    table.apply(1, notes);  // It reads entries only when somebody looks.
    EXPECT_THROW(table.sessions(), UnreadableRecord);
    EXPECT_THROW(SessionTable().read_snapshot(notes), UnreadableRecord);
    EXPECT_THROW(PublisherTable().apply(1, encoded(notes)), UnreadableRecord);
    EXPECT_THROW(PublisherTable().read_snapshot(notes), UnreadableRecord);
  }
}

TEST(AStreamsEntry, IsUnreadableIfItsNotesAreCutShortOrATermIsMalformed) {
  const auto advertising = [](Bytes term) { return encoded(frame_of(PublisherTable::Advertised{term})); };
  for (const std::string& entry : {""s, advertising("\0"s)}) EXPECT_TRUE(PublisherTable().can_read(entry));
  for (const std::string& entry : {"\5"s, advertising("\1")}) {
    EXPECT_FALSE(PublisherTable().can_read(entry));
    EXPECT_THROW(PublisherTable().apply(1, entry), UnreadableRecord);
  }
}

struct NextMember {
  static constexpr int kFieldNumbers[] = {1, 6, 99};
  std::string name;
  bool draining;
  std::string added;
};
struct NextShape {
  static constexpr int kFieldNumbers[] = {1, 99};
  std::uint32_t sites, added;
};
struct NextMembership {
  static constexpr int kFieldNumbers[] = {1, 2, 99};
  NextShape shape;
  std::vector<NextMember> members;
  std::vector<std::uint64_t> added;
};

TEST(ADirectoryValue, KeepsItsNewFieldsWhenAnOlderBrokerChangesIt) {
  const std::string stored = encode_directory_value(NextMembership{{3, 4}, {{"a", true, "x"}, {"b", false, "y"}}, {5}});
  Membership membership = decode_directory_value<Membership>(stored).value();
  membership.members[0].draining = false;
  membership.members.push_back({.name = "c"});
  const NextMembership expected{{3, 4}, {{"a", false, "x"}, {"b", false, "y"}, {"c"}}, {5}};
  EXPECT_EQ(encode_directory_value(membership, stored), encode_directory_value(expected));
}

TEST(ADirectoryValue, IsNeverEmptyAndIsNotReadInAnotherFormat) {
  EXPECT_EQ(encode_directory_value(NameBinding{LogId{0}, 0}), "\1");
  EXPECT_TRUE(decode_directory_value<NameBinding>("\1"));
  EXPECT_FALSE(decode_directory_value<NameBinding>(""));
  EXPECT_FALSE(decode_directory_value<NameBinding>("\2"));
}

struct NextClose {
  static constexpr auto kType = wire::ClientType::close;
  static constexpr std::size_t kRequiredFields = 2;
  wire::Channel channel = 0;
  bool graceful = false, unused = false;
  Bytes bookmark;
  bool is_final = false;
  std::uint32_t added = 30, added_later = 0;
};

TEST(AClientFrame, IsReadByAnOlderAndByANewerParty) {
  const std::string old_bytes = frame_of(wire::Close{7, true});
  EXPECT_EQ(frame_of(read_frame<wire::Close>(frame_of(NextClose{7, true, false, "", false, 1, 2})).value()), old_bytes);
  EXPECT_EQ(read_frame<NextClose>(old_bytes).value().added, 30u);
  EXPECT_EQ(frame_of(NextClose{7, true}), old_bytes);
  EXPECT_EQ(read_frame<NextClose>(frame_of(NextClose{7, true, false, "", false, 30, 2})).value().added_later, 2u);
}

/// Also checks that the frame is an error if its last byte is missing.
template <class Message>
void expect_bytes(const Message& message, std::initializer_list<char> bytes) {
  std::string frame = frame_of(message);
  EXPECT_EQ(frame.substr(wire::kLengthBytes), std::string(bytes));
  EXPECT_TRUE(read_frame<Message>(frame));
  frame.pop_back();
  EXPECT_FALSE(read_frame<Message>(frame)) << "type " << int{raw(Message::kType)};
}

TEST(AClientFrame, HasTheBytesOfVersionOne) {
  using namespace wire;
  const Hello hello = Hello::offering({1, 1}, "c");
  expect_bytes(hello, {1, 4, 'w', 'e', 'i', 'r', 1, 1, 'c'});
  expect_bytes(Open{.channel = 2,
                    .role = Role::subscriber,
                    .name = "n",
                    .instance = 3,
                    .resuming = true,
                    .log = LogId{4},
                    .answered = 5,
                    .advertisement = "a",
                    .erase = false},
               {2, 2, 1, 1, 'n', 3, 1, 4, 5, 1, 'a', 0});
  expect_bytes(Publish{.channel = 2, .first = 3, .answered = 4, .unused = true, .events = "e"},
               {3, 2, 3, 4, 1, 1, 'e'});
  expect_bytes(wire::Change{.channel = 3, .number = 4, .answered = 5, .op = Op::modify, .id = -4, .selector = "s"},
               {4, 3, 4, 5, 1, 7, 1, 's'});
  expect_bytes(Confirm{.checkpoint = 2}, {5, 2});
  expect_bytes(Close{.channel = 2, .graceful = true}, {6, 2, 1});
  expect_bytes(AdminRequest{.id = 2, .json = "j"}, {7, 2, 1, 'j'});
  expect_bytes(Forward::of(hello, "a"), {8, 4, 'w', 'e', 'i', 'r', 1, 1, 'c', 1, 'a'});
  expect_bytes(wire::Ping{.number = 2}, {9, 2});
  expect_bytes(Welcome{.broker = "b", .site = 2, .silence_ms = 3, .neighbours = {"n"}}, {32, 1, 'b', 2, 3, 1, 1, 'n'});
  expect_bytes(Opened{.channel = 2, .log = LogId{3}, .taken = 4, .id_base = 5, .id_name = ""}, {33, 2, 3, 4, 5, 0});
  expect_bytes(Redirect{.channel = 2, .log = LogId{3}, .address = "a"}, {34, 2, 3, 1, 'a'});
  expect_bytes(Answered{.channel = 2, .through = 3}, {35, 2, 3});
  expect_bytes(Refused{.channel = 2, .first = 3, .last = 4, .code = Code::fenced, .message = ""}, {36, 2, 3, 4, 11, 0});
  EXPECT_EQ(raw(ClientType::deliveries), 37);
  expect_bytes(wire::Checkpoint{.number = 2}, {38, 2});
  expect_bytes(Ended{.channel = 2, .code = Code::closed, .message = "m"}, {39, 2, 16, 1, 'm'});
  expect_bytes(Reply{.id = 2, .json = "j"}, {40, 2, 1, 'j'});
  expect_bytes(Heartbeat{}, {41, 0});
  expect_bytes(wire::Pong{.number = 2}, {43, 2});
  expect_bytes(wire::StandingBy{.channel = 2, .last_sequence = {true, -4}}, {44, 2, 1, 7});
}

TEST(Versions, TheHighestThatBothSpeakIsUsed) {
  EXPECT_EQ(wire::highest_common({1, 3}, {2, 5}), 3u);
  EXPECT_EQ(wire::highest_common({2, 5}, {1, 3}), 3u);
  EXPECT_EQ(wire::highest_common({1, 1}, {2, 5}), std::nullopt);
  EXPECT_EQ(wire::highest_common({1, 5}, {3, 2}), std::nullopt);
}

}  // namespace
}  // namespace weir
