#include "runtime/net/write_pace.h"

#include <gtest/gtest.h>

#include <deque>
#include <vector>

namespace weir::net {
namespace {

/// Clients that always have output, behind one queue of packets. Each acknowledges only every second packet.
class SharedPath {
 public:
  SharedPath(std::size_t clients, Duration round_trip) : clients_(clients), round_trip_(round_trip) {}

  /// Writes in rounds. Returns the longest that a packet has queued.
  Duration run(Duration time) {
    Duration longest{};
    for (const Instant end = now_ + time; now_ < end; now_ += kRound)
      for (Client& client : clients_)
        if (now_ >= client.last_write + client.pace.gap()) longest = std::max(longest, write(client));
    return longest;
  }
  void pause(Duration time) { free_at_ = now_ + time; }
  Duration longest_gap() const {
    Duration longest{};
    for (const Client& client : clients_) longest = std::max(longest, client.pace.gap());
    return longest;
  }

  Duration time_for_a_packet = 1us;
  std::uint64_t bytes_in_a_write = 200;

 private:
  static constexpr Duration kRound = 3ms;
  struct Client {
    WritePace pace;
    Instant last_write;
    std::uint64_t packets = 0, written = 0, acknowledged = 0;
    std::deque<std::pair<Instant, std::uint64_t>> acknowledgements;
  };

  Duration write(Client& client) {
    for (auto& coming = client.acknowledgements; !coming.empty() && coming.front().first <= now_; coming.pop_front())
      client.acknowledged = coming.front().second;
    client.pace.before_write(now_, client.written, client.written - client.acknowledged, [&] { return round_trip_; });
    client.last_write = now_;
    client.written += bytes_in_a_write;
    free_at_ = std::max(free_at_, now_) + time_for_a_packet;
    if (++client.packets % 2 == 0) client.acknowledgements.emplace_back(free_at_ + round_trip_, client.written);
    return free_at_ - now_;
  }

  std::vector<Client> clients_;
  Duration round_trip_;
  Instant now_ = Instant() + 1h, free_at_;
};

TEST(WritePace, LeavesNoGapOnAPathWithRoomHoweverLongItIs) {
  for (const Duration round_trip : {100us, 2'000us, 80'000us}) {
    SharedPath path(100, round_trip);
    path.run(5s);
    EXPECT_LT(path.longest_gap(), 1ms);
  }
}

TEST(WritePace, EmptiesTheQueueOfAPathThatTakesAFifthOfThePackets) {
  for (const Duration round_trip : {1ms, 80ms}) {
    SharedPath path(1000, round_trip);
    path.time_for_a_packet = 15us;
    path.run(10s);
    EXPECT_LT(path.run(30s), 100ms) << "at a write in every round it would grow by four seconds in each";

    path.time_for_a_packet = 1us;
    path.run(40s);
    EXPECT_LT(path.longest_gap(), 1ms) << "it recovers";
  }
}

TEST(WritePace, IgnoresOnePauseAndAShortageOfBandwidth) {
  SharedPath path(10, 1ms);
  path.run(1s);
  path.pause(30ms);
  path.run(1s);
  EXPECT_LT(path.longest_gap(), 3ms);

  path.bytes_in_a_write = 20'000;
  path.time_for_a_packet = 1ms;
  path.run(1s);
  EXPECT_LT(path.longest_gap(), 3ms);
}

}  // namespace
}  // namespace weir::net
