#include "core/cluster/membership_watcher.h"

#include "core/cluster/settings.h"
#include "protocol/directory_value.h"

namespace weir {
namespace {

/// How many heartbeat timeouts a holder has to answer a challenge. It needs several round trips to etcd.
constexpr int kChallengePatience = 10;

bool is_listed(const Membership& membership, const Member& self) {
  const BrokerId id = membership.find(self.name);
  return id != kNoBroker && membership[id].peer_address == self.peer_address &&
         membership[id].client_address == self.client_address && membership[id].http_address == self.http_address &&
         membership[id].machine == self.machine && !membership[id].is_stopped &&
         (self.drill == 0 || membership[id].drill == self.drill);
}

}  // namespace

void leave_address(Member& listed) {
  if (listed.peer_address.empty()) return;
  listed.has_former_machine_here = false;
  listed.client_address = listed.http_address = {};
  listed.folder = 0;
  if (listed.is_stopped) listed.stopped_addresses.push_back(listed.peer_address);
  listed.former_addresses.push_back(std::exchange(listed.peer_address, {}));
}

void move_member(Member& listed, const Member& to) {
  if (listed.peer_address != to.peer_address) {
    ++listed.tenure;
    std::erase(listed.former_addresses, to.peer_address);
    std::erase(listed.stopped_addresses, to.peer_address);
    leave_address(listed);
  }
  listed.is_challenged = listed.is_stopped = false;
  listed.peer_address = to.peer_address;
  listed.client_address = to.client_address;
  listed.http_address = to.http_address;
  listed.machine = to.machine;
}

void note_drill(Membership& membership, Member& listed, std::uint64_t mark, std::mt19937_64& random) {
  if (mark == 0 || std::exchange(listed.drill, mark) == mark) return;
  if (!listed.is_awaited_in_drill) {
    membership.branches.push_back(random());
    for (Member& member : membership.members) member.is_awaited_in_drill = true;
  }
  listed.is_awaited_in_drill = false;
}

MembershipWatcher::MembershipWatcher(Context& context, Directory& directory, Member self, Membership founders,
                                     Network* network)
    : context_(context),
      directory_(directory),
      self_(std::move(self)),
      founders_(std::move(founders)),
      probe_(context, network) {
  self_.asks_for_two_sites = asks_for_two_sites(context.settings);
  // The founders were planned together, and would otherwise found every log in one mode and then move it.
  for (Member& founder : founders_.members) founder.asks_for_two_sites = self_.asks_for_two_sites;
  directory_.watch(Membership::kKey, [this](const std::string&, const Directory::Value& value) { apply(value); });
}

void MembershipWatcher::work() {
  if (enrolling_ || !context_.clock.housekeeping) return;
  if (enrolled()) {
    record_configuration();
    return answer_challenges();
  }
  if (owner.is_directory_being_rebuilt()) challenge_during_rebuild();
  if (enrolled()) return;
  enrolling_ = true;
  directory_.get(Membership::kKey, [this](const Directory::Answer& answer) {
    enrolling_ = false;
    if (!answer.reached) {
      challenge_revision_ = 0;
      return;
    }
    apply(answer.value);
    if (!enrolled()) enrol(answer.value);
  });
}

void MembershipWatcher::enrol(const Directory::Value& current) {
  auto membership = current.revision ? decode_directory_value<Membership>(current.bytes) : founders_;
  if (!membership || membership->members.empty()) return;  // The founding brokers have not started yet.
  if (!current.revision) membership->identity = context_.random();
  if (stop_if_replaced(*membership)) return;
  if (const BrokerId id = membership->find(self_.name); id == kNoBroker) {
    membership->members.push_back(self_);
    membership->members.back().joined_in_generation = context_.listing.generation;
  } else {  // The same broker at a new address. It keeps its site, which other brokers' roles depend on.
    Member& listed = membership->members[raw(id)];
    if (must_challenge(*membership, listed) && !has_won_challenge(*membership, id, current)) return;
    move_member(listed, self_);
    note_drill(*membership, listed, self_.drill, context_.random);
  }
  write(*membership, current);
}

std::optional<Member> MembershipWatcher::wanted_move(const Membership& membership) {
  const BrokerId id = membership.find(self_.name);
  if (enrolled() || id == kNoBroker || is_listed(membership, self_)) return std::nullopt;
  if (stop_if_replaced(membership) || is_displaced_in(membership)) return std::nullopt;
  Member wanted = self_;
  wanted.is_challenged = must_challenge(membership, membership[id]);
  return wanted;
}

bool MembershipWatcher::must_challenge(const Membership& membership, const Member& listed) const {
  if (owner.last_enrolment().cluster == membership.identity) return is_displaced_in(membership);
  return std::ranges::count(listed.former_addresses, self_.peer_address) != 0;
}

bool MembershipWatcher::is_displaced_in(const Membership& membership) const {
  const Enrolment last = owner.last_enrolment();
  if (last.cluster != membership.identity || has_won_) return false;
  const std::uint64_t folder = is_listed(membership, self_) ? membership[membership.find(self_.name)].folder : 0;
  const std::uint64_t ours = owner.folder();
  return last.is_displaced || (folder != 0 && ours != 0 && folder != ours);
}

Duration MembershipWatcher::patience() const {
  return kChallengePatience * context_.settings[setting::heartbeat_timeout];
}

/// Takes the next step of the challenge.
bool MembershipWatcher::has_won_challenge(Membership membership, BrokerId id, const Directory::Value& current) {
  Member& listed = membership.members[raw(id)];
  // If the membership is no newer than the flag, etcd has lost the flag, and nobody has cleared it.
  const bool was_cleared = flag_set_at_ != 0 && !listed.is_challenged && current.revision > flag_set_at_;
  if (probe_.was_answered() || was_cleared) {
    give_up_challenge(membership, listed);
    return false;
  }
  probe_.call(membership, id);
  if (!listed.is_challenged) {
    listed.is_challenged = true;
    write(membership, current);
    return false;
  }
  // Time in which etcd did not answer does not count, since nobody could have cleared the flag.
  const Instant now = context_.clock.now;
  const bool was_interrupted = now - std::exchange(challenge_seen_at_, now) >
                               context_.settings[setting::heartbeat_timeout] + 2 * kLongestRoundTrip;
  if (std::exchange(challenge_revision_, current.revision) != current.revision || was_interrupted)
    challenge_won_at_ = now + patience();
  if (now < challenge_won_at_) return false;
  if (is_displaced_in(membership) || listed.retired) return true;
  // The holder may only be paused, and its disk may be needed. Ours has nothing to offer in its place.
  if (!std::exchange(has_reported_wait_, true)) {
    context_.telemetry.notice("name_withheld",
                              "this broker was replaced by the one at " + listed.peer_address +
                                  ", which does not answer but may have data. If that one is gone for good, "
                                  "retire it with weir drain --retire, or give this one a new address or port");
  }
  return false;
}

/// A rebuild cannot end without this broker's name, and no flag can be set until it has. So only the call counts.
void MembershipWatcher::challenge_during_rebuild() {
  const auto membership = decode_directory_value<Membership>(withheld_.bytes);
  if (withheld_.revision == 0 || !membership) return;
  const BrokerId id = membership->find(self_.name);
  if (probe_.was_answered()) return give_up_challenge(*membership, (*membership)[id]);
  probe_.call(*membership, id);
  rebuild_challenge_won_at_ = std::min(rebuild_challenge_won_at_, context_.clock.now + patience());
  if (context_.clock.now < rebuild_challenge_won_at_) return;
  has_won_ = true;
  apply(withheld_);
}

void MembershipWatcher::give_up_challenge(const Membership& membership, const Member& holder) {
  if (is_displaced_in(membership)) return owner.on_replaced(holder);
  // This is now the disk of a replaced broker, so it stops, and does not ask again.
  owner.on_enrolled({membership.identity, holder.tenure - 1});
}

/// A holder that cannot use etcd is answered for by its peers. They first wait until a link to a dead one has failed.
void MembershipWatcher::answer_challenges() {
  const std::vector<Member>& members = context_.cluster.membership.members;
  if (!has_challenges_) return;
  // The wait begins again for a flag that may be new, and after a pause, during which no link can fail.
  const Instant now = context_.clock.now;
  const Directory::Revision revision = context_.cluster.membership_revision;
  const bool was_paused = now - std::exchange(flags_seen_at_, now) > patience() / 4;
  if (std::exchange(flags_revision_, revision) != revision || was_paused) vouch_at_ = now + patience() / 2;
  const auto refuse = [](Member& holder) {
    return std::exchange(holder.is_challenged, false) ? Error{} : Error{Code::invalid_request, "it has been answered"};
  };
  for (std::uint32_t id = 0; id < members.size() && !is_answering_; ++id) {
    if (!members[id].is_challenged) continue;
    is_answering_ = BrokerId{id} == context_.cluster.self || (owner.is_linked(BrokerId{id}) && now >= vouch_at_);
    if (is_answering_) update(members[id].name, refuse, [this](Error) { is_answering_ = false; });
  }
}

/// This is no part of enrolling, because a rebuild of etcd takes no write until every broker has enrolled.
void MembershipWatcher::record_configuration() {
  const Member& listed = context_.cluster.membership[context_.cluster.self];
  const bool names_site = !self_.site_name.empty() && listed.site_name.empty() &&
                          context_.cluster.membership.name_of_site(listed.site) == std::to_string(listed.site);
  if ((listed.asks_for_two_sites == self_.asks_for_two_sites && !names_site &&
       listed.advertised_address == self_.advertised_address) ||
      std::exchange(is_recording_configuration_, true))
    return;
  const auto change = [this](Member& member) {
    member.asks_for_two_sites = self_.asks_for_two_sites;
    member.site_name = self_.site_name;
    member.advertised_address = self_.advertised_address;
    return Error{};
  };
  update(self_.name, change, [this](const Error&) { is_recording_configuration_ = false; });
}

void MembershipWatcher::write(const Membership& membership, const Directory::Value& current) {
  const bool is_challenge = membership[membership.find(self_.name)].is_challenged;
  enrolling_ = true;
  directory_.swap(Membership::kKey, current.revision, encode_directory_value(membership, current.bytes),
                  [this, is_challenge](const Directory::Answer& answer) {
                    enrolling_ = false;
                    if (answer.swapped && is_challenge) flag_set_at_ = answer.value.revision;
                    if (answer.swapped && !is_challenge) has_won_ = true;
                    // If this was the winning write, it may have cleared the flag, which would look like a refusal.
                    if (!answer.reached && !is_challenge) flag_set_at_ = 0;
                    if (answer.reached) apply(answer.value);
                  });
}

/// An empty disk may take a name, and so may the present holder's disk when it is moved to a new address.
bool MembershipWatcher::stop_if_replaced(const Membership& membership) {
  const BrokerId id = membership.find(self_.name);
  if (id == kNoBroker || membership[id].peer_address == self_.peer_address) return false;
  const Enrolment last = owner.last_enrolment();
  const std::uint32_t listed = membership[id].tenure;
  // Two processes get the same tenure if etcd loses the first one's write.
  const bool is_replaced =
      last.cluster == membership.identity && (enrolled() ? listed >= last.tenure : listed > last.tenure);
  if (is_replaced) owner.on_replaced(membership[id]);
  return is_replaced;
}

void MembershipWatcher::apply(const Directory::Value& value) {
  auto membership = read_directory_value<Membership>(directory_, Membership::kKey, value.bytes);
  if (!membership || value.revision <= context_.cluster.membership_revision) return;
  // A running broker never changes clusters: it would bring the old one's logs into the new one.
  if (enrolled() && membership->identity != context_.cluster.membership.identity) return;
  if (stop_if_replaced(*membership)) return;
  const BrokerId id = membership->find(self_.name);
  if (!enrolled()) {
    if (!is_listed(*membership, self_)) return;
    if (is_displaced_in(*membership)) {
      withheld_ = value;
      return;
    }
    probe_.hang_up();
    context_.cluster.self = id;
    owner.on_enrolled({membership->identity, (*membership)[id].tenure});
  } else if (id != context_.cluster.self || (*membership)[id].tenure != context_.cluster.membership[id].tenure) {
    return owner.on_enrolment_lost("etcd has lost its entry in the membership");
  } else if ((*membership)[id].is_stopped) {
    return owner.on_enrolment_lost("it was recorded as stopped, but is running");
  }
  has_challenges_ = std::ranges::any_of(membership->members, &Member::is_challenged);
  context_.cluster.membership = std::move(*membership);
  context_.cluster.membership_revision = value.revision;
  context_.cluster.membership_bytes = value.bytes;
  context_.cluster.layout = Layout(context_.cluster.membership, context_.settings[setting::relay_fanout],
                                   context_.settings[setting::relay_percent]);
}

void MembershipWatcher::set_names_lost_in(std::uint64_t generation, std::function<void(bool)> done) {
  const Membership& present = context_.cluster.membership;
  const auto finish = [=, &present](bool reached) { done(reached && present.names_lost_in == generation); };
  if (present.names_lost_in == generation) return refresh(finish);
  Membership next = present;
  next.names_lost_in = generation;
  replace(next, [finish](const Directory::Answer& answer) { finish(answer.reached); });
}

void MembershipWatcher::clear_lost_names(Directory::Revision now, std::function<void(bool)> done) {
  Membership next = context_.cluster.membership;
  next.clear_lost_names(now);
  replace(next, [done = std::move(done)](const Directory::Answer& answer) { done(answer.swapped); });
}

void MembershipWatcher::report(const std::function<void(Membership&)>& change) {
  if (!context_.clock.due(next_report_)) return;
  next_report_ = context_.clock.now + context_.settings[setting::heartbeat];
  Membership next = context_.cluster.membership;
  change(next);
  replace(next, [](const Directory::Answer&) {});
}

void MembershipWatcher::replace(const Membership& next, std::function<void(const Directory::Answer&)> done) {
  const ClusterView& cluster = context_.cluster;
  directory_.swap(Membership::kKey, cluster.membership_revision, encode_directory_value(next, cluster.membership_bytes),
                  [this, done = std::move(done)](const Directory::Answer& answer) {
                    if (answer.reached) apply(answer.value);
                    done(answer);
                  });
}

void MembershipWatcher::refresh(std::function<void(bool)> done) {
  directory_.get(Membership::kKey, [this, done = std::move(done)](const Directory::Answer& answer) {
    if (answer.reached) apply(answer.value);
    done(answer.reached);
  });
}

void MembershipWatcher::update(std::string name, std::function<Error(Member&)> change,
                               std::function<void(Error)> done) {
  refresh([=, this](bool reached) {
    if (!reached) return done({Code::unavailable, directory_.why_unreached()});
    Membership membership = context_.cluster.membership;
    const BrokerId id = membership.find(name);
    if (id == kNoBroker) return done({Code::invalid_request, "there is no broker named " + name});
    if (Error error = change(membership.members[raw(id)]); error.code != Code::ok) return done(error);
    directory_.swap(Membership::kKey, context_.cluster.membership_revision,
                    encode_directory_value(membership, context_.cluster.membership_bytes),
                    [=, this](const Directory::Answer& answer) {
                      if (!answer.reached) return done({Code::unavailable, directory_.why_unreached()});
                      if (!answer.value.bytes.empty() && !decode_directory_value<Membership>(answer.value.bytes))
                        return done({Code::unavailable, "this broker cannot read the membership that etcd holds"});
                      apply(answer.value);
                      if (answer.swapped) return done({});
                      update(name, change, done);
                    });
  });
}

}  // namespace weir
