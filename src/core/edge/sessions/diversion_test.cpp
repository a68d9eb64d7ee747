#include "core/edge/sessions/diversion.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "protocol/client_messages.h"
#include "tests/support/known_issue.h"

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

TEST_F(DiversionTest, StillSendsWhatOnlyTheStartOfALongBookmarkCovers) {
  std::string bookmark;
  for (int number = 0; number < 5000; ++number) bookmark += fmt::format("publisher-{:06}:1\n", number);
  diversion.skip_what_was_handled(bookmark);
  EXPECT_FALSE(sends("publisher-004999", 1));
  EXPECT_TRUE(sends("publisher-004999", 2));
  EXPECTED_TO_FAIL(EXPECT_FALSE(sends("publisher-000000", 1)));
}

}  // namespace
}  // namespace weir
