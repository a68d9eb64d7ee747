#include "core/directory/peer_poll.h"

#include "core/cluster/settings.h"

namespace weir::directory {

void PeerPoll::begin(Purpose purpose, const Store::WriteId& seen) {
  // Until the cluster is founded, etcd has nothing to lose.
  seen_ = local_.header().has_cluster ? KnownWrite{local_.header().newest.generation, seen} : KnownWrite{};
  local_.add_unconfirmed(seen_.generation, {seen_.write});
  ++number_;
  purpose_ = purpose;
  began_ = clock_.now;
  asked_.clear();
}

/// If this broker is a witness, it asks itself like any other.
void PeerPoll::ask(const std::vector<BrokerId>& brokers) {
  for (const BrokerId broker : brokers) {
    if (has_replied(broker)) continue;
    // Usually enough reply without the few that cannot be reached, so proxied links are a last resort.
    const bool is_late = clock_.due(began_ + settings_[setting::heartbeat]);
    const Link link = is_late ? peers_.reach_by_any_path(broker) : peers_.reach(broker);
    if (!link || asked_[broker].link == link) continue;
    asked_[broker].link = link;
    peers_.send(link, Query{number_, purpose_, seen_});
  }
}

bool PeerPoll::on_frame(Link from, Bytes frame) {
  const auto on_query = [&](const Query& query) {
    local_.add_unconfirmed(query.seen.generation, {query.seen.write});
    local_.write_unconfirmed();
    owed_[from.peer] = {from, query.number, query.purpose == Purpose::check ? 0 : local_.newest_write_mark()};
    if (query.purpose != Purpose::confirm) owed_after_next_read_[from.peer] = owed_[from.peer];
    was_asked_ = true;
    send_replies();
  };
  const auto on_reply = [&](const Reply& reply) {
    // A reply on another link may be meant for an earlier process of this broker, which used the same numbers.
    if (reply.number != number_ || asked_[from.peer].link != from) return;
    local_.add_unconfirmed(reply.generation, reply.unconfirmed);
    asked_[from.peer].has_replied = true;
    asked_[from.peer].may_have_forgotten = reply.may_have_forgotten;
    asked_[from.peer].is_unsealed = reply.is_unsealed;
    asked_[from.peer].has_read_etcd |= reply.has_read_etcd;
    clock_.wake_at(clock_.now);
  };
  return wire::dispatch<Query>(frame, on_query) || wire::dispatch<Reply>(frame, on_reply);
}

void PeerPoll::send_replies() {
  std::erase_if(owed_, [this](const auto& entry) {
    const OwedReply& owed = entry.second;
    if (!local_.is_on_disk(owed.after)) return false;
    peers_.send(owed.link, Reply{owed.number, local_.header().newest.generation, local_.header().unconfirmed,
                                 may_have_forgotten_, local_.header().is_unsealed, owed.has_read_etcd});
    if (may_have_forgotten_) owed_again_[entry.first] = owed;
    return true;
  });
}

void PeerPoll::on_caught_up() {
  may_have_forgotten_ = false;
  local_.note_etcd_checked();
  owed_.merge(std::exchange(owed_again_, {}));
}

void PeerPoll::on_read_sent() {
  for (const auto& [broker, owed] : std::exchange(owed_after_next_read_, {})) owed_after_read_[broker] = owed;
}

void PeerPoll::on_read_answered() {
  for (const auto& [broker, owed] : std::exchange(owed_after_read_, {})) {
    OwedReply& latest = owed_.try_emplace(broker, owed).first->second;
    latest.has_read_etcd |= latest.link == owed.link && latest.number == owed.number;
  }
  send_replies();
}

bool PeerPoll::has_replied(BrokerId broker) const {
  const auto found = asked_.find(broker);
  return found != asked_.end() && found->second.has_replied;
}

bool PeerPoll::rests_on_unsealed_witnesses(const Witnesses& witnesses) const {
  const auto replied = [this](BrokerId broker) { return has_replied(broker); };
  const auto is_unsealed = [this](BrokerId broker) { return has_replied_unsealed(broker); };
  const auto vouches = [&](BrokerId broker) { return has_replied(broker) && !is_unsealed(broker); };
  if (std::ranges::all_of(witnesses.all(), replied) || witnesses.can_check_despite(kNoBroker, vouches)) return false;
  if (std::ranges::any_of(asked_, [](const auto& entry) { return entry.second.has_read_etcd; })) return false;
  // If most are unsealed, the cluster is new or has been restored, and goes on without the rest.
  return !witnesses.can_check(is_unsealed);
}

bool PeerPoll::has_enough_replies(const Witnesses& witnesses) const {
  const PlantedBugs& planted = settings_.planted;
  const auto replied = [this](BrokerId broker) { return has_replied(broker); };
  if (purpose_ == Purpose::confirm) return planted.confirm_writes_alone || witnesses.can_confirm(replied);
  if (planted.use_etcd_without_polling) return true;
  if (!witnesses.can_check(replied) || rests_on_unsealed_witnesses(witnesses)) return false;
  // A check must not rest on one witness that may have forgotten a write. But it cannot wait for every witness, since
  // any one broker may stay dead.
  const std::vector<BrokerId> all = witnesses.all();
  const auto is_doubtful_and_needed = [&](BrokerId witness) {
    return replied(witness) && asked_.at(witness).may_have_forgotten && !witnesses.can_check_despite(witness, replied);
  };
  return std::ranges::count_if(all, std::not_fn(replied)) <= 1 || std::ranges::none_of(all, is_doubtful_and_needed);
}

}  // namespace weir::directory
