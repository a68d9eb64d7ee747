#pragma once

#include <array>

#include "base/slots.h"
#include "matching/summary/summary.h"

namespace weir::summary {

/// A summary whose policy can be replaced while it is in use. It keeps every member's filter, and moves the members to
/// the new policy in slices. Only when all have moved may the old one drop its entries, so all stay covered throughout.
/// The two policies have the odd and the even entry ids.
class SwitchingSummary final : public Summary {
 public:
  explicit SwitchingSummary(std::unique_ptr<Summary> first) { policies_[current_] = std::move(first); }

  /// Call only while it is not switching, with a summary that has no members.
  void switch_to(std::unique_ptr<Summary> next);
  /// Whether the last policy still has entries. Calls of work() should not be put off meanwhile.
  bool is_switching() const { return policies_[!current_] != nullptr; }
  /// How many members have ever been added and removed. A replacement counts as both.
  std::uint64_t added() const { return added_; }
  std::uint64_t removed() const { return added_ - members(); }

  void prepare_to_add() override { current().prepare_to_add(); }
  Member add(const Filter& filter) override;
  Member add_beside(Member like, const Filter& filter) override;
  Member add(const Term& term) override { return add(term, Filter::of(term)); }
  void replace(Member member, const Term& term) override { replace(member, term, Filter::of(term)); }
  /// These two are for a caller that has made a filter whose one term that is.
  Member add(const Term& term, Filter filter);
  void replace(Member member, const Term& term, Filter filter);
  /// Prefetches what it takes to replace or remove these.
  void prefetch(std::span<const Member> members) const;
  void remove(Member member) override;
  Filter take(Member member) override;
  const Filter* filter_of(Member member) const override { return &members_[member].filter; }
  void prefetch_member(Member member) const override {
    if (member < members_.end()) prefetch_to_write(&members_[member]);
  }
  void prefetch_upcoming(std::size_t after) const override { prefetch_member(members_.upcoming(after)); }

  void take_changes(const Put& put, const Drop& drop) override;
  void for_each_entry(const Put& put) const override;
  bool inspect(EntryId first, EntryId end, const Put& put) const override;

  Instant work(Instant now) override;
  bool is_between_sweeps() const override { return !is_switching() && current().is_between_sweeps(); }
  bool has_lost_a_wide_member() const override { return current().has_lost_a_wide_member(); }

  std::size_t entries() const override { return current().entries() + (is_switching() ? old().entries() : 0); }
  std::size_t members() const override { return members_.size(); }
  std::size_t unbounded_bytes() const override { return current().unbounded_bytes(); }
  std::size_t spare_bytes() const override { return members_.spare_bytes() + current().spare_bytes(); }
  Counters counters() const override { return counters_; }

 private:
  struct Held {
    Filter filter;
    Member inner = 0;
    bool is_present = false, is_term = false;
    bool policy = false;  ///< Its index in `policies_`.
  };

  Summary& current() const { return *policies_[current_]; }
  Summary& old() const { return *policies_[!current_]; }
  void move(Member member);

  std::array<std::unique_ptr<Summary>, 2> policies_;
  bool current_ = false;
  Slots<Held> members_;
  Member next_to_move_ = 0;
  Instant next_slice_;
  std::uint64_t added_ = 0;
  Counters counters_;
};

}  // namespace weir::summary
