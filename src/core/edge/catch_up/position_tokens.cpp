#include "core/edge/catch_up/position_tokens.h"

#include "core/cluster/settings.h"

namespace weir {

std::optional<std::uint64_t> PositionTokens::present_start(flow::Stream stream) const {
  const Placement& placement = flows_.placements.of(LogId{stream});
  const Offset cursor = offsets_.cursor(stream);
  if (cursor == 0 || epoch_of(cursor) < placement.recovered_in || epoch_of(cursor) > placement.epoch)
    return std::nullopt;
  return placement.start.id;
}

std::string PositionTokens::make() {
  const Offsets& offsets = *offsets_.current();
  std::vector<std::uint64_t> numbers;
  for (flow::Stream stream = 0; stream < offsets.size(); ++stream) {
    const std::optional<std::uint64_t> start = present_start(stream);
    numbers.insert(numbers.end(), {start.value_or(0), start ? offsets[stream] : 0});
  }
  if (numbers == last_numbers_) return last_made_;
  last_made_ = cipher_.encrypt(numbers);
  last_numbers_ = std::move(numbers);
  if (last_made_.size() > wire::kMaxPositionBytes) last_made_.clear();
  return last_made_;
}

OffsetVector PositionTokens::read(const std::string& token) {
  constexpr std::size_t kMostRecent = 64;
  Offsets usable(flows_.context.cluster.membership.shape.streams);
  if (!recent_.contains(token)) {
    std::vector<std::uint64_t> decrypted(2 * usable.size());
    if (!cipher_.decrypt(token, decrypted)) return nullptr;
    if (recent_.size() == kMostRecent) recent_.clear();
    recent_[token] = std::move(decrypted);
  }
  auto next = recent_.at(token).cbegin();
  for (flow::Stream stream = 0; stream < usable.size(); ++stream, next += 2) {
    const LogPosition position{next[0], next[1]};
    if (position.start == present_start(stream) &&
        epoch_of(position.offset) <= flows_.placements.of(LogId{stream}).epoch) {
      usable[stream] = position.offset;
    } else if (position.offset != 0) {
      Offset& highest = unseen_[{stream, position.start}];
      highest = std::max(highest, position.offset);
    }
  }
  return offset_vector_at(std::move(usable));
}

void PositionTokens::work() {
  const Context& context = flows_.context;
  if (unseen_.empty() || context.clock.now < next_showing_) return;
  next_showing_ = context.clock.now + context.settings[setting::heartbeat];
  for (const auto& [place, offset] : unseen_)
    if (const Link link = flows_.peers.reach(flows_.placements.of(LogId{place.first}).primary))
      flows_.peers.send(link, flow::ShowPosition{place.first, place.second, offset});
}

void PositionTokens::on(const flow::PositionSeen& seen) {
  const auto found = unseen_.find({seen.stream, seen.start});
  if (found != unseen_.end() && found->second <= seen.offset) unseen_.erase(found);
}

}  // namespace weir
