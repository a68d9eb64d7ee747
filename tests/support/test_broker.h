#pragma once

#include "core/flow/flow_table.h"

namespace weir {

/// A network and a directory that discard whatever they are given, and never answer.
struct NullPorts : Network, Directory {
  ConnectionId dial(std::string_view) override { return {}; }
  Buffer& output(ConnectionId) override { return discarded; }
  std::size_t backlog(ConnectionId) const override { return 0; }
  std::size_t partial_bytes(ConnectionId) const override { return 0; }
  void pause_input(ConnectionId, bool) override {}
  void close(ConnectionId) override {}
  void get(std::string, Done) override {}
  void swap(std::string, Revision, std::string, Done) override {}
  void watch(std::string, std::function<void(const std::string&, const Value&)>) override {}
  Buffer discarded;
};

/// The shared parts of a broker in a cluster of one, for unit tests. Whatever is sent on the link `self` can be read
/// back.
struct TestBroker {
  /// Without `others`, jobs run as they are started.
  explicit TestBroker(Workers* others = nullptr) : context{.workers = others ? *others : workers} {
    context.cluster.membership.members.resize(1);
    context.cluster.layout = Layout(context.cluster.membership, 0);
    context.cluster.self = BrokerId{0};
    self = peers.reach(context.cluster.self);
  }

  /// Visits the messages of that type that have been sent since the last call, and forgets the rest.
  template <class Message, class Visit>
  void read_sent(Visit&& visit) {
    Buffer sent;
    peers.take_loopback(sent);
    Bytes frames = sent.view();
    for (Bytes frame; wire::split_frame(frames, frame, frames.size()) == wire::Split::frame;)
      wire::dispatch<Message>(frame, visit);
  }

  NullPorts null_ports;
  /// The workers read whichever clock a test gives to the context.
  struct ClockOfContext : WorkClock {
    explicit ClockOfContext(const Context& context) : context(context) {}
    Duration read() override { return context.work_clock ? context.work_clock->read() : Duration{}; }
    const Context& context;
  } clock_of_workers{context};
  InlineWorkers workers{&clock_of_workers};
  Context context;
  Peers peers{context, null_ports};
  Placements placements{context.clock, context.cluster, null_ports};
  FlowTable flows{context, peers, placements};
  Link self;
};

}  // namespace weir
