#include "core/edge/sessions/diversion.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "protocol/client_messages.h"

namespace weir {
namespace {

using Kind = wire::Source::Kind;

struct DiversionTest : testing::Test {
  /// Whether the event is sent to subscription 7, or its leave is.
  bool sends(Bytes publisher, std::uint64_t number, Kind kind = Kind::unkeyed) {
    std::string source;
    Buffer recipient, leave;
    recipient.append_varint(1);
    encode(recipient, std::vector<wire::SubscriptionId>{7});
    const Event event;
    wire::SplitPublication publication;
    publication.publisher = wire::Source::write(source, publisher, 1, kind);
    publication.number = number;
    publication.shape = event.bytes();
    return diversion.passes(publication, recipient.view(), keys, leave) || !leave.empty();
  }

  std::uint64_t tenants_bytes = 0;
  KeyOfLeave keys;
  Diversion diversion{1, {}, tenants_bytes};
};

TEST_F(DiversionTest, SkipsExactlyWhatABookmarkCovers) {
  diversion.set_leaves(7, true);
  diversion.skip_what_was_handled("stomp:a:5\n\nnonsense\nb:\nb:3\nb left:3\n");
  EXPECT_FALSE(sends("stomp:a", 5));
  EXPECT_TRUE(sends("stomp:a", 5, Kind::replaced));
  EXPECT_TRUE(sends("stomp:a", 6));
  EXPECT_FALSE(sends("b", 3, Kind::replaced));
  EXPECT_TRUE(sends("c", 1));
}

TEST_F(DiversionTest, AValueThatWasHandledStillReplacesOneOfAnOlderSeries) {
  constexpr std::uint64_t kOfALaterSeries = std::uint64_t{1} << wire::kBitsWithinSeries | 1;
  Diversion conflating(1, 1s, tenants_bytes);
  conflating.skip_what_was_handled(fmt::format("p:{}\n", kOfALaterSeries));
  Event event;
  event.set("key", 1);
  std::string source;
  wire::Source::write(source, "p", 1, Kind::value, Bytes("\0", 1));
  Buffer out;
  for (const std::uint64_t number : {std::uint64_t{1}, kOfALaterSeries}) {
    Buffer frame;
    const std::size_t start = wire::begin_frame(frame, wire::ClientType::deliveries);
    wire::DeltaEncoder::write_alone(frame, {source, number, event.bytes()});
    frame.append_varint(1);
    encode(frame, std::vector<wire::SubscriptionId>{7});
    frame.append_varint(0);
    wire::end_frame(frame, start, wire::ClientType::deliveries);
    conflating.take(frame.view(), 0, out);
    EXPECT_EQ(conflating.queued_bytes() > 0, number == 1);
  }
}

TEST_F(DiversionTest, ReadsALongBookmarkInSlices) {
  std::string bookmark;
  for (int number = 0; number < 5000; ++number) bookmark += fmt::format("publisher-{:06}:1\n", number);
  diversion.skip_what_was_handled(bookmark);
  EXPECT_FALSE(sends("publisher-004999", 1));
  EXPECT_TRUE(sends("publisher-004999", 2));
  EXPECT_TRUE(diversion.has_bookmark_to_read());
  while (diversion.has_bookmark_to_read()) diversion.read_slice_of_bookmark();
  for (int number = 0; number < 5000; ++number) EXPECT_FALSE(sends(fmt::format("publisher-{:06}", number), 1));
}

}  // namespace
}  // namespace weir
