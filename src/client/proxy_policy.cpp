#include "client/proxy_policy.h"

namespace weir::client {

std::optional<std::size_t> ProxyPolicy::need(std::string_view address, bool is_connected, Instant now) {
  std::erase_if(needs_, [now](const auto& entry) { return now - entry.second.latest > kForgottenAfter; });
  Need& need = needs_.try_emplace(std::string(address), Need{.since = now, .next_attempt = now}).first->second;
  need.latest = now;
  const Duration waited = now - need.since;
  if (waited >= kUnreachableAfter && on_unreachable_)
    on_unreachable_(address, need.failure.empty() ? "no answer through any other broker" : need.failure);
  need.needs_until_attempt = std::max(need.needs_until_attempt - 1, 0);
  if (waited < (is_connected ? kFirstAttemptIfConnected : kFirstAttemptAfter)) return std::nullopt;
  if (now < need.next_attempt || need.needs_until_attempt > 0) return std::nullopt;
  need.next_attempt = now + kBetweenAttempts;
  need.needs_until_attempt = kNeedsBetweenAttempts;
  return need.attempts++;
}

Instant ProxyPolicy::note_outage(std::string_view first_server, Instant now) {
  if (!on_unreachable_) return kNever;
  if (outage_since_ == kNever || now - outage_noted_at_ > kForgottenAfter) outage_since_ = now;
  outage_noted_at_ = now;
  if (now - outage_since_ >= kUnreachableAfter) on_unreachable_(first_server, "no broker answers");
  return now + kForgottenAfter / 4;
}

void ProxyPolicy::note_failure(std::string_view address, std::string_view via, std::string_view reason) {
  if (const auto found = needs_.find(address); found != needs_.end())
    found->second.failure = "through " + std::string(via) + ": " + std::string(reason);
}

void ProxyPolicy::note_answer(std::string_view address) {
  outage_since_ = kNever;
  if (const auto found = needs_.find(address); found != needs_.end()) needs_.erase(found);
}

}  // namespace weir::client
