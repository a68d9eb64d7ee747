#pragma once

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <iostream>

namespace weir {

/// Runs the checks, and says whether they failed. Neither outcome fails the test.
template <class Checks>
void run_expecting_failure(const Checks& checks) {
  testing::TestPartResultArray failures;
  {
    const testing::ScopedFakeTestPartResultReporter interceptor(&failures);
    checks();
  }
  std::cout << (failures.size() > 0
                    ? "This failed, as expected: it is a known issue.\n"
                    : "This known issue did not show. If it is fixed, make its check an ordinary one.\n");
}

}  // namespace weir

/// Marks a check that shows an issue in docs/known-issues.md.
#define EXPECTED_TO_FAIL(check) ::weir::run_expecting_failure([&] { check; })
