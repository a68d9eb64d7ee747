#pragma once

// Clang 14, which builds the fuzzers, cannot compile the version of this library that uses concepts.
#define BOOST_STL_INTERFACES_DISABLE_CONCEPTS

#include <boost/stl_interfaces/iterator_interface.hpp>
#include <deque>
#include <functional>
#include <optional>
#include <span>

#include "core/log/journal/journal.h"

namespace weir {

/// Records where in the journal each entry of an unbroken part of one log lies. A LocalLog owns one for each branch.
///
/// An absent session may keep a day's entries, so each takes only eight bytes: its byte offset and its length.
/// Everything else is stored once for each range of entries whose offsets count up by one, and which lie in one
/// segment. Each entry must name the one before it as its predecessor, and no range is ever empty.
class EntryIndex {
 public:
  struct Entry {
    Offset previous = 0, offset = 0;
    Location location;
  };

  /// It yields entries by value, and stays good while entries are added or others removed.
  class Iterator
      : public boost::stl_interfaces::proxy_iterator_interface<Iterator, std::random_access_iterator_tag, Entry> {
   public:
    Iterator() = default;
    Iterator(const EntryIndex& index, std::int64_t number) : index_(&index), number_(number) {}

    Entry operator*() const { return index_->entry_at(number_); }
    Iterator& operator+=(std::ptrdiff_t count) {
      number_ += count;
      return *this;
    }
    std::ptrdiff_t operator-(Iterator other) const { return number_ - other.number_; }

   private:
    const EntryIndex* index_ = nullptr;
    std::int64_t number_ = 0;
  };

  bool empty() const { return places_.empty(); }
  std::size_t size() const { return places_.size(); }
  Iterator begin() const { return {*this, first_number_}; }
  Iterator end() const { return {*this, end_number()}; }
  /// The offsets before the first entry and of the last. These touch less memory than front() and back().
  Offset start() const { return ranges_.front().previous; }
  Offset last() const { return ranges_.back().last; }
  Entry front() const { return entry_in(ranges_.front(), first_number_); }
  Entry back() const { return entry_in(ranges_.back(), end_number() - 1); }

  /// The first entry beyond that offset.
  Iterator after(Offset offset) const;
  bool contains(Offset offset) const;
  /// The bytes of all entries that lie in that segment or an earlier one.
  std::uint64_t bytes_within(std::uint64_t segment) const;
  /// The bytes of all entries up to that offset.
  std::uint64_t bytes_through(Offset offset) const;
  /// The entry with which the oldest entries add up to so many bytes. Zero if no bytes are asked for.
  Offset end_of_oldest(std::uint64_t bytes) const;
  /// The earliest segment that has an entry beyond that offset.
  std::optional<std::uint64_t> first_segment_after(Offset offset) const;
  /// The first entry of the first range that begins beyond that offset and lies in one of those sorted segments.
  std::optional<Entry> first_range_in(std::span<const std::uint64_t> segments, Offset offset) const;
  /// The first entry beyond that offset that lies in one of those sorted segments.
  std::optional<Entry> first_in(std::span<const std::uint64_t> segments, Offset offset) const;
  /// Says how many entries lie in a segment, and their bytes. One segment may be named several times.
  void for_each_segment(
      const std::function<void(std::uint64_t segment, std::uint64_t count, std::uint64_t bytes)>&) const;

  void push_back(const Entry& entry);
  void push_front(const Entry& entry);
  void pop_back();
  void pop_front();
  /// Gives a new location to an entry. That is quickest for the first of a range.
  void relocate(Offset offset, Location location);
  /// Puts all of `older` before our entries. It takes time in proportion to the smaller of the two.
  void join(EntryIndex older);

 private:
  struct Place {
    std::uint32_t byte_offset, length;
  };
  struct Range {
    Offset previous, first, last;
    std::uint64_t segment;
    std::int64_t number;  ///< That of its first entry. Numbers count up by one through the whole index.
    std::uint64_t bytes;
  };

  std::int64_t end_number() const { return first_number_ + std::ssize(places_); }
  Entry entry_at(std::int64_t number) const;
  Entry entry_in(const Range& range, std::int64_t number) const;
  /// The first range that ends beyond that offset.
  std::deque<Range>::const_iterator range_after(Offset offset) const;
  /// Makes that entry the first of a range.
  void split_before(Offset offset);
  /// Takes its first entry out of a range, and leaves that entry's place as it is.
  void shorten_at_front(std::deque<Range>::iterator range);

  std::deque<Place> places_;
  std::deque<Range> ranges_;
  std::int64_t first_number_ = 0;
};

}  // namespace weir
