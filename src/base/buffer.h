#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <memory>
#include <string_view>
#include <type_traits>
#include <utility>

namespace weir {

using Bytes = std::string_view;

/// Reads a little-endian number from anywhere in memory.
template <class T>
T load(const char* from) {
  T value;
  std::memcpy(&value, from, sizeof value);
  return value;
}

template <class T>
void store(char* to, T value) {
  std::memcpy(to, &value, sizeof value);
}

inline constexpr std::size_t kMaxVarintBytes = 10;

/// Writes seven bits a byte, low bits first, and returns the end.
inline char* store_varint(char* to, std::uint64_t value) {
  for (; value >= 0x80; value >>= 7) *to++ = static_cast<char>(value | 0x80);
  *to++ = static_cast<char>(value);
  return to;
}

/// Copies `bytes` and returns the end. Most copies are of a few dozen bytes, for which two overlapping moves are
/// quicker than a call.
inline char* store_bytes(char* to, Bytes bytes) {
  const std::size_t size = bytes.size();
  const auto both_ends = [&]<std::size_t kEach>(std::integral_constant<std::size_t, kEach>) {
    std::memcpy(to, bytes.data(), kEach);
    std::memcpy(to + size - kEach, bytes.data() + size - kEach, kEach);
  };
  if (size >= 32 && size <= 64)
    both_ends(std::integral_constant<std::size_t, 32>{});
  else if (size >= 16 && size < 32)
    both_ends(std::integral_constant<std::size_t, 16>{});
  else if (size > 0)
    std::memcpy(to, bytes.data(), size);
  return to + size;
}

/// A queue of bytes: appended at the back, consumed from the front. Unlike a string it never fills with zeros.
class Buffer {
 public:
  Buffer() = default;
  Buffer(Buffer&& other) noexcept { swap(other); }
  Buffer& operator=(Buffer&& other) noexcept {
    swap(other);
    return *this;
  }

  char* data() { return memory_.get() + begin_; }
  std::size_t size() const { return end_ - begin_; }
  std::size_t capacity() const { return capacity_; }
  /// The memory that it must keep for its contents. That of an empty buffer is not counted, since it can be released.
  std::size_t bytes_held() const { return empty() ? 0 : capacity_; }
  bool empty() const { return begin_ == end_; }
  Bytes view() const { return {memory_.get() + begin_, size()}; }

  /// Returns room for `bytes` more at the back. Call commit() afterwards with the number that were written.
  char* room(std::size_t bytes) {
    if (capacity_ - end_ < bytes) grow(bytes);
    return memory_.get() + end_;
  }
  void commit(std::size_t bytes) { end_ += bytes; }
  void commit_to(const char* end) { end_ = end - memory_.get(); }

  void append(Bytes bytes) {
    if (bytes.empty()) return;
    std::memcpy(room(bytes.size()), bytes.data(), bytes.size());
    commit(bytes.size());
  }
  template <class T>
  void append_fixed(T value) {
    store(room(sizeof value), value);
    commit(sizeof value);
  }
  void append_varint(std::uint64_t value) { commit_to(store_varint(room(kMaxVarintBytes), value)); }

  void consume(std::size_t bytes) {
    begin_ += bytes;
    if (begin_ == end_) clear();
  }
  void shrink_to(std::size_t bytes) { end_ = begin_ + bytes; }
  void clear() { begin_ = end_ = 0; }
  /// Clears, and gives the memory back.
  void release() { Buffer().swap(*this); }
  /// Moves the contents to less memory if they fill under a quarter of a large allocation.
  void release_spare() {
    constexpr std::size_t kSmall = 64 << 10;
    if (capacity_ <= kSmall || capacity_ <= 4 * size()) return;
    Buffer smaller;
    smaller.append(view());
    swap(smaller);
  }

  void swap(Buffer& other) noexcept {
    std::swap(memory_, other.memory_);
    std::swap(begin_, other.begin_);
    std::swap(end_, other.end_);
    std::swap(capacity_, other.capacity_);
  }

 private:
  [[gnu::noinline]] void grow(std::size_t bytes) {
    const std::size_t kept = size();
    // Moving the contents to the front is worth it only if that frees at least as many bytes as it moves.
    if (begin_ >= kept && capacity_ - kept >= bytes) {
      std::memmove(memory_.get(), data(), kept);
    } else {
      capacity_ = std::max({std::size_t{256}, 2 * kept, kept + bytes});
      auto larger = std::make_unique_for_overwrite<char[]>(capacity_);
      if (kept) std::memcpy(larger.get(), data(), kept);
      memory_ = std::move(larger);
    }
    begin_ = 0;
    end_ = kept;
  }

  std::unique_ptr<char[]> memory_;
  std::size_t begin_ = 0, end_ = 0, capacity_ = 0;
};

/// Parses untrusted bytes. After a read past the end, ok() is false and every read returns zero or an empty view.
class Reader {
 public:
  explicit Reader(Bytes bytes) : rest_(bytes) {}

  bool ok() const { return ok_; }
  bool empty() const { return rest_.empty(); }
  Bytes rest() const { return rest_; }
  void fail() {
    ok_ = false;
    rest_ = {};
  }

  Bytes bytes(std::uint64_t count) {
    if (count > rest_.size()) {
      fail();
      return {};
    }
    const Bytes taken(rest_.data(), count);
    rest_.remove_prefix(count);
    return taken;
  }
  Bytes sized_bytes() { return bytes(varint()); }

  template <class T>
  T fixed() {
    const Bytes taken = bytes(sizeof(T));
    return taken.empty() ? T{} : load<T>(taken.data());
  }

  /// The reader's address is not passed on, so that it can stay in registers.
  [[gnu::always_inline]] std::uint64_t varint() {
    const auto* const next = reinterpret_cast<const std::uint8_t*>(rest_.data());
    if (!rest_.empty() && next[0] < 0x80) [[likely]] {
      rest_.remove_prefix(1);
      return next[0];
    }
    const auto [value, length] = long_varint(next, rest_.size());
    rest_.remove_prefix(length);
    if (length == 0) fail();
    return value;
  }

 private:
  /// Returns the value and its length, which are zero if it is malformed.
  static std::pair<std::uint64_t, std::size_t> long_varint(const std::uint8_t* bytes, std::size_t size) {
    std::uint64_t value = 0;
    for (std::size_t index = 0; index < size && index < kMaxVarintBytes; ++index) {
      value |= std::uint64_t{bytes[index] & 0x7fu} << 7 * index;
      if (bytes[index] < 0x80) return {value, index + 1};
    }
    return {0, 0};
  }

  Bytes rest_;
  bool ok_ = true;
};

}  // namespace weir
