#include "protocol/delta_encoding.h"

#include <gtest/gtest.h>

#include <random>

namespace weir::wire {
namespace {

struct Sample {
  std::string publisher;
  Event event;
  std::uint64_t number = 0;
  bool is_wanted = false;
};

std::string run_of_wanted(const std::vector<Sample>& samples) {
  Buffer out;
  Dictionary dictionary;
  DeltaEncoder encoder;
  for (const Sample& sample : samples) {
    const Publication publication{sample.publisher, sample.number, sample.event.bytes()};
    const DictionaryIds& ids = dictionary.of(publication);
    if (sample.is_wanted)
      out.commit_to(encoder.write(out.room(DeltaEncoder::most_bytes(publication)), publication, ids));
  }
  return std::string(out.view());
}

TEST(DeltaEncoder, WritesTheWantedEventsWhole) {
  std::mt19937 random(1);
  const std::vector<std::string> names{"a", "b", "price", "prize", std::string(100, 'n')};
  std::vector<Sample> samples;
  for (std::uint64_t number = 1; number <= 2000; ++number) {
    samples.push_back({names[random() % names.size()], Event().set(names[random() % names.size()], 1.0 * number),
                       number, random() % 2 == 0});
  }
  const std::string run = run_of_wanted(samples);
  Reader in(run);
  DeltaDecoder read;
  for (const Sample& sample : samples) {
    if (!sample.is_wanted) continue;
    ASSERT_TRUE(read.read_next(in));
    EXPECT_EQ(read.publisher, sample.publisher);
    EXPECT_EQ(read.number, sample.number);
    EXPECT_EQ(std::string(read.shape).append(read.values), sample.event.bytes());
  }
  EXPECT_TRUE(in.empty());
}

}  // namespace
}  // namespace weir::wire
