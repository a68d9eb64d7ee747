#include "core/edge/sessions/compiled_filter.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "base/keyed_hash.h"
#include "matching/filter/constraint_view.h"

namespace weir {
namespace {

/// `form` is that of all the terms together.
void hash_keys(Bytes encoded_terms, Form form, std::uint64_t tenant, FilterKeys& keys) {
  keys.hashes.clear();
  for (Reader in(encoded_terms); !in.empty();) {
    const Bytes from = in.rest();
    boost::container::small_vector<Bytes, 8> sets;
    for (std::uint64_t left = in.varint(); left > 0; --left)
      if (const Bytes set = ConstraintView::read(in).keys; !set.empty()) sets.push_back(set);
    const Bytes term = from.substr(0, from.size() - in.rest().size());
    if (sets.empty()) {
      keys.hashes.push_back(keyed_hash(keyed_hash(term), tenant));
      continue;
    }
    // Any of the sets may be the one under which the summary files the term.
    std::uint64_t seed = keyed_hash(form.terms == 1 ? form.hash : form_of(term).hash, tenant);
    for (const Bytes set : sets) {
      ++seed;
      for (std::size_t at = 0; at < set.size(); at += sizeof(Key))
        keys.hashes.push_back(keyed_hash(load<Key>(set.data() + at), seed));
    }
  }
  std::ranges::sort(keys.hashes);
  keys.digest = 0;
  for (const std::uint64_t hash : keys.hashes) keys.digest = keys.digest ? keyed_hash(keys.digest, hash) : hash;
}

}  // namespace

Error FilterCompiler::compile(Bytes selector, CompiledFilter& compiled, SelectorOrigin origin) const {
  compiled.text_bytes = selector.size();
  auto filter = entitlement_.confine(selector, origin);
  if (!filter) {
    compiled.cost = cost_of_text(selector.size());
    return filter.error();
  }
  compiled.filter = std::move(*filter);
  compiled.cost = compiled.filter.footprint().cost(selector.size());
  if (tenant_ == 0) return {};
  const Form form = form_of(compiled.filter.encoded_terms());
  hash_keys(compiled.filter.encoded_terms(), form, tenant_, compiled.keys);
  compiled.form = {keyed_hash(form.hash, tenant_), form.terms};
  return {};
}

}  // namespace weir
