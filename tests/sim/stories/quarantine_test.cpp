// A heavy session whose broker loses it, time after time, just as it has begun to load it. Only deaths may count.

#include "core/cluster/settings.h"
#include "core/edge/sessions/settings.h"
#include "tests/sim/stories/story.h"
#include "tests/support/known_issue.h"

namespace weir::sim {
namespace {

class InterruptedLoads : public Story {
 protected:
  using Fault = std::function<void(Machine&)>;

  InterruptedLoads() {
    plan.settings[setting::heavy_session_bytes] = 0;
    plan.flush_time = 80ms;  // A load is logged before it begins, so this leaves time for a fault in between.
    begin();
    first = &subscriber();
    acknowledged(first->subscribe(1, topic_is("red")));
    first->app().kill();
    pass(1s);
  }

  /// Twice starts a process of the session, lets its broker log that it is about to load the session, and then does
  /// `fault` to that broker. The process is paused at once, so that no other broker finishes the load.
  /// Without `mend`, the faults last.
  void interrupt_two_loads(const Fault& fault, const Fault& mend) {
    for (int attempt = 0; attempt < 2; ++attempt) {
      Machine& loader = holder("sessions-b5-0", "primary");
      bool is_asked = false;
      loader.on_client_frame = [&](Bytes frame) {
        // The first Open only learns the name's claim.
        wire::dispatch<wire::Open>(frame, [&](const wire::Open& open) { is_asked |= wire::is_held(open.claim); });
      };
      App& app = app_near(loader.name());
      app.subscriber(first->life());
      until([&] { return is_asked; }, "the session to be opened");
      loader.on_client_frame = {};
      app.pause();
      pass(20ms);
      fault(loader);
      pass(5s);
      app.kill();
      if (!mend) continue;
      mend(loader);
      until_replicated();
      pass(4 * plan.settings[setting::failback_delay]);
    }
  }

  void interrupt_two_loads_by_a_firewall() {
    interrupt_two_loads(
        [this](Machine& loader) {
          for (const Host* other : cluster->hosts_other_than(loader.host())) {
            cluster->network().refuse(*other, loader.host());
            cluster->network().refuse(loader.host(), *other);
          }
        },
        /*mend=*/nullptr);
  }

  void expect_to_be_let_in() {
    Subscriber& sub = successor(*first);
    ASSERT_EQ(sub.ending(), std::nullopt);
    until_received(sub, acknowledged(publisher().publish({"red"})));
  }

  Subscriber* first = nullptr;
};

TEST_F(InterruptedLoads, DoNotCountIfTheBrokerWasPaused) {
  interrupt_two_loads([](Machine& loader) { loader.process().pause(); },
                      [](Machine& loader) { loader.process().resume(); });
  expect_to_be_let_in();
}

TEST_F(InterruptedLoads, DoNotCountIfTheBrokerWasCutOff) {
  interrupt_two_loads([this](Machine& loader) { isolate(loader); }, [this](Machine&) { release_all(); });
  expect_to_be_let_in();
}

/// This shows a known issue, so its last check is expected to fail. A firewall that refuses calls gives the same answer
/// as the machine of a broker that has been killed.
TEST_F(InterruptedLoads, StillCountIfAFirewallRefusesCallsToTheBroker) {
  interrupt_two_loads_by_a_firewall();
  first->life().may_end_with = Code::quota_exceeded;
  const std::optional<Code> ending = successor(*first).ending();
  cluster->network().stop_refusing();
  EXPECTED_TO_FAIL(EXPECT_EQ(ending, std::nullopt) << name_of(*ending), "quota_exceeded");
}

TEST_F(InterruptedLoads, CountNoLongerOnceTheFirewallHasGone) {
  interrupt_two_loads_by_a_firewall();
  first->life().may_end_with = Code::quota_exceeded;
  ASSERT_EQ(ending_of(successor(*first)), Code::quota_exceeded);
  cluster->network().stop_refusing();
  until_replicated();
  pass(3s);
  expect_to_be_let_in();
}

TEST_F(InterruptedLoads, DoNotCountIfTheBrokerWasCutOffAndIsKilledOnlyLater) {
  interrupt_two_loads([this](Machine& loader) { isolate(loader); },
                      [this](Machine& loader) {
                        release_all();
                        pass(3s);
                        loader.crash();
                        loader.start();
                      });
  expect_to_be_let_in();
}

TEST_F(InterruptedLoads, DoNotCountIfTheBrokerWasStoppedOnRequest) {
  interrupt_two_loads(
      [this](Machine& loader) {
        loader.process().announce_stop();
        pass(5ms);
        loader.crash();
      },
      [](Machine& loader) { loader.start(); });
  expect_to_be_let_in();
}

TEST_F(InterruptedLoads, DoNotCountIfAllBrokersWereStoppedOnRequest) {
  interrupt_two_loads([this](Machine&) { std::ranges::for_each(cluster->machines(), &Machine::stop); },
                      [this](Machine&) {
                        for (Machine* machine : cluster->machines()) machine->start();
                      });
  expect_to_be_let_in();
}

TEST_F(InterruptedLoads, PutTheSessionInQuarantineIfTheBrokerDied) {
  interrupt_two_loads([](Machine& loader) { loader.crash(); }, [](Machine& loader) { loader.start(); });
  first->life().may_end_with = Code::quota_exceeded;
  EXPECT_EQ(ending_of(successor(*first)), Code::quota_exceeded);
}

/// To the next primary, a broker that is slow to start again looks like one that is cut off.
TEST_F(InterruptedLoads, KeepTheSessionInQuarantineAfterAFailoverThoughTheDeadBrokerIsSilent) {
  interrupt_two_loads([](Machine& loader) { loader.crash(); }, [](Machine& loader) { loader.start(); });
  first->life().may_end_with = Code::quota_exceeded;
  ASSERT_EQ(ending_of(successor(*first)), Code::quota_exceeded);
  edge().process().pause();
  pass(5s);
  EXPECT_EQ(successor(*first).ending(), Code::quota_exceeded);
  edge().process().resume();
}

}  // namespace
}  // namespace weir::sim
