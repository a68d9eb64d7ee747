#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include "core/log/journal/journal.h"
#include "core/log/settings.h"
#include "runtime/disk/file_disk.h"
#include "runtime/os/files.h"
#include "tests/support/scratch_folder.h"

namespace weir::disk {
namespace {

/// One start of a process, with a journal in real files.
struct Process {
  explicit Process(const os::ScratchFolder& folder)
      : disk(std::move(*os::lock_folder(folder.path())), {*event_fd, kLargestSegmentBytes}) {
    context.settings[setting::segment_bytes] = kLargestSegmentBytes;
    context.settings[setting::linger] = {};
  }

  void flush() {
    journal.work();
    for (eventfd_t count; journal.flushed() < journal.written();) {
      if (const auto token = disk.take_flushed())
        journal.on_flushed(*token);
      else
        eventfd_read(*event_fd, &count);
    }
  }

  os::Descriptor event_fd{eventfd(0, EFD_CLOEXEC)};
  FileDisk disk;
  Context context;
  Journal journal{context, disk};
};

TEST(TheLargestSegment, IsReadBackWholeAfterARestart) {
  const os::ScratchFolder folder;
  const std::string filler(9 << 20, 'x');
  // Some records are larger than the pieces in which a segment is loaded, and the others straddle them.
  const auto body_of = [&](Offset offset) { return Bytes(filler).substr(0, offset * 999'983 % filler.size()); };
  Offset written = 0;
  {
    Process process(folder);
    process.journal.load([](const Record&, Location) {});
    for (Location last; last.segment < 2; process.flush()) {
      ++written;
      last = process.journal.write({.offset = written, .body = body_of(written)});
    }
  }

  Process process(folder);
  Offset found = 0;
  std::uint64_t furthest = 0;
  process.journal.load([&](const Record& record, Location location) {
    EXPECT_EQ(record.offset, ++found);
    EXPECT_TRUE(record.body == body_of(found));
    furthest = std::max<std::uint64_t>(furthest, location.byte_offset + location.length);
  });
  EXPECT_EQ(found, written);
  EXPECT_GT(furthest, kLargestSegmentBytes - filler.size());
}

}  // namespace
}  // namespace weir::disk
