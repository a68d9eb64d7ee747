#pragma once

#include <cstddef>

#include "base/check.h"

namespace weir::gateway {

/// A limited amount of something that tenants draw on, such as memory. A tenant may hold at most `ratio` times what is
/// still free. So a tenant that is alone may have most of it, and yet each one leaves some for the next, however many
/// tenants there are. Network switches share their packet buffers by this rule, under the name of dynamic thresholds.
///
/// The pool only counts: its owner keeps each tenant's own count, and decides what to do when there is no room.
class Pool {
 public:
  /// With a ratio of 0 there is only one tenant, which may have everything.
  Pool(std::size_t limit, std::size_t ratio) : limit_(limit), ratio_(ratio) {}

  std::size_t limit() const { return limit_; }
  std::size_t used() const { return used_; }

  bool has_room_for(std::size_t more) const { return used_ + more <= limit_; }
  /// Whether a tenant that holds `held` would be within its share with `more`.
  bool has_room_for(std::size_t more, std::size_t held) const {
    return has_room_for(more) && (ratio_ == 0 || held + more <= ratio_ * (limit_ - used_ - more));
  }

  /// Notes that one part of what a tenant holds, which was `part`, has become `now`. Updates `held` and `part` too.
  void charge(std::size_t& held, std::size_t& part, std::size_t now) {
    WEIR_CHECK(part <= held && held <= used_);
    used_ += now - part;
    held += now - part;
    part = now;
  }

 private:
  std::size_t limit_, ratio_, used_ = 0;
};

}  // namespace weir::gateway
