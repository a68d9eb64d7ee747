#include "core/transit/stream/log_search.h"

namespace weir {

LogSearch::Progress LogSearch::run(LocalLog& log, std::int64_t& budget) {
  const auto after = [&log](Offset offset) { return log.after(std::max(offset, log.trimmed())); };
  while (budget > 0) {
    const LocalLog::Iterator first = after(last_before_), end = after(through_);
    if (end - first <= 0) return Progress::done;
    if (!middle_) middle_ = silent_through_ = first[(end - first) / 2].previous;
    const LocalLog::Iterator next = after(silent_through_);
    std::optional<bool> is_before = false;
    if (end - next > 0) {
      const std::optional<Bytes> body = log.fetch(*next) ? log.try_body(*next) : std::nullopt;
      if (!body) return Progress::awaits_disk;
      budget -= kWorkOfAnEntry + body->size();
      is_before = is_before_(*body);
      silent_through_ = next->offset;
      if (is_before == false) before_the_rest_ = next->previous;
    }
    if (!is_before) continue;
    if (*is_before)
      last_before_ = silent_through_;
    else
      through_ = *middle_;
    middle_.reset();
  }
  return Progress::out_of_budget;
}

}  // namespace weir
