#include "matching/filter/like.h"

#include <gtest/gtest.h>

#include <random>

namespace weir {
namespace {

using Characters = std::vector<std::string>;

/// The textbook table: whether each beginning of the pattern fits each beginning of the text.
bool fits(const Characters& text, const Characters& pattern) {
  std::vector<bool> row(text.size() + 1);
  row[0] = true;
  for (const std::string& wanted : pattern) {
    std::vector<bool> next(row.size());
    for (std::size_t length = 0; length < row.size(); ++length) {
      if (wanted[0] == kAnyRun)
        next[length] = row[length] || (length > 0 && next[length - 1]);
      else
        next[length] = length > 0 && row[length - 1] && (wanted[0] == kAnyCharacter || wanted == text[length - 1]);
    }
    row = next;
  }
  return row.back();
}

std::string joined(const Characters& characters) {
  std::string text;
  for (const std::string& character : characters) text += character;
  return text;
}

TEST(Like, AgreesWithTheTextbookOnLongTextsAndPieces) {
  const Characters alphabet = {"a", "a", "a", "b", "é", "€"};
  std::mt19937 random(1);
  int accepted = 0;
  for (int round = 0; round < 2000; ++round) {
    Characters text(1 + random() % 300), pattern = {{kAnyRun}};
    for (std::string& character : text) character = alphabet[random() % alphabet.size()];
    // A stretch of the text, with wildcards put in and now and then a mistake.
    const std::size_t first = random() % text.size(), end = first + 1 + random() % (text.size() - first);
    for (std::size_t at = first; at < end; ++at) {
      const unsigned draw = random() % 200;
      pattern.push_back(draw < 70 ? std::string{kAnyCharacter} : draw < 72 ? "b" : text[at]);
      if (draw == 199) pattern.push_back({kAnyRun});
    }
    pattern.push_back({kAnyRun});
    if (round % 2) pattern.insert(pattern.end(), text.size() - end + random() % 2, {kAnyCharacter});
    const bool expected = fits(text, pattern);
    accepted += expected;
    ASSERT_EQ(like(joined(text), joined(pattern)), expected) << joined(text) << " in round " << round;
  }
  EXPECT_GT(accepted, 500);
  EXPECT_LT(accepted, 1800);
}

TEST(Like, AgreesWithTheTextbookOnShortTextsAndPatternsWithFewWildcards) {
  const Characters alphabet = {"a", "a", "b", "é"};
  std::mt19937 random(2);
  int accepted = 0;
  for (int round = 0; round < 20'000; ++round) {
    Characters text(random() % 50), pattern;
    for (std::string& character : text) character = alphabet[random() % alphabet.size()];
    for (std::size_t at = 0; at <= text.size(); ++at) {
      const unsigned draw = random() % (at == 0 || at == text.size() ? 8 : 40);
      if (draw < 3) {
        pattern.push_back({kAnyRun});
        at += random() % 20;
      }
      if (at < text.size())
        pattern.push_back(draw % 40 == 2 || draw == 3 ? std::string{kAnyCharacter} : draw == 4 ? "b" : text[at]);
    }
    const bool expected = fits(text, pattern);
    accepted += expected;
    ASSERT_EQ(like(joined(text), joined(pattern)), expected) << joined(text) << " in round " << round;
  }
  EXPECT_GT(accepted, 5000);
  EXPECT_LT(accepted, 18'000);
}

}  // namespace
}  // namespace weir
