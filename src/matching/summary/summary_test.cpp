#include "matching/summary/summary.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <map>
#include <random>

#include "matching/index/index.h"
#include "matching/summary/remainder.h"
#include "matching/summary/switching.h"
#include "matching/summary/unmerged.h"
#include "tests/support/summary_link.h"

namespace weir::summary {
namespace {

/// Generates filters and events over a small space, so that they often match, cover each other and touch at the bounds.
class RandomInputs {
 public:
  explicit RandomInputs(unsigned seed) : random_(seed) {}

  int below(int limit) { return static_cast<int>(random_() % limit); }

  std::string selector() {
    std::string text = conjunction();
    if (below(8) == 0) text = fmt::format("({}) OR ({})", text, conjunction());
    return text;
  }

  Event event() {
    Event event;
    if (below(10)) event.set("room", room());
    if (below(10)) event.set("kind", kind());
    if (below(10)) event.set("id", std::int64_t{below(100)});
    for (const char* name : {"a", "b", "c", "d", "e"})
      if (below(10)) event.set(name, below(100) / 2.0 - 10);
    return event;
  }

 private:
  std::string room() { return fmt::format("room-number-{}", below(20)); }
  std::string kind() { return fmt::format("k{}", below(3)); }

  std::string conjunction() {
    std::string text = below(5) ? key() : range();
    for (int more = below(4) ? 1 + below(2) : 5; more > 0; --more) text += " AND " + (below(5) ? range() : other());
    return text;
  }
  std::string key() {
    if (below(4) == 0) return fmt::format("id IN ({}, {})", below(100), below(100));
    if (below(3) == 0) return fmt::format("room IN ('{}', '{}', '{}')", room(), room(), room());
    return fmt::format("room = '{}'", room());
  }
  std::string range() {
    const char name = static_cast<char>('a' + below(below(3) ? 2 : 5));
    const int low = below(50) - 10;
    if (below(4) == 0) return fmt::format("{} {} {}", name, below(2) ? ">" : "<=", low);
    return fmt::format("{} BETWEEN {} AND {}", name, low, low + below(12));
  }
  std::string other() {
    const std::string forms[] = {fmt::format("kind = '{}'", kind()), fmt::format("kind <> '{}'", kind()),
                                 fmt::format("room LIKE '%-{}'", below(20)), fmt::format("id < {}", below(100)),
                                 "c IS NULL"};
    return forms[below(5)];
  }

  std::mt19937 random_;
};

Tuning cramped() { return {.boxes_per_axis = 0, .max_boxes = 3, .max_keyed_entries = 40, .max_keys = 60}; }

std::unique_ptr<Summary> make(std::string_view policy) {
  // Sweeps that never pause and move in tiny steps, so that changes fall at every point of one.
  if (policy == "sliced") return std::make_unique<MergedSummary>(Tuning{.sweep_period = 0s, .slice_effort = 2000});
  if (policy == "switching") return std::make_unique<SwitchingSummary>(make_summary("merged"));
  if (policy == "exclusions") return std::make_unique<UnmergedSummary>(Remainders::exclusions);
  return policy == "cramped" ? std::make_unique<MergedSummary>(cramped()) : make_summary(policy);
}

class EveryPolicy : public testing::TestWithParam<std::string> {};
INSTANTIATE_TEST_SUITE_P(, EveryPolicy,
                         testing::Values("merged", "sliced", "cramped", "unmerged", "exclusions", "switching", "exact",
                                         "flood"),
                         [](const auto& test) { return test.param; });

/// Two edges under a relay, with sample events standing for what each member is owed.
class Churn {
 public:
  Churn(std::string_view policy, unsigned seed) : random_(seed), relay_(make(policy)) {
    for (int i = 0; i < 2; ++i) edges_.emplace_back(make(policy)).feed(relay_);
    for (int i = 0; i < 400; ++i) events_.push_back(random_.event());
  }

  void change(std::size_t target_size) {
    if (random_.below(2 * target_size + 1) >= static_cast<int>(held_.size())) {
      Held held{random_.below(2)};
      const Filter filter = parsed(random_.selector());
      for (const Event& event : events_)
        if (filter.accepts(event.view())) held.owed.push_back(&event);
      held.member = edges_[held.edge].summary->add(filter);
      held_.push_back(held);
    } else if (!held_.empty()) {
      std::swap(held_[random_.below(held_.size())], held_.back());
      edges_[held_.back().edge].summary->remove(held_.back().member);
      held_.pop_back();
    }
  }

  /// Each link works and sends at its own irregular pace, so that changes pile up across the steps of a sweep.
  void turn() {
    now_ += random_.below(2) ? 1ms : 900ms;
    for (Link* link : {&edges_[0], &edges_[1], &relay_})
      if (random_.below(2)) link->summary->work(now_);
    if (random_.below(5) == 0) switch_policy(random_.below(3) ? edges_[random_.below(2)] : relay_);
    const int edge = random_.below(2);
    if (random_.below(2)) send(edges_[edge], [&](Held& held) { return held.edge == edge ? &held.at_relay : nullptr; });
    if (random_.below(3) == 0) send(relay_, [&](Held& held) { return held.at_relay ? &held.at_top : nullptr; });
    if (random_.below(50) == 0) relay_.reattach();
  }

  void expect_to_drain() {
    for (const Held& held : held_) edges_[held.edge].summary->remove(held.member);
    for (Link* link : {&edges_[0], &edges_[1], &relay_}) {
      link->settle(now_);
      EXPECT_EQ(link->received.size(), 0u);
      EXPECT_EQ(link->summary->entries(), 0u);
      EXPECT_EQ(link->summary->members(), 0u);
    }
  }

 private:
  struct Held {
    int edge;
    Summary::Member member = 0;
    std::vector<const Event*> owed;
    bool at_relay = false, at_top = false;  ///< Whether that receiver has been promised to cover it.
  };

  void switch_policy(Link& link) {
    constexpr std::string_view kPolicies[] = {"flood", "sliced", "merged", "unmerged"};
    auto* switching = dynamic_cast<SwitchingSummary*>(link.summary.get());
    if (switching && !switching->is_switching()) switching->switch_to(make(kPolicies[random_.below(4)]));
  }

  /// `promise` gives a member's flag for this link, or null if the member is not below it.
  void send(Link& link, const std::function<bool*(Held&)>& promise) {
    const auto check = [&] {
      for (Held& held : held_) {
        if (!promise(held) || !*promise(held)) continue;
        for (const Event* event : held.owed) ASSERT_TRUE(link.admits(*event));
      }
    };
    link.send(check);
    for (Held& held : held_)
      if (bool* promised = promise(held)) *promised = true;
    check();
  }

  RandomInputs random_;
  Link relay_;
  std::vector<Link> edges_;
  std::vector<Event> events_;
  std::vector<Held> held_;
  Instant now_;
};

TEST_P(EveryPolicy, CoversEveryMemberAfterEachSingleChangeAtBothLevelsThenDrains) {
  for (unsigned seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(seed);
    Churn churn(GetParam(), seed);
    for (const std::size_t target_size : {8, 60, 2, 25}) {
      for (int step = 0; step < 200; ++step) {
        churn.change(target_size);
        churn.turn();
        ASSERT_FALSE(HasFailure()) << "target " << target_size << ", step " << step;
      }
    }
    churn.expect_to_drain();
  }
}

TEST_P(EveryPolicy, DoesNotForwardWhatAnEntryCovers) {
  for (const char* broad : {"size > 10", "room = 'lab' AND size > 10", "room IN ('lab', 'hall')"}) {
    Link link(make(GetParam()));
    link.add(broad);
    link.send();
    link.add("room = 'lab' AND size BETWEEN 20 AND 30 AND colour = 'red'");
    EXPECT_EQ(link.send(), 0u) << broad;
  }
}

TEST_P(EveryPolicy, IsDeterministic) {
  const auto trace = [&] {
    RandomInputs random(7);
    Link link(make(GetParam()));
    std::vector<Summary::Member> members;
    std::string told;
    for (int step = 0; step < 500; ++step) {
      members.push_back(link.add(random.selector()));
      if (step >= 50) link.summary->remove(members[step - 50]);
      link.summary->work(Instant(step * 100ms));
      link.summary->take_changes([&](auto id, const Term& term) { told += fmt::format("+{} {}", id, to_text(term)); },
                                 [&](auto id) { told += fmt::format("-{}", id); });
    }
    return told;
  };
  EXPECT_EQ(trace(), trace());
}

TEST(SwitchingSummary, HasOneEntryAndNoUpdatesWhileItFloodsAndThenIsPreciseAgain) {
  Link link(make("switching"));
  auto& summary = static_cast<SwitchingSummary&>(*link.summary);
  Instant now;
  for (int room = 0; room < 500; ++room) link.add(fmt::format("room = 'r{}'", room));
  link.send();
  summary.switch_to(make_summary("flood"));
  link.settle(now);
  EXPECT_EQ(link.received.size(), 1u);
  link.add("room = 'new'");
  EXPECT_EQ(link.send(), 0u);

  summary.switch_to(make_summary("unmerged"));
  link.settle(now);
  EXPECT_FALSE(summary.is_switching());
  EXPECT_FALSE(link.admits(Event().set("room", "nobody's")));
  EXPECT_TRUE(link.admits(Event().set("room", "new")));

  std::size_t inspected = 0;
  for (EntryId first = 0; summary.inspect(first, first + 7, [&](EntryId id, const Term&term) {
         EXPECT_EQ(link.received.at(id), term);
         ++inspected;
       });)
    first += 7;
  EXPECT_EQ(inspected, 501u);
}

TEST(UnmergedSummary, KeepsTheBandsOfOneKeyApartAndSendsOneUpdateForAChange) {
  Link link(make_summary("unmerged"));
  const auto band = [](int low) { return fmt::format("room = 'hot' AND x BETWEEN {} AND {}", 10 * low, 10 * low + 1); };
  std::vector<Summary::Member> members;
  for (int low = 0; low < 1000; ++low) members.push_back(link.add(band(low)));
  EXPECT_EQ(link.send(), 1000u);
  EXPECT_FALSE(link.admits(Event().set("room", "hot").set("x", 5005.0)));
  for (int low = 0; low < 1000; ++low) {
    link.add(band(1000 + low));
    link.summary->remove(members[low]);
    ASSERT_EQ(link.send(), 1u);
  }
  EXPECT_LE(link.received.size(), 1001u);
}

TEST(UnmergedSummary, ExcludesValuesAndIsNotCoveredByAnEntryThatDoes) {
  Link link(make_summary("unmerged"));
  link.add("room NOT IN ('lab', 'a rather long name') AND size <> 3");
  link.send();
  EXPECT_TRUE(link.admits(Event().set("room", "hall").set("size", 2.0)));
  EXPECT_FALSE(link.admits(Event().set("room", "hall").set("size", std::int64_t{3})));
  EXPECT_FALSE(link.admits(Event().set("room", "a rather long name").set("size", 2.0)));
  link.add("room <> 'hall' AND size > 1");
  link.send();
  EXPECT_TRUE(link.admits(Event().set("room", "lab").set("size", 3.0)));
}

TEST(UnmergedSummary, ExcludesNoLongNumberThatOnlyRoundsToAnExcludedOne) {
  Link link(make_summary("unmerged"));
  link.add("x <> 1e40");
  link.send();
  EXPECT_TRUE(link.admits(Event().set("x", fmt::format("1{:040}", 1)).set_second_value("x", 1e40)));
}

TEST(UnmergedSummary, SendsSeveralTermsAsOneEntryThatAdmitsNoMoreThanTheyDo) {
  Link link(make_summary("unmerged"));
  link.add("room = 'lab' AND kind = 1 AND (x < 10 OR x > 20 OR y = 5)");
  EXPECT_EQ(link.send(), 1u);
  const auto event = [](double x, double y) {
    return Event().set("room", "lab").set("kind", 1.0).set("x", x).set("y", y);
  };
  for (const Event& wanted : {event(9, 0), event(21, 0), event(15, 5)}) {
    EXPECT_TRUE(link.admits(wanted));
    EXPECT_TRUE(link.received.begin()->second.accepts(wanted.view()));
  }
  EXPECT_FALSE(link.admits(event(15, 0)));
}

TEST(UnmergedSummary, CoversTheTermsOfAFilterOneByOne) {
  Link link(make_summary("unmerged"));
  link.add("room = 'lab' OR kind = 1");
  link.send();
  link.add("(room = 'lab' OR kind = 1) AND x > 1 AND y > 1");
  EXPECT_EQ(link.send(), 0u);
}

TEST(Alternatives, ThatAreCutShortOrTooManyAreRefused) {
  const std::string term(parsed("x > 1").encoded_terms());
  SummaryEntry entry{.alternatives = term.substr(0, term.size() - 1)};
  EXPECT_FALSE(filter_of(entry));
  entry.alternatives.clear();
  for (std::size_t count = 1; count <= kMaxTerms + 1; ++count) {
    entry.alternatives += term;
    EXPECT_EQ(filter_of(entry).has_value(), count <= kMaxTerms);
  }
}

TEST(UnmergedSummary, KeepsBackWhatOnlyTheRemainderRejects) {
  const auto event = [](const char* text, double x) { return Event().set("text", text).set("x", x).set("y", 3.0); };
  for (const char* selector : {"text LIKE '%oil%' AND text LIKE '%gas%'", "text LIKE 'o%/%s'", "2 * x + 3 * y > 20",
                               "text NOT LIKE '%coal%'", "text BETWEEN 'oil/ and f' AND 'oil/ and h'"}) {
    Link link(make_summary("unmerged"));
    link.add(selector);
    link.send();
    EXPECT_TRUE(link.admits(event("oil/ and gas", 6))) << selector;
    EXPECT_FALSE(link.admits(event("oil, coals", 5))) << selector;
  }
}

TEST(UnmergedSummary, CanAskAParentToRunNothingButNotIn) {
  Link link(std::make_unique<UnmergedSummary>(Remainders::exclusions));
  link.add("room NOT IN ('hall', 'lab', 'yard') AND text NOT LIKE '%coal%' AND size > 5");
  link.send();
  const auto event = [](const char* room, double size) {
    return Event().set("room", room).set("text", "coal").set("size", size);
  };
  EXPECT_TRUE(link.admits(event("shed", 6)));
  EXPECT_FALSE(link.admits(event("lab", 6)));
  EXPECT_FALSE(link.admits(event("shed", -100)));
}

TEST(UnmergedSummary, CoversWithARemainderOnlyTheFiltersThatHaveIt) {
  Link link(make_summary("unmerged"));
  const Summary::Member wide = link.add("room = 'lab' AND 2 * x + 3 * y > 20");
  EXPECT_EQ(link.send(), 1u);
  link.add("room = 'lab' AND size > 5 AND text NOT LIKE 'a%' AND 2 * x + 3 * y > 20");
  EXPECT_EQ(link.send(), 0u);
  link.add("room = 'lab' AND size > 5 AND 2 * x + 4 * y > 20");
  EXPECT_EQ(link.send(), 1u);

  link.summary->remove(wide);
  Instant now(1s);
  link.settle(now);
  const auto event = [](double size) { return Event().set("room", "lab").set("text", "b").set("size", size); };
  EXPECT_TRUE(link.admits(event(6).set("x", 17.0).set("y", -4.0)));
  EXPECT_FALSE(link.admits(event(4).set("x", 17.0).set("y", -4.0)));
}

std::string remainder_for(const Filter& filter) {
  Buffer remainder;
  write_remainder(remainder, filter, filter.terms());
  return std::string(remainder.view());
}

TEST(Remainder, IsLeftOutIfItOnlyConfirmsHashes) {
  const Filter filter = parsed("room IN ('a rather long name', 'lab') AND path LIKE 'a long prefix%'");
  EXPECT_FALSE(filter.terms_are_exact());
  EXPECT_EQ(remainder_for(filter), "");
}

TEST(Remainder, HasOnlyTheStepsThatFitItsLimits) {
  std::string selector = "size NOT IN (0";
  for (int value = 1; value < 1000; ++value) selector += fmt::format(", {}", value);
  selector += ") AND room <> 'lab'";
  for (int word = 0; word < 100; ++word) selector += fmt::format(" AND text NOT LIKE '%<{}>%'", word);
  const Filter filter = parsed(selector);
  EXPECT_FALSE(filter_of({.remainder = std::string(filter.remainder())}));
  const Filter carried = filter_of({.remainder = remainder_for(filter)}).value();
  const auto event = [](const char* room, const char* text) { return Event().set("room", room).set("text", text); };
  EXPECT_TRUE(carried.accepts(event("hall", "<99>").view()));
  EXPECT_FALSE(carried.accepts(event("hall", "<0>").view()));
  EXPECT_FALSE(carried.accepts(event("lab", "").view()));
}

TEST(Remainder, ThatIsCutShortOrSpoiltIsRefusedOrSafeToIndex) {
  const std::string whole =
      remainder_for(parsed("room NOT IN ('lab', 'hall') AND size NOT IN (1, 2.5) AND 2 * x + 3 * y > 4 AND "
                           "(text LIKE '%a_b%c%' OR text > 'a long string' OR flag <> TRUE OR z IS NULL)"));
  ASSERT_TRUE(filter_of({.remainder = whole}));
  EXPECT_FALSE(filter_of({.remainder = whole.substr(0, whole.size() - 1)}));
  const Event event = Event().set("room", "den").set("size", 3.0).set("x", 1.0).set("y", 1.0).set("text", "aabc");
  for (std::size_t bit = 0; bit < 8 * whole.size(); ++bit) {
    std::string spoilt = whole;
    spoilt[bit / 8] ^= 1 << bit % 8;
    const std::optional<Filter> filter = filter_of({.remainder = spoilt});
    if (!filter) continue;
    Index index;
    index.add(*filter, 0);
    std::vector<std::uint32_t> tags;
    index.match(event.bytes(), tags);
    EXPECT_EQ(tags.size(), filter->accepts(event.view())) << bit;
  }
}

TEST(UnmergedSummary, UncoversAFewEntriesAtATime) {
  Link link(make_summary("unmerged"));
  const Summary::Member broad = link.add("x > 0");
  for (int room = 0; room < 1000; ++room) link.add(fmt::format("room = 'r{}' AND x > 5", room));
  EXPECT_EQ(link.send(), 1u);
  link.summary->remove(broad);
  for (Instant next = Instant(1s); next != kNever;) {
    next = link.summary->work(next);
    ASSERT_LE(link.send(), 32u);
    ASSERT_TRUE(link.admits(Event().set("room", "r999").set("x", 6.0)));
  }
  EXPECT_EQ(link.received.size(), 1000u);
}

TEST(ExactSummary, AdmitsJustWhatItsMembersTermsDo) {
  RandomInputs random(3);
  Link link(make_summary("exact"));
  std::map<Summary::Member, Filter> members;
  for (int step = 0; step < 600; ++step) {
    const Filter filter = parsed(random.selector());
    members[link.summary->add(filter)] = filter;
    if (members.size() > 20) {
      const auto gone = std::next(members.begin(), random.below(20));
      link.summary->remove(gone->first);
      members.erase(gone);
    }
    link.send();
    const Event event = random.event();
    bool wanted = false;
    for (const auto& [member, held] : members)
      for (const Term& term : held.terms()) wanted |= term.accepts(event.view());
    ASSERT_EQ(link.admits(event), wanted);
  }
}

TEST(ExactSummary, RetractsWhatANewEntryCoversAndExposesItAllAtOnceAgain) {
  Link link(make_summary("exact"));
  for (int i = 0; i < 100; ++i) link.add(fmt::format("room = 'r{}' AND size > 50", i));
  const Summary::Member broad = link.add("size > 10");
  link.send();
  EXPECT_EQ(link.received.size(), 1u);
  link.summary->remove(broad);
  EXPECT_EQ(link.send(), 101u);
}

TEST(MakeSummary, RefusesAnUnknownPolicy) { EXPECT_EQ(make_summary("psychic"), nullptr); }

}  // namespace
}  // namespace weir::summary
