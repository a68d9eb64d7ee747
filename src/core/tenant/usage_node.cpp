#include "core/tenant/usage_node.h"

#include <utility>

#include "base/check.h"

namespace weir {

void UsageNode::join(SideId side) {
  leave(side);
  sides_[side] = {};
  has_newcomer_ = true;
}

void UsageNode::leave(SideId side) {
  const auto gone = sides_.extract(side);
  if (!gone) return;
  for (const auto& [tenant, sum] : gone.mapped().heard) {
    WEIR_CHECK(totals_.contains(tenant));
    totals_[tenant].usage -= sum.usage;
    changed_.insert(tenant);
  }
}

void UsageNode::hear(SideId side, const std::vector<Reading>& readings) {
  const auto found = sides_.find(side);
  if (found == sides_.end()) return;
  for (const Reading& reading : readings) {
    Sum &heard = found->second.heard[reading.tenant], &total = totals_[reading.tenant];
    total.usage -= std::exchange(heard.usage, reading.usage);
    total.usage += reading.usage;
    total.spent += reading.spent;
    heard.spent += reading.spent;
    changed_.insert(reading.tenant);
  }
}

void UsageNode::add_news(std::vector<Reading>& news, Side& side, const std::string& tenant) {
  Sum others = totals_[tenant];
  if (const auto own = side.heard.find(tenant); own != side.heard.end()) {
    others.usage -= own->second.usage;
    others.spent -= std::exchange(own->second.spent, {});
  }
  if (std::exchange(side.told[tenant], others.usage) != others.usage || others.spent != Spending{})
    news.push_back({tenant, others.usage, others.spent});
}

void UsageNode::tell(const std::function<void(SideId, std::vector<Reading>)>& send) {
  for (auto& [id, side] : sides_) {
    std::vector<Reading> news;
    if (std::exchange(side.is_new, false))
      for (const auto& [tenant, total] : totals_) add_news(news, side, tenant);
    else
      for (const std::string& tenant : changed_) add_news(news, side, tenant);
    if (!news.empty()) send(id, std::move(news));
  }
  for (const std::string& tenant : std::exchange(changed_, {})) totals_[tenant].spent = {};
  has_newcomer_ = false;
}

}  // namespace weir
