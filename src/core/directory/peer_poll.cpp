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
    was_asked_ = true;
    send_replies();
  };
  const auto on_reply = [&](const Reply& reply) {
    // A reply on another link may be meant for an earlier process of this broker, which used the same numbers.
    if (reply.number != number_ || asked_[from.peer].link != from) return;
    local_.add_unconfirmed(reply.generation, reply.unconfirmed);
    asked_[from.peer].has_replied = true;
    asked_[from.peer].may_have_forgotten = reply.may_have_forgotten;
    clock_.wake_at(clock_.now);
  };
  return wire::dispatch<Query>(frame, on_query) || wire::dispatch<Reply>(frame, on_reply);
}

void PeerPoll::send_replies() {
  std::erase_if(owed_, [this](const auto& entry) {
    const OwedReply& owed = entry.second;
    if (!local_.is_on_disk(owed.after)) return false;
    peers_.send(owed.link, Reply{owed.number, local_.header().newest.generation, local_.header().unconfirmed,
                                 may_have_forgotten_});
    if (may_have_forgotten_) owed_again_[entry.first] = owed;
    return true;
  });
}

void PeerPoll::on_caught_up() {
  may_have_forgotten_ = false;
  owed_.merge(std::exchange(owed_again_, {}));
}

bool PeerPoll::has_replied(BrokerId broker) const {
  const auto found = asked_.find(broker);
  return found != asked_.end() && found->second.has_replied;
}

bool PeerPoll::has_enough_replies(const Witnesses& witnesses) const {
  const PlantedBugs& planted = settings_.planted;
  const auto replied = [this](BrokerId broker) { return has_replied(broker); };
  if (purpose_ == Purpose::confirm) return planted.confirm_writes_alone || witnesses.can_confirm(replied);
  if (planted.use_etcd_without_polling) return true;
  if (!witnesses.can_check(replied)) return false;
  // A check must not rest on one witness that may have forgotten a write. But it cannot wait for every witness, since
  // any one broker may stay dead.
  const std::vector<BrokerId> all = witnesses.all();
  const auto is_doubtful_and_needed = [&](BrokerId witness) {
    return replied(witness) && asked_.at(witness).may_have_forgotten && !witnesses.can_check_despite(witness, replied);
  };
  return std::ranges::count_if(all, std::not_fn(replied)) <= 1 || std::ranges::none_of(all, is_doubtful_and_needed);
}

}  // namespace weir::directory
