#pragma once

#include "core/transit/stream/settings.h"
#include "tests/sim/stories/story.h"

namespace weir::sim {

/// The fixture of the stories about keys and replay.
class Keyed : public Story {
 protected:
  static Predicate level_at_least(double level) { return {{Clause{.at_least = level}}}; }
  static std::vector<std::uint64_t> serials_of(const std::vector<Receipt>& receipts) {
    std::vector<std::uint64_t> serials;
    serials.reserve(receipts.size());
    for (const Receipt& receipt : receipts) serials.push_back(receipt.serial);
    std::ranges::sort(serials);
    return serials;
  }

  Publisher& keyed(Sequencing sequencing = Sequencing::none) {
    return app_near("a3").publisher("feed", {}, sequencing, {.key = "topic"});
  }
  Subscriber& screen(Duration conflate = {}, std::optional<ReplayStart> from = {}) {
    SessionLife& life = cluster->new_session(fmt::format("screen{}", ++screens));
    life.uses_keys = true;
    life.conflate = conflate;
    return app_near("b5").subscriber(life, SessionOptions{.from = std::move(from)});
  }
  static const Change& watch(Subscriber& subscriber, Predicate filter, ChangeOptions options = {true, true}) {
    return subscriber.send({{}, ChangeOp::subscribe, 1, std::move(filter), false, options});
  }
  std::vector<std::uint64_t> snapshot_of(Predicate filter) {
    Subscriber& subscriber = screen();
    acknowledged(watch(subscriber, std::move(filter)));
    return serials_of(subscriber.record().snapshots.at(0).rows);
  }
  std::vector<std::uint64_t> publish_keys(Publisher& feed, int count, std::size_t payload_bytes = 0) {
    std::vector<std::uint64_t> serials(count);
    for (int key = 0; key < count; ++key)
      serials[key] =
          feed.publish({.topic = fmt::format("k{}", key), .level = 1, .payload_bytes = payload_bytes}).serial;
    until([&] { return feed.unanswered() == 0; });
    return serials;
  }
  Time time_now() { return Time(1'800'000'000s + world.now()); }

  void expect_replay(Time start, const std::vector<std::uint64_t>& expected) {
    Subscriber& subscriber = screen({}, ReplayStart{start});
    acknowledged(subscriber.subscribe(1, everything()));
    until([&] { return subscriber.received().size() >= expected.size(); });
    EXPECT_EQ(subscriber.received(), expected);
  }
  void expect_refusal(const ReplayStart& start) {
    Subscriber& subscriber = screen({}, start);
    subscriber.life().may_end_with = Code::data_lost;
    subscriber.subscribe(1, everything());
    EXPECT_EQ(ending_of(subscriber), Code::data_lost);
  }

  int screens = 0;
};

}  // namespace weir::sim
