// A spy is sent the very same bytes whatever a rival tenant does at the same broker. Only their timing may differ.
//
// Each test plays one script twice, first with an idle rival, and compares all the frames that the spy got. The script
// waits after every step, so that timing cannot change how deliveries are cut into frames.

#include <gtest/gtest.h>

#include "tests/sim/stories/secure_cluster.h"

namespace weir::sim {
namespace {

using wire::Role;

Event tick(std::int64_t price) {
  Event event;
  event.set("price", price);
  return event;
}

/// The spy's filters take none of these.
Event rumour(std::int64_t about) {
  Event event;
  event.set("rumour", about);
  return event;
}

Bytes& token_of(auto& message) { return message.receipt; }
Bytes& token_of(wire::Position& message) { return message.token; }

/// Called before each of the spy's steps, with the number of that step.
using Rival = std::function<void(SecureCluster& secure, int step)>;

/// Runs the script, and returns each frame that the spy got as its type and its bytes in hexadecimal.
std::string spy_on(const Rival& rival) {
  SecureCluster secure({}, /*streams=*/2);
  for (const char* tenant : {"house", "spy", "rival"}) secure.add_tenant(tenant);
  int steps = 0;
  const auto next_step = [&] {
    secure.world().run_for(1s);
    rival(secure, steps++);
    secure.world().run_for(1s);
  };

  // New publishers alternate between the streams, so the first and the third share one, and can share a connection.
  RawChannel prices = secure.open("house", secure.connect("house"), Role::publisher, "prices");
  secure.open("house", secure.connect("house"), Role::publisher, "idle");
  secure.open("house", secure.connect("house"), Role::publisher, "gossip");
  RawChannel gossip = secure.open("house", *prices.connection, Role::publisher, "gossip");

  for (int n = 0; n < 3; ++n) {
    next_step();
    secure.open("spy", secure.connect("spy"), Role::subscriber, fmt::format("lone-{}", n));
    secure.open("spy", secure.connect("spy"), Role::publisher, fmt::format("probe-{}", n));
  }
  RawConnection& shared = secure.connect("spy");
  for (int n = 0; n < 6; ++n) {
    next_step();
    RawChannel session = secure.open("spy", shared, Role::subscriber, fmt::format("watcher-{}", n));
    session.subscribe(n % 2 ? fmt::format("price > {}", n) : fmt::format("price BETWEEN {} AND 900", n));
    secure.until([&] { return session.is_answered(); }, "the spy's subscription");
    session.subscribe("price >");
  }
  for (int n = 0; n < 8; ++n) {
    next_step();
    // The brokers stand still while these arrive, so that they all go into one entry of the log.
    for (Machine* broker : secure.cluster().machines()) broker->process().pause();
    prices.publish({tick(100 + n), rumour(n), tick(200 + n)});
    gossip.publish({rumour(n)});
    prices.publish({tick(300 + n)});
    secure.world().run_for(10ms);
    for (Machine* broker : secure.cluster().machines()) broker->process().resume();
  }
  next_step();

  std::string text;
  int deliveries = 0;
  std::map<std::string, std::string> tokens;
  for (std::string frame : secure.transcript_of("spy")) {
    wire::dispatch<wire::Opened, wire::Receipt, wire::Position>(std::string(frame), [&](auto message) {
      // Receipts and positions are encrypted, and so show only their sizes, and which of them are equal.
      Bytes& token = token_of(message);
      const std::string shown = fmt::format("{} of {} bytes", tokens.size(), token.size());
      token = tokens.try_emplace(std::string(token), shown).first->second;
      Buffer rewritten;
      wire::write(rewritten, message);
      frame = rewritten.view().substr(sizeof(std::uint32_t));
    });
    deliveries += frame.front() == raw(wire::ClientType::deliveries);
    const std::vector<std::uint8_t> body(frame.begin() + 1, frame.end());
    text += fmt::format("{}: {:02x}\n", int{frame.front()}, fmt::join(body, ""));
  }
  EXPECT_EQ(deliveries, 8);
  return text;
}

void expect_unseen(const Rival& rival) {
  static const std::string alone = spy_on([](SecureCluster&, int) {});
  EXPECT_EQ(spy_on(rival), alone);
}

RawChannel rival_session(SecureCluster& secure, int step) {
  return secure.open("rival", secure.connect("rival"), Role::subscriber, fmt::format("algo-{}", step));
}

TEST(ASpyCannotSee, ARivalOpeningSessions) {
  expect_unseen([](SecureCluster& secure, int step) { rival_session(secure, step); });
}

TEST(ASpyCannotSee, ARivalOpeningPublishers) {
  expect_unseen([](SecureCluster& secure, int step) {
    secure.open("rival", secure.connect("rival"), Role::publisher, fmt::format("feed-{}", step));
  });
}

TEST(ASpyCannotSee, ARivalUsingTheSameNames) {
  expect_unseen([](SecureCluster& secure, int step) {
    secure.open("rival", secure.connect("rival", "a2"), Role::subscriber, fmt::format("lone-{}", step));
    secure.open("rival", secure.connect("rival", "a2"), Role::publisher, fmt::format("probe-{}", step));
  });
}

/// By this step the spy has opened all its names, so only deliveries and checkpoints can differ.
constexpr int kFirstPublishingStep = 9;

TEST(ASpyCannotSee, WhichOfItsOwnEventsARivalGetsToo) {
  expect_unseen([](SecureCluster& secure, int step) {
    if (step == kFirstPublishingStep) rival_session(secure, step).subscribe("price BETWEEN 102 AND 105");
  });
}

TEST(ASpyCannotSee, WhichEventsARivalGetsBetweenItsOwn) {
  expect_unseen([](SecureCluster& secure, int step) {
    if (step == kFirstPublishingStep) rival_session(secure, step).subscribe("rumour = 3");
  });
}

TEST(ASpyCannotSee, HowARivalsFiltersHaveShapedTheIndex) {
  expect_unseen([](SecureCluster& secure, int step) {
    if (step < kFirstPublishingStep) return;
    RawChannel session = rival_session(secure, step);
    for (int n = 0; n < 500; ++n) session.subscribe(fmt::format("price BETWEEN {} AND {}", n % 9, n % 9 + n % 50));
  });
}

}  // namespace
}  // namespace weir::sim
