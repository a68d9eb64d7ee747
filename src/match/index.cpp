#include "match/index.h"

#include "base/check.h"
#include "match/core.h"

namespace weir {

using namespace match;

namespace {

/// The rows of a handle lie far apart. They are fetched this many at a time, so that their cache misses overlap.
constexpr std::size_t kFetchedTogether = 8;

}  // namespace

Index::Index() : Index(usable_kernels().front()) {}
Index::Index(const Kernels& kernels) : core_(std::make_unique<Core>(kernels)) {}
Index::Index(Index&&) noexcept = default;
Index& Index::operator=(Index&&) noexcept = default;
Index::~Index() = default;

Index::Handle Index::add(const Filter& filter, std::uint32_t tag) {
  const Handle handle = core_->records().acquire(tag);
  core_->place(handle, filter);
  return handle;
}

Index::Handle Index::add(const Term& term, std::uint32_t tag) {
  const Handle handle = core_->records().acquire(tag);
  core_->place(handle, term);
  return handle;
}

void Index::replace(Handle handle, const Filter& filter) { core_->displace(handle), core_->place(handle, filter); }
void Index::replace(Handle handle, const Term& term) { core_->displace(handle), core_->place(handle, term); }
void Index::remove(Handle handle) { core_->displace(handle), core_->records().release(handle); }
void Index::match(Bytes event, std::vector<std::uint32_t>& tags) { core_->match(event, tags); }
void Index::prefetch(Bytes event) { core_->prefetch(event); }
std::size_t Index::size() const { return core_->records().size(); }
std::size_t Index::memory_bytes() const { return core_->memory_bytes(); }

void Index::Core::place(Handle handle, const Filter& filter) {
  filter.terms(terms_);
  const bool doubtful = !filter.terms_are_exact() || terms_.size() > 1;
  bool exact = filter.terms_are_exact();
  for (const Term& term : terms_) exact &= place(handle, term, doubtful);
  records_[handle].checked = !exact;
  records_[handle].check = exact ? Filter() : filter;
}

void Index::Core::place(Handle handle, const Term& term) {
  const bool exact = place(handle, term, false);
  records_[handle].checked = !exact;
  records_[handle].check = exact ? Filter() : Filter::of(term);
}

bool Index::Core::place(Handle handle, const Term& term, bool doubtful) {
  plan_.make(term, catalog_);
  Layout& layout = *plan_.layout;
  Record& record = records_[handle];
  const Entry entry{record.tag, handle, doubtful || !plan_.exact || plan_.may_repeat};
  record.leaves.reserve(record.leaves.size() + plan_.keys.size() * plan_.rows.size());
  for (std::size_t i = 0; i < plan_.keys.size(); ++i) {
    if (layout.keyed && i % kFetchedTogether == 0)
      prefetch_trees(layout, plan_.keys.subspan(i, std::min(kFetchedTogether, plan_.keys.size() - i)));
    Bucket& bucket = layout.keyed ? layout.anchor->keyed.find_or_add(plan_.keys[i]) : unkeyed_bucket(layout);
    Tree& tree = bucket.tree(layout.id);
    layout.trees += !tree.root;
    for (const Row& row : plan_.rows) forest_.insert(tree, layout.geometry, row, entry);
  }
  return plan_.exact;
}

void Index::Core::prefetch_trees(const Layout& layout, std::span<const Key> keys) {
  const KeyTable& table = layout.anchor->keyed;
  for (const Key key : keys) table.prefetch(key);
  for (const Key key : keys)
    for (const Tree& tree : table.find(key).trees())
      if (tree.layout == layout.id) prefetch_node(tree.root, layout.geometry.columns, tree.root_capacity);
}

void Index::Core::displace(Handle handle) {
  WEIR_CHECK(records_.is_live(handle));
  auto& leaves = records_[handle].leaves;
  // Erasing one row can move the others, so each leaf is read from the record only when its turn comes.
  for (std::size_t erased = 0; !leaves.empty(); ++erased) {
    if (erased % kFetchedTogether == 0)
      for (std::size_t i = leaves.size() - std::min(kFetchedTogether, leaves.size()); i < leaves.size(); ++i)
        prefetch_node(leaves[i], kGateColumns);
    Node* leaf = leaves.back();
    leaves.pop_back();
    erase_row(handle, leaf);
  }
}

void Index::Core::erase_row(Handle handle, Node* leaf) {
  Layout& layout = catalog_[leaf->layout];
  Bucket& bucket = layout.keyed ? layout.anchor->keyed.find(leaf->key) : unkeyed_bucket(layout);
  Tree& tree = bucket.tree(layout.id);
  forest_.erase(tree, layout.geometry, leaf, handle);
  if (tree.root) return;
  bucket.drop(tree);
  if (layout.keyed && bucket.empty()) layout.anchor->keyed.erase(bucket);
  if (--layout.trees == 0) catalog_.forget(layout);
}

}  // namespace weir
