#include "core/tenant/junction.h"

#include <utility>

#include "base/check.h"

namespace weir {

void Junction::join(SideId side) {
  leave(side);
  sides_[side] = {};
  has_newcomer_ = true;
}

void Junction::leave(SideId side) {
  const auto gone = sides_.extract(side);
  if (!gone) return;
  for (const auto& [firm, sum] : gone.mapped().heard) {
    WEIR_CHECK(totals_.contains(firm));
    totals_[firm].usage -= sum.usage;
    changed_.insert(firm);
  }
}

void Junction::hear(SideId side, const std::vector<Reading>& readings) {
  const auto found = sides_.find(side);
  if (found == sides_.end()) return;
  for (const Reading& reading : readings) {
    Sum &heard = found->second.heard[reading.firm], &total = totals_[reading.firm];
    total.usage -= std::exchange(heard.usage, reading.usage);
    total.usage += reading.usage;
    total.spent += reading.spent;
    heard.spent += reading.spent;
    changed_.insert(reading.firm);
  }
}

void Junction::add_news(std::vector<Reading>& news, Side& side, const std::string& firm) {
  Sum others = totals_[firm];
  if (const auto own = side.heard.find(firm); own != side.heard.end()) {
    others.usage -= own->second.usage;
    others.spent -= std::exchange(own->second.spent, {});
  }
  if (std::exchange(side.told[firm], others.usage) != others.usage || others.spent != Spending{})
    news.push_back({firm, others.usage, others.spent});
}

void Junction::tell(const std::function<void(SideId, std::vector<Reading>)>& send) {
  for (auto& [id, side] : sides_) {
    std::vector<Reading> news;
    if (std::exchange(side.is_new, false))
      for (const auto& [firm, total] : totals_) add_news(news, side, firm);
    else
      for (const std::string& firm : changed_) add_news(news, side, firm);
    if (!news.empty()) send(id, std::move(news));
  }
  for (const std::string& firm : std::exchange(changed_, {})) totals_[firm].spent = {};
  has_newcomer_ = false;
}

}  // namespace weir
