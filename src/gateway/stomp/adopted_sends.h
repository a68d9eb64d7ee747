#pragma once

#include <functional>
#include <map>
#include <string>

#include "base/buffer.h"

namespace weir::stomp {

/// The SENDs that a closed connection has taken over from others during an outage, so that those could end. It
/// publishes them after its own, and is never shed meanwhile. Its ProtocolHandler owns this.
class AdoptedSends {
 public:
  /// The one that takes more, by the credential that it publishes with. There is one table for each tenant.
  using Table = std::map<std::string, AdoptedSends*>;

  /// It takes the place of any other in the table. `wake` is called whenever it has grown.
  AdoptedSends(Table& table, std::string credential, std::function<void()> wake)
      : table_(table), credential_(std::move(credential)), wake_(std::move(wake)) {
    table_[credential_] = this;
  }
  ~AdoptedSends() {
    if (const auto found = table_.find(credential_); found != table_.end() && found->second == this)
      table_.erase(found);
  }
  AdoptedSends(const AdoptedSends&) = delete;
  AdoptedSends& operator=(const AdoptedSends&) = delete;

  /// Each event follows its length. Takes all or, if there is no room, none.
  bool add(Bytes events, std::size_t count) {
    if (events_.size() + events.size() > kMostBytes) return false;
    events_ += events;
    count_ += count;
    ++tries_;
    wake_();
    return true;
  }
  std::string take() {
    count_ = tries_ = 0;
    return std::exchange(events_, {});
  }
  /// Whether another publisher may be opened for them. Each connection that passed some on would have had its own.
  bool take_try() {
    if (tries_ == 0) return false;
    --tries_;
    return true;
  }

  std::size_t count() const { return count_; }
  std::size_t bytes() const { return events_.size(); }

 private:
  /// So many fit in a publisher's window, however small they are.
  static constexpr std::size_t kMostBytes = 64 << 10;

  Table& table_;
  const std::string credential_;
  const std::function<void()> wake_;
  std::string events_;
  std::size_t count_ = 0, tries_ = 0;
};

}  // namespace weir::stomp
