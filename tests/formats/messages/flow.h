#pragma once

#include "core/flow/delivered.h"

namespace weir {

/// The messages of flow.proto.
template <class Visit>
void for_each_flow_message(Visit&& visit) {
  visit("weir.flow.Attach", flow::Attach{});
  visit("weir.flow.RelayReplay", flow::RelayReplay{});
  visit("weir.flow.ReadValues", flow::ReadValues{});
  visit("weir.flow.FindStart", flow::FindStart{});
  visit("weir.flow.ReadTimes", flow::ReadTimes{});
  visit("weir.flow.HoldStart", flow::HoldStart{});
  visit("weir.flow.QueryAnswer", flow::QueryAnswer{});
  visit("weir.flow.ShowPosition", flow::ShowPosition{});
  visit("weir.flow.PositionSeen", flow::PositionSeen{});
  visit("weir.flow.Pause", flow::Pause{});
  visit("weir.flow.Delivered", flow::Delivered{});
  visit("weir.flow.Streams", flow::Streams{});
  visit("weir.flow.FloodGrant", flow::FloodGrant{});
  visit("weir.flow.Entries", flow::Entries{});
  visit("weir.flow.SummarySynced", flow::SummarySynced{});
  visit("weir.flow.Fence", flow::Fence{});
  visit("weir.flow.ReplayCredit", flow::ReplayCredit{});
  visit("weir.flow.LowWatermarks", flow::LowWatermarks{});
  visit("weir.flow.Detach", flow::Detach{});
  visit("weir.flow.Advertisement", flow::Advertisement{});
  visit("weir.flow.ShortOfRoom", flow::ShortOfRoom{});
  visit("weir.flow.FlowEnded", flow::FlowEnded{});
}

}  // namespace weir
