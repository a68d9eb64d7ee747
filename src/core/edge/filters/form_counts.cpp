#include "core/edge/filters/form_counts.h"

#include <algorithm>

namespace weir {

bool FormCounts::has_room_for_expressions(const Account& account, Form form, const Filter& filter) const {
  if (uses_.of(form.hash) > 0) return true;
  const std::vector<std::uint64_t> needed = expressions_in(filter.encoded_terms());
  const auto held = expressions_.find(&account);
  if (held == expressions_.end()) return needed.size() <= kMostExpressions;
  const auto added = std::ranges::count_if(needed, [&](std::uint64_t hash) { return !held->second.contains(hash); });
  return added == 0 || held->second.size() + added <= kMostExpressions;
}

std::uint64_t FormCounts::growth(const Account& account, Form form, const Filter& filter) const {
  if (uses_.of(form.hash) > 0) return 0;
  const DimensionCounts::Hashes dimensions = DimensionCounts::hashes_of(filter.encoded_terms());
  const auto counts = dimensions_.find(&account);
  return counts == dimensions_.end() ? DimensionCounts().growth(dimensions) : counts->second.growth(dimensions);
}

std::uint64_t FormCounts::add(Account& account, Form form, const Filter& filter) {
  if (uses_.add(form.hash) > 1) return 0;
  tenants_ += account.form_terms == 0 && form.terms > 0;
  account.form_terms += form.terms;
  std::vector<std::uint64_t> hashes = expressions_in(filter.encoded_terms());
  for (const std::uint64_t hash : hashes) ++expressions_[&account][hash];
  const DimensionCounts::Hashes dimensions = DimensionCounts::hashes_of(filter.encoded_terms());
  DimensionCounts& counts = dimensions_[&account];
  const std::uint64_t bytes = counts.growth(dimensions);
  counts.add(dimensions);
  account.summary_bytes += bytes;
  account.here.filter_bytes += bytes;
  known_.emplace(form.hash, Known{&account, form.terms, std::move(hashes), {dimensions.begin(), dimensions.end()}});
  return bytes;
}

void FormCounts::remove(std::uint64_t form) {
  if (uses_.remove(form) > 0) return;
  const auto& [account, terms, hashes, dimensions] = known_.at(form);
  DimensionCounts& counts = dimensions_.at(account);
  const std::uint64_t bytes_before = counts.bytes();
  counts.remove({dimensions.begin(), dimensions.end()});
  account->summary_bytes -= bytes_before - counts.bytes();
  account->here.filter_bytes -= bytes_before - counts.bytes();
  account->form_terms -= terms;
  tenants_ -= account->form_terms == 0 && terms > 0;
  for (const std::uint64_t hash : hashes) {
    auto& held = expressions_.at(account);
    if (--held.at(hash) == 0) held.erase(hash);
    if (held.empty()) expressions_.erase(account);
  }
  known_.erase(form);
}

}  // namespace weir
