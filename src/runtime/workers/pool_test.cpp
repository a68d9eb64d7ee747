#include "runtime/workers/pool.h"

#include <gmock/gmock.h>
#include <sched.h>

#include <future>
#include <latch>

namespace weir::workers {
namespace {

using enum Workers::Priority;
using testing::Each;
using testing::ElementsAre;

Pool::Options with_threads(std::size_t threads) {
  return {.threads = threads, .wake_loop = [](Workers::Priority) {}};
}

void poll_until_done(const Job& job) {
  while (!job.is_done()) std::this_thread::yield();
}

/// Keeps one of the pool's threads busy until it is opened.
struct Blocker {
  Blocker(Workers& workers, Workers::Priority priority)
      : job(workers.start(priority, 1, [this](std::size_t, Worker) {
          has_begun.count_down();
          is_open.wait();
        })) {
    has_begun.wait();
  }

  std::latch has_begun{1}, is_open{1};
  std::unique_ptr<Job> job;
};

TEST(Pool, RunsEachPartOnceAndNeverTwoUnderOneIndex) {
  Pool pool(with_threads(3));
  for (std::size_t parts = 0; parts < 200; ++parts) {
    if (parts == 100) pool.set_slowdown(1);  // A waiter then spins before it sleeps.
    std::vector<int> runs(parts);
    std::vector<std::atomic<int>> running(pool.count());
    const auto job = pool.start(parts % 2 ? live : background, parts, [&](std::size_t part, Worker worker) {
      EXPECT_EQ(running.at(worker.index)++, 0);
      ++runs[part];
      --running[worker.index];
    });
    if (parts % 3 == 0) job->wait();
    poll_until_done(*job);
    EXPECT_THAT(runs, Each(1));
  }
}

TEST(Pool, AWokenWorkerTakesNoOtherThreadsProcessor) {
  const int own_policy = sched_getscheduler(0);
  Pool pool(with_threads(1));
  int policy = -1;
  poll_until_done(*pool.start(live, 1, [&](std::size_t, Worker) { policy = sched_getscheduler(0); }));
  EXPECT_EQ(policy, own_policy == SCHED_OTHER ? SCHED_BATCH : own_policy);
  EXPECT_EQ(sched_getscheduler(0), own_policy);
}

TEST(Pool, AWaiterForOnePartDoesNotWaitForLaterOnes) {
  Pool pool(with_threads(2));
  std::latch have_begun(2), may_end(1);
  bool has_first_ended = false;
  const auto job = pool.start(live, 2, [&](std::size_t part, Worker) {
    have_begun.count_down();
    if (part == 0)
      has_first_ended = true;
    else
      may_end.wait();
  });
  have_begun.wait();
  job->wait_for(0);
  EXPECT_TRUE(has_first_ended);
  EXPECT_FALSE(job->is_done());
  may_end.count_down();
}

TEST(Pool, ServesTwoThreadsThatEachWaitForTheirOwnJobs) {
  Pool pool(with_threads(3));
  const auto start_and_wait = [&] {
    for (std::size_t round = 0; round < 2000; ++round) {
      std::vector<int> runs(1 + round % 7);
      const auto job = pool.start(live, runs.size(), [&](std::size_t part, Worker) { ++runs[part]; });
      for (std::size_t part = 0; part < runs.size(); ++part) {
        job->wait_for(part);
        ASSERT_EQ(runs[part], 1);
      }
    }
  };
  const std::jthread other(start_and_wait);
  start_and_wait();
}

TEST(Pool, StopsItsOwnerForAPartThatHasRunTooLong) {
  Pool pool({.threads = 1, .wake_loop = [](Workers::Priority) {}, .longest_part = 1s});
  Blocker blocker(pool, background);
  pool.wait_for_stuck_parts(Instant(1h));
  pool.wait_for_stuck_parts(Instant(1h + 999ms));
  const std::jthread opener([&] {
    std::this_thread::sleep_for(20ms);
    blocker.is_open.count_down();
  });
  pool.wait_for_stuck_parts(Instant(1h + 1s));
  EXPECT_TRUE(blocker.job->is_done());
}

TEST(Pool, WithoutThreadsRunsAJobAtOnce) {
  Pool pool({});
  int runs = 0;
  EXPECT_TRUE(pool.start(background, 3, [&](std::size_t, Worker worker) { runs += worker.index == 0; })->is_done());
  EXPECT_EQ(runs, 3);
}

TEST(Pool, WakesTheLoopOnceAJobIsDone) {
  std::promise<void> woken;
  Pool pool({.threads = 2, .wake_loop = [&](Workers::Priority) { woken.set_value(); }});
  const auto job = pool.start(live, 5, [](std::size_t, Worker) {});
  woken.get_future().wait();
  EXPECT_TRUE(job->is_done());
}

TEST(Pool, RunsLivePartsFirstAndBackgroundJobsInTurn) {
  Pool pool(with_threads(1));
  Blocker blocker(pool, live);
  std::vector<char> order;
  const auto a = pool.start(background, 2, [&](std::size_t, Worker) { order.push_back('a'); });
  const auto b = pool.start(background, 2, [&](std::size_t, Worker) { order.push_back('b'); });
  const auto c = pool.start(live, 2, [&](std::size_t, Worker) { order.push_back('c'); });
  blocker.is_open.count_down();
  poll_until_done(*b);
  EXPECT_THAT(order, ElementsAre('c', 'c', 'a', 'b', 'a', 'b'));
}

TEST(Pool, KeepsAThreadForLiveJobs) {
  Pool pool(with_threads(2));
  Blocker blocker(pool, background);
  const auto waiting = pool.start(background, 1, [](std::size_t, Worker) {});
  poll_until_done(*pool.start(live, 1, [](std::size_t, Worker) {}));
  EXPECT_FALSE(waiting->is_done());
  blocker.is_open.count_down();
  poll_until_done(*waiting);
}

TEST(Pool, AWaiterRunsThePartsThatHaveNotBegun) {
  Pool pool(with_threads(1));
  Blocker blocker(pool, live);
  std::vector<std::size_t> workers;
  pool.start(live, 2, [&](std::size_t, Worker worker) { workers.push_back(worker.index); })->wait();
  EXPECT_THAT(workers, ElementsAre(0, 0));
  blocker.is_open.count_down();
}

TEST(Pool, DestroyingAJobCancelsWhatHasNotBegunAndWaitsForTheRest) {
  Pool pool(with_threads(1));
  Blocker blocker(pool, live);
  bool has_run = false;
  pool.start(live, 2, [&](std::size_t, Worker) { has_run = true; }).reset();
  blocker.is_open.count_down();

  std::latch has_begun(1);
  bool has_ended = false;
  auto job = pool.start(live, 1, [&](std::size_t, Worker) {
    has_begun.count_down();
    std::this_thread::yield();
    has_ended = true;
  });
  has_begun.wait();
  job.reset();
  EXPECT_TRUE(has_ended);
  EXPECT_FALSE(has_run);
}

TEST(Pool, FewerThreadsComputeWhileTheLoopQueuesButSocketsStillRun) {
  Pool pool(with_threads(4));
  pool.set_slowdown(2);
  Blocker first(pool, live), second(pool, live);
  const auto third = pool.start(live, 1, [](std::size_t, Worker) { ADD_FAILURE(); });
  std::promise<void> ran;
  const auto sockets = pool.start(Workers::Priority::sockets, 1, [&](std::size_t, Worker) { ran.set_value(); });
  ran.get_future().wait();
  EXPECT_FALSE(sockets->cancel_unless_begun());
  EXPECT_TRUE(third->cancel_unless_begun());
  EXPECT_EQ(pool.usage(live).jobs, 2);
  first.is_open.count_down();
  second.is_open.count_down();
}

}  // namespace
}  // namespace weir::workers
