#include "core/log/placement/copy_inquiry.h"

#include <algorithm>

namespace weir {

using namespace replication;

constexpr Duration kLongestInquiry = 2s;

CopyInquiry::CopyInquiry(ReplicaStorage& storage)
    : context_(storage.services().context),
      peers_(storage.services().peers),
      log_(storage.id()),
      question_(context_.random() | 1),
      deadline_(context_.clock.now + kLongestInquiry) {}

bool CopyInquiry::work(const Placement& placement) {
  const Membership& membership = context_.cluster.membership;
  bool is_waiting = false;
  for (std::uint32_t id = 0; id < membership.members.size(); ++id) {
    const BrokerId broker{id};
    if (broker == context_.cluster.self || answers_.contains(broker)) continue;
    const Link link = peers_.reach_by_any_path(broker);
    if (link && std::exchange(asked_[broker], link) != link)
      peers_.send(link, PlacementUpdate{log_, placement, question_});
    // A holder whose last link failed may be back, so it gets the whole time.
    is_waiting |= link || placement.names(broker) || !peers_.detector().is_down(broker);
  }
  return !is_waiting || context_.clock.due(deadline_);
}

void CopyInquiry::on(Link from, const PlacementUpdate& update) {
  if (update.answer == question_) answers_[from.peer] = update.copy;
}

void CopyInquiry::note_fetching_in_vain(BrokerId broker) {
  if (const auto answer = answers_.find(broker); answer != answers_.end()) answer->second.is_fetching = false;
}

bool CopyInquiry::confirms(const CopyState& ours) const {
  const auto is_partner = [&](const auto& answer) {
    return answer.second.is_recoverable && epoch_of(answer.second.head) == epoch_of(ours.head);
  };
  return answers_.size() + 1 == context_.cluster.membership.members.size() && std::ranges::any_of(answers_, is_partner);
}

bool CopyInquiry::shows_nothing_beyond(const CopyState& ours, const Placement& placement,
                                       const Salvage& salvage) const {
  const Membership& membership = context_.cluster.membership;
  std::map<BrokerId, CopyState> copies = answers_;
  copies[context_.cluster.self] = ours;
  for (std::uint32_t id = 0; id < membership.members.size(); ++id)
    if (const BrokerId broker{id}; !copies.contains(broker) && (placement.names(broker) || !membership[broker].retired))
      return false;
  return std::ranges::none_of(copies, [&](const auto& entry) {
    const CopyState& copy = entry.second;
    // A restart finds what has not been overwritten of a copy that was discarded.
    if (!placement.names(entry.first) && copy.head < copy.saved) return false;
    return copy.is_working || copy.is_fetching || copy.is_recoverable ||
           std::max({salvage.unless_known_abandoned(copy.head), salvage.unless_known_abandoned(copy.newest),
                     copy.saved}) > ours.head;
  });
}

Error CopyInquiry::judge(const CopyState& ours, bool empty) const {
  std::map<BrokerId, CopyState> copies = answers_;
  copies[context_.cluster.self] = ours;
  BrokerId best_holder = kNoBroker;
  Offset best_head = 0, saved = 0;
  for (const auto& [broker, copy] : copies) {
    const std::string name = context_.cluster.name_of(broker);
    if (copy.is_working) return {Code::invalid_request, "this log needs no recovery: " + name + " has a complete copy"};
    if (copy.is_fetching) return {Code::unavailable, name + " is still fetching this log; try again later"};
    saved = std::max(saved, copy.saved);
    if (!copy.is_recoverable || copy.head <= best_head) continue;
    best_head = copy.head;
    best_holder = broker;
  }
  if (best_head == 0 || best_head < saved) {
    // The Recovery refuses a copy that we know to be flawed, and says why.
    if (empty || !ours.is_recoverable) return {};
    return {Code::data_lost, "no copy in reach has all that was saved; bring a holder back, or start the log empty"};
  }
  if (!empty && ours.is_recoverable && ours.head == best_head) return {};
  return {Code::invalid_request, "the best copy of this log is on " + context_.cluster.name_of(best_holder) +
                                     ", and this would destroy it; recover the log from that copy"};
}

}  // namespace weir
