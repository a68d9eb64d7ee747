#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/time.h"

namespace weir::client {

/// The addresses of the brokers that a client knows, and which of them have failed recently. The Core owns it. The
/// addresses that the application gave come first and are never forgotten. A limited number of others are learned from
/// brokers.
class AddressBook {
 public:
  explicit AddressBook(const std::vector<std::string>& given, bool is_inside_first = false);

  std::size_t size() const { return entries_.size(); }
  std::size_t given_count() const { return given_; }
  const std::string& given(std::size_t index) const { return entries_[index].address; }
  /// The broker that this client runs inside. Empty if there is none.
  std::string_view host_broker() const { return is_inside_first_ && given_ > 0 ? given(0) : std::string_view(); }

  void learn(std::string_view address);
  void note_success(std::string_view address);
  void note_failure(std::string_view address, Instant now);

  /// One broker may have many addresses, such as a host's name and its number. Its Welcome says which it is.
  void note_broker(const std::string& address, std::string_view broker);
  /// The broker that last answered at the address. Empty if that is not known.
  std::string_view broker_at(std::string_view address) const;

  bool failed_last_time(std::string_view address) const;
  bool all_failed_last_time() const;

  struct Choice {
    std::string address;  ///< Empty if there is none.
    bool has_failed_recently = false;
  };
  /// Chooses among the brokers that are not `taken`. Of those that have not failed recently, it chooses the one at
  /// position `skip`, wrapping around. If all have failed recently, it chooses the one that failed longest ago.
  Choice choose(std::size_t skip, Instant now, const std::function<bool(std::string_view)>& taken) const;

 private:
  struct Entry {
    std::string address;
    std::uint8_t failures = 0;
    Instant failed_at;

    bool has_failed_recently(Instant now) const { return failures > 0 && now < failed_at + failures * 1s; }
  };

  std::size_t index_of(std::string_view address) const;

  std::vector<Entry> entries_;
  std::map<std::string, std::string, std::less<>> brokers_;  ///< By address.
  std::size_t given_;
  bool is_inside_first_;
};

}  // namespace weir::client
