#pragma once

#include "core/transit/stream/publisher_table.h"

namespace weir {

/// The messages of stream_log.proto.
template <class Visit>
void for_each_stream_log_message(Visit&& visit) {
  visit("weir.stream_log.PublisherOpened", PublisherTable::PublisherOpened{});
  visit("weir.stream_log.RequestsTaken", PublisherTable::RequestsTaken{});
  visit("weir.stream_log.Refused", PublisherTable::Refused{});
  visit("weir.stream_log.Advertised", PublisherTable::Advertised{});
  visit("weir.stream_log.PublisherState", PublisherTable::PublisherState{});
  visit("weir.stream_log.AppliedEntry", PublisherTable::AppliedEntry{});
  visit("weir.stream_log.EventsLost", PublisherTable::EventsLost{});
  visit("weir.stream_log.Started", PublisherTable::Started{});
  visit("weir.stream_log.TimelineEntered", PublisherTable::TimelineEntered{});
  visit("weir.stream_log.Takeover", PublisherTable::Takeover{});
  visit("weir.stream_log.FollowsRecovery", PublisherTable::FollowsRecovery{});
  visit("weir.stream_log.TimeFell", PublisherTable::TimeFell{});
  visit("weir.stream_log.ValuesDoubted", PublisherTable::ValuesDoubted{});
  visit("weir.stream_log.OldNames", PublisherTable::OldNames{});
  visit("weir.stream_log.ReplayBegun", PublisherTable::ReplayBegun{});
  visit("weir.stream_log.Stamp", PublisherTable::Stamp{});
  visit("weir.stream_log.LastValue", PublisherTable::LastValue{});
  visit("weir.stream_log.ValuesChanged", PublisherTable::ValuesChanged{});
  visit("weir.stream_log.ValuesDropped", PublisherTable::ValuesDropped{});
  visit("weir.stream_log.KeysDropped", PublisherTable::KeysDropped{});
  visit("weir.stream_log.NameDropped", PublisherTable::NameDropped{});
  visit("weir.stream_log.PublisherClosed", PublisherTable::PublisherClosed{});
  visit("weir.stream_log.IdsSkipped", PublisherTable::IdsSkipped{});
  visit("weir.stream_log.PublisherDeleted", PublisherTable::PublisherDeleted{});
}

}  // namespace weir
