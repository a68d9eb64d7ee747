#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <string>

namespace weir {

/// Runs the checks, and fails the test unless some of them fail, each with a message that matches `reason`.
template <class Checks>
void run_expecting_failure(const Checks& checks, const std::string& reason) {
  testing::TestPartResultArray failures;
  {
    const testing::ScopedFakeTestPartResultReporter interceptor(&failures);
    checks();
  }
  EXPECT_GT(failures.size(), 0) << "This known issue did not show. If it is fixed, make its check an ordinary one.";
  for (int index = 0; index < failures.size(); ++index)
    EXPECT_THAT(failures.GetTestPartResult(index).message(), testing::ContainsRegex(reason))
        << "The check of a known issue failed for another reason.";
}

}  // namespace weir

/// Marks a check that shows a bug in docs/known-issues.md. `reason` is a regular expression for how it fails.
#define EXPECTED_TO_FAIL(check, reason) ::weir::run_expecting_failure([&] { check; }, reason)
