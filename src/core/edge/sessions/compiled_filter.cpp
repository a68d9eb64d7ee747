#include "core/edge/sessions/compiled_filter.h"

#include <algorithm>
#include <numeric>

namespace weir {

Error FilterCompiler::compile(Bytes selector, CompiledFilter& compiled, SelectorOrigin origin) const {
  compiled.text_bytes = selector.size();
  auto filter = shares_entitlement_ ? entitlement_.confine_by_reference(selector, origin)
                                    : entitlement_.confine(selector, origin);
  if (!filter) {
    compiled.cost = cost_of_text(selector.size());
    return filter.error();
  }
  compiled.filter = std::move(*filter);
  compiled.cost = compiled.filter.footprint().cost(selector.size());
  if (tenant_ == 0) return {};
  std::vector<std::uint64_t>& hashes = compiled.keys.hashes;
  hashes.clear();
  compiled.form = form_of(compiled.filter.encoded_terms(), tenant_, &hashes);
  // KeyCounts::growth() needs them in order, and the broker's thread should not have to sort many.
  constexpr std::size_t kFewKeys = 128;
  if (hashes.size() > kFewKeys) std::ranges::sort(hashes);
  compiled.keys.digest = std::reduce(hashes.begin(), hashes.end());
  return {};
}

}  // namespace weir
