#include "core/broker/clients/rank_issuer.h"

#include <gmock/gmock.h>

namespace weir {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Keeps each swap until the test answers it.
struct HeldDirectory : Directory {
  void get(std::string, Done) override {}
  void swap(std::string, Revision revision, std::string, Done done) override {
    expected.push_back(revision);
    pending = std::move(done);
  }
  void watch(std::string, Changed) override {}

  std::vector<Revision> expected;
  Done pending;
};

struct Ranks : testing::Test {
  void request() {
    issuer.request([this](Result<wire::Rank> rank) { given.push_back(rank ? *rank : wire::kNoRank); });
  }
  void answer(const Directory::Answer& answer) {
    std::exchange(directory.pending, nullptr)(answer);
    now += RankIssuer::kLeastBetweenWrites;
    issuer.work();
  }

  Instant now{1h};
  HeldDirectory directory;
  RankIssuer issuer{directory, "a1", now};
  std::vector<wire::Rank> given;
};

TEST_F(Ranks, ComeOnlyFromAWriteThatWasSentAfterTheRequest) {
  request();
  issuer.work();
  request();
  request();
  answer({true, true, {"rank", 10}});
  EXPECT_THAT(given, ElementsAre(10));
  answer({true, true, {"rank", 15}});
  EXPECT_THAT(given, ElementsAre(10, 15, 15));
  EXPECT_THAT(directory.expected, ElementsAre(0, 10));
}

TEST_F(Ranks, NeverComeFromAnEarlierProcesssWrite) {
  request();
  issuer.work();
  answer({});
  answer({true, false, {"rank", 10}});
  EXPECT_THAT(given, IsEmpty());
  answer({true, true, {"rank", 15}});
  EXPECT_THAT(given, ElementsAre(15));
}

TEST_F(Ranks, AreRefusedWhileTheDirectoryIsSilent) {
  request();
  now = issuer.work();
  issuer.work();
  answer({true, true, {"rank", 10}});
  EXPECT_THAT(given, ElementsAre(wire::kNoRank));
}

}  // namespace
}  // namespace weir
