#pragma once

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace weir {

/// Runs the checks, and fails the test unless one of them fails.
template <class Checks>
void run_expecting_failure(const Checks& checks) {
  testing::TestPartResultArray failures;
  {
    const testing::ScopedFakeTestPartResultReporter interceptor(&failures);
    checks();
  }
  EXPECT_GT(failures.size(), 0) << "This known issue did not show. If it is fixed, make its check an ordinary one.";
}

}  // namespace weir

/// Marks a check that shows one of the README's known issues.
#define EXPECTED_TO_FAIL(check) ::weir::run_expecting_failure([&] { check; })
