#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <list>
#include <set>

#include "base/keyed_hash.h"
#include "protocol/client/frames.h"

namespace weir {

/// One event, or one notice of a leave, on its way to one session.
struct Update {
  bool is_leave = false;
  std::string source;
  std::uint64_t number = 0;
  std::string event;                      ///< For a leave, the value that was replaced.
  std::vector<wire::SubscriptionId> ids;  ///< Ascending.
  std::uint32_t stream = 0;               ///< It is known only for an update that a replay has brought.
  /// Only its ID is sent. A bookmark has a mark for each series, so that of its replacement would not cover it.
  bool is_spared = false;
};

/// The updates that a conflating session has yet to be sent, without those that later ones have made obsolete. They
/// stay in their order, because a client drops any that comes after a later one of its publisher.
class ConflationQueue {
 public:
  bool empty() const { return updates_.empty(); }
  std::size_t bytes() const { return bytes_; }
  bool has_keys() const { return !by_key_.empty(); }
  void push(Update update);
  /// Drops what that update makes obsolete, without queueing it.
  void drop_obsolete(const Update& later);
  /// The streams of which it has updates.
  const std::set<std::uint32_t>& streams() const { return streams_; }
  /// Leaves the updates of the streams that are marked in `waiting`, which may be empty.
  std::list<Update> take_all_but(const std::vector<bool>& waiting);

 private:
  using Places = std::vector<std::list<Update>::iterator>;

  /// Sets `key_` and `stem_and_name_`. Returns false if it has no key.
  bool read_key(const Update& update);
  void drop_obsolete(const Update& later, Places& of_key);

  std::list<Update> updates_;
  /// By publisher and the key's stem. Each key has at most one event, and at most one leave for each subscription.
  boost::unordered_flat_map<std::string, Places, KeyedHash> by_key_;
  std::set<std::uint32_t> streams_;
  std::size_t bytes_ = 0;
  std::string key_, stem_and_name_;
};

}  // namespace weir
