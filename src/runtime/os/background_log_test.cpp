#include "runtime/os/background_log.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <future>

namespace weir::os {
namespace {

TEST(BackgroundLog, WritesEveryLineInOrderBeforeItIsDestroyed) {
  std::string written, expected;
  {
    BackgroundLog log([&](std::string_view lines) {
      written += lines;
      return true;
    });
    for (int number = 0; number < 1000; ++number) {
      log.add(std::to_string(number) + "\n");
      expected += std::to_string(number) + "\n";
    }
  }
  EXPECT_EQ(written, expected);
}

TEST(BackgroundLog, NeitherWaitsNorGrowsWhileItsWriterHangs) {
  std::promise<void> hanging, mended;
  std::string written;
  {
    BackgroundLog log([&](std::string_view lines) {
      if (written.empty()) {
        hanging.set_value();
        mended.get_future().wait();
      }
      written += lines;
      return true;
    });
    log.add("first\n");
    hanging.get_future().wait();
    const std::string line = std::string(1023, 'x') + '\n';
    for (int count = 0; count < 3000; ++count) log.add(line);
    mended.set_value();
  }
  EXPECT_EQ(std::ranges::count(written, '\n'), 1 + 1024 + 1);
  EXPECT_THAT(written, testing::EndsWith("log_lines_dropped 1976\n"));
}

TEST(BackgroundLog, ALineThatMustBeWrittenOutlastsFailures) {
  std::string written;
  std::atomic<int> tries = 0;
  BackgroundLog log([&](std::string_view lines) {
    if (++tries < 3) return false;
    written += lines;
    return true;
  });
  for (const std::uint64_t number = log.add_for_sure("audit\n"); !log.has_written(number);) std::this_thread::yield();
  EXPECT_EQ(written, "\naudit\n");
}

TEST(BackgroundLog, SuchALineCountsAsWrittenOnlyOnceItIsFlushed) {
  std::atomic<int> flushes = 0;
  BackgroundLog log([](std::string_view) { return true; }, [&] { return ++flushes == 2; });
  for (const std::uint64_t number = log.add_for_sure("audit\n"); !log.has_written(number);) std::this_thread::yield();
  EXPECT_EQ(flushes, 2);
}

}  // namespace
}  // namespace weir::os
