#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "bench/generator/verify/stamp.h"
#include "weir/event.h"

namespace weir::bench {

/// Decodes delivered events into rows, and verifies the checksums in their stamps. A TranscriptChecker owns it.
class Decoder {
 public:
  explicit Decoder(const Workload& workload) : workload_(workload), publishers_(workload.publishers.size()) {}

  /// Sets the shape of the events that decode() will be given next.
  void set_shape(Bytes shape);

  /// `values` is what follows the shape, up to the end of the stamp, and `rest` bytes of payload came after that.
  /// The row's texts point into it. Returns false if the event is not as it was published.
  bool decode(Bytes values, std::size_t rest, std::span<Datum> row, Stamp& stamp) const;

 private:
  struct Slot {
    Column column;
    Datum::Kind kind;
  };
  struct Layout {
    std::vector<Slot> slots;
    bool is_known = false, has_every_column = false;
  };

  Layout layout_of(Bytes shape) const;

  const Workload& workload_;
  std::size_t publishers_;
  std::string shape_;
  const Layout* layout_ = nullptr;
  boost::unordered_flat_map<std::string, Layout> layouts_;
};

inline bool Decoder::decode(Bytes values, std::size_t rest, std::span<Datum> row, Stamp& stamp) const {
  using namespace event_format;
  const std::size_t cell_bytes = layout_->slots.size() * kCellBytes;
  if (!layout_->is_known || values.size() < cell_bytes + sizeof stamp) return false;
  if (!layout_->has_every_column) std::ranges::fill(row, Datum{});
  const Bytes texts(values.data() + cell_bytes, values.size() - cell_bytes - sizeof stamp);
  const char* cell = values.data();
  for (const auto [column, kind] : layout_->slots) {
    // A short text's cell is just what its hash should be. If it is not, the checksum will say so.
    const auto bits = load<std::uint64_t>(cell);
    const auto length = static_cast<std::uint32_t>(bits >> kTopByte);
    row[column] = {bits, std::exchange(cell, cell + kCellBytes), length, kind};
    if ((kind == Datum::Kind::text) & (length >= kLongString)) [[unlikely]] {
      const std::size_t offset = std::min<std::size_t>(bits >> kOffsetShift & kSpanMask, texts.size());
      row[column] = Datum::of_text(texts.substr(offset, bits & kSpanMask));
    }
  }
  stamp = load<Stamp>(texts.data() + texts.size());
  return stamp.checksum == stamp.checksum_with(row, sizeof stamp + rest) && stamp.publisher < publishers_;
}

}  // namespace weir::bench
