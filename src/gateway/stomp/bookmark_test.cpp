#include "gateway/stomp/bookmark.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "protocol/client_messages.h"
#include "tests/support/known_issue.h"

namespace weir::stomp {
namespace {

TEST(Bookmark, CoversWhatThisAndEarlierConnectionsConsumedAndNoMore) {
  Bookmark earlier, latest;
  earlier.add("stomp:a:5");
  earlier.add("b:281474976710657");
  latest.add("stomp:a:7");
  const Bookmark both = Bookmark::decode(latest.encode_with(earlier));
  EXPECT_TRUE(both.covers("stomp:a", 7) && both.covers("b", 281474976710657));
  EXPECT_FALSE(both.covers("stomp:a", 8) || both.covers("b", 281474976710658) || both.covers("stomp", 1));
}

TEST(Bookmark, DoesNotCoverAnEarlierSeries) {
  Bookmark bookmark;
  bookmark.add("feed:281474976710657");
  EXPECT_FALSE(bookmark.covers("feed", 1));
}

TEST(Bookmark, CoversEachSeriesOfAPublisher) {
  Bookmark earlier, latest;
  earlier.add("feed:5");
  latest.add("feed:562949953421313");
  latest.add("feed:281474976710657");
  const Bookmark all = Bookmark::decode(latest.encode_with(earlier));
  for (const std::uint64_t number : {5ull, 281474976710657ull, 562949953421313ull})
    EXPECT_TRUE(all.covers("feed", number) && !all.covers("feed", number + 1)) << number;
}

TEST(Bookmark, KeepsTheMostRecentPublishersIfAllDoNotFit) {
  Bookmark bookmark;
  for (int publisher = 0; publisher < 20'000; ++publisher) bookmark.add(fmt::format("publisher-{}:1", publisher));
  EXPECT_LE(bookmark.bytes(), 256u << 10);
  const std::string encoded = bookmark.encode_with({});
  EXPECT_LE(encoded.size(), wire::kMaxBookmarkBytes);
  const Bookmark decoded = Bookmark::decode(encoded);
  for (int publisher = 19'200; publisher < 20'000; ++publisher)
    ASSERT_TRUE(decoded.covers(fmt::format("publisher-{}", publisher), 1));
}

TEST(Bookmark, DoesNotYetHoldEveryPublisher) {
  Bookmark bookmark;
  for (int publisher = 0; publisher < 2000; ++publisher) bookmark.add(fmt::format("publisher-{}:1", publisher));
  EXPECTED_TO_FAIL(EXPECT_TRUE(Bookmark::decode(bookmark.encode_with({})).covers("publisher-0", 1)));
}

TEST(Bookmark, LeavesOutWhatIsMalformed) { EXPECT_TRUE(Bookmark::decode("a\n\nb:\nc:x\nd:1").empty()); }

}  // namespace
}  // namespace weir::stomp
