#include "matching/index/index.h"

#include <fmt/format.h>

#include <atomic>

#include "base/check.h"
#include "matching/filter/arrays.h"
#include "matching/filter/dimension_counts.h"
#include "matching/index/adapter.h"
#include "matching/index/lookup.h"

namespace weir {

using namespace match;

struct Index::Scratch::State {
  /// Keeps a few of the events, without their payloads.
  void sample(std::span<const Bytes> matched, std::size_t interval) {
    constexpr std::size_t kMostEvents = 512, kMostBytes = 2048;
    if (interval == 0) return;
    for (until_sample %= interval; until_sample < matched.size(); until_sample += interval) {
      const Bytes event = matched[until_sample];
      const std::size_t bytes = event.size() - EventView(event).payload().size();
      if (events.size() < kMostEvents) events.emplace_back(event.substr(0, std::min(bytes, kMostBytes)));
    }
    until_sample -= matched.size();
  }

  std::uint64_t index_serial;
  Lookup lookup;
  Unfolder unfolder;
  std::vector<std::string> events;
  std::size_t until_sample = 0;
  MatchCounts absorbed;
};

struct Index::Parts {
  explicit Parts(const Kernels& kernels) : kernels(kernels) {}

  /// Runs something that stores one filter.
  void store(Handle handle, auto place) {
    const std::size_t unplanned = placer.plan().unplanned();
    place();
    adapter.on_added(records[handle].rows.size(), placer.plan().unplanned() > unplanned);
  }

  void remove(Handle handle, Sparse sparse) {
    placer.remove(handle, sparse);
    adapter.on_removed();
  }

  static inline std::atomic<std::uint64_t> last_serial = 0;

  const std::uint64_t serial = ++last_serial;
  const Kernels& kernels;
  Pool pool;
  Records records{pool};
  Catalog catalog{pool};
  BitTable bits{pool, catalog};
  Placer placer{pool, catalog, records, bits, kernels};
  Adapter adapter{catalog, records, placer, bits, kernels};

  // For matching one event at a time.
  Scratch scratch;
  Matches matches;
};

Index::Scratch::Scratch() = default;
Index::Scratch::Scratch(Scratch&&) noexcept = default;
Index::Scratch& Index::Scratch::operator=(Scratch&&) noexcept = default;
Index::Scratch::~Scratch() = default;

MatchCounts Index::Scratch::counts() const { return state_ ? state_->lookup.counts() : MatchCounts(); }

Index::Index() : Index(usable_kernels().front()) {}
Index::Index(const Kernels& kernels) : parts_(std::make_unique<Parts>(kernels)) {}
Index::Index(Index&&) noexcept = default;
Index& Index::operator=(Index&&) noexcept = default;
Index::~Index() = default;

Index::Handle Index::add(const Filter& filter, std::uint32_t tag) { return add_beside(Placer::kNoHandle, filter, tag); }
Index::Handle Index::add(const Term& term, std::uint32_t tag) { return add(Filter::of(term), tag); }
Index::Handle Index::add_beside(Handle like, const Filter& filter, std::uint32_t tag) {
  const Handle handle = parts_->records.acquire(tag);
  parts_->store(handle, [&] { parts_->placer.place(handle, filter, like); });
  return handle;
}

void Index::replace(Handle handle, const Filter& filter) {
  parts_->store(handle, [&] { parts_->placer.replace(handle, filter); });
}
void Index::replace(Handle handle, const Term& term) { replace(handle, Filter::of(term)); }

void Index::prefetch(std::span<const Handle> handles, Intent intent) { parts_->placer.prefetch(handles, intent); }

void Index::remove(Handle handle) { parts_->remove(handle, Sparse::compact); }
void Index::remove_one_of_many(Handle handle) { parts_->remove(handle, Sparse::keep); }

void Index::match(Bytes event, std::vector<std::uint32_t>& tags) {
  match({&event, 1}, parts_->matches, parts_->scratch);
  absorb(parts_->scratch);
  const Matches::Tags found = parts_->matches.all();
  tags.insert(tags.end(), found.begin(), found.end());
}

void Index::match(std::span<const Bytes> events, Matches& matches, Scratch& scratch, CheckObserver* observer) const {
  WEIR_CHECK(events.size() <= Matches::kMaxEvents);
  const Parts& parts = *parts_;
  if (!scratch.state_ || scratch.state_->index_serial != parts.serial)
    scratch.state_.reset(
        new Scratch::State{parts.serial, {parts.pool, parts.catalog, parts.records, parts.bits, parts.kernels}});
  events = scratch.state_->unfolder.unfold(events);
  scratch.state_->lookup.match(events, matches, observer);
  scratch.state_->sample(events.first(matches.events()), parts.adapter.sampling_interval());
}

void Index::absorb(Scratch& scratch) {
  Scratch::State* state = scratch.state_.get();
  if (!state || state->index_serial != parts_->serial) return;
  parts_->bits.trees().absorb(state->lookup.search_of_constants());
  const MatchCounts now = state->lookup.counts();
  parts_->adapter.on_matched(state->events, now - std::exchange(state->absorbed, now));
}

void Index::adapt() { parts_->adapter.use_spare_time(); }

std::string Index::describe_plan() const {
  const BitTable& bits = parts_->bits;
  std::string tables = parts_->placer.plan().describe();
  if (bits.size() == 0) return tables;
  return tables + fmt::format("{} filters in the bit table, as {} programs on {} tests and {} points in trees\n",
                              bits.size(), bits.programs(), bits.tests().size(), bits.trees().size());
}

std::string Index::describe(const Filter& filter) { return parts_->placer.describe(filter); }

bool Index::is_adapting() const { return parts_->adapter.is_adapting(); }
std::size_t Index::size() const { return parts_->records.size(); }
std::size_t Index::memory_bytes() const { return parts_->pool.bytes_in_use() + parts_->bits.memory_bytes(); }
std::size_t Index::axis_bytes() const { return DimensionCounts::kBytesOfADimension * parts_->catalog.axes().size(); }
std::size_t Index::spare_bytes() const { return parts_->pool.bytes_spare(); }
std::size_t Index::vacant_bytes() const { return parts_->records.vacant_bytes(); }

}  // namespace weir
