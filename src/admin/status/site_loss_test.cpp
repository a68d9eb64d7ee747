#include "admin/status/site_loss.h"

#include <gtest/gtest.h>

namespace weir::admin {
namespace {

/// Site a runs, and c is given up. Site b was left out of a rebuild.
struct GivingUpASite : testing::Test {
  std::string verdict(boost::json::array holders, const char* home) {
    const Result<bool> is_lost =
        is_lost_with_site(health, "c", boost::json::object{{"holders", holders}, {"home", home}});
    return !is_lost ? "refused" : *is_lost ? "recovered" : "left";
  }

  Health health{.brokers = {{.name = "a1", .site = 0, .site_name = "a", .up = true},
                            {.name = "b1", .site = 1, .retired = true, .site_name = "b"},
                            {.name = "b2", .site = 1, .retired = true, .site_name = "b"},
                            {.name = "c1", .site = 2, .retired = true, .site_name = "c"},
                            {.name = "c2", .site = 2, .retired = true, .site_name = "c"}}};
};

TEST_F(GivingUpASite, TouchesOnlyTheLogsThatItHeld) {
  EXPECT_EQ(verdict({"c1", "c2"}, "b1"), "recovered");
  EXPECT_EQ(verdict({"c1", "a1"}, ""), "recovered");
  EXPECT_EQ(verdict({"b1", "b2"}, "c1"), "left");
  EXPECT_EQ(verdict({}, "b1"), "left");
}

TEST_F(GivingUpASite, IsRefusedWhileABrokerHearsItThoughTheOperatorCannot) {
  health.brokers[0].report = boost::json::object{{"sites_heard", boost::json::array{0, 2}}};
  EXPECT_FALSE(brokers_to_give_up(health, "c"));
  EXPECT_TRUE(brokers_to_give_up(health, "b"));
}

TEST_F(GivingUpASite, SparesALogThatAnAbsentBrokerOfAnotherSiteMayHave) {
  EXPECT_EQ(verdict({"c1", "b1"}, "c1"), "refused");
  EXPECT_EQ(verdict({}, "c1"), "refused");
  health.brokers[1].up = health.brokers[2].up = true;
  EXPECT_EQ(verdict({}, "c1"), "recovered");
}

}  // namespace
}  // namespace weir::admin
