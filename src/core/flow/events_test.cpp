#include "core/flow/events.h"

#include <gtest/gtest.h>

#include <random>

namespace weir::flow {
namespace {

struct Sent {
  Offset offset;
  std::string publisher;
  std::uint64_t number;
  std::string event;
  bool operator==(const Sent&) const = default;
};

std::string written(const std::vector<Sent>& events) {
  wire::Dictionary dictionary;
  EventWriter writer;
  for (const Sent& sent : events) {
    const wire::Publication publication{sent.publisher, sent.number, sent.event};
    writer.add({sent.offset, publication, dictionary.of(publication)});
  }
  return std::string(writer.view());
}

std::vector<Sent> listed(const EventList& list) {
  std::vector<Sent> events;
  auto next = list.each();
  for (Event event; next(event);) {
    const wire::Publication& read = event.publication;
    events.push_back({event.offset, std::string(read.publisher), read.number, std::string(read.event)});
  }
  return events;
}

std::vector<Sent> mixed_feed(std::mt19937& random, Offset after) {
  std::vector<Sent> events(random() % 40);
  for (Sent& sent : events) {
    weir::Event event;
    event.set(random() % 4 ? "room" : "hall", std::int64_t(random())).set_payload(std::string(random() % 90, 'x'));
    sent = {++after, random() % 3 ? "north" : "south", random(), std::string(event.bytes())};
  }
  return events;
}

TEST(Events, AnyChoiceFromSeveralBatchesArrivesWhole) {
  std::mt19937 random(1);
  for (int round = 0; round < 200; ++round) {
    EventList at_relay, at_edge;
    std::vector<Sent> all, chosen;
    for (const Offset from : {100, 200, 300}) {
      const std::vector<Sent> events = mixed_feed(random, from);
      at_relay.add({.from = from, .events = written(events)});
      all.insert(all.end(), events.begin(), events.end());
    }
    ASSERT_EQ(listed(at_relay), all);

    EventWriter child;
    auto next = at_relay.each();
    for (const Sent& sent : all)
      if (Event event; next(event) && random() % 2) {
        child.add(event);
        chosen.push_back(sent);
      }
    at_edge.add({.events = child.view()});
    ASSERT_EQ(listed(at_edge), chosen);
  }
}

TEST(Events, ShapesThatRecurAreWrittenOnceAndSurviveJoining) {
  std::mt19937 random(1);
  wire::Dictionary dictionary;
  EventWriter entry, joined;
  std::vector<Sent> all;
  for (Offset offset = 1; offset < Offset{1} << 60; offset *= 100) {
    entry.clear();
    for (int count = 0; count < 300; ++count) {
      const std::string name(200, 'a' + random() % 10);
      const Sent& sent =
          all.emplace_back(Sent{offset, "north", all.size(), std::string(weir::Event().set(name, true).bytes())});
      const wire::Publication publication{sent.publisher, sent.number, sent.event};
      entry.add({0, publication, dictionary.of(publication)});
    }
    joined.append_at(offset, entry.view(), entry.count());
  }
  EXPECT_LT(joined.size(), 40 * all.size());
  const Batch batch{.to = all.back().offset, .events = joined.view()};
  EXPECT_EQ(count_events(batch), all.size());
  EventList list;
  list.add(batch);
  EXPECT_EQ(listed(list), all);
}

TEST(Events, AReferenceMustLeadToAWholeShapeWithinTheBatch) {
  const std::string event(weir::Event().set("room", "lab").bytes()), first = written({{0, "north", 1, event}});
  const auto is_accepted = [&](std::size_t distance) {
    const std::string second{0, 8 * 4 + 2, 1, kShapeReferenceBytes, static_cast<char>(distance), 0, 0};
    return is_well_formed({.events = first + second + std::string(8, 0)});
  };
  EXPECT_TRUE(is_accepted(event.size()));
  for (const std::size_t distance : {std::size_t{0}, std::size_t{3}, event.size() - 4, first.size(), std::size_t{200}})
    EXPECT_FALSE(is_accepted(distance)) << distance;
}

TEST(Events, DuplicatesAreLeftOutButLaterEventsStillGetTheirNameAndShape) {
  const std::string event(weir::Event().set("room", "lab").bytes());
  EventList list;
  list.add({.from = 7, .events = written({{7, "north", 1, event}, {8, "north", 2, event}})});
  EXPECT_EQ(listed(list), (std::vector<Sent>{{8, "north", 2, event}}));
}

TEST(Events, ASimilarEventCostsThreeBytesMoreThanItsValues) {
  const Sent first{offset_at(3, 9), "north", 1, std::string(weir::Event().set("celsius", 21.5).bytes())};
  Sent second = first;
  ++second.number;
  EXPECT_EQ(written({first, second}).size() - written({first}).size(), 3 + event_format::kCellBytes);
}

TEST(Events, TheLongestNamesOfTheShortestValuesArriveWhole) {
  weir::Event event;
  for (std::size_t n = 0; n < kMaxAttributes; ++n)
    event.set(std::to_string(1000 + n) + std::string(kMaxAttributeNameBytes - 4, 'x'), true);
  const std::vector<Sent> sent{{1, "north", 1, std::string(event.bytes())},
                               {2, "north", 2, std::string(weir::Event().bytes())}};
  ASSERT_TRUE(is_well_formed({.to = 2, .events = written(sent)}));
  EventList list;
  list.add({.events = written(sent)});
  EXPECT_EQ(listed(list), sent);
}

TEST(Events, AShapeWithNoValuesCannotBeRepeatedUntilMemoryRunsOut) {
  const std::string shape(20'000, 's');
  EventWriter hostile;
  for (std::uint64_t n = 1; n < 5000; ++n) hostile.add({n, {"north", n, shape}, {1, 1, std::uint32_t(shape.size())}});
  EXPECT_FALSE(is_well_formed({.to = 5000, .events = hostile.view()}));
}

TEST(Events, AnEventMayNotLieBeyondItsBatch) {
  const std::string run = written({{8, "north", 1, std::string(weir::Event().bytes())}});
  EXPECT_TRUE(is_well_formed({.from = 7, .to = 8, .events = run}));
  EXPECT_FALSE(is_well_formed({.from = 6, .to = 7, .events = run}));
}

TEST(Events, ARunThatIsTruncatedWithinAnEventIsMalformed) {
  std::mt19937 random(2);
  for (int round = 0; round < 50; ++round) {
    std::vector<Sent> sent = mixed_feed(random, 100);
    for (std::string run = written(sent); !run.empty(); run.pop_back()) {
      const bool ends_with_an_event = !sent.empty() && run == written(sent);
      ASSERT_EQ(is_well_formed({.to = 200, .events = run}), ends_with_an_event);
      if (ends_with_an_event) sent.pop_back();
    }
  }
}

TEST(Events, ADamagedRunIsMalformedOrIsReadWithinItsBounds) {
  std::mt19937 random(3);
  for (int round = 0; round < 2000; ++round) {
    std::string run = written(mixed_feed(random, 100));
    if (run.empty()) continue;
    run[random() % run.size()] = random();
    if (!is_well_formed({.to = 200, .events = run})) continue;
    EventList list;
    list.add({.events = run});
    auto next = list.each();
    for (Event event; next(event);) ASSERT_LE(event.dictionary_ids.shape_bytes, event.publication.event.size());
  }
}

TEST(Cut, LiesBeforeTheFirstEntryThatIsNotEarlierAndIgnoresDuplicates) {
  const auto saved_at = [](Offset offset, wire::EventTime time) {
    std::string source;
    return Sent{offset, std::string(wire::Source::write(source, "p", time)), offset, "abcdefgh"};
  };
  const std::string events =
      written({saved_at(2, 90), saved_at(5, 10), saved_at(5, 30), saved_at(7, 20), saved_at(8, 15)});
  const Batch batch{.from = 3, .to = 9, .events = events};
  const auto cut = [&](wire::EventTime time) {
    const Cut found = cut_at(batch, time).value();
    return std::tuple(found.events_before, found.to, found.next_time);
  };
  EXPECT_EQ(cut(10), std::tuple(1, 3, 10));
  EXPECT_EQ(cut(11), std::tuple(3, 5, 20));
  EXPECT_FALSE(cut_at(batch, 21));
}

}  // namespace
}  // namespace weir::flow
