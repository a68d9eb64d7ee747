#include "tests/sim/nodes/silent_client.h"

namespace weir::sim {
namespace {

App& start_app_near(Cluster& cluster, Machine& near, const std::string& name) {
  return cluster.start_app(cluster.network().add_host(name, near.host().site), near);
}

}  // namespace

SilentClient::SilentClient(Cluster& cluster, Machine& near, const std::string& name)
    : cluster_(cluster),
      name_(name),
      app_(start_app_near(cluster, near, name + "-host")),
      publisher_(start_app_near(cluster, near, name + "-feed-host").publisher(name + "-feed")) {}

Subscriber& SilentClient::add_session(const std::string& name) {
  SessionLife& life = cluster_.new_session(name);
  life.may_end_with = Code::session_expired;
  life.time_at_fault = Duration::max();
  return *sessions_.emplace_back(&app_.subscriber(life));
}

bool SilentClient::wait_for(const std::function<bool()>& condition) {
  return cluster_.world().run_until(condition, 30s, 5ms);
}

bool SilentClient::fall_silent(Stall stall) {
  Subscriber& reader = add_session(name_);
  // A first change waits for a confirmation only if something has been delivered to another session on its connection.
  Subscriber& changer = stall == Stall::first_change ? add_session(name_ + "-newcomer") : reader;
  const Change& subscribed = reader.subscribe(1, topic_is(name_));
  if (!wait_for([&] { return subscribed.acknowledged() && changer.opened(); })) return false;

  app_.set_confirming(false);
  const Publication& event = publisher_.publish({name_});
  if (!wait_for([&] { return event.refused() || !reader.received().empty(); })) return false;
  if (stall != Stall::routine_checkpoint && changer.active()) changer.subscribe(2, topic_is("unpublished"));
  return true;
}

bool SilentClient::has_expired() const {
  return std::ranges::all_of(sessions_, [](Subscriber* session) { return session->ending() == Code::session_expired; });
}

void SilentClient::leave() {
  app_.set_confirming(true);
  for (Subscriber* session : sessions_)
    if (session->active()) session->erase();
  wait_for([&] { return std::ranges::all_of(sessions_, &Subscriber::left); });
}

}  // namespace weir::sim
