#include "matching/index/index.h"

#include <atomic>

#include "base/check.h"
#include "matching/index/lookup.h"
#include "matching/index/placer.h"

namespace weir {

using namespace match;

struct Index::Parts {
  explicit Parts(const Kernels& kernels) : kernels(kernels), placer(pool, catalog, records, kernels) {}

  Handle add(const auto& filter_or_term, std::uint32_t tag, Placer::Hint hint) {
    const Handle handle = records.acquire(tag);
    placer.place(handle, filter_or_term, hint);
    return handle;
  }

  /// The new rows are inserted before the old ones are removed, so that the old ones can serve as a hint and supply the
  /// tag.
  void replace(Handle handle, const auto& filter_or_term) {
    const Handle interim = add(filter_or_term, /*tag=*/0, TreeWriter::Hint{handle, true});
    placer.remove_rows(handle, SparseLeaf::dissolve);
    placer.transfer(interim, handle);
    records.release(interim);
  }

  void remove(Handle handle, SparseLeaf sparse) {
    WEIR_CHECK(records.is_live(handle));
    placer.remove_rows(handle, sparse);
    records.release(handle);
  }

  static inline std::atomic<std::uint64_t> last_serial = 0;

  const std::uint64_t serial = ++last_serial;
  const Kernels& kernels;
  Pool pool;
  Records records{pool};
  Catalog catalog{pool};
  Placer placer;
  Index::Scratch scratch;
  Matches of_one_event;
};

Index::Scratch::Scratch() = default;
Index::Scratch::Scratch(Scratch&&) noexcept = default;
Index::Scratch& Index::Scratch::operator=(Scratch&&) noexcept = default;
Index::Scratch::~Scratch() = default;

Index::Index() : Index(usable_kernels().front()) {}
Index::Index(const Kernels& kernels) : parts_(std::make_unique<Parts>(kernels)) {}
Index::Index(Index&&) noexcept = default;
Index& Index::operator=(Index&&) noexcept = default;
Index::~Index() = default;

Index::Handle Index::add(const Filter& filter, std::uint32_t tag) { return parts_->add(filter, tag, {}); }
Index::Handle Index::add(const Term& term, std::uint32_t tag) { return parts_->add(term, tag, {}); }
Index::Handle Index::add_beside(Handle like, const Filter& filter, std::uint32_t tag) {
  return parts_->add(filter, tag, TreeWriter::Hint{like, false});
}

void Index::replace(Handle handle, const Filter& filter) { parts_->replace(handle, filter); }
void Index::replace(Handle handle, const Term& term) { parts_->replace(handle, term); }

void Index::prefetch(std::span<const Handle> handles) { parts_->placer.prefetch(handles); }

void Index::remove(Handle handle) { parts_->remove(handle, SparseLeaf::dissolve); }
void Index::remove_one_of_many(Handle handle) { parts_->remove(handle, SparseLeaf::keep); }

void Index::match(Bytes event, std::vector<std::uint32_t>& tags) {
  match({&event, 1}, parts_->of_one_event, parts_->scratch);
  absorb(parts_->scratch);
  const Matches::Tags found = parts_->of_one_event.all();
  tags.insert(tags.end(), found.begin(), found.end());
}

void Index::match(std::span<const Bytes> events, Matches& matches, Scratch& scratch, CheckObserver* observer) const {
  WEIR_CHECK(events.size() <= Matches::kMaxEvents);
  if (std::exchange(scratch.index_serial_, parts_->serial) != parts_->serial || !scratch.lookup_)
    scratch.lookup_ = std::make_unique<Lookup>(parts_->pool, parts_->catalog, parts_->records, parts_->kernels);
  scratch.lookup_->match(events, matches, observer);
}

void Index::absorb(Scratch& scratch) {
  if (scratch.index_serial_ == parts_->serial && scratch.lookup_) scratch.lookup_->report_to(parts_->catalog);
}

std::size_t Index::size() const { return parts_->records.size(); }
std::size_t Index::memory_bytes() const { return parts_->pool.bytes_in_use(); }
std::size_t Index::spare_bytes() const { return parts_->pool.bytes_spare(); }
std::size_t Index::vacant_bytes() const { return parts_->records.vacant_bytes(); }

}  // namespace weir
