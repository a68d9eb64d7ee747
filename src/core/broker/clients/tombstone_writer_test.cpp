#include "core/broker/clients/tombstone_writer.h"

#include "tests/support/front_end_fixture.h"

namespace weir {
namespace {

class TombstoneWriterTest : public front_end_test::Fixture {
 protected:
  Directory::Revision bind(const std::string& name) {
    directory.put("sessions/" + name, "a binding");
    return directory.revision;
  }
  bool is_bound(const std::string& name) { return directory.values["sessions/" + name].revision != 0; }
  Directory::Revision tombstone_of(const std::string& name) {
    const std::string& bytes = directory.values[DeletedSessions::key_of(name, context.tenants.is_secure())].bytes;
    return decode_directory_value<DeletedSessions>(bytes).value_or(DeletedSessions{}).binding_of(name);
  }

  TombstoneWriter writer{context, limiter}, other_brokers{context, limiter};
};

TEST_F(TombstoneWriterTest, EachNameHasABindingOrATombstoneThoughBrokersCompete) {
  std::map<std::string, Directory::Revision> bindings;
  for (int number = 0; number < 200; ++number) {
    const std::string name = "acme/" + std::to_string(number);
    bindings[name] = bind(name);
    (number % 2 ? writer : other_brokers).replace_binding(name, bindings[name]);
  }
  while (!directory.answers.empty()) {
    directory.answer_at(0);
    limiter.work();
    for (const auto& [name, binding] : bindings) ASSERT_TRUE(is_bound(name) || tombstone_of(name) == binding) << name;
  }
  for (const auto& [name, binding] : bindings) EXPECT_FALSE(is_bound(name)) << name;
}

TEST_F(TombstoneWriterTest, TombstonesDoNotUseUpTheTenantsLookups) {
  acme.tenant.quotas.lookups_per_second = 1;
  for (int number = 0; number < 200; ++number) {
    const std::string name = "acme/" + std::to_string(number);
    writer.replace_binding(name, bind(name));
  }
  bool is_answered = false;
  limiter.submit(&acme,
                 {.key = "new", .is_wanted = [] { return true; }, .done = [&](const auto&) { is_answered = true; }});
  for (; !directory.answers.empty(); limiter.work()) directory.answer_at(0);
  EXPECT_TRUE(is_answered);
  EXPECT_EQ(limiter.waiting(), 0u);
}

TEST_F(TombstoneWriterTest, TheBindingStaysIfTheDirectoryFails) {
  const Directory::Revision binding = bind("acme/s");
  directory.is_reachable = false;
  writer.replace_binding("acme/s", binding);
  directory.is_reachable = true;
  directory.answer();
  EXPECT_TRUE(is_bound("acme/s"));

  writer.replace_binding("acme/s", binding);
  directory.answer();
  EXPECT_FALSE(is_bound("acme/s"));
}

TEST_F(TombstoneWriterTest, ASessionThatIsMadeAgainMeanwhileKeepsItsBindingAndIsLaterThanTheTombstone) {
  writer.replace_binding("acme/s", bind("acme/s"));
  const Directory::Revision later = bind("acme/s");
  directory.answer();
  EXPECT_TRUE(is_bound("acme/s"));
  EXPECT_LT(tombstone_of("acme/s"), later);
}

TEST(DeletedSessions, AKeyKeepsOnlyItsLatest) {
  DeletedSessions listed;
  for (std::size_t number = 0; number <= DeletedSessions::kMostInAKey; ++number)
    listed.add({std::to_string(number), 5});
  listed.add({"1", 4});
  EXPECT_EQ(listed.binding_of("0"), 0u);
  EXPECT_EQ(listed.binding_of("1"), 5u);
}

}  // namespace
}  // namespace weir
