#include "core/directory/broker_lifetime.h"

#include <fmt/format.h>

namespace weir::directory {

void BrokerLifetime::restart_broker(std::string_view why) {
  if (std::exchange(must_restart_, true)) return;
  context_.telemetry.notice("broker_restarting", why);
  runtime_.on_must_restart();
}

void BrokerLifetime::stop_as_replaced(const std::string& by) {
  if (std::exchange(must_restart_, true)) return;
  const std::string why = fmt::format("the broker {} has been replaced by {}", name_, by);
  context_.telemetry.notice("broker_replaced", why);
  runtime_.on_replaced(why);
}

void BrokerLifetime::stop_as_left_behind() {
  left_behind_mark_ = local_.set_left_behind(true);
  context_.clock.wake_at(context_.clock.now);
}

bool BrokerLifetime::finish_stopping() {
  if (!left_behind_mark_) return false;
  if (local_.is_on_disk(*left_behind_mark_) && !std::exchange(must_restart_, true)) {
    context_.telemetry.notice("folder_missed_a_restore");
    runtime_.on_left_behind();
  }
  return true;
}

void BrokerLifetime::step_aside() {
  is_stepping_aside_ = true;
  Enrolment enrolment = last_enrolment();
  enrolment.is_displaced = true;
  local_.set_enrolment(enrolment);
}

/// A folder that has served a cluster but records no tenure counts as of the first, so that damage cannot make a
/// replaced broker look like a new one.
Enrolment BrokerLifetime::last_enrolment() const {
  const Enrolment& recorded = local_.header().enrolment;
  return recorded.cluster != 0 ? recorded : Enrolment{runtime_.cluster.value_or(0)};
}

bool BrokerLifetime::finish_stepping_aside() {
  if (!is_stepping_aside_ || !local_.is_enrolment_on_disk()) return false;
  restart_broker("a peer knows of a later process with this broker's name and address");
  return true;
}

void BrokerLifetime::report_joining() {
  if (has_reported_joining_ || !local_.is_any_membership_on_disk() || !local_.has_flushed_anything()) return;
  has_reported_joining_ = true;
  runtime_.on_joined(local_.header().identity);
}

}  // namespace weir::directory
