#include "core/cluster/audit_trail.h"

namespace weir {
namespace {

constexpr Duration kPatienceWithTheLog = 4s, kTimeToRepeatARequest = 10s;

Error unwritten_line() { return {Code::unavailable, "this broker cannot write the order's audit line to its log"}; }

}  // namespace

void AuditTrail::write_before(std::string_view line, Instant now, Then then) {
  if (!write_) return then({});
  if (overdue_ && !overdue_()) return then(unwritten_line());
  waiting_.push_back({std::string(line), write_(line), now + kPatienceWithTheLog, std::move(then)});
}

void AuditTrail::write(std::string_view line) const {
  if (write_) write_(line);
}

void AuditTrail::write_unless_recent(const std::string& line, Instant now) {
  if (!repeated_.try_emplace(line, kNever).second) return;
  write_before(line, now, [this, line, now](const Error& error) {
    repeated_.erase(line);
    if (error.code == Code::ok) repeated_[line] = now;
  });
}

bool AuditTrail::has_written(const std::string& line, Instant now) {
  write_unless_recent(line, now);
  const auto found = repeated_.find(line);
  return found != repeated_.end() && found->second != kNever;
}

/// No event tells us when the log's thread has written a line, so it is polled.
Instant AuditTrail::work(Instant now) {
  std::erase_if(repeated_, [now](const auto& entry) { return entry.second < now - kTimeToRepeatARequest; });
  while (!waiting_.empty()) {
    const bool is_written = waiting_.front().is_written();
    if (!is_written && now < waiting_.front().deadline) return now + 1ms;
    const Waiting first = std::move(waiting_.front());
    waiting_.pop_front();
    if (!is_written) overdue_ = write_(first.line + ", and is refused, because that line was not written in time");
    first.then(is_written ? Error{} : unwritten_line());
  }
  return kNever;
}

}  // namespace weir
