#include "core/cluster/membership.h"

#include "base/codec.h"

namespace weir {
namespace {

bool is_listed(const Roster& roster, const Member& self) {
  const BrokerId id = roster.find(self.name);
  return id != kNoBroker && roster[id].peer_address == self.peer_address &&
         roster[id].client_address == self.client_address && roster[id].http_address == self.http_address &&
         roster[id].machine == self.machine;
}

}  // namespace

Membership::Membership(Context& context, Directory& directory, Member self, Roster founders)
    : context_(context), directory_(directory), self_(std::move(self)), founders_(std::move(founders)) {
  directory_.watch(Roster::kKey, [this](const std::string&, const Directory::Value& value) { adopt(value); });
}

void Membership::work() {
  if (enrolled() || enrolling_ || !context_.chores) return;
  enrolling_ = true;
  directory_.get(Roster::kKey, [this](const Directory::Answer& answer) {
    enrolling_ = false;
    if (!answer.reached) return;
    adopt(answer.value);
    if (!enrolled()) enrol(answer.value);
  });
}

void Membership::enrol(const Directory::Value& current) {
  auto roster = current.revision ? decoded<Roster>(current.bytes) : founders_;
  if (!roster || roster->members.empty()) return;  // A joiner, and the founders have not started yet.
  if (!current.revision) roster->identity = context_.random();
  if (const BrokerId id = roster->find(self_.name); id == kNoBroker) {
    roster->members.push_back(self_);
  } else {  // The same broker at a new address. It keeps its site, which other brokers' roles depend on.
    Member& listed = roster->members[raw(id)];
    listed.peer_address = self_.peer_address;
    listed.client_address = self_.client_address;
    listed.http_address = self_.http_address;
    listed.machine = self_.machine;
  }
  enrolling_ = true;
  directory_.swap(Roster::kKey, current.revision, encoded(*roster), [this](const Directory::Answer& answer) {
    enrolling_ = false;
    if (answer.reached) adopt(answer.value);
  });
}

void Membership::adopt(const Directory::Value& value) {
  auto roster = decoded<Roster>(value.bytes);
  if (!roster || value.revision <= context_.roster_revision) return;
  // A running broker never changes clusters: it would bring the old one's logs into the new one.
  if (enrolled() ? roster->identity != context_.roster.identity : !is_listed(*roster, self_)) return;
  context_.self = roster->find(self_.name);
  context_.roster = std::move(*roster);
  context_.roster_revision = value.revision;
  context_.layout = Layout(context_.roster, context_.settings.relay_fanout);
}

void Membership::refresh(std::function<void(bool)> done) {
  directory_.get(Roster::kKey, [this, done = std::move(done)](const Directory::Answer& answer) {
    if (answer.reached) adopt(answer.value);
    done(answer.reached);
  });
}

void Membership::amend(std::string name, std::function<void(Member&)> change, std::function<void(Error)> done) {
  refresh([=, this](bool reached) {
    const Error unreachable{Code::unavailable, "etcd did not answer"};
    if (!reached) return done(unreachable);
    Roster roster = context_.roster;
    const BrokerId id = roster.find(name);
    if (id == kNoBroker) return done({Code::invalid_request, "there is no broker named " + name});
    change(roster.members[raw(id)]);
    directory_.swap(Roster::kKey, context_.roster_revision, encoded(roster),
                    [=, this](const Directory::Answer& answer) {
                      if (!answer.reached) return done(unreachable);
                      adopt(answer.value);
                      answer.swapped ? done({}) : amend(name, change, done);
                    });
  });
}

}  // namespace weir
