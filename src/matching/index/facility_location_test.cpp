#include "matching/index/facility_location.h"

#include <gtest/gtest.h>

namespace weir::match {
namespace {

FacilityLocation solved(std::size_t clients, const std::vector<FacilityLocation::Facility>& facilities) {
  FacilityLocation problem(clients);
  for (const FacilityLocation::Facility& facility : facilities) problem.add(facility);
  for (Sliced task = problem.solve(); !task.is_done();) task.advance();
  return problem;
}

TEST(FacilityLocation, ReplacesTwoFacilitiesByOneThatPaysOnlyIfBothClose) {
  const FacilityLocation problem =
      solved(2, {{50, true, {{0, 1}}}, {50, true, {{1, 1}}}, {60, false, {{0, 5}, {1, 5}}}});
  EXPECT_EQ(problem.cost(), 70);
  EXPECT_FALSE(problem.is_open(0) || problem.is_open(1));
}

TEST(FacilityLocation, OpensAFacilityOnlyIfItsClientsSaveItsCost) {
  const FacilityLocation problem =
      solved(3, {{10, false, {{0, 1}, {1, 100}, {2, 100}}}, {50, false, {{1, 1}}}, {150, false, {{2, 1}}}});
  EXPECT_EQ(problem.cost(), 162);
  EXPECT_EQ(problem.cost_of(2), 100);
}

}  // namespace
}  // namespace weir::match
