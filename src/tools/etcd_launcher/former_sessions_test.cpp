#include "tools/etcd_launcher/former_sessions.h"

#include <gtest/gtest.h>

#include "core/broker/clients/name_binding.h"
#include "protocol/directory_value.h"
#include "tests/support/known_issue.h"

namespace weir::launcher {
namespace {

using enum FormerSessions::Step;
using directory::Root;

constexpr std::uint64_t kCluster = 7;

std::string root(std::uint64_t generation, bool is_complete, std::uint64_t cluster = kCluster) {
  return encode_directory_value(Root{cluster, generation, is_complete});
}

std::string binding() { return encode_directory_value(NameBinding{LogId{5}, 0}); }

/// Its database was last at generation 1.
FormerSessions former(const std::string& its_root = root(1, true)) {
  return FormerSessions::of("/p/", {{"/p/root", its_root},
                                    {"/p/sessions/deleted", directory::stored_as_new(binding())},
                                    {"/p/generation-1/sessions/damaged", directory::stored_as_new("?")},
                                    {"/p/generation-1/sessions/desk", directory::stored_as_restored({binding(), 900})}})
      .value();
}

TEST(FormerSessions, GivesTheSoundBindingsOfTheLastCompleteGenerationTheLowestRevision) {
  const KeyValues expected{{"/p/generation-3/sessions/desk", directory::stored_as_restored({binding(), 1})}};
  EXPECT_EQ(former().bindings_for({root(3, false)}), expected);
  EXPECT_EQ(former(root(2, false)).bindings_for({root(3, false)}), expected);
}

TEST(FormerSessions, AreRestoredOnceForEachRebuildAndKeptUntilOneEnds) {
  FormerSessions sessions = former();
  EXPECT_EQ(sessions.consider({}), await_root);
  EXPECT_EQ(sessions.consider({root(2, false)}), restore);
  sessions.note_restored({root(2, false)});
  EXPECT_EQ(sessions.consider({root(2, false)}), write_receipt);
  EXPECT_EQ(sessions.consider({.root = root(2, false), .has_receipt = true}), await_rebuild);
  EXPECT_EQ(sessions.consider({.root = root(3, false), .has_receipt = true}), restore);
  EXPECT_EQ(sessions.consider({.root = root(2, true), .has_receipt = true}), discard);
}

TEST(FormerSessions, AreRestoredAfterARebuildOnlyIfNoMemberHasDoneSo) {
  EXPECT_EQ(former().consider({root(2, true)}), restore);
  EXPECT_EQ(former().consider({.root = root(2, true), .has_receipt = true}), discard);
}

TEST(FormerSessions, ThoseOfALaterDatabaseDisplaceOthersWhileTheRebuildLasts) {
  EXPECT_LT(former().recency(9), former().recency(10));
  EXPECT_TRUE(FormerSessions::may_displace({root(2, false)}));
}

/// This shows a known issue. The member may have a later binding of some name than the one that was restored.
TEST(FormerSessions, DoNotYetDisplaceStaleOnesAfterTheRebuild) {
  EXPECTED_TO_FAIL(EXPECT_TRUE(FormerSessions::may_displace({root(2, true)})));
}

/// This shows a known issue. If "desk" was deleted after the database was last written, nothing is left to say so.
TEST(FormerSessions, StillIncludeANameThatWasDeletedWhileTheMemberWasDown) {
  EXPECTED_TO_FAIL(EXPECT_FALSE(former().bindings_for({root(2, true)}).contains("/p/generation-2/sessions/desk")));
}

TEST(FormerSessions, AreNotGivenToAnotherClusterNorToAnEtcdThatHasNotLostThem) {
  EXPECT_EQ(former().consider({root(2, false, kCluster + 1)}), discard);
  EXPECT_EQ(former().consider({root(1, true)}), discard);
  EXPECT_EQ(former().consider({.root = root(2, false), .has_generation = true}), discard);
}

TEST(FormerSessions, NeedsOnlyTheRootAndSessionsOfItsOwnCluster) {
  for (const char* key : {"/p/root", "/p/sessions/a/b", "/p/generation-12/sessions/a"})
    EXPECT_TRUE(FormerSessions::needs("/p/", key)) << key;
  for (const char* key : {"/q/sessions/a", "/p/publishers/sessions/a", "/p/generation-1/tenants/a"})
    EXPECT_FALSE(FormerSessions::needs("/p/", key)) << key;
}

}  // namespace
}  // namespace weir::launcher
