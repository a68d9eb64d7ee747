#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <string>
#include <vector>

#include "client/links.h"

namespace weir::client {

/// Hands events to sessions, and drops those that a session has had already.
///
/// It keeps the highest number delivered in a table with a row for each publisher and a column for each session, so
/// one frame costs one look-up by name and then stays within one short row.
class Inbox {
 public:
  std::uint32_t add_column();
  void remove_column(std::uint32_t column);

  /// Takes the body of a `deliveries` frame. Returns false if it is malformed.
  bool deliver(const Link& link, Bytes body);

 private:
  using Row = std::vector<std::uint64_t>;
  struct Hash : std::hash<Bytes> {
    using is_transparent = void;
    using is_avalanching = void;
  };

  Row& row_of(Bytes publisher);
  bool read_subscriptions(Reader& in, std::span<const SubscriptionId>& subscriptions);

  boost::unordered_flat_map<std::string, Row, Hash, std::equal_to<>> rows_;
  std::vector<SubscriptionId> subscriptions_;
  std::uint32_t columns_ = 0;
  std::vector<std::uint32_t> free_columns_;
};

}  // namespace weir::client
