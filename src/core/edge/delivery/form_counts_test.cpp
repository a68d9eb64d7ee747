#include "core/edge/delivery/form_counts.h"

#include <gtest/gtest.h>

#include "core/edge/sessions/compiled_filter.h"

namespace weir {
namespace {

struct FormCountsTest : testing::Test {
  Account heavy{.tenant = {.quotas = kDefaultQuotas}}, light{.tenant = {.quotas = kDefaultQuotas}};
};

TEST_F(FormCountsTest, AFormCountsUntilItsLastFilterHasGone) {
  const auto form = [](const Account& account, std::size_t number) {
    CompiledFilter compiled;
    EXPECT_EQ(FilterCompiler(&account).compile("a" + std::to_string(number) + " > 1", compiled).code, Code::ok);
    return compiled.form;
  };
  FormCounts forms;
  constexpr std::uint32_t kMost = FormCounts::kMostTerms;
  for (std::uint32_t number = 0; number <= kMost; ++number) forms.add(heavy, form(heavy, number % kMost));
  EXPECT_TRUE(forms.has_room(heavy, form(heavy, 5)));
  EXPECT_TRUE(forms.has_room(light, form(light, kMost)));
  EXPECT_GT(forms.work_to_load(&heavy, {1000}), 50 * forms.work_to_load(&light, {1000}));
  forms.remove(heavy, form(heavy, 0));
  EXPECT_FALSE(forms.has_room(heavy, form(heavy, kMost)));
  forms.remove(heavy, form(heavy, 0));
  EXPECT_TRUE(forms.has_room(heavy, form(heavy, kMost)));
}

}  // namespace
}  // namespace weir
