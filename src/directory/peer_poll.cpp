#include "directory/peer_poll.h"

namespace weir::directory {
namespace {
/// It is even, so that each of two equal sites is exactly half of it.
constexpr std::size_t kSampleSize = 10;
}  // namespace

std::vector<BrokerId> sample_of_brokers(const Roster& roster, BrokerId self) {
  std::vector<BrokerId> ring;
  for (std::uint32_t id = 0; id < roster.members.size(); ++id)
    if (BrokerId{id} == self || !roster.members[id].retired) ring.push_back(BrokerId{id});
  std::ranges::stable_sort(ring, {}, [&](BrokerId broker) { return roster[broker].site; });
  std::rotate(ring.begin(), std::ranges::find(ring, self), ring.end());

  std::vector<BrokerId> sample;
  const std::size_t size = std::min(kSampleSize, ring.size());
  for (std::size_t n = 0; n < size; ++n) sample.push_back(ring[n * ring.size() / size]);
  return sample;
}

void PeerPoll::restart() {
  ++number_;
  began_ = context_.now;
  has_had_contact_ = false;
  sample_.clear();
  asked_.clear();
  holders_.clear();
}

void PeerPoll::repeat() {
  if (2 * replies() > sample_.size()) return restart();
  ++number_;
  has_had_contact_ = false;
  asked_.clear();
}

void PeerPoll::work() {
  if (sample_.empty() || context_.chores) sample_ = sample_of_brokers(context_.roster, context_.self);
  for (const BrokerId broker : sample_) ask(broker);
  for (const auto& [stream, holders] : holders_) {
    ask(holders.first);
    ask(holders.second);
  }
}

void PeerPoll::ask(BrokerId broker) {
  if (has_replied(broker)) return;
  // Usually a majority replies without the few that cannot be reached, so detours are a last resort.
  const Link link = is_overdue() ? peers_.reach_by_any_path(broker) : peers_.reach(broker);
  if (!link || asked_[broker].link == link) return;
  asked_[broker].link = link;
  peers_.send(link, Query{number_});
}

bool PeerPoll::on_frame(Link from, Bytes frame) {
  const auto on_query = [&](const Query& query) { peers_.send(from, Reply{query.number}); };
  const auto on_reply = [&](const Reply& reply) {
    if (reply.number == number_) asked_[from.peer].has_replied = true;
  };
  return wire::dispatch<Query>(frame, on_query) || wire::dispatch<Reply>(frame, on_reply);
}

bool PeerPoll::has_replied(BrokerId broker) const {
  const auto found = asked_.find(broker);
  return broker == context_.self || (found != asked_.end() && found->second.has_replied);
}

std::vector<BrokerId> PeerPoll::missing() const {
  std::vector<BrokerId> missing = sample_;
  std::erase_if(missing, [this](BrokerId broker) { return has_replied(broker); });
  return missing;
}

bool PeerPoll::has_enough_replies() const {
  if (context_.settings.planted.use_etcd_without_polling) return true;
  if (2 * replies() > sample_.size()) return true;
  // A broker that reaches nobody has no use for etcd, since every log needs a partner. One that has been called by a
  // broker which joined lately does: it can reach that broker only once it has read the new roster.
  const bool is_alone =
      !has_had_contact_ && std::ranges::none_of(asked_, [](const auto& asked) { return asked.second.has_replied; });
  if (is_alone || !is_overdue()) return false;
  return 2 * replies() == sample_.size() || has_heard_from_every_stream();
}

bool PeerPoll::has_heard_from_every_stream() const {
  const auto has_holder_replied = [this](const auto& stream) {
    return has_replied(stream.second.first) || has_replied(stream.second.second);
  };
  return holders_.size() == context_.roster.shape.streams && std::ranges::all_of(holders_, has_holder_replied);
}

}  // namespace weir::directory
