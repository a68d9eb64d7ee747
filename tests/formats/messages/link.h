#pragma once

#include "core/broker/usage_aggregator.h"
#include "core/cluster/link_messages.h"
#include "core/directory/peer_poll.h"

namespace weir {

/// The messages of link.proto.
template <class Visit>
void for_each_link_message(Visit&& visit) {
  visit("weir.link.Greeting", link_messages::Greeting{});
  visit("weir.link.Heartbeat", link_messages::Heartbeat{});
  visit("weir.link.NewKnownWrite", link_messages::NewKnownWrite{});
  visit("weir.link.Takeover", link_messages::Takeover{});
  visit("weir.link.CrashReport", CrashReport{});
  visit("weir.link.Stopping", link_messages::Stopping{});
  visit("weir.link.Query", directory::PeerPoll::Query{});
  visit("weir.link.Reply", directory::PeerPoll::Reply{});
  visit("weir.link.UsageReport", UsageAggregator::UsageReport{});
}

}  // namespace weir
