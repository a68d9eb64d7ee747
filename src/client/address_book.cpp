#include "client/address_book.h"

#include <algorithm>
#include <boost/algorithm/string/trim.hpp>

namespace weir::client {

constexpr std::size_t kMaxLearned = 16;
constexpr std::size_t kMaxIdentified = 1024;
constexpr int kMaxCountedFailures = 10;

AddressBook::AddressBook(const std::vector<std::string>& given, bool is_inside_first)
    : is_inside_first_(is_inside_first) {
  for (const std::string& written : given) {
    const std::string address = boost::algorithm::trim_copy(written, std::locale::classic());
    if (!address.empty() && index_of(address) == entries_.size()) entries_.push_back({address});
  }
  given_ = entries_.size();
}

std::size_t AddressBook::index_of(std::string_view address) const {
  return std::ranges::find(entries_, address, &Entry::address) - entries_.begin();
}

void AddressBook::learn(std::string_view address) {
  if (address.empty() || index_of(address) < entries_.size()) return;
  if (entries_.size() - given_ == kMaxLearned) {
    // Forget the least reliable and, among equals, the last learned: the first are the nearest.
    const auto worst = std::ranges::max_element(entries_.rbegin(), entries_.rend() - given_, {}, &Entry::failures);
    entries_.erase(std::prev(worst.base()));
  }
  entries_.push_back({std::string(address)});
}

void AddressBook::note_success(std::string_view address) {
  const std::size_t index = index_of(address);
  if (index < entries_.size()) entries_[index].failures = 0;
}

void AddressBook::note_failure(std::string_view address, Instant now) {
  const std::size_t index = index_of(address);
  if (index == entries_.size()) return;
  Entry& entry = entries_[index];
  entry.failures = std::min(entry.failures + 1, kMaxCountedFailures);
  entry.failed_at = now;
}

void AddressBook::note_broker(const std::string& address, std::string_view broker) {
  if (brokers_.size() == kMaxIdentified) brokers_.clear();
  brokers_[address] = broker;
}

std::string_view AddressBook::broker_at(std::string_view address) const {
  const auto found = brokers_.find(address);
  return found == brokers_.end() ? std::string_view() : found->second;
}

bool AddressBook::failed_last_time(std::string_view address) const {
  const std::size_t index = index_of(address);
  return index < entries_.size() && entries_[index].failures > 0;
}

bool AddressBook::all_failed_last_time() const { return std::ranges::all_of(entries_, &Entry::failures); }

AddressBook::Choice AddressBook::choose(std::size_t skip, Instant now,
                                        const std::function<bool(std::string_view)>& taken) const {
  std::vector<const Entry*> healthy;
  const Entry* fallback = nullptr;
  for (const Entry& entry : entries_) {
    if (taken(entry.address)) continue;
    if (!entry.has_failed_recently(now)) healthy.push_back(&entry);
    if (!fallback || entry.failed_at < fallback->failed_at) fallback = &entry;
  }
  if (!healthy.empty()) return {healthy[skip % healthy.size()]->address, false};
  return {fallback ? fallback->address : std::string(), true};
}

}  // namespace weir::client
