#include "client/inbox.h"

#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include <map>
#include <random>

#include "tests/support/client_harness.h"

namespace weir::client {
namespace {

/// Frames of many events, from publishers whose names differ anywhere, to channels whose numbers collide.
TEST(Inbox, AgreesWithAPlainTableOfHighestNumbers) {
  std::mt19937 random(1);
  std::vector<std::string> names;
  for (const std::size_t size : {1, 3, 4, 7, 8, 15, 16, 17, 40})
    for (std::size_t odd = 0; odd < size; ++odd) names.emplace_back(size, 'a')[odd] = 'b';

  Inbox inbox;
  Link link;
  Lines got, expected;
  std::vector<wire::Channel> channels;
  std::map<std::pair<wire::Channel, std::string>, std::uint64_t> highest;
  const auto line = [](wire::Channel channel, const Delivery& delivery) {
    return fmt::format("{} {}:{} {} {}", channel, delivery.publisher, delivery.number, delivery.event.bytes(),
                       fmt::join(delivery.subscriptions, ","));
  };

  for (std::uint64_t round = 0; round < 60; ++round) {
    const wire::Channel added = channels.emplace_back(1 + round * 24);
    Listener& listener = inbox.add([&, added](const Delivery& delivery) { got.push_back(line(added, delivery)); });
    link.sessions.add({added, listener.column, &listener});

    Buffer body;
    wire::Dictionary dictionary;
    wire::DeltaEncoder delta_encoder;
    std::string name = names[0];
    for (int count = random() % 100; count > 0; --count) {
      if (random() % 2) name = names[random() % names.size()];
      const Event event = Event().set(random() % 4 ? "x" : "other", 1.0).set_payload(std::string(random() % 2000, 'p'));
      const wire::Publication next{name, 1 + round + random() % 10, event.bytes()};
      body.commit_to(delta_encoder.write(body.room(delta_encoder.most_bytes(next)), next, dictionary.of(next)));
      for (int recipients = random() % 30; recipients > 0; --recipients) {
        Recipient to{channels[random() % channels.size()], std::vector<SubscriptionId>(1 + random() % 5)};
        for (SubscriptionId& id : to.subscriptions) id = static_cast<std::int32_t>(random()) >> random() % 32;
        encode(body, to);
        std::uint64_t& had = highest[{to.channel, name}];
        if (next.number <= had) continue;
        had = next.number;
        expected.push_back(line(to.channel, {name, next.number, event.view(), to.subscriptions}));
      }
      body.append_varint(0);
    }
    ASSERT_EQ(inbox.deliver(link, body.view()), FrameOutcome::handled);
    ASSERT_TRUE(std::exchange(got, {}) == std::exchange(expected, {})) << round;
  }
}

}  // namespace
}  // namespace weir::client
