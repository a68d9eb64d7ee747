#include "bench/generator/verify/audit.h"

#include <algorithm>

#include "bench/generator/workload/parallel.h"

namespace weir::bench {

Audit::Audit(const Workload& workload, std::span<SessionHistory* const> histories)
    : columns_(workload.columns.size()), length_(workload.length), publishers_(workload.publishers.size()) {
  for (std::size_t p = 0; p < publishers_.size(); ++p) publishers_[p].source = workload.publishers[p].events();
  for (SessionHistory* history : histories) sessions_.emplace_back(*history);
}

void Audit::acknowledged(std::size_t publisher, std::span<const AckStep> steps, Micros uncertainty) {
  Publisher& known = publishers_[publisher];
  known.acks.insert(known.acks.end(), steps.begin(), steps.end());
  known.uncertainty = std::max(known.uncertainty, uncertainty);
}

bool Audit::audit_settled_window(Findings& findings) {
  Micros horizon = kEndOfTime;
  for (SessionAudit& session : sessions_) horizon = std::min(horizon, session.history().horizon());
  if (sessions_.empty() || horizon < window_end() || next_window_ * kAuditWindow >= length_) return false;
  for (Publisher& publisher : publishers_) {
    make_events(publisher, window_end());
    if (!publisher.dues.empty() && acked_by(publisher, publisher.made) >= horizon) return false;
  }
  audit(close_window(), 1, findings);
  return true;
}

void Audit::audit_rest(Micros end, unsigned threads, Findings& findings) {
  while (!sessions_.empty() && next_window_ * kAuditWindow < std::min(end, length_)) {
    in_parallel(publishers_.size(), threads, [&](std::size_t p) { make_events(publishers_[p], window_end()); });
    audit(close_window(), threads, findings);
  }
}

void Audit::make_events(Publisher& publisher, Micros until) const {
  for (; publisher.source->due() < until; ++publisher.made) {
    publisher.dues.push_back(publisher.source->due());
    publisher.values.resize(publisher.values.size() + columns_);
    publisher.source->take(std::span(publisher.values).last(columns_));
  }
}

Micros Audit::acked_by(const Publisher& publisher, std::uint32_t sequence) {
  const auto step = std::ranges::lower_bound(publisher.acks, sequence, {}, &AckStep::through);
  return step == publisher.acks.end() ? kEndOfTime : step->at + publisher.uncertainty;
}

AuditWindow Audit::close_window() {
  AuditWindow window{next_window_++};
  std::size_t rows = 0;
  for (const Publisher& publisher : publishers_) rows += publisher.dues.size();
  std::vector<Datum> values;
  values.reserve(rows * columns_);
  window.events.reserve(rows);
  for (std::size_t p = 0; p < publishers_.size(); ++p) {
    auto& [source, made, acks, uncertainty, dues, its_values] = publishers_[p];
    std::uint32_t sequence = made - dues.size();
    for (const Micros due : dues) {
      for (++sequence; !acks.empty() && acks.front().through < sequence;) acks.pop_front();
      // Nothing is sent before it is due, so that is a safe time to assume.
      const AuditWindow::Event event{std::uint16_t(p), sequence, due - uncertainty,
                                     acks.empty() ? kEndOfTime : acks.front().at + uncertainty};
      window.events.push_back(event);
      window.earliest = std::min(window.earliest, window.number * kAuditWindow - uncertainty);
      window.latest = std::max(window.latest, acks.empty() ? due : event.acked);
    }
    values.insert(values.end(), its_values.begin(), its_values.end());
    dues.clear();
    its_values.clear();
  }
  window.table = std::make_unique<EventTable>(columns_, rows, std::move(values));
  return window;
}

void Audit::audit(const AuditWindow& window, unsigned threads, Findings& findings) {
  std::mutex adding;
  constexpr std::size_t kSessionsAtOnce = 1024;
  for (std::size_t first = 0; first < sessions_.size(); first += kSessionsAtOnce) {
    const std::span some = std::span(sessions_).subspan(first, std::min(kSessionsAtOnce, sessions_.size() - first));
    std::vector<Predicate> filters;
    for (SessionAudit& session : some) session.begin(window, filters);
    const std::vector<EventTable::Rows> rows = window.table->search(filters, threads);
    in_parallel(some.size(), threads, [&](std::size_t s) {
      Findings found;
      some[s].finish(window, rows, found);
      const std::lock_guard lock(adding);
      findings.add(found);
    });
  }
}

}  // namespace weir::bench
