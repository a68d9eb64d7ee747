// A new tenant's quotas admit every named shape of load, with room to spare.

#include <gtest/gtest.h>

#include <set>

#include "bench/generator/workload/shape.h"
#include "bench/generator/workload/template_load.h"
#include "core/edge/filters/form_counts.h"
#include "core/edge/filters/key_counts.h"
#include "core/tenant/tenant.h"
#include "matching/filter/filter.h"

namespace weir::bench {
namespace {

/// Random loads may be of any cost, and those from templates are meant to be expensive.
bool is_left_out(const std::string& shape) {
  return shape == kRandomShape || shape == templates::kWideShape || templates::find_load(shape);
}

TEST(DefaultQuotas, AdmitFarMoreThanATenantHasOfEveryShape) {
  constexpr int kSample = 20'000;
  for (const std::string& shape : shape_names()) {
    if (is_left_out(shape)) continue;
    const auto workload = make_workload({.shape = shape, .subscribers = 300, .subscriptions = kSample, .recorders = 0});
    ASSERT_TRUE(workload);
    Cost total;
    std::set<std::uint64_t> forms;
    std::size_t terms_of_forms = 0;
    for (const SubscriberPlan& plan : workload->subscribers) {
      for (const auto source = plan.changes(); source->due() == kStanding;) {
        PlannedChange change;
        source->take(change);
        const Filter filter = *Filter::parse(change.selector);
        total += filter.footprint().cost(change.selector.size());
        if (const Form form = form_of(filter.encoded_terms()); forms.insert(form.hash).second)
          terms_of_forms += form.terms;
      }
    }
    const Usage& most = kDefaultQuotas.most;
    const std::uint64_t admitted =
        kSample * std::min(1.0 * most.filter_bytes / total.bytes, 1.0 * most.filter_work / total.work);
    EXPECT_GT(admitted, shape == "tidewater" ? 450'000u : 100'000u) << shape;
    EXPECT_LT(terms_of_forms, FormCounts::kMostTerms / 2) << shape;
    std::printf("%s: %lu filters, and %zu forms\n", shape.c_str(), admitted, terms_of_forms);
  }
}

TEST(DefaultQuotas, AdmitAsManyWithWhatTheyTakeInSummaries) {
  for (const std::string& shape : shape_names()) {
    if (is_left_out(shape)) continue;
    // Filters share fewer values in a sample than in the whole, so scaling it up can only overstate the charge.
    const double wanted = shape == "tidewater" ? 450'000 : 100'000, count = shape == "tidewater" ? 225'000 : 20'000;
    const auto workload = make_workload({.shape = shape, .subscribers = 300, .subscriptions = count, .recorders = 0});
    Account account;
    KeyCounts keys;
    const FilterCompiler compiler(&account);
    CompiledFilter compiled;
    for (const SubscriberPlan& plan : workload->subscribers) {
      for (const auto source = plan.changes(); source->due() == kStanding;) {
        PlannedChange change;
        source->take(change);
        ASSERT_EQ(compiler.compile(change.selector, compiled).code, Code::ok);
        account.here.filter_bytes += compiled.cost.bytes;
        keys.add(account, compiled.keys, nullptr);
      }
    }
    EXPECT_LT(account.here.filter_bytes * wanted / count, kDefaultQuotas.most.filter_bytes) << shape;
  }
}

}  // namespace
}  // namespace weir::bench
