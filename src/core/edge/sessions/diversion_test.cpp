#include "core/edge/sessions/diversion.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace weir {
namespace {

using Kind = wire::Source::Kind;

struct DiversionTest : testing::Test {
  void take(Bytes publisher, std::uint64_t number, Kind kind) {
    std::string source;
    wire::Source::write(source, publisher, 1, kind, kind == Kind::unkeyed ? Bytes() : Bytes("\0", 1));
    Event event;
    event.set("key", 1);
    Buffer frame, out;
    const std::size_t start = wire::begin_frame(frame, wire::ClientType::deliveries);
    wire::DeltaEncoder::write_alone(frame, {source, number, event.bytes()});
    frame.append_varint(1);
    encode(frame, std::vector<wire::SubscriptionId>{7});
    frame.append_varint(0);
    wire::end_frame(frame, start, wire::ClientType::deliveries);
    diversion.take(frame.view(), 0, out);
  }
  std::string flush() {
    Buffer out;
    diversion.flush(out, {}, nullptr);
    return std::string(out.view());
  }
  /// Whether the event is sent to subscription 7, or its leave is.
  bool sends(Bytes publisher, std::uint64_t number, Kind kind = Kind::unkeyed) {
    take(publisher, number, kind);
    return !flush().empty();
  }

  std::uint64_t tenants_bytes = 0;
  Diversion diversion{1, 1s, tenants_bytes};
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
  diversion.skip_what_was_handled(fmt::format("p:{}\n", kOfALaterSeries));
  take("p", 1, Kind::value);
  take("p", kOfALaterSeries, Kind::value);
  std::string source;
  Buffer only_its_id;
  wire::write(only_its_id, wire::Left{1, wire::Source::write(source, "p", 1, Kind::value, Bytes("\0", 1)), 1});
  EXPECT_EQ(flush(), only_its_id.view());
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
