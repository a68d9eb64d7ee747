#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <string>
#include <vector>

#include "base/keyed_hash.h"
#include "base/same_bytes.h"

namespace weir {

/// The part of an item that its Registry manages.
struct Registered {
  std::uint32_t id = 0;
  std::size_t uses = 0;
  std::string name;
};

/// Gives each distinct name one item, with a small number and a count of its uses. Number zero is never given out.
template <class Item>
class Registry {
 public:
  /// Adds a use. If the item is new, it is constructed from `arguments` and its count is then one.
  template <class... Arguments>
  Item& acquire(Bytes name, Arguments&&... arguments) {
    Item* item = find(name);
    if (!item) {
      if (free_ids_.empty()) {
        free_ids_.push_back(items_.size());
        items_.emplace_back();
      }
      const std::uint32_t id = free_ids_.back();
      free_ids_.pop_back();
      item = (items_[id] = std::make_unique<Item>(std::forward<Arguments>(arguments)...)).get();
      item->id = id;
      item->name = name;
      by_name_.emplace(item->name, item);
      ++version_;
    }
    ++item->uses;
    return *item;
  }

  /// Takes away a use. If it was the last, this forgets the item and hands it over.
  std::unique_ptr<Item> release(Item& item) {
    if (--item.uses > 0) return nullptr;
    by_name_.erase(Bytes(item.name));
    free_ids_.push_back(item.id);
    ++version_;
    return std::move(items_[item.id]);
  }

  Item* find(Bytes name) const {
    const auto found = by_name_.find(name);
    return found == by_name_.end() ? nullptr : found->second;
  }
  Item& operator[](std::uint32_t id) const { return *items_[id]; }
  bool has(std::uint32_t id) const { return items_[id] != nullptr; }
  /// Every number is below this.
  std::size_t limit() const { return items_.size(); }
  std::size_t size() const { return items_.size() - free_ids_.size(); }
  /// Rises whenever an item comes or goes.
  std::uint64_t version() const { return version_; }

 private:
  struct SameName {
    bool operator()(Bytes one, Bytes other) const { return same_bytes(one, other); }
  };

  std::vector<std::unique_ptr<Item>> items_ = std::vector<std::unique_ptr<Item>>(1);
  std::vector<std::uint32_t> free_ids_;
  boost::unordered_flat_map<Bytes, Item*, KeyedHash, SameName> by_name_;
  std::uint64_t version_ = 1;
};

}  // namespace weir
