#include "core/transit/stream/table_pass.h"

#include <algorithm>

namespace weir {
namespace {

/// Most of the first is cache misses.
constexpr std::int64_t kWorkOfAKey = 300, kWorkOfAFoundRow = 100, kWorkOfAFilter = 2000, kWorkOfAdapting = 200'000;
/// A group of values is matched in one step, so these bound its time and the rows that it can make.
constexpr std::size_t kWorkOfAGroup = 500'000, kBytesOfAGroup = 256 << 10, kMostRowsOfAGroup = 1 << 20;
/// A reader gains little from sharing a pass once its filters cost more than the reading. It leaves when they have cost
/// this much more.
constexpr std::int64_t kMostWorkBeyondShare = 5'000'000;
/// A reader that is full while most are not may keep them waiting for this long in all.
constexpr Duration kPatience = 200ms;

}  // namespace

void TablePass::add(std::shared_ptr<TableReader> reader) {
  if (!reader->end) reader->end = {place_.lap + 1, place_.publisher, place_.key};
  readers_.push_back(std::move(reader));
  offsets_.clear();
}

template <class Test>
TablePass::Readers TablePass::take_if(Test test) {
  Readers taken;
  std::erase_if(readers_, [&](const std::shared_ptr<TableReader>& reader) {
    if (!test(reader)) return false;
    for (const std::uint32_t tag : std::exchange(reader->tags, {})) {
      entries_[tag].reader = nullptr;
      tags_to_remove_.push_back(tag);
    }
    reader->work_beyond_share = 0;
    reader->has_delayed_others = {};
    taken.push_back(reader);
    offsets_.clear();
    return true;
  });
  return taken;
}

std::vector<TablePass::Readers> TablePass::take_hindrances(Instant now) {
  const std::size_t full = std::ranges::count_if(readers_, [this](const auto& reader) { return is_full(*reader); });
  const bool delays_most = full > 0 && 2 * full <= readers_.size();
  const Duration waited = now - std::min(std::exchange(waiting_since_, delays_most ? now : kNever), now);
  std::vector<Readers> lots;
  if (readers_.size() < 2) return lots;
  if (delays_most) {
    for (const auto& reader : readers_)
      if (is_full(*reader)) reader->has_delayed_others += waited;
    const auto is_late = [](const auto& reader) { return reader->has_delayed_others > kPatience; };
    // All that are full go together, or each would in turn be waited for and get a pass to itself.
    if (std::ranges::any_of(readers_, is_late))
      lots.push_back(take_if([this](const auto& reader) { return is_full(*reader); }));
  }
  for (auto& dear : take_if([](const auto& reader) { return reader->work_beyond_share > kMostWorkBeyondShare; }))
    lots.push_back({std::move(dear)});
  return lots;
}

bool TablePass::update_index(std::int64_t& budget) {
  for (; !tags_to_remove_.empty(); tags_to_remove_.pop_back(), budget -= kWorkOfAFilter) {
    if (budget <= 0) return false;
    index_.remove(entries_[tags_to_remove_.back()].handle);
    free_tags_.push_back(tags_to_remove_.back());
  }
  for (const auto& reader : readers_) {
    while (reader->tags.size() < reader->filters.size()) {
      if (budget <= 0) return false;
      const TableReader::Wanted& wanted = reader->filters[reader->tags.size()];
      if (free_tags_.empty()) {
        free_tags_.push_back(entries_.size());
        entries_.emplace_back();
      }
      const std::uint32_t tag = reader->tags.emplace_back(free_tags_.back());
      free_tags_.pop_back();
      entries_[tag] = {reader.get(), wanted.number,
                       index_.add(Filter::decode(wanted.terms).value_or(Filter::everything()), tag)};
      budget -= kWorkOfAFilter + 10 * wanted.terms.size();
    }
  }
  if (offsets_.empty()) {
    for (const auto& reader : readers_) offsets_.push_back(reader->at);
    std::ranges::sort(offsets_);
  }
  return true;
}

void TablePass::add_versions(const LastValues& values, const LastValues::Tables::value_type& table, Bytes key,
                             const LastValues::Value& value) {
  for (auto end = offsets_.end(); end != offsets_.begin();) {
    const Offset through = end[-1];
    const auto [stored, since, work] = values.version_at(table.first, key, value, through);
    work_of_group_ += work;
    end = since <= offsets_.front() ? offsets_.begin() : std::lower_bound(offsets_.begin(), end, since);
    if (stored.empty()) continue;
    const wire::Publication publication = wire::Publication::read(stored);
    if (publication.number <= table.second.doubted_through) continue;
    versions_.push_back({stored, since, through});
    events_.push_back(publication.event);
  }
}

/// It stops where the first reader is done, so that none sees a key twice.
std::size_t TablePass::gather(const LastValues& values) {
  versions_.clear();
  events_.clear();
  work_of_group_ = 0;
  const TableReader::Place& end = *readers_.front()->end;
  std::size_t keys = 0, bytes = 0;
  const auto has_room = [&] {
    return std::max(keys, versions_.size()) < group_size_ && bytes < kBytesOfAGroup && work_of_group_ < kWorkOfAGroup;
  };
  while (place_ < end && has_room()) {
    const auto table = values.tables().lower_bound(place_.publisher);
    if (table == values.tables().end() || table->first != place_.publisher) {
      const bool is_new_lap = table == values.tables().end();
      place_ = {place_.lap + is_new_lap, is_new_lap ? std::string() : table->first};
      continue;
    }
    const bool is_last_table = place_.lap == end.lap && place_.publisher == end.publisher;
    auto next = table->second.values.lower_bound(place_.key);
    for (; next != table->second.values.end() && has_room() && !(is_last_table && next->first >= end.key); ++next) {
      add_versions(values, *table, next->first, next->second);
      bytes += next->second.stored.size();
      ++keys;
    }
    if (next == table->second.values.end())
      place_ = {place_.lap, table->first + '\0'};
    else
      place_.key = next->first;
  }
  return keys;
}

bool TablePass::on_check(std::uint32_t tag, Work work, std::size_t) {
  work_of_group_ += work;
  if (TableReader* reader = entries_[tag].reader) reader->work_beyond_share += work;
  return true;
}

void TablePass::match_gathered() {
  for (std::size_t first = 0; first < events_.size(); first += matches_.events()) {
    index_.match(std::span(events_).subspan(first, std::min(events_.size() - first, Matches::kMaxEvents)), matches_,
                 scratch_, this);
    work_of_group_ += kWorkOfAFoundRow * matches_.all().size();
    for (std::size_t at = 0; at < matches_.events(); ++at) {
      const Version& version = versions_[first + at];
      std::shared_ptr<const std::string> copy;
      for (const std::uint32_t tag : matches_[at]) {
        TableReader& reader = *entries_[tag].reader;
        if (reader.at < version.since || reader.at > version.through) continue;
        if (!copy) copy = std::make_shared<const std::string>(version.stored);
        reader.rows.push_back({entries_[tag].filter, copy});
        reader.row_bytes += copy->size();
      }
    }
  }
  index_.absorb(scratch_);
}

bool TablePass::run(const LastValues& values, std::int64_t& budget) {
  // The scan that owns a reader finds out for itself that its offset is gone.
  take_if([&](const auto& reader) { return reader.use_count() == 1 || !values.can_read_at(reader->at); });
  if (index_.is_adapting()) {
    index_.adapt();
    budget -= std::min(kWorkOfAdapting, budget / 2);
  }
  while (!empty()) {
    if (!update_index(budget) || budget <= 0) return true;
    if (std::ranges::any_of(readers_, [this](const auto& reader) { return is_full(*reader); })) return false;
    const std::size_t keys = gather(values);
    work_of_group_ += kWorkOfAKey * (keys + 1);
    match_gathered();
    budget -= work_of_group_;
    const std::size_t most = std::clamp<std::size_t>(kMostRowsOfAGroup / (index_.size() + 1), 1, Matches::kMaxEvents);
    group_size_ = std::clamp<std::size_t>(
        std::min<std::size_t>(2 * group_size_, kWorkOfAGroup * (keys + 1) / work_of_group_), 1, most);
    for (const auto& reader : readers_)
      reader->work_beyond_share = std::max<std::int64_t>(reader->work_beyond_share - kWorkOfAKey * keys, 0);
    if (place_ < *readers_.front()->end) continue;
    for (const auto& done : take_if([this](const auto& reader) { return place_ >= *reader->end; }))
      done->is_done = true;
    if (empty()) return true;  // Their scans must have a turn.
  }
  return false;
}

void TablePasses::add(std::shared_ptr<TableReader> reader) {
  if (!first_) first_.emplace(TableReader::Place{}, most_row_bytes_);
  first_->add(std::move(reader));
}

bool TablePasses::run(TablePass& pass, const LastValues& values, std::int64_t& budget, Instant now) {
  for (TablePass::Readers& lot : pass.take_hindrances(now)) {
    TablePass& own = others_.emplace_back(pass.place(), most_row_bytes_);
    for (auto& reader : lot) own.add(std::move(reader));
  }
  const std::int64_t before = budget;
  return pass.run(values, budget) || budget < before;
}

bool TablePasses::run(const LastValues& values, std::int64_t budget, Instant now) {
  bool can_go_on = false;
  if (first_) {
    std::int64_t share = others_.empty() ? budget : budget / 2;
    budget -= share;
    can_go_on = run(*first_, values, share, now);
    if (first_->empty()) first_.reset();
  }
  std::size_t left = others_.size();
  for (; left > 0 && budget > 0; --left) {
    can_go_on |= run(others_.front(), values, budget, now);
    if (others_.front().empty())
      others_.pop_front();
    else
      others_.splice(others_.end(), others_, others_.begin());
  }
  return can_go_on || left > 0;
}

}  // namespace weir
