#include "core/edge/retention/earlier_times.h"

namespace weir {
namespace {

constexpr int kPrecision = 16;
constexpr std::size_t kMostWanted = 64, kMostTimes = 16 << 10;

}  // namespace

void EarlierTimes::work(const Offsets& edge) {
  now_ = flows_.context.read_time_of_day();
  streams_.resize(edge.size());
  for (flow::Stream number = 0; number < streams_.size(); ++number) {
    Stream& stream = streams_[number];
    if (stream.first_seen == 0) stream.first_seen = edge[number];
    if (stream.query) {
      const Query::Page* page = stream.query->front();
      if (!page) continue;
      take(stream, page->rows.view());
      stream.query.reset();
    }
    std::erase_if(stream.wanted, [&](Offset offset) { return is_known(stream, offset); });
    if (stream.wanted.empty()) continue;
    stream.asked = *stream.wanted.begin();
    stream.query = std::make_unique<Query>(flows_, flow::ReadTimes{0, number, stream.asked});
    stream.query->front();
  }
}

void EarlierTimes::take(Stream& stream, Bytes rows) {
  if (stream.times.size() > kMostTimes) stream.times.clear();
  for (Reader in(rows); !in.empty();) {
    const Offset offset = in.varint();
    const Duration time = static_cast<std::int64_t>(std::min<std::uint64_t>(in.varint(), now_ / 1ns)) * 1ns;
    stream.times.try_emplace(stream.asked + 1, time);
    stream.times.try_emplace(offset, time);
  }
  stream.times.try_emplace(stream.asked + 1, Duration::max());  // No event has followed.
}

bool EarlierTimes::is_known(const Stream& stream, Offset offset) const {
  if (offset >= stream.first_seen) return true;
  const auto next = stream.times.upper_bound(offset);
  if (next == stream.times.end()) return false;
  if (next->first == offset + 1) return true;
  if (next == stream.times.begin()) return false;
  const Duration earliest = std::prev(next)->second, latest = next->second;
  return earliest <= latest && latest - earliest <= (now_ - latest) / kPrecision;
}

void EarlierTimes::want(const Offsets& cursor) {
  for (std::size_t number = 0; number < std::min(cursor.size(), streams_.size()); ++number) {
    Stream& stream = streams_[number];
    if (is_known(stream, cursor[number])) continue;
    stream.wanted.insert(cursor[number]);
    if (stream.wanted.size() > kMostWanted) stream.wanted.erase(std::prev(stream.wanted.end()));
  }
}

Duration EarlierTimes::lag_of(const Offsets& cursor) const {
  Duration lag{};
  for (std::size_t number = 0; number < std::min(cursor.size(), streams_.size()); ++number) {
    const Stream& stream = streams_[number];
    if (cursor[number] >= stream.first_seen) continue;
    const auto next = stream.times.upper_bound(cursor[number]);
    if (next != stream.times.end()) lag = std::max(lag, now_ - next->second);
  }
  return lag;
}

}  // namespace weir
