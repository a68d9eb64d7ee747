#pragma once

#include "core/broker/binding_audit.h"
#include "core/broker/clients/deleted_ranks.h"
#include "core/broker/clients/name_binding.h"
#include "core/broker/usage_aggregator.h"
#include "core/cluster/link_messages.h"
#include "core/directory/keys.h"
#include "core/directory/peer_poll.h"
#include "core/edge/sessions/session_table.h"
#include "core/flow/messages.h"
#include "core/log/placement/saved_marks.h"
#include "core/log/replication/messages.h"
#include "core/transit/stream/publisher_table.h"

namespace weir {

/// Calls visit(name in the schema, empty struct) for each Protobuf message that is sent or stored by itself.
template <class Visit>
void for_each_message(Visit&& visit) {
  visit("weir.link.Greeting", link_messages::Greeting{});
  visit("weir.link.Heartbeat", link_messages::Heartbeat{});
  visit("weir.link.NewKnownWrite", link_messages::NewKnownWrite{});
  visit("weir.link.Takeover", link_messages::Takeover{});
  visit("weir.link.CrashReport", CrashReport{});
  visit("weir.link.Stopping", link_messages::Stopping{});
  visit("weir.link.Query", directory::PeerPoll::Query{});
  visit("weir.link.Reply", directory::PeerPoll::Reply{});
  visit("weir.link.UsageReport", UsageAggregator::UsageReport{});
  visit("weir.replication.Invite", replication::Invite{});
  visit("weir.replication.Accept", replication::Accept{});
  visit("weir.replication.SnapshotPart", replication::SnapshotPart{});
  visit("weir.replication.SnapshotAck", replication::SnapshotAck{});
  visit("weir.replication.Begin", replication::Begin{});
  visit("weir.replication.Append", replication::Append{});
  visit("weir.replication.Probe", replication::Probe{});
  visit("weir.replication.Progress", replication::Progress{});
  visit("weir.replication.Unpair", replication::Unpair{});
  visit("weir.replication.PlacementUpdate", replication::PlacementUpdate{});
  visit("weir.replication.CopyReport", replication::CopyReport{});
  visit("weir.replication.DiscardCopy", replication::DiscardCopy{});
  visit("weir.replication.Fetch", replication::Fetch{});
  visit("weir.replication.Fetched", replication::Fetched{});
  visit("weir.flow.Attach", flow::Attach{});
  visit("weir.flow.RelayReplay", flow::RelayReplay{});
  visit("weir.flow.ReadValues", flow::ReadValues{});
  visit("weir.flow.FindStart", flow::FindStart{});
  visit("weir.flow.QueryAnswer", flow::QueryAnswer{});
  visit("weir.flow.Pause", flow::Pause{});
  visit("weir.flow.Streams", flow::Streams{});
  visit("weir.flow.MoveStream", flow::MoveStream{});
  visit("weir.flow.Entries", flow::Entries{});
  visit("weir.flow.SummarySynced", flow::SummarySynced{});
  visit("weir.flow.Fence", flow::Fence{});
  visit("weir.flow.ReplayCredit", flow::ReplayCredit{});
  visit("weir.flow.LowWatermarks", flow::LowWatermarks{});
  visit("weir.flow.Detach", flow::Detach{});
  visit("weir.flow.Advertisement", flow::Advertisement{});
  visit("weir.flow.ShortOfRoom", flow::ShortOfRoom{});
  visit("weir.flow.FlowEnded", flow::FlowEnded{});
  visit("weir.session_log.SessionOpened", SessionTable::SessionOpened{});
  visit("weir.session_log.CurrentOffsets", SessionTable::CurrentOffsets{});
  visit("weir.session_log.OffsetsReached", SessionTable::OffsetsReached{});
  visit("weir.session_log.FilterPut", SessionTable::FilterPut{});
  visit("weir.session_log.FilterRemoved", SessionTable::FilterRemoved{});
  visit("weir.session_log.LeavesWanted", SessionTable::LeavesWanted{});
  visit("weir.session_log.Widened", SessionTable::Widened{});
  visit("weir.session_log.Refused", SessionTable::Refused{});
  visit("weir.session_log.RequestsTaken", SessionTable::RequestsTaken{});
  visit("weir.session_log.Ended", SessionTable::Ended{});
  visit("weir.session_log.Erased", SessionTable::Erased{});
  visit("weir.session_log.FilterCost", SessionTable::FilterCost{});
  visit("weir.session_log.LoadAttempts", SessionTable::LoadAttempts{});
  visit("weir.session_log.CrashReported", SessionTable::CrashReported{});
  visit("weir.session_log.StoppedAtGap", SessionTable::StoppedAtGap{});
  visit("weir.session_log.FilterRun", SessionTable::FilterRun{});
  visit("weir.stream_log.PublisherOpened", PublisherTable::PublisherOpened{});
  visit("weir.stream_log.RequestsTaken", PublisherTable::RequestsTaken{});
  visit("weir.stream_log.Refused", PublisherTable::Refused{});
  visit("weir.stream_log.Advertised", PublisherTable::Advertised{});
  visit("weir.stream_log.PublisherState", PublisherTable::PublisherState{});
  visit("weir.stream_log.AppliedEntry", PublisherTable::AppliedEntry{});
  visit("weir.stream_log.EventsLost", PublisherTable::EventsLost{});
  visit("weir.stream_log.Takeover", PublisherTable::Takeover{});
  visit("weir.stream_log.Stamp", PublisherTable::Stamp{});
  visit("weir.stream_log.LastValue", PublisherTable::LastValue{});
  visit("weir.stream_log.ValuesChanged", PublisherTable::ValuesChanged{});
  visit("weir.stream_log.ValuesDropped", PublisherTable::ValuesDropped{});
  visit("weir.stream_log.KeysDropped", PublisherTable::KeysDropped{});
  visit("weir.journal.Record", Record{});
  visit("weir.journal.Update", directory::LocalCopy::Update{});
  visit("weir.directory.Root", directory::Root{});
  visit("weir.directory.RebuildOrder", directory::RebuildOrder{});
  visit("weir.directory.Membership", Membership{});
  visit("weir.directory.Placement", Placement{});
  visit("weir.directory.SavedMarks", SavedMarks{});
  visit("weir.directory.NameBinding", NameBinding{});
  visit("weir.directory.RankedDeletion", DeletedRanks::Deletion{});
  visit("weir.directory.DeletedRanks", DeletedRanks{});
  visit("weir.directory.Tombstone", DeletedSessions::Tombstone{});
  visit("weir.directory.DeletedSessions", DeletedSessions{});
  visit("weir.directory.Tenant", Tenant{});
}

}  // namespace weir
