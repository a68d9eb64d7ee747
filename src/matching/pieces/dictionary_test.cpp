#include "matching/pieces/dictionary.h"

#include <gmock/gmock.h>

#include <map>
#include <string>

#include "base/split_mix.h"

namespace weir::match {
namespace {

using testing::ElementsAre;
using Ids = std::vector<std::uint32_t>;

Ids found_in(const PieceDictionary& dictionary, Bytes text) {
  Ids ids;
  const Bytes texts[] = {"", text};
  dictionary.find(texts, [&](std::span<const PieceDictionary::Found> found) {
    for (const auto [id, number] : found) {
      EXPECT_EQ(number, 1u);
      ids.push_back(id);
    }
  });
  std::ranges::sort(ids);
  return ids;
}

TEST(PieceDictionary, FindsPiecesThatOverlapOrContainEachOther) {
  PieceDictionary dictionary;
  for (std::uint32_t id = 0; const Bytes piece : {"he", "she", "hers", "ushers", "ushered", "s"})
    dictionary.add(piece, id++);
  EXPECT_THAT(found_in(dictionary, "ushers"), ElementsAre(0, 1, 2, 3, 5, 5));
  EXPECT_THAT(found_in(dictionary, ""), ElementsAre());
  dictionary.remove("she");
  EXPECT_THAT(found_in(dictionary, "ushered"), ElementsAre(0, 4, 5));
}

TEST(PieceDictionary, DoesNotTakeTheEndOfATextForZeros) {
  PieceDictionary dictionary;
  dictionary.add(Bytes("ab\0", 3), 1);
  dictionary.add(Bytes("abcd\0", 5), 2);
  EXPECT_THAT(found_in(dictionary, "ab"), ElementsAre());
  EXPECT_THAT(found_in(dictionary, "abcd"), ElementsAre());
  EXPECT_THAT(found_in(dictionary, Bytes("abcd\0", 5)), ElementsAre(2));
}

TEST(PieceDictionary, FindsEachPieceOfManyTextsOnceAndNoneThatSpansTwo) {
  const std::string long_piece = 'b' + std::string(62, '-') + 'a';
  PieceDictionary dictionary;
  dictionary.add("ab", 0);
  dictionary.add(long_piece, 1);
  std::vector<std::string> texts(600, "ba");
  for (std::size_t copies = 0; copies < 300; ++copies) texts[7] += long_piece + (copies % 2 ? "" : " ");
  std::map<std::pair<std::uint32_t, std::uint32_t>, int> counts;
  dictionary.find(std::vector<Bytes>(texts.begin(), texts.end()), [&](std::span<const PieceDictionary::Found> found) {
    for (const auto [id, text] : found) ++counts[{id, text}];
  });
  EXPECT_EQ(counts, (decltype(counts){{{0, 7}, 150}, {{1, 7}, 300}}));
}

TEST(PieceDictionary, AgreesWithASearchForEachPieceUnderChurn) {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    SplitMix random(seed);
    const auto some_text = [&](std::size_t size) {
      std::string text;
      while (text.size() < size)
        text +=
            "a\0\xff"
            "bc"[random.next() % (2 + seed % 4)];
      return text;
    };
    const std::string source = some_text(2000);
    const auto some_part = [&](std::size_t most) {
      return source.substr(random.next() % source.size(), 1 + random.next() % most);
    };
    PieceDictionary dictionary;
    std::map<std::string, std::uint32_t> model;
    for (std::uint32_t step = 0; step < 4000; ++step) {
      const std::string piece = some_part(step % 3 ? 9 : PieceDictionary::kMaxPieceBytes);
      if (const auto next = model.lower_bound(piece); next != model.end() && random.next() % 4 < step / 1000) {
        dictionary.remove(next->first);
        model.erase(next);
      } else if (model.emplace(piece, step).second) {
        dictionary.add(piece, step);
      }
      if (step % 40 != 0) continue;
      const std::string text = some_text(random.next() % 20) + some_part(700);
      Ids expected;
      for (const auto& [known, id] : model)
        for (std::size_t at = text.find(known); at != Bytes::npos; at = text.find(known, at + 1))
          expected.push_back(id);
      std::ranges::sort(expected);
      ASSERT_EQ(found_in(dictionary, text), expected);
      ASSERT_EQ(dictionary.size(), model.size());
    }
  }
}

TEST(PieceDictionary, MemoryFollowsThePiecesThatAreLeft) {
  constexpr std::uint32_t kMany = 50'000, kFew = 500;
  const auto piece = [](std::uint32_t id) { return std::to_string(SplitMix::scramble(id)); };
  PieceDictionary dictionary;
  const std::size_t when_empty = dictionary.memory_bytes();
  for (std::uint32_t id = 0; id < kMany; ++id) dictionary.add(piece(id), id);
  EXPECT_LT(dictionary.memory_bytes(), 200 * kMany);
  for (std::uint32_t id = kFew; id < kMany; ++id) dictionary.remove(piece(id));
  EXPECT_LT(dictionary.memory_bytes(), 1500 * kFew);
  for (std::uint32_t id = 0; id < kFew; ++id) dictionary.remove(piece(id));
  EXPECT_TRUE(dictionary.empty());
  EXPECT_EQ(dictionary.memory_bytes(), when_empty);
}

}  // namespace
}  // namespace weir::match
