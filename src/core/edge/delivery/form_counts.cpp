#include "core/edge/delivery/form_counts.h"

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

void FormCounts::add(Account& account, Form form, const Filter& filter) {
  if (uses_.add(form.hash) > 1) return;
  account.form_terms += form.terms;
  std::vector<std::uint64_t> hashes = expressions_in(filter.encoded_terms());
  for (const std::uint64_t hash : hashes) ++expressions_[&account][hash];
  known_.emplace(form.hash, Known{&account, form.terms, std::move(hashes)});
}

void FormCounts::remove(std::uint64_t form) {
  if (uses_.remove(form) > 0) return;
  const auto& [account, terms, hashes] = known_.at(form);
  account->form_terms -= terms;
  for (const std::uint64_t hash : hashes) {
    auto& held = expressions_.at(account);
    if (--held.at(hash) == 0) held.erase(hash);
    if (held.empty()) expressions_.erase(account);
  }
  known_.erase(form);
}

}  // namespace weir
