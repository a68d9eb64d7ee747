#include "gateway/service/firms.h"

#include <algorithm>
#include <vector>

namespace weir::gateway {
namespace {

/// Going on wakes all of a firm's connections, so it is not done at every chance.
constexpr Duration kReviewInterval = 10ms;

void wake_all(const FirmUse& firm) {
  for (Holder* holder : firm.holders) holder->wake();
}

}  // namespace

Firms::Firms(std::size_t most_descriptors, std::size_t most_bytes, bool is_secure)
    : descriptors_(most_descriptors, is_secure ? 3 : 0),
      kept_(most_bytes / 2, is_secure ? 3 : 0),
      buffered_(most_bytes / 4, is_secure ? 1 : 0) {}

FirmUse& Firms::named(const std::string& name) {
  FirmUse& firm = firms_[name];
  firm.name = name;
  return firm;
}

Error Firms::check_room(const FirmUse& firm, std::size_t descriptors, std::size_t kept_bytes) const {
  if (!descriptors_.has_room_for(descriptors))
    return {Code::unavailable, "this broker has no room for more STOMP clients"};
  if (descriptors > 0 && !descriptors_.has_room_for(descriptors, firm.holdings.descriptors))
    return {Code::quota_exceeded, "the firm's STOMP clients have their share of this broker's open files"};
  if (!kept_.has_room_for(kept_bytes, firm.holdings.kept_bytes)) {
    return {Code::quota_exceeded,
            "the firm's STOMP connections and subscriptions have their share of this broker's stomp_bytes"};
  }
  return {};
}

/// A firm that holds little is never slowed, whatever others have done to the pool.
bool Firms::has_buffers_to_spare(const FirmUse& firm, std::size_t spare) const {
  const std::size_t held = firm.holdings.buffered_bytes;
  return held <= buffered_.limit() / 64 || buffered_.has_room_for(spare, held);
}

void Firms::charge(FirmUse& firm, Holder& holder, const Holdings& holdings, Instant now) {
  descriptors_.charge(firm.holdings.descriptors, holder.holdings.descriptors, holdings.descriptors);
  kept_.charge(firm.holdings.kept_bytes, holder.holdings.kept_bytes, holdings.kept_bytes);
  buffered_.charge(firm.holdings.buffered_bytes, holder.holdings.buffered_bytes, holdings.buffered_bytes);
  if (buffered_.used() > 2 * buffered_.limit()) next_review_ = now;
  if (firm.are_buffers_full() || has_buffers_to_spare(firm, 0)) return;
  firm.full_since = now;
  next_review_ = std::min(next_review_, now + kReviewInterval);
  wake_all(firm);
}

Instant Firms::review(Instant now) {
  if (now < next_review_) return next_review_;
  // The heaviest goes first, since what it gives up may be enough for the others.
  std::vector<FirmUse*> by_size;
  for (auto& [name, firm] : firms_)
    if (firm.holdings.buffered_bytes > 0 || firm.are_buffers_full()) by_size.push_back(&firm);
  std::ranges::sort(by_size, std::greater(), [](const FirmUse* firm) { return firm->holdings.buffered_bytes; });

  next_review_ = kNever;
  for (FirmUse* firm : by_size) {
    const bool is_overdue = firm->full_since <= now - kPatience && !has_buffers_to_spare(*firm, 0);
    if (is_overdue || buffered_.used() > 2 * buffered_.limit()) shed_from(*firm);
    if (!firm->are_buffers_full()) continue;
    if (has_buffers_to_spare(*firm, 0)) {
      firm->full_since = kNever;
      wake_all(*firm);
    } else {
      next_review_ = std::min(next_review_, now + kReviewInterval);
    }
  }
  return next_review_;
}

/// Ends the firm's largest connections, until the rest have some room to work in.
void Firms::shed_from(FirmUse& firm) {
  std::vector<Holder*> by_size(firm.holders.begin(), firm.holders.end());
  std::ranges::sort(by_size, std::greater(), [](const Holder* holder) { return holder->holdings.buffered_bytes; });
  for (Holder* holder : by_size) {
    const bool is_far_over = buffered_.used() > 2 * buffered_.limit();
    if (holder->holdings.buffered_bytes == 0) return;
    if (!is_far_over && has_buffers_to_spare(firm, firm.holdings.buffered_bytes / 4)) return;
    holder->shed({Code::quota_exceeded,
                  "the firm's STOMP connections have filled their share of this broker's stomp_bytes with what is "
                  "unread, unacknowledged or half sent, and this one held the most"});
    WEIR_CHECK(holder->holdings.buffered_bytes == 0);
  }
}

}  // namespace weir::gateway
