#include "client/detours.h"

namespace weir::client {

std::optional<std::size_t> Detours::need(std::string_view address, bool is_connected, Instant now) {
  std::erase_if(needs_, [now](const auto& entry) { return now - entry.second.latest > kForgottenAfter; });
  Need& need = needs_.try_emplace(std::string(address), Need{.since = now, .next_call = now}).first->second;
  need.latest = now;
  const Duration waited = now - need.since;
  if (waited >= kUnreachableAfter && on_unreachable_)
    on_unreachable_(address, need.failure.empty() ? "no answer through any other broker" : need.failure);
  need.needs_until_call = std::max(need.needs_until_call - 1, 0);
  if (waited < (is_connected ? kFirstCallIfConnected : kFirstCallAfter)) return std::nullopt;
  if (now < need.next_call || need.needs_until_call > 0) return std::nullopt;
  need.next_call = now + kBetweenCalls;
  need.needs_until_call = kNeedsBetweenCalls;
  return need.calls++;
}

Instant Detours::note_blackout(std::string_view first_server, Instant now) {
  if (!on_unreachable_) return kNever;
  if (blackout_since_ == kNever || now - blackout_noted_at_ > kForgottenAfter) blackout_since_ = now;
  blackout_noted_at_ = now;
  if (now - blackout_since_ >= kUnreachableAfter) on_unreachable_(first_server, "no broker answers");
  return now + kForgottenAfter / 4;
}

void Detours::note_failure(std::string_view address, std::string_view via, std::string_view reason) {
  if (const auto found = needs_.find(address); found != needs_.end())
    found->second.failure = "through " + std::string(via) + ": " + std::string(reason);
}

void Detours::note_answer(std::string_view address) {
  blackout_since_ = kNever;
  if (const auto found = needs_.find(address); found != needs_.end()) needs_.erase(found);
}

}  // namespace weir::client
