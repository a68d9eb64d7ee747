#include "matching/index/event_reader.h"

#include <algorithm>
#include <cmath>

#include "base/same_bytes.h"

namespace weir::match {
namespace {

constexpr std::size_t kNameSlots = 512;

Facet facet_of(Type type) {
  return type == Type::string ? Facet::text : type == Type::boolean ? Facet::boolean : Facet::number;
}

}  // namespace

void EventReader::read(std::span<const Bytes> events) {
  follow_catalog();
  count_ = events.size();
  std::ranges::copy(events, events_.begin());
  // Names are read once for each run of events that have the same shape.
  for (std::size_t first = 0, end = 0; first < count_; first = end) {
    const Bytes shape = events_[first].shape();
    for (++end; end < count_ && same_bytes(events_[end].shape(), shape);) ++end;
    read_run(first, end);
  }
  for (const auto& [expression, uses] : catalog_.indexed_expressions()) compute(catalog_.attributes()[expression]);
  std::ranges::sort(sources_);
  for (const Source source : sources_)
    if (source / 4 > 0 && (attributes_.empty() || attributes_.back() != source / 4)) attributes_.push_back(source / 4);
  for (const AttributeId attribute : attributes_)
    for (const Axis* axis : catalog_.attributes()[attribute].axes) encode(*axis);
}

void EventReader::clear() {
  for (const Source source : sources_) values_[source] = &absent_values_;
  for (const Axis* axis : axes_)
    words_[2 * axis->id] = words_[2 * axis->id + 1] = (axis->bins ? absent_masks_ : absent_bounds_).data();
  sources_.clear();
  axes_.clear();
  attributes_.clear();
}

void EventReader::follow_catalog() {
  if (attributes_version_ == 0) {
    absent_values_.keys.fill(kAbsentKey);
    absent_bounds_.fill(kAbsentWord);
    absent_masks_.fill(Bins::kAbsent);
  }
  if (const auto& attributes = catalog_.attributes(); attributes_version_ != attributes.version()) {
    attributes_version_ = attributes.version();
    values_.resize(4 * attributes.limit(), &absent_values_);
    known_names_.assign(kNameSlots, {});
    known_count_ = 0;
  }
  if (const auto& axes = catalog_.axes(); axes_version_ != axes.version()) {
    axes_version_ = axes.version();
    words_.resize(2 * axes.limit());
    for (AxisId id = 0; id < axes.limit(); ++id)
      words_[2 * id] = words_[2 * id + 1] = (axes.has(id) && axes[id].bins ? absent_masks_ : absent_bounds_).data();
  }
}

EventReader::Source EventReader::look_up(Bytes name, Type type) const {
  const Attribute* attribute = catalog_.attributes().find(name);
  return attribute && !attribute->is_expression ? 4 * attribute->id + static_cast<int>(facet_of(type)) : 0;
}

// In an event a name follows its type and its length, and is followed by at least the eight bytes of a cell.
[[gnu::always_inline]] inline EventReader::Source EventReader::source_of(Bytes name, Type type) {
  constexpr std::size_t kWord = sizeof(std::uint64_t);
  const char* start = name.data() - 2;
  const std::size_t size = name.size() + 2;
  if (size > sizeof(KnownName::bytes) || name.empty()) [[unlikely]]
    return look_up(name, type);
  const std::size_t beyond = std::max(size, kWord) - kWord, spare_bits = 8 * (kWord + beyond - size);
  const auto word_at = [&](std::size_t at) { return load<std::uint64_t>(start + at) << spare_bits; };
  const std::uint64_t head = word_at(0), middle = word_at(beyond / 2), tail = word_at(beyond);
  for (std::size_t at = (head + std::rotr(middle, 19) + std::rotr(tail, 41)) * SplitMix::kStep >> 55;; ++at) {
    KnownName& known = known_names_[at % kNameSlots];
    if (!((known.bytes[0] ^ head) | (known.bytes[1] ^ middle) | (known.bytes[2] ^ tail))) [[likely]]
      return known.source;
    if (known.bytes[0] != 0) continue;
    const Source source = look_up(name, type);
    known = {{head, middle, tail}, source};
    if (++known_count_ == kNameSlots / 2) {
      known_names_.assign(kNameSlots, {});
      known_count_ = 0;
    }
    return source;
  }
}

// This has no branch on a value's type, which would be mispredicted in a feed of many shapes.
[[gnu::always_inline]] inline void EventReader::read_run(std::size_t first, std::size_t end) {
  const auto key_of_cell = [](Type type, std::uint64_t cell) {
    const Key real = number_key(number_of(cell)), integer = std::bit_cast<Key>(double(std::int64_t(cell)));
    const std::array<Key, 4> by_type{cell >> event_format::kTopByte < event_format::kLongString ? cell : kUnhashed,
                                     integer, real, cell != 0};
    return by_type[static_cast<int>(type)];
  };
  for (auto at = events_[first].begin_values(); at != events_[first].end(); ++at) {
    const Type type = std::min(at.type(), Type::boolean);
    const Source source = source_of(at.name(), type);
    Values& values = values_[source] == &absent_values_ ? lend_values(source) : *values_[source];
    const std::size_t index = at.index();
    std::size_t event = first;
    do {
      values.keys[event] = key_of_cell(type, events_[event].cell(index));
      values.places[event] = 4 * index + static_cast<int>(type);
    } while (++event < end && source != 0);
  }
}

EventReader::Values& EventReader::lend_values(Source source) {
  if (spare_values_.size() == sources_.size()) spare_values_.push_back(std::make_unique<Values>());
  Values& values = *spare_values_[sources_.size()];
  std::fill_n(values.keys.begin(), count_, kAbsentKey);
  sources_.push_back(source);
  values_[source] = &values;
  return values;
}

void EventReader::compute(const Attribute& expression) {
  std::array<double, kGroupSize> results;
  evaluate_expression(expression.name, std::span(events_).first(count_), std::span(results).first(count_));
  Values& values = lend_values(4 * expression.id + static_cast<int>(Facet::number));
  for (std::size_t event = 0; event < count_; ++event)
    values.keys[event] = std::isnan(results[event]) ? kAbsentKey : number_key(results[event]);
}

void EventReader::encode(const Axis& axis) {
  if (spare_words_.size() == axes_.size()) spare_words_.push_back(std::make_unique<std::array<Words, 2>>());
  Word *words = spare_words_[axes_.size()]->front().data(), *upper = spare_words_[axes_.size()]->back().data();
  axes_.push_back(&axis);
  words_[2 * axis.id] = words;
  words_[2 * axis.id + 1] = upper;
  if (!axis.bins && axis.feature.facet == Facet::number)
    return kernels_.encode_bounds(values_for(axis.feature.attribute, Facet::number).keys.data(), count_, axis.scale,
                                  words, upper);
  with_key_function(axis.feature, [&](auto key_of) {
    if (const Bins* bins = axis.bins.get()) {
      for (std::size_t event = 0; event < count_; ++event) words[event] = Word{1} << bins->bin_of(key_of(event));
      return;
    }
    alignas(64) std::array<Key, kGroupSize> numbers{};
    for (std::size_t event = 0; event < count_; ++event) numbers[event] = key_of(event);
    kernels_.encode_bounds(numbers.data(), count_, axis.scale, words, upper);
  });
}

}  // namespace weir::match
