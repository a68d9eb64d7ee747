// Copies are kept in one site, and site a is down with stream-0. Site b, which has stream-1, carries on as far as it
// can.

#include "tests/sim/stories/story.h"

namespace weir::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class SiteOutage : public Story {
 protected:
  void stop_site() {
    for (const char* name : {"a1", "a2", "a3", "a4"}) broker(name).crash();
  }
  void start_site() {
    for (const char* name : {"a1", "a2", "a3", "a4"}) broker(name).start();
  }
};

TEST_F(SiteOutage, AChangeIsToldOnceWhatItIsWaitingFor) {
  begin();
  Subscriber &changing = subscriber("changing"), &quiet = subscriber("quiet");
  for (Subscriber* sub : {&changing, &quiet}) acknowledged(sub->subscribe(1, topic_is("red")));
  pass(5s);
  EXPECT_THAT(changing.waits, IsEmpty());
  stop_site();
  const Change& change = changing.modify(1, topic_is("blue"));
  pass(3s);
  EXPECT_THAT(changing.waits, ElementsAre("streams that are out of reach: stream-0"));
  pass(10s);
  EXPECT_EQ(changing.waits.size(), 1u);
  EXPECT_THAT(quiet.waits, IsEmpty());
  start_site();
  acknowledged(change);
}

}  // namespace
}  // namespace weir::sim
