#pragma once

#include <cstdint>

namespace weir::wire {

/// The types of frame between brokers. Each message is defined in the folder that uses it.
enum class PeerType : std::uint8_t {
  // cluster/peers.cpp
  greeting = 64,
  heartbeat,
  known_write = 68,
  // directory/peer_poll.h
  poll_query,
  poll_reply,
  // broker/tally.h
  usage = 72,
  // cluster/crash_report.h
  crash_report = 76,
  // log/messages.h
  invite = 80,
  accept,
  snapshot_part,
  begin,
  append,
  probe,
  progress,
  part,
  news,
  offer,
  release,
  fetch,
  fetched,
  snapshot_ack,
  // route/messages.h, from child to parent
  attach = 112,
  entries,
  steered,
  fence,
  more,
  floors,
  detach,
  strands,
  rerun,
  pause,
  // route/messages.h, from parent to child
  batch = 128,
  advertisement,
  dismiss,
  short_of_room,
};

}  // namespace weir::wire
