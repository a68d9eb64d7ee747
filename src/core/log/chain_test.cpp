#include "core/log/chain.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "core/log/segment_cleaner.h"

namespace weir {
namespace {

using testing::ElementsAre;

struct MemoryDisk : Disk {
  std::vector<std::uint64_t> segments() override {
    std::vector<std::uint64_t> numbers;
    for (const auto& [number, bytes] : files) numbers.push_back(number);
    return numbers;
  }
  std::string read(std::uint64_t segment, std::uint64_t offset, std::size_t length) override {
    return files.at(segment).substr(offset, length);
  }
  bool fetch(std::uint64_t, std::uint64_t, std::size_t) override { return true; }
  std::uint64_t read_in_progress() const override { return 0; }
  void append(std::uint64_t segment, Buffer bytes) override { files[segment] += bytes.view(); }
  void remove(std::uint64_t segment) override { files.erase(segment); }
  void flush(std::uint64_t token) override { asked = token; }
  std::uint64_t free_bytes() const override { return ~0ull; }

  std::map<std::uint64_t, std::string> files;
  std::uint64_t asked = 0;
};

/// One start of a process that holds one log.
struct Process {
  explicit Process(MemoryDisk& disk) : disk(disk), journal(context, disk) {
    context.settings.segment_bytes = 100;
    context.settings.flush_tick = {};
    journal.load([&](const Record& record, Location location) { chain.restore(record, location); });
    chain.end_restoring();
  }
  void flush() {
    journal.work();
    if (disk.asked > journal.flushed()) journal.on_flushed(disk.asked);
    journal.work();
    chain.evict(0);
  }
  std::vector<std::string> bodies() {
    std::vector<std::string> all;
    for (auto entry = chain.after(0); entry != chain.end(); ++entry) all.emplace_back(chain.body(*entry));
    return all;
  }

  MemoryDisk& disk;
  Context context;
  Journal journal;
  Chain chain{journal, LogId{0}};
};

class ChainTest : public testing::Test {
 protected:
  void write(std::initializer_list<const char*> bodies) {
    Process process(disk);
    for (const char* body : bodies) process.chain.append(position_at(1, count_of(process.chain.head()) + 1), body);
    process.flush();
  }
  MemoryDisk disk;
};

TEST_F(ChainTest, SaysHowFarItMustBeTrimmedToFreeTheBytesOfASegment) {
  Process process(disk);
  Chain& chain = process.chain;
  const std::string body(90, 'x');  // Each takes a segment of its own.
  chain.write_snapshot(position_at(1, 2), "");
  chain.prepend(position_at(1, 1), body);
  chain.prepend(0, body + std::string(10, 'x'));  // No smaller a record than the other, whose predecessor is longer.
  chain.append(position_at(1, 3), body);
  chain.append(position_at(1, 4), body);
  EXPECT_EQ(chain.trim_to_free(1), 0);
  EXPECT_EQ(chain.trim_to_free(2), position_at(1, 1));
  EXPECT_EQ(chain.trim_to_free(3), position_at(1, 2));
  EXPECT_EQ(chain.trim_to_free(4), position_at(1, 3));

  chain.trim(position_at(1, 3));
  EXPECT_EQ(chain.trim_to_free(4), 0);
  const std::uint64_t last_entry = chain.after(position_at(1, 3))->location.length;
  EXPECT_EQ(chain.bytes(), chain.snapshot_bytes() + last_entry);
  chain.write_snapshot(chain.head(), "");
  EXPECT_EQ(chain.bytes(), chain.snapshot_bytes() + last_entry);
}

TEST_F(ChainTest, LetsGoOfTrimmedEntriesSoonerWhenTheyFillTheBroker) {
  Process process(disk);
  Chain& chain = process.chain;
  Context& context = process.context;
  chain.write_snapshot(0, std::string(100, 's'));
  for (std::uint32_t count = 1; count <= 20; ++count) chain.append(position_at(1, count), std::string(90, 'x'));
  chain.trim(chain.head());
  process.flush();
  EXPECT_FALSE(chain.wants_snapshot(context.settings.segment_bytes));

  context.settings.retention_bytes = 2000;
  for (int tick = 0; tick < 5; ++tick) {  // A sudden loss of room is believed only after a few ticks.
    context.now += context.settings.floor_tick;
    process.flush();
  }
  ASSERT_TRUE(process.journal.is_nearly_full());
  ASSERT_TRUE(chain.wants_snapshot(context.settings.segment_bytes));
  chain.write_snapshot(chain.head(), std::string(100, 's'));
  process.flush();
  EXPECT_FALSE(process.journal.is_nearly_full());
  EXPECT_FALSE(chain.wants_snapshot(context.settings.segment_bytes));
}

TEST_F(ChainTest, ReplacesAnOutdatedSnapshotThatTakesMostOfTheRoom) {
  Process process(disk);
  Context& context = process.context;
  context.settings.retention_bytes = 3000;
  process.chain.write_snapshot(0, std::string(1800, 's'));
  for (std::uint32_t count = 1; count <= 12; ++count) process.chain.append(position_at(1, count), std::string(90, 'x'));
  process.chain.trim(process.chain.head());
  process.flush();
  ASSERT_TRUE(process.journal.is_nearly_full());
  EXPECT_TRUE(process.chain.wants_snapshot(context.settings.segment_bytes));
  process.chain.write_snapshot(process.chain.head(), std::string(1800, 's'));
  EXPECT_FALSE(process.chain.wants_snapshot(context.settings.segment_bytes));
}

TEST_F(ChainTest, LetsGoOfAFewLargeTrimmedEntriesThatFillTheBroker) {
  Process process(disk);
  Context& context = process.context;
  const std::size_t segment = context.settings.segment_bytes;
  context.settings.retention_bytes = 20 * segment;
  for (std::uint32_t count = 1; count <= 2; ++count)
    process.chain.append(position_at(1, count), std::string(5 * segment, 'x'));
  process.chain.write_snapshot(process.chain.head(), std::string(10 * segment, 's'));
  process.chain.trim(process.chain.head());
  process.flush();
  ASSERT_TRUE(process.journal.is_nearly_full());
  EXPECT_TRUE(process.chain.wants_snapshot(segment));
  process.chain.write_snapshot(process.chain.head(), std::string(10 * segment, 's'));
  EXPECT_FALSE(process.chain.wants_snapshot(segment));
}

/// Twenty entries of history are fetched while twenty more arrive, and then the ten oldest are trimmed.
class HalfTrimmedHistory : public ChainTest {
 protected:
  static std::string body_of(std::uint32_t count) { return std::string(count <= 20 ? 200 : 5, 'A' + count); }
  static void configure(Process& process) {
    process.context.settings.segment_bytes = 500;
    process.context.settings.chunk_bytes = 40;
    process.context.settings.retention_bytes = 5500;
  }
  static void turn(Process& process, SegmentCleaner& cleaner) {
    process.context.now += process.context.settings.floor_tick;
    process.flush();
    if (process.chain.wants_snapshot(500)) process.chain.write_snapshot(process.chain.head(), "state");
    cleaner.work();
  }
  static void fetch_and_trim(Process& process) {
    configure(process);
    process.chain.write_snapshot(position_at(1, 20), "state");
    for (std::uint32_t count = 20; count > 0; --count) {
      process.chain.prepend(count == 1 ? 0 : position_at(1, count - 1), body_of(count));
      process.chain.append(position_at(1, 41 - count), body_of(41 - count));
    }
    process.chain.trim(position_at(1, 10));
    process.chain.write_snapshot(process.chain.head(), "state");
    process.flush();
  }
  static void expect_cleans_up(Process& process) {
    SegmentCleaner cleaner(process.context, process.journal, process.chain);
    for (int turns = 0; turns < 30; ++turns) turn(process, cleaner);
    std::vector<std::string> kept;
    for (std::uint32_t count = 11; count <= 40; ++count) kept.push_back(body_of(count));
    EXPECT_TRUE(process.chain.is_complete());
    EXPECT_EQ(process.bodies(), kept);
    std::uint64_t on_disk = 0;
    for (const auto& [number, bytes] : process.disk.files) on_disk += bytes.size();
    EXPECT_LT(on_disk, process.chain.bytes() + 500);
    EXPECT_THAT(process.journal.space().sparse, testing::IsEmpty());
  }
};

TEST_F(HalfTrimmedHistory, IsNotAskedForMoreWhileItWaitsToBeCleaned) {
  Process process(disk);
  fetch_and_trim(process);
  for (int tick = 0; tick < 70; ++tick) {
    process.context.now += process.context.settings.floor_tick;
    process.flush();
  }
  EXPECT_GE(process.journal.space().used_percent, 100);
  EXPECT_EQ(process.journal.space().remove_now, 0);
  expect_cleans_up(process);
}

TEST_F(HalfTrimmedHistory, SurvivesACrashAtEveryStepOfCleaningWhicheverRemovalsItUndoes) {
  for (int steps = 0; steps < 12; ++steps) {
    MemoryDisk live;
    Process process(live);
    fetch_and_trim(process);
    const auto before = live.files;
    SegmentCleaner cleaner(process.context, process.journal, process.chain);
    for (int step = 0; step < steps; ++step) turn(process, cleaner);
    for (const std::uint64_t every : {1, 2, 100}) {
      MemoryDisk crashed{};
      crashed.files = live.files;  // Without what the last step wrote.
      for (const auto& file : before)
        if (file.first % every == 0) crashed.files.insert(file);
      Process restarted(crashed);
      configure(restarted);
      expect_cleans_up(restarted);
    }
  }
}

TEST_F(HalfTrimmedHistory, TakesLittleExtraRoomToCleanThoughAnotherLogsHistoryLiesAmongIt) {
  Process process(disk);
  configure(process);
  Chain other(process.journal, LogId{1});
  const std::array chains{&process.chain, &other};
  for (Chain* chain : chains) chain->write_snapshot(position_at(1, 60), "state");
  for (std::uint32_t count = 60; count > 0; --count) {
    for (Chain* chain : chains) chain->prepend(count == 1 ? 0 : position_at(1, count - 1), std::string(100, 'x'));
    process.chain.append(position_at(1, 121 - count), "new");
  }
  process.chain.trim(position_at(1, 59));
  for (Chain* chain : chains) chain->write_snapshot(chain->head(), "state");
  const auto used = [this] {
    std::uint64_t sum = 0;
    for (const auto& [number, bytes] : disk.files) sum += bytes.size();
    return sum;
  };
  process.flush();
  const std::uint64_t before = used();

  SegmentCleaner ours(process.context, process.journal, process.chain), theirs(process.context, process.journal, other);
  for (int turns = 0; turns < 400; ++turns) {
    if (turns > 100) turn(process, ours);  // The other log has a long start.
    process.context.now += process.context.settings.floor_tick;
    theirs.work();
    process.flush();
    ASSERT_LT(used(), before + 2 * process.context.settings.segment_bytes);
  }
  EXPECT_LT(used(), before * 2 / 3);
}

/// A log whose fetched history is trimmed and cleaned while entries arrive, with flushes that take a random time.
class CleaningLog {
 public:
  static constexpr std::uint32_t kHistory = 60;
  static std::string body_of(std::uint32_t count) { return std::string(count <= kHistory ? 150 : 9, 'a' + count % 26); }

  explicit CleaningLog(unsigned seed) : random_(seed) {
    start();
    Chain& chain = process_->chain;
    chain.write_snapshot(position_at(1, kHistory), "state");
    for (std::uint32_t count = kHistory; count > 0; --count) {
      chain.prepend(count == 1 ? 0 : position_at(1, count - 1), body_of(count));
      append();
    }
    process_->flush();
    acknowledged_ = chain.head();
    flushed_ = disk_.files;
  }

  void take_a_step() {
    Chain& chain = process_->chain;
    Journal& journal = process_->journal;
    process_->context.now += process_->context.settings.floor_tick;
    if (one_in(4)) append();
    if (one_in(3) && chain.trimmed() < acknowledged_) chain.trim(std::max(chain.trimmed() + 1, position_at(1, 1)));
    // As in Copy, a snapshot must not reach the disk ahead of an entry below it.
    const bool is_idle = journal.flushed() == journal.written();
    if (is_idle && chain.wants_snapshot(kSegmentBytes)) chain.write_snapshot(chain.head(), "state");
    cleaner_->work();

    removed_.insert(disk_.files.begin(), disk_.files.end());
    const Journal::Mark asked_before = disk_.asked;
    journal.work();
    std::erase_if(removed_, [this](const auto& file) { return disk_.files.contains(file.first); });
    if (disk_.asked != asked_before) {
      being_flushed_ = disk_.files;
      head_being_flushed_ = chain.head();
    } else if (disk_.asked > journal.flushed() && one_in(2)) {
      journal.on_flushed(disk_.asked);
      flushed_ = being_flushed_;
      acknowledged_ = head_being_flushed_;
      chain.evict(0);
    }
  }

  /// Each segment keeps any amount of what was not flushed, and any removal may be undone.
  MemoryDisk disk_after_a_power_cut() {
    MemoryDisk left;
    for (const auto& [number, bytes] : disk_.files) {
      const std::size_t safe = flushed_.contains(number) ? flushed_.at(number).size() : 0;
      left.files[number] = bytes.substr(0, one_in(3) ? bytes.size() : safe + random_() % (bytes.size() - safe + 1));
    }
    for (const auto& file : removed_)
      if (one_in(4)) left.files.insert(file);
    return left;
  }

  void restart_from(const MemoryDisk& left) {
    rewritten_ += process_->context.counters.bytes_rewritten;
    disk_ = left;
    flushed_ = left.files;
    removed_.clear();
    start();
  }

  bool one_in(unsigned count) { return random_() % count == 0; }
  Position acknowledged() const { return acknowledged_; }
  Position trimmed() const { return process_->chain.trimmed(); }
  std::uint64_t rewritten() const { return rewritten_ + process_->context.counters.bytes_rewritten; }

 private:
  using Files = std::map<std::uint64_t, std::string>;
  static constexpr std::uint64_t kSegmentBytes = 600;

  void start() {
    process_.emplace(disk_);
    process_->context.settings.segment_bytes = kSegmentBytes;
    process_->context.settings.chunk_bytes = 100;
    process_->context.settings.retention_bytes = 6000;
    cleaner_.emplace(process_->context, process_->journal, process_->chain);
  }
  void append() {
    const std::uint32_t count = count_of(process_->chain.head()) + 1;
    process_->chain.append(position_at(1, count), body_of(count));
  }

  std::mt19937 random_;
  MemoryDisk disk_;
  std::optional<Process> process_;
  std::optional<SegmentCleaner> cleaner_;
  Files flushed_, being_flushed_, removed_;
  Position acknowledged_ = 0, head_being_flushed_ = 0;
  std::uint64_t rewritten_ = 0;
};

TEST(SegmentCleaner, LosesNothingThatWasFlushedToAPowerCutAtAnyStep) {
  for (unsigned seed = 1; seed <= 40; ++seed) {
    CleaningLog log(seed);
    for (int step = 0; step < 300; ++step) {
      SCOPED_TRACE(testing::Message() << "seed " << seed << ", step " << step);
      log.take_a_step();
      MemoryDisk left = log.disk_after_a_power_cut();
      Process restarted(left);
      Chain& chain = restarted.chain;
      ASSERT_TRUE(chain.is_complete());
      ASSERT_GE(chain.head(), log.acknowledged());
      ASSERT_LE(chain.trimmed(), log.trimmed());
      for (auto entry = chain.after(chain.trimmed()); entry != chain.end(); ++entry)
        ASSERT_EQ(chain.body(*entry), CleaningLog::body_of(count_of(entry->position)));
      if (log.one_in(40)) log.restart_from(left);
    }
    EXPECT_GT(log.rewritten(), 0);
  }
}

TEST_F(ChainTest, RewritesNothingThatIsTrimmedInTheOrderOfTheJournal) {
  Process process(disk);
  process.context.settings.segment_bytes = 500;
  process.context.settings.retention_bytes = 6000;
  for (std::uint32_t count = 1; count <= 40; ++count) process.chain.append(position_at(1, count), std::string(90, 'x'));
  for (std::uint32_t count = 1; count <= 10; ++count) {
    process.chain.trim(position_at(1, count));
    process.chain.write_snapshot(process.chain.head(), "");
    process.context.now += process.context.settings.floor_tick;
    process.flush();
    ASSERT_GE(process.journal.space().used_percent, 50);
    ASSERT_THAT(process.journal.space().sparse, testing::IsEmpty());
  }
}

TEST_F(ChainTest, ComesBackAfterARestart) {
  write({"a", "", "c"});
  Process process(disk);
  EXPECT_THAT(process.bodies(), ElementsAre("a", "", "c"));
  EXPECT_EQ(process.chain.head(), position_at(1, 3));
  EXPECT_TRUE(process.chain.is_complete());
}

TEST_F(ChainTest, AnyFlippedBitLeavesATruePrefix) {
  const std::vector<std::string> all{"first", "second", "third", "fourth", "fifth", "sixth"};
  write({"first", "second", "third", "fourth", "fifth", "sixth"});
  ASSERT_GT(disk.files.size(), 1u);
  for (const auto& [segment, bytes] : disk.files) {
    for (std::size_t bit = 0; bit < 8 * bytes.size(); ++bit) {
      MemoryDisk damaged = disk;
      damaged.files[segment][bit / 8] ^= static_cast<char>(1 << bit % 8);
      const std::vector<std::string> found = Process(damaged).bodies();
      ASSERT_LT(found.size(), all.size());
      ASSERT_TRUE(std::equal(found.begin(), found.end(), all.begin()));
    }
  }
}

TEST_F(ChainTest, KeepsWhatANewBranchDescendsFromAndNothingElse) {
  write({"a", "b", "never committed"});
  {
    Process process(disk);
    process.chain.write_snapshot(position_at(2, 3), "state");
    EXPECT_FALSE(process.chain.is_complete());
    process.chain.prepend(position_at(1, 2), "c");
    EXPECT_TRUE(process.chain.is_complete());
    EXPECT_THAT(process.bodies(), ElementsAre("a", "b", "c"));
    process.flush();
  }
  Process restarted(disk);
  EXPECT_THAT(restarted.bodies(), ElementsAre("a", "b", "c"));
  EXPECT_EQ(restarted.chain.stored_snapshot(), "state");
}

/// Found by seed 8009778.
TEST_F(ChainTest, AnObsoleteSnapshotOnTheDiskCostsNoHistory) {
  const std::string state(100, 's'), padding(100, ' ');  // A segment each.
  {
    Process process(disk);
    process.chain.write_snapshot(position_at(1, 2), state);
    process.flush();
    const auto obsolete = *disk.files.begin();
    process.chain.write_snapshot(position_at(2, 3), state);
    process.chain.prepend(position_at(1, 2), "c" + padding);
    process.chain.prepend(position_at(1, 1), "b");
    process.chain.prepend(0, "a");
    process.chain.write_snapshot(position_at(2, 3), state);
    process.flush();
    disk.files.insert(obsolete);  // As if another log still needed that segment.
  }
  Process restarted(disk);
  EXPECT_TRUE(restarted.chain.is_complete());
  EXPECT_THAT(restarted.bodies(), ElementsAre("a", "b", "c" + padding));
}

TEST_F(ChainTest, ADraftIsTheSnapshotOnlyOnceItHasEnded) {
  for (const bool ends : {false, true}) {
    Process process(disk);
    process.chain.add_to_draft("first half, ");
    process.chain.append(position_at(1, count_of(process.chain.head()) + 1), "between");
    process.chain.add_to_draft("second half");
    if (ends) process.chain.end_draft(process.chain.head());
    process.flush();
    Process restarted(disk);
    EXPECT_EQ(restarted.chain.stored_snapshot(), ends ? "first half, second half" : "");
    EXPECT_EQ(restarted.chain.snapshot_position(), ends ? process.chain.head() : 0);
  }
}

TEST_F(ChainTest, NoLossOfSegmentsMakesOneSnapshotOutOfTwoDrafts) {
  const auto part = [](char letter) { return std::string(70, letter); };  // A segment holds one.
  {
    Process process(disk);
    for (const char* letters : {"abc", "xyz"}) {
      for (const char letter : std::string_view(letters)) process.chain.add_to_draft(part(letter));
      process.chain.end_draft(process.chain.head());
    }
    process.journal.work();  // Written, but nothing has been removed yet.
  }
  const std::vector<std::uint64_t> segments = disk.segments();
  ASSERT_GE(segments.size(), 6);
  std::set<std::string> found;
  for (unsigned lost = 0; lost < 1u << segments.size(); ++lost) {
    MemoryDisk damaged = disk;
    for (std::size_t at = 0; at < segments.size(); ++at)
      if (lost >> at & 1) damaged.files.erase(segments[at]);
    found.insert(Process(damaged).chain.stored_snapshot());
  }
  EXPECT_THAT(found, ElementsAre("", part('a') + part('b') + part('c'), part('x') + part('y') + part('z')));
}

TEST_F(ChainTest, FreesSegmentsOnlyOnceTheSnapshotThatReplacesThemIsOnDisk) {
  write({"first", "second", "third", "fourth", "fifth", "sixth"});
  const std::uint64_t oldest = disk.files.begin()->first;
  Process process(disk);
  process.chain.trim(position_at(1, 5));
  process.chain.write_snapshot(process.chain.head(), "state");
  process.journal.work();
  EXPECT_TRUE(disk.files.contains(oldest));
  process.flush();
  EXPECT_FALSE(disk.files.contains(oldest));

  Process restarted(disk);
  EXPECT_TRUE(restarted.chain.is_complete());
  EXPECT_THAT(restarted.bodies(), ElementsAre("sixth"));
}

TEST_F(ChainTest, ACopyThatBecameCompleteByTrimmingIsStillCompleteAfterARestart) {
  {
    Process process(disk);
    process.chain.write_snapshot(position_at(1, 5), "state");
    ASSERT_FALSE(process.chain.is_complete());
    process.chain.trim(position_at(1, 5));
    process.chain.write_trimmed();
    process.flush();
  }
  Process process(disk);
  EXPECT_TRUE(process.chain.is_complete());
  EXPECT_EQ(process.chain.stored_snapshot(), "state");
}

}  // namespace
}  // namespace weir
