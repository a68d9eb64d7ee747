#include "client/bookmark.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "protocol/client/progress.h"

namespace weir::client {
namespace {

TEST(Bookmark, CoversWhatThisAndEarlierConnectionsConsumedAndNoMore) {
  Bookmark earlier, latest;
  earlier.add("stomp:a:5");
  earlier.add("b:281474976710657");
  latest.add("stomp:a:7");
  const Bookmark both = Bookmark::decode(latest.encode_with(earlier).text);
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
  const Bookmark all = Bookmark::decode(latest.encode_with(earlier).text);
  for (const std::uint64_t number : {5ull, 281474976710657ull, 562949953421313ull})
    EXPECT_TRUE(all.covers("feed", number) && !all.covers("feed", number + 1)) << number;
}

TEST(Bookmark, KeepsTheMostRecentPublishersAndSaysSoIfAllDoNotFit) {
  Bookmark bookmark;
  const auto name_of = [](int publisher) { return fmt::format("{:0125}", publisher); };
  constexpr int kFitting = wire::kMaxBookmarkBytes / 128;
  for (int count = 1; count <= 5 * kFitting; ++count) {
    bookmark.add(name_of(count) + ":1");
    ASSERT_LE(bookmark.bytes(), 4 * wire::kMaxBookmarkBytes);
    if (count % kFitting > 1) continue;
    const auto [text, is_whole] = bookmark.encode_with({});
    EXPECT_EQ(is_whole, count <= kFitting) << count;
    EXPECT_LE(text.size(), wire::kMaxBookmarkBytes);
    const Bookmark decoded = Bookmark::decode(text);
    for (int publisher = std::max(count - kFitting, 0) + 1; publisher <= count; ++publisher)
      ASSERT_TRUE(decoded.covers(name_of(publisher), 1));
  }
}

TEST(Bookmark, HoldsEveryPublisher) {
  Bookmark bookmark;
  for (int publisher = 0; publisher < 2000; ++publisher) bookmark.add(fmt::format("publisher-{}:1", publisher));
  const auto [text, is_whole] = bookmark.encode_with({});
  EXPECT_TRUE(is_whole);
  EXPECT_TRUE(Bookmark::decode(text).covers("publisher-0", 1));
}

TEST(Bookmark, LeavesOutWhatIsMalformed) { EXPECT_TRUE(Bookmark::decode("a\n\nb:\nc:x\nd:1").empty()); }

}  // namespace
}  // namespace weir::client
