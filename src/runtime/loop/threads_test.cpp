// The event loop while transit has a thread of its own.

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "protocol/frame.h"
#include "runtime/loop/event_loop.h"

namespace weir::loop {
namespace {

std::string framed(Bytes body) {
  Buffer out;
  out.append_fixed(static_cast<std::uint32_t>(body.size()));
  out.append(body);
  return std::string(out.view());
}

/// One loop that connects to itself. A dialled end is a peer's, and an accepted one a client's. Frames that begin with
/// "t" are for transit.
class TwoThreads : public testing::Test, public Protocol {
 protected:
  struct Frame {
    std::string bytes;
    Turn turn;
  };

  TwoThreads() {
    auto listener = os::listen_on({"127.0.0.1", 0});
    address = os::local_address(*listener);
    std::vector<accept::Listener> listeners;
    listeners.push_back(network().listener(std::move(*listener), Port::client));
    acceptor.emplace(std::move(listeners), accept::Acceptor::Options{[] { return 1000; }}, metrics);
  }
  void SetUp() override { loop.start_transit(*this); }
  void TearDown() override { loop.stop_transit(); }

  net::TcpNetwork& network() { return loop.network(); }

  /// Takes turns of the shard until the condition, which runs at the end of each, is true.
  [[nodiscard]] bool run_until(std::function<bool()> condition) {
    shards_work = std::move(condition);
    is_done = false;
    for (const Instant end = Instant::clock::now() + 30s; !is_done && Instant::clock::now() < end;)
      loop.turn(*this, Instant::clock::now() + 1ms);
    return is_done;
  }
  void in_a_turn(const std::function<void()>& task) {
    ASSERT_TRUE(run_until([&] {
      task();
      return true;
    }));
  }
  /// Returns the dialling end and the accepted one.
  std::pair<ConnectionId, ConnectionId> connect() {
    ConnectionId dialled{}, other{};
    in_a_turn([&] {
      dialled = network().dial(address.text());
      network().output(dialled).append(framed("hello"));
      accepted = {};
    });
    WEIR_CHECK(run_until([&] { return raw(other = accepted) != 0; }));
    return {dialled, other};
  }

  bool may_take_transit_turn(Instant) override { return !is_transit_held; }
  void begin_turn(Turn kind, Instant) override { turn = kind; }
  Instant end_turn() override {
    if (std::exchange(turn, Turn::shard) == Turn::shard) {
      is_done = shards_work();
    } else if (transits_work) {
      transits_work();
    }
    return kNever;
  }
  void on_accepted(ConnectionId id, Port) override { accepted = id; }
  void on_closed(ConnectionId id) override { closed[id] = turn; }
  bool is_for_transit(ConnectionId, Bytes frame) const override { return frame.starts_with('t'); }
  void on_frame(ConnectionId id, Bytes frame) override {
    frames[id].push_back({std::string(frame), turn});
    ++frames_read;
    if (id != accepted) return;
    if (is_for_transit(id, frame)) network().move_to_transit(id);
    network().output(id).append(framed(frame));
  }

  EventLoop loop{{}};
  accept::Metrics metrics;
  std::optional<accept::Acceptor> acceptor;
  os::Address address;
  bool is_done = false;
  std::atomic<std::size_t> frames_read = 0;

  // The loop's lock guards these.
  std::function<bool()> shards_work;
  std::function<void()> transits_work;
  Turn turn = Turn::shard;
  bool is_transit_held = false;
  ConnectionId accepted{};
  std::map<ConnectionId, std::vector<Frame>> frames;
  std::map<ConnectionId, Turn> closed;
};

TEST_F(TwoThreads, AConnectionKeepsItsOrderBothWaysAsItMovesBetweenThem) {
  ConnectionId peer, client;
  std::tie(peer, client) = connect();
  std::vector<std::string> sent{"hello"};
  for (int n = 0; n < 400; ++n) {
    sent.push_back((n % 20 < 15 ? "t" : "s") + std::string(n * 997 % 100'000, 'a' + n % 26));
    in_a_turn([&] { network().output(peer).append(framed(sent.back())); });
  }
  ASSERT_TRUE(run_until([&] { return frames[peer].size() == sent.size(); }));
  loop.stop_transit();
  for (const ConnectionId end : {peer, client}) EXPECT_TRUE(std::ranges::equal(frames[end], sent, {}, &Frame::bytes));
  EXPECT_EQ(std::ranges::count(frames[peer], Turn::shard, &Frame::turn), 0);
  EXPECT_GT(std::ranges::count(frames[client], Turn::transit, &Frame::turn), 0);
  for (const Frame& frame : frames[client]) EXPECT_TRUE(frame.turn == Turn::shard || frame.bytes.starts_with('t'));
}

TEST_F(TwoThreads, OnlyTheShardIsToldThatAClientHasGone) {
  ConnectionId peer, client;
  std::tie(peer, client) = connect();
  ASSERT_TRUE(run_until([&] {
    network().output(peer).append(framed("t"));
    return frames[client].back().turn == Turn::transit;
  }));
  in_a_turn([&] { network().close(peer); });
  ASSERT_TRUE(run_until([&] { return closed.contains(client); }));
  in_a_turn([&] { EXPECT_EQ(closed[client], Turn::shard); });
}

TEST_F(TwoThreads, TransitServesPublishersWhileTheShardIsInTheMiddleOfATurn) {
  ConnectionId peer, client;
  std::tie(peer, client) = connect();
  ASSERT_TRUE(run_until([&] {
    network().output(peer).append(framed("t"));
    return frames[client].back().turn == Turn::transit;
  }));
  in_a_turn([&] {
    const std::size_t wanted = frames_read + 100;
    transits_work = [&] { network().output(peer).append(framed("t")); };
    network().output(peer).append(framed("t"));
    {
      const Unlocked unlocked(&loop.shards_lock());
      for (const Instant end = Instant::clock::now() + 30s; frames_read < wanted && Instant::clock::now() < end;)
        std::this_thread::yield();
    }
    EXPECT_GE(frames_read, wanted);
    transits_work = nullptr;
  });
}

TEST_F(TwoThreads, TransitIsSilentWhileTheProtocolHoldsIt) {
  ConnectionId peer, client;
  std::tie(peer, client) = connect();
  in_a_turn([&] {
    is_transit_held = true;
    network().output(peer).append(framed("held"));
  });
  for (int n = 0; n < 50; ++n) in_a_turn([&] { EXPECT_EQ(frames[client].size(), 1); });
  in_a_turn([&] { is_transit_held = false; });
  EXPECT_TRUE(run_until([&] { return frames[client].size() == 2; }));
}

TEST_F(TwoThreads, WhatTransitThrowsEndsTheShardsNextTurn) {
  in_a_turn([&] { transits_work = [] { throw std::runtime_error("the disk has failed"); }; });
  EXPECT_THROW((void)run_until([] { return false; }), std::runtime_error);
}

}  // namespace
}  // namespace weir::loop
