#pragma once

#include <list>

#include "protocol/client/changes.h"
#include "weir/client_options.h"

namespace weir::client {

/// A session's unanswered requests for its subscriptions. They are served one after another, a page at a time.
class Listings {
 public:
  using OnReply = std::function<void(Result<HeldFilters>)>;

  void add(OnReply on_reply) { waiting_.push_back({std::move(on_reply)}); }
  bool has_to_send() const { return !waiting_.empty() && !has_asked_; }
  void on_opened() { has_asked_ = false; }

  void send(Buffer& out, wire::Channel channel) {
    if (!has_to_send()) return;
    has_asked_ = true;
    wire::write(out, wire::List{channel, waiting_.front().next});
  }

  void take(const wire::Listed& page) {
    if (!std::exchange(has_asked_, false)) return;
    Listing& listing = waiting_.front();
    for (std::size_t at = 0; at < std::min(page.ids.size(), page.selectors.size()); ++at)
      listing.filters.emplace_hint(listing.filters.end(), page.ids[at], page.selectors[at]);
    listing.next = page.next;
    if (!page.has_more) reply(std::move(listing.filters));
  }

  bool empty() const { return waiting_.empty(); }
  void fail_first(const Error& error) { reply(error); }

 private:
  struct Listing {
    OnReply on_reply;
    HeldFilters filters;
    SubscriptionId next = INT64_MIN;
  };

  void reply(Result<HeldFilters> outcome) {
    const OnReply on_reply = std::move(waiting_.front().on_reply);
    waiting_.pop_front();
    on_reply(std::move(outcome));
  }

  std::list<Listing> waiting_;
  bool has_asked_ = false;
};

}  // namespace weir::client
