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

/// The run that a client gets, from a broker that also handles the unwanted events or does not.
std::string run_for_client(const std::vector<Sample>& samples, bool handles_unwanted) {
  Buffer out;
  Dictionary dictionary;
  ExactDeltaEncoder delta_encoder;
  for (const Sample& sample : samples) {
    if (!sample.is_wanted && !handles_unwanted) continue;
    const Publication publication{sample.publisher, sample.number, sample.event.bytes()};
    const DictionaryIds& dictionary_ids = dictionary.of(publication);
    if (sample.is_wanted)
      out.commit_to(delta_encoder.write(out.room(DeltaEncoder::most_bytes(publication)),
                                        SplitPublication::of(publication, dictionary_ids.shape_bytes)));
  }
  return std::string(out.view());
}

TEST(DeltaEncoder, WritesTheWantedEventsWholeAndShowsNothingOfThoseBetween) {
  std::mt19937 random(1);
  const std::vector<std::string> names{"a", "b", "price", "prize", std::string(100, 'n')};
  std::vector<Sample> samples;
  for (std::uint64_t number = 1; number <= 2000; ++number) {
    samples.push_back({names[random() % names.size()], Event().set(names[random() % names.size()], 1.0 * number),
                       number, random() % 2 == 0});
  }
  const std::string run = run_for_client(samples, /*handles_unwanted=*/true);
  EXPECT_TRUE(run == run_for_client(samples, /*handles_unwanted=*/false));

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
