#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

#include "base/check.h"
#include "core/tenant/account.h"
#include "matching/filter/filter.h"

namespace weir {

/// Counts the different forms (see Form) among each firm's filters at one edge. The index keeps separate trees for each
/// form, and an event may have to be held against all of them, so a firm may have only so many. The Dispatcher owns it,
/// and numbers the filters. Each form of a firm counts once for each of its terms, for as long as some filter has it.
class FormCounts {
 public:
  static constexpr std::size_t kMostTerms = 8192;

  bool has_room(const Account& account, const Filter& filter) const {
    const auto firm = firms_.find(&account);
    if (firm == firms_.end() || firm->second.terms + kMaxTerms <= kMostTerms) return true;
    const Form form = form_of(filter.encoded_terms());
    return firm->second.terms + form.terms <= kMostTerms || firm->second.uses.contains(form.hash);
  }

  /// Putting a filter into the index, or taking it out, may mean going through the trees of all its firm's forms.
  Work work_to_load(const Account* account, Cost cost) const {
    constexpr std::size_t kTermsThatDoubleTheWork = 128;
    const auto firm = account ? firms_.find(account) : firms_.end();
    return cost.work_to_load() * (1 + (firm == firms_.end() ? 0 : firm->second.terms / kTermsThatDoubleTheWork));
  }

  void add(std::uint32_t filter, const Account& account, Form form) {
    if (filter >= filters_.size()) filters_.resize(filter + 1);
    filters_[filter] = {&account, form.hash};
    Firm& firm = firms_[&account];
    Use& use = firm.uses.try_emplace(form.hash, Use{0, form.terms}).first->second;
    if (use.filters++ == 0) firm.terms += use.terms;
  }

  /// Returns the filter's firm, or null if it was never added.
  const Account* remove(std::uint32_t filter) {
    if (filter >= filters_.size() || !filters_[filter].account) return nullptr;
    const auto [account, hash] = std::exchange(filters_[filter], {});
    Firm& firm = firms_.at(account);
    const auto use = firm.uses.find(hash);
    WEIR_CHECK(use != firm.uses.end());
    if (--use->second.filters == 0) {
      firm.terms -= use->second.terms;
      firm.uses.erase(use);
    }
    return account;
  }

 private:
  struct Counted {
    const Account* account = nullptr;
    std::uint64_t hash = 0;
  };
  struct Use {
    std::uint32_t filters, terms;
  };
  struct Firm {
    boost::unordered_flat_map<std::uint64_t, Use> uses;  ///< By the form's hash.
    std::size_t terms = 0;
  };

  boost::unordered_flat_map<const Account*, Firm> firms_;
  std::vector<Counted> filters_;
};

}  // namespace weir
