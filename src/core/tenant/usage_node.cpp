#include "core/tenant/usage_node.h"

#include <algorithm>
#include <utility>

namespace weir {

void UsageNode::join(SideId side) {
  leave(side);
  sides_[side] = {};
  has_new_side_ = true;
}

void UsageNode::leave(SideId side) {
  const auto gone = sides_.extract(side);
  if (!gone) return;
  for (std::size_t tenant = 0; tenant < gone.mapped().tenants.size(); ++tenant) {
    const Sum& received = gone.mapped().tenants[tenant].received;
    totals_[tenant].sum.usage -= received.usage;
    totals_[tenant].sum.tally -= received.tally;
    if (received.usage != Usage{} || received.tally != Tally{}) note_change(tenant);
  }
}

LogSum UsageNode::logs() const {
  const auto found = by_name_.find(kLogs);
  return found == by_name_.end() ? LogSum{} : totals_[found->second].sum.tally.logs;
}

void UsageNode::keep_reserved(SideId side) {
  const auto found = sides_.find(side);
  if (found == sides_.end()) return;
  if (kept_.empty()) kept_.emplace_back();
  kept_.push_back({logs()});
  for (std::size_t tenant = 0; tenant < found->second.tenants.size(); ++tenant) {
    const Sum& received = found->second.tenants[tenant].received;
    Usage ceiling = received.usage;
    ceiling += received.tally.reserved;
    ceiling -= received.tally.kept;
    ceiling.connections = 0;  // They end with their broker.
    keep(kept_.back(), tenant, ceiling);
    keep(kept_.front(), tenant, received.tally.kept);
  }
}

void UsageNode::keep(Layer& layer, std::size_t tenant, const Usage& usage) {
  if (usage == Usage{}) return;
  layer.by_tenant[tenant] += usage;
  totals_[tenant].sum.tally += {.reserved = usage, .kept = usage};
  note_change(tenant);
}

void UsageNode::review_kept(LogSum all) {
  if (kept_.empty()) return;
  const LogSum now = logs();
  release_kept(now == all ? 0 : std::ranges::find(kept_, now, &Layer::logs_before) - kept_.begin());
}

void UsageNode::release_kept(std::size_t first_layer) {
  for (; kept_.size() > first_layer; kept_.pop_back()) {
    for (const auto& [tenant, usage] : kept_.back().by_tenant) {
      totals_[tenant].sum.tally -= {.reserved = usage, .kept = usage};
      note_change(tenant);
    }
  }
}

void UsageNode::note_change(std::size_t tenant) {
  if (!std::exchange(totals_[tenant].has_changed, true)) changed_.push_back(tenant);
}

void UsageNode::receive(SideId side, const std::vector<Reading>& readings) {
  const auto found = sides_.find(side);
  if (found == sides_.end()) return;
  for (const Reading& reading : readings) {
    const std::size_t tenant = by_name_.try_emplace(reading.tenant, totals_.size()).first->second;
    if (tenant == totals_.size()) totals_.push_back({reading.tenant});
    found->second.tenants.resize(totals_.size());
    Sum &received = found->second.tenants[tenant].received, &total = totals_[tenant].sum;
    total.usage -= received.usage;
    total.usage += reading.usage;
    received.usage = reading.usage;
    total.tally -= received.tally;
    total.tally += reading.tally;
    received.tally = reading.tally;
    total.spent += reading.spent;
    received.spent += reading.spent;
    note_change(tenant);
  }
}

void UsageNode::add_update(std::vector<Reading>& updates, Side& side, std::size_t tenant) const {
  auto& [received, sent, sent_tally] = side.tenants[tenant];
  Sum others = totals_[tenant].sum;
  others.usage -= received.usage;
  others.spent -= std::exchange(received.spent, {});
  others.tally -= received.tally;
  if (sent != others.usage || others.spent != Spending{} || sent_tally != others.tally)
    updates.push_back({totals_[tenant].tenant, others.usage, others.spent, others.tally});
  sent = others.usage;
  sent_tally = others.tally;
}

void UsageNode::send_updates(const std::function<void(SideId, std::vector<Reading>)>& send) {
  for (auto& [id, side] : sides_) {
    std::vector<Reading> updates;
    updates.reserve(changed_.size());
    side.tenants.resize(totals_.size());
    if (side.is_new)
      for (std::size_t tenant = 0; tenant < totals_.size(); ++tenant) add_update(updates, side, tenant);
    else
      for (const std::size_t tenant : changed_) add_update(updates, side, tenant);
    side.is_new = false;
    if (!updates.empty()) send(id, std::move(updates));
  }
  for (const std::size_t tenant : changed_) {
    totals_[tenant].sum.spent = {};
    totals_[tenant].has_changed = false;
  }
  changed_.clear();
  has_new_side_ = false;
}

}  // namespace weir
