#include "core/log/storage/shrink_detector.h"

#include <gtest/gtest.h>

namespace weir {
namespace {

/// A state of so many parts, of 100 bytes each.
struct Parts : StateMachine {
  std::uint64_t count = 0;
  mutable int written = 0;

  std::unique_ptr<StateMachine> make_empty() const override { return std::make_unique<Parts>(); }
  void apply(Offset, Bytes) override {}
  bool write_snapshot_part(Buffer& out, Cursor& cursor) const override {
    out.append(std::string(100, 'x'));
    ++written;
    return ++cursor.number >= count;
  }
  void write_snapshot_entry(Buffer&, Offset, Bytes) const override {}
  void read_snapshot(Bytes) override {}
  bool can_read(Bytes) const override { return true; }
};

TEST(ShrinkDetector, MeasuresOnePartAtATime) {
  ShrinkDetector detector(1s);
  Parts state;
  state.count = 2;
  EXPECT_FALSE(detector.has_shrunk({}, state, 1, 1000));
  EXPECT_TRUE(detector.has_shrunk({}, state, 2, 1000));
}

TEST(ShrinkDetector, StopsAtTheHalfAndWaitsForBothAPauseAndAChange) {
  ShrinkDetector detector(1s);
  Parts state;
  state.count = 10;
  const Instant start;
  for (int call = 0; call < 20; ++call) EXPECT_FALSE(detector.has_shrunk(start, state, 1, 1000));
  EXPECT_EQ(state.written, 5);

  state.count = 1;
  EXPECT_FALSE(detector.has_shrunk(start, state, 2, 1000));
  EXPECT_FALSE(detector.has_shrunk(start + 1s, state, 1, 1000));
  EXPECT_TRUE(detector.has_shrunk(start + 1s, state, 2, 1000));
}

}  // namespace
}  // namespace weir
