#include "core/edge/rounds/matching_work.h"

#include <algorithm>

namespace weir {

MatchingWork::Part& MatchingWork::part_for(Account* account) {
  const auto part = std::ranges::find(parts_, account, &Part::account);
  return part == parts_.end() ? parts_.emplace_back(Part{account}) : *part;
}

Work MatchingWork::part_of(const Account* account) const {
  const auto part = std::ranges::find(parts_, account, &Part::account);
  return part == parts_.end() ? 0 : part->work;
}

Work MatchingWork::attribute(Account* account, Work work, Kind kind) {
  if (!account) return 0;
  Part& part = part_for(account);
  if (kind == Kind::check) part.of_checks += work;
  if (kind == Kind::match) part.of_matches += work;
  return part.work += work;
}

void MatchingWork::add(const MatchingWork& other) {
  total_ += other.total_;
  for (const Part& more : other.parts_) {
    Part& part = part_for(more.account);
    part.work += more.work;
    part.of_checks += more.of_checks;
    part.of_matches += more.of_matches;
  }
}

}  // namespace weir
