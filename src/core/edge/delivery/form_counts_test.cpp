#include "core/edge/delivery/form_counts.h"

#include <gtest/gtest.h>

namespace weir {
namespace {

struct FormCountsTest : testing::Test {
  Account heavy{.tenant = {.quotas = kDefaultQuotas}}, light{.tenant = {.quotas = kDefaultQuotas}};
};

TEST_F(FormCountsTest, AFormCountsUntilItsLastFilterHasGone) {
  const auto filter = [](std::size_t number) { return *Filter::parse("a" + std::to_string(number) + " > 1"); };
  FormCounts forms;
  constexpr std::uint32_t kMost = FormCounts::kMostTerms;
  for (std::uint32_t number = 0; number <= kMost; ++number)
    forms.add(number, heavy, form_of(filter(number % kMost).encoded_terms()));
  EXPECT_TRUE(forms.has_room(heavy, filter(5)));
  EXPECT_TRUE(forms.has_room(light, filter(kMost)));
  EXPECT_GT(forms.work_to_load(&heavy, {1000}), 50 * forms.work_to_load(&light, {1000}));
  forms.remove(0);
  EXPECT_FALSE(forms.has_room(heavy, filter(kMost)));
  forms.remove(kMost);
  EXPECT_TRUE(forms.has_room(heavy, filter(kMost)));
}

}  // namespace
}  // namespace weir
