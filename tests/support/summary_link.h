#pragma once

// Pairs a summary with a model of the parent that receives its entries, so that a test can see what the parent would
// forward.

#include <algorithm>
#include <map>

#include "base/check.h"
#include "matching/summary/merged.h"
#include "matching/summary/remainder.h"

namespace weir::summary {

inline Filter parsed(std::string_view selector) {
  Result<Filter> filter = Filter::parse(selector);
  WEIR_CHECK(filter);
  return *filter;
}

struct Link {
  explicit Link(std::unique_ptr<Summary> made = make_summary("merged")) : summary(std::move(made)) {}

  /// Makes the entries received here members of a relay's summary.
  void feed(Link& relay) { parent = relay.summary.get(); }

  Summary::Member add(std::string_view selector) { return summary->add(parsed(selector)); }

  /// Delivers the pending changes, calling `after_each` after each, and returns their number.
  std::size_t send(const std::function<void()>& after_each = [] {}) {
    std::size_t puts = 0, drops = 0;
    summary->take_changes(
        [&](EntryId id, const SummaryEntry& term) {
          WEIR_CHECK(drops == 0);
          put(id, term);
          ++puts;
          after_each();
        },
        [&](EntryId id) {
          drop(id);
          ++drops;
          after_each();
        });
    return puts + drops;
  }

  /// Replaces the receiver with one that starts from nothing.
  void reattach() {
    while (!received.empty()) drop(received.begin()->first);
    summary->for_each_entry([&](EntryId id, const SummaryEntry& term) { put(id, term); });
  }

  /// Works until nothing is left to narrow, moving `now` along.
  void settle(Instant& now) {
    for (Instant next = now; next != kNever; send()) {
      now = next;
      next = summary->work(now);
    }
  }

  bool admits(const Event& event) const {
    return std::ranges::any_of(received,
                               [&](const auto& entry) { return filters.at(entry.first).accepts(event.view()); });
  }

  void put(EntryId id, const SummaryEntry& term) {
    Buffer encoded;
    encode_term(encoded, term);
    Reader in(encoded.view());
    Term decoded;
    WEIR_CHECK(decode_term(in, decoded));
    filters[id] = filter_of(term).value();
    const bool is_new = received.insert_or_assign(id, term).second;
    if (parent && is_new) in_parent[id] = parent->add(term);
    if (parent && !is_new) parent->replace(in_parent[id], term);
  }
  void drop(EntryId id) {
    if (received.erase(id) && parent) parent->remove(in_parent[id]);
  }

  std::unique_ptr<Summary> summary;
  std::map<EntryId, Term> received;
  std::map<EntryId, Filter> filters;  ///< The same, with their remainders.
  Summary* parent = nullptr;
  std::map<EntryId, Summary::Member> in_parent;
};

}  // namespace weir::summary
