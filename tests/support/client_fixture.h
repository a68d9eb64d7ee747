#pragma once

#include <gtest/gtest.h>

#include "tests/support/client_harness.h"

namespace weir::client {

/// A client that was given the brokers "a" and "b", and an application that records every callback.
class CoreFixture : public testing::Test {
 protected:
  static constexpr LogId kLog{5};

  explicit CoreFixture(ClientOptions options = {.servers = {"a", "b"}}) : harness(std::move(options)) {}

  static wire::Welcome welcome(Bytes broker, std::vector<Bytes> neighbours = {}) {
    return {.broker = broker,
            .silence_ms = 700,
            .neighbours = std::move(neighbours),
            .version = wire::kClientVersions.newest};
  }

  PublisherChannel& publisher(PublisherOptions options = {.name = "p"}) {
    options.on_answer = [this](const PublishAnswer& answer) {
      notes_.push_back(fmt::format("{} {} {}", answer.tag, name_of(answer.code), answer.number));
    };
    options.on_ended = note_ending();
    return harness.core.open_publisher(std::move(options));
  }

  SessionChannel& session(std::string name = "s") {
    return harness.core.open_session({
        .name = name,
        .on_event =
            [this, name](const Delivery& delivery) {
              notes_.push_back(fmt::format("{} gets {}:{} for {}", name, delivery.publisher, delivery.number,
                                           fmt::join(delivery.subscriptions, ",")));
              if (after_event) after_event();
            },
        .on_answer =
            [this](const ChangeAnswer& answer) {
              notes_.push_back(fmt::format("{} {}", answer.id, name_of(answer.code)));
            },
        .on_ended = note_ending(),
    });
  }

  /// Has "a" open the first `channels` channels.
  void open_at_a(wire::Channel channels = 1, std::uint64_t id_base = 0) {
    harness.turn();
    harness.say("a", welcome("a"));
    for (wire::Channel channel = 1; channel <= channels; ++channel)
      harness.say("a", wire::Opened{channel, kLog, 0, id_base});
    harness.heard("a");
  }

  void deliver(Bytes broker, Bytes publisher, std::uint64_t number, const std::vector<Recipient>& to) {
    Buffer frames;
    write_deliveries(frames, {publisher, number, event.bytes()}, to);
    harness.feed(broker, frames.view());
  }

  /// Lets time pass while these brokers send heartbeats.
  void pass(Duration time, const std::vector<Bytes>& alive) {
    for (; time > 0s; time -= 50ms) {
      harness.pass(std::min<Duration>(time, 50ms));
      for (const Bytes broker : alive) {
        if (harness.connected(broker)) harness.say(broker, wire::Heartbeat{});
      }
    }
  }

  /// Runs a turn, and returns the callbacks that have been made since the last call.
  Lines told() {
    harness.turn();
    return std::exchange(notes_, {});
  }

  Event event = Event().set("x", 1.5);
  std::function<void()> after_event;
  Harness harness;

 private:
  std::function<void(const Ending&)> note_ending() {
    return [this](const Ending& ending) {
      notes_.push_back(fmt::format("ended {} with {} unanswered", name_of(ending.error.code), ending.unanswered));
    };
  }

  Lines notes_;
};

}  // namespace weir::client
