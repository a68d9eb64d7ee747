#include "core/edge/delivery/key_counts.h"

#include <algorithm>
#include <cmath>

#include "base/check.h"
#include "base/keyed_hash.h"
#include "base/shrink.h"
#include "matching/filter/constraint_view.h"
#include "matching/summary/tuning.h"

namespace weir {
namespace {

/// The charge for a key that occurs in so many terms. It follows the number of boxes that a merged summary allows under
/// one value.
std::int64_t bytes_of(std::int64_t terms) {
  constexpr summary::Tuning kTuning;
  const std::int64_t boxes = std::ceil(kTuning.boxes_per_root * std::sqrt(terms));
  return KeyCounts::kBytesOfAnEntry * std::min<std::int64_t>({terms, boxes, kTuning.max_boxes});
}

std::uint64_t hash(Bytes bytes, std::uint64_t seed) { return keyed_hash(keyed_hash(bytes), seed); }

}  // namespace

KeyCounts::Keys KeyCounts::keys_of(const Account& account, const Filter& filter) {
  const std::uint64_t seed = hash(account.tenant.pseudonym_key, 0);
  Keys keys;
  for (Reader in(filter.encoded_terms()); !in.empty();) {
    const Bytes from = in.rest();
    boost::container::small_vector<Bytes, 8> sets;
    for (std::uint64_t left = in.varint(); left > 0; --left)
      if (const Bytes set = ConstraintView::read(in).keys; !set.empty()) sets.push_back(set);
    const Bytes term = from.substr(0, from.size() - in.rest().size());
    if (sets.empty()) keys.push_back(hash(term, seed));
    // Any of the sets may be the one under which the summary files the term.
    std::uint64_t seed_of_set = seed + form_of(term).hash;
    for (const Bytes set : sets) {
      ++seed_of_set;
      for (std::size_t at = 0; at < set.size(); at += sizeof(Key))
        keys.push_back(hash(set.substr(at, sizeof(Key)), seed_of_set));
    }
  }
  std::ranges::sort(keys);
  return keys;
}

std::int64_t KeyCounts::growth(const Account& account, const Filter& filter, std::uint32_t replaced) const {
  const Keys coming = keys_of(account, filter), none;
  const Keys& going = replaced >= filters_.end() ? none : filters_[replaced].keys;
  if (coming == going) return 0;
  const auto tenant = tenants_.find(&account);
  std::int64_t bytes = 0;
  for (auto comes = coming.begin(), goes = going.begin(); comes != coming.end() || goes != going.end();) {
    const std::uint64_t key = goes == going.end() || (comes != coming.end() && *comes < *goes) ? *comes : *goes;
    std::int64_t change = 0, uses = 0;
    for (; comes != coming.end() && *comes == key; ++comes) ++change;
    for (; goes != going.end() && *goes == key; ++goes) --change;
    if (tenant != tenants_.end())
      if (const auto found = tenant->second.find(key); found != tenant->second.end()) uses = found->second;
    bytes += bytes_of(uses + change) - bytes_of(uses);
  }
  return bytes;
}

void KeyCounts::add(std::uint32_t number, Account& account, const Filter& filter, std::uint32_t replaced) {
  Keys coming = keys_of(account, filter);
  if (coming.empty()) return;
  auto& [keys, share] = filters_.occupy(number);
  WEIR_CHECK(keys.empty());
  keys = std::move(coming);
  Uses& uses = tenants_[&account];
  std::uint64_t bytes = 0;
  for (const std::uint64_t key : keys) {
    const std::uint32_t before = uses[key]++;
    bytes += bytes_of(before + 1) - bytes_of(before);
  }
  share = replaced < filters_.end() && filters_[replaced].keys == keys ? filters_[replaced].share : bytes;
  account.summary_bytes += bytes;
  account.here.filter_bytes += bytes;
}

void KeyCounts::remove(std::uint32_t number, Account& account) {
  if (number >= filters_.end() || filters_[number].keys.empty()) return;
  Keys& keys = filters_[number].keys;
  Uses& uses = tenants_.at(&account);
  std::uint64_t bytes = 0;
  for (const std::uint64_t key : keys) {
    const auto found = uses.find(key);
    WEIR_CHECK(found != uses.end());
    bytes += bytes_of(found->second) - bytes_of(found->second - 1);
    --found->second;
    if (found->second == 0) uses.erase(found);
  }
  keys.clear();
  keys.shrink_to_fit();
  filters_.vacate(number);
  shrink_if_sparse(uses);
  if (uses.empty()) tenants_.erase(&account);
  WEIR_CHECK(account.summary_bytes >= bytes);
  account.summary_bytes -= bytes;
  account.here.filter_bytes -= bytes;
}

}  // namespace weir
