#include "core/tenant/usage_node.h"

#include <utility>

#include "base/check.h"

namespace weir {

void UsageNode::join(SideId side) {
  leave(side);
  sides_[side] = {};
  has_new_side_ = true;
}

void UsageNode::leave(SideId side) {
  const auto gone = sides_.extract(side);
  if (!gone) return;
  for (const auto& [tenant, sum] : gone.mapped().received) {
    WEIR_CHECK(totals_.contains(tenant));
    totals_[tenant].usage -= sum.usage;
    changed_.insert(tenant);
  }
}

void UsageNode::receive(SideId side, const std::vector<Reading>& readings) {
  const auto found = sides_.find(side);
  if (found == sides_.end()) return;
  for (const Reading& reading : readings) {
    Sum &received = found->second.received[reading.tenant], &total = totals_[reading.tenant];
    total.usage -= received.usage;
    total.usage += reading.usage;
    received.usage = reading.usage;
    total.spent += reading.spent;
    received.spent += reading.spent;
    changed_.insert(reading.tenant);
  }
}

void UsageNode::add_update(std::vector<Reading>& updates, Side& side, const std::string& tenant) {
  Sum others = totals_[tenant];
  if (const auto own = side.received.find(tenant); own != side.received.end()) {
    others.usage -= own->second.usage;
    others.spent -= own->second.spent;
    own->second.spent = {};
  }
  Usage& sent = side.sent[tenant];
  if (sent != others.usage || others.spent != Spending{}) updates.push_back({tenant, others.usage, others.spent});
  sent = others.usage;
}

void UsageNode::send_updates(const std::function<void(SideId, std::vector<Reading>)>& send) {
  for (auto& [id, side] : sides_) {
    std::vector<Reading> updates;
    if (side.is_new)
      for (const auto& [tenant, total] : totals_) add_update(updates, side, tenant);
    else
      for (const std::string& tenant : changed_) add_update(updates, side, tenant);
    side.is_new = false;
    if (!updates.empty()) send(id, std::move(updates));
  }
  for (const std::string& tenant : changed_) totals_[tenant].spent = {};
  changed_.clear();
  has_new_side_ = false;
}

}  // namespace weir
