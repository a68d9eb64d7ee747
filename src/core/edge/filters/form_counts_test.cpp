#include "core/edge/filters/form_counts.h"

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
  for (std::uint32_t number = 0; number <= kMost; ++number) forms.add(heavy, form(heavy, number % kMost), Filter());
  EXPECT_TRUE(forms.has_room(heavy, form(heavy, 5)));
  EXPECT_TRUE(forms.has_room(light, form(light, kMost)));
  EXPECT_GT(forms.surcharge(&heavy), 50 * forms.surcharge(&light));
  forms.remove(form(heavy, 0).hash);
  EXPECT_FALSE(forms.has_room(heavy, form(heavy, kMost)));
  forms.remove(form(heavy, 0).hash);
  EXPECT_TRUE(forms.has_room(heavy, form(heavy, kMost)));
}

TEST_F(FormCountsTest, AnExpressionCountsOnceUntilItsLastFormHasGone) {
  FormCounts forms;
  const auto compile = [](const Account& account, const std::string& selector) {
    CompiledFilter compiled;
    EXPECT_EQ(FilterCompiler(&account).compile(selector, compiled).code, Code::ok);
    return compiled;
  };
  const auto try_to_add = [&](Account& account, const std::string& selector) {
    const CompiledFilter compiled = compile(account, selector);
    const bool has_room = forms.has_room_for_expressions(account, compiled.form, compiled.filter);
    if (has_room) forms.add(account, compiled.form, compiled.filter);
    return has_room;
  };
  for (std::size_t number = 0; number < FormCounts::kMostExpressions; ++number)
    ASSERT_TRUE(try_to_add(heavy, "x - a" + std::to_string(number) + " > 1"));
  EXPECT_TRUE(try_to_add(heavy, "x - a0 < 5 AND y * 17 > 3"));
  EXPECT_TRUE(try_to_add(light, "x - y > 1"));
  forms.remove(compile(heavy, "x - a0 > 1").form.hash);
  EXPECT_FALSE(try_to_add(heavy, "x - y > 1"));
  forms.remove(compile(heavy, "x - a0 < 5 AND y > 3").form.hash);
  EXPECT_TRUE(try_to_add(heavy, "x - y > 1"));
}

}  // namespace
}  // namespace weir
