// Plays hostile brokers against the client's core, while an application makes requests, also from its callbacks.

#include <array>

#include "fuzz.h"
#include "protocol/client/answers.h"
#include "protocol/source.h"
#include "tests/support/client_harness.h"

namespace weir::client {
namespace {

class Player {
 public:
  explicit Player(Bytes script) : script_(script) {}

  void play() {
    while (!script_.empty()) step();
    for (Slot& slot : slots_) drop(slot);
    harness_.pass(10s);
    for (const auto& [id, connection] : harness_.dialled) WEIR_CHECK(connection.closed);
  }

 private:
  /// Even slots hold publishers, and odd ones sessions.
  struct Slot {
    Channel* channel = nullptr;
    Tag made = 0, answered = 0;
    bool ended = false;
    std::map<std::string, std::uint64_t, std::less<>> highest;
  };

  std::uint8_t byte() { return script_.fixed<std::uint8_t>(); }

  void step() {
    const std::uint8_t choice = byte();
    const std::string broker(1, static_cast<char>('a' + choice / 8 % 3));
    if (choice % 8 < 2) return act();
    if (choice % 8 == 2) return harness_.pass(byte() * 10ms);
    harness_.heard(broker);  // Checks that all the client has sent is well formed.
    if (!harness_.connected(broker)) return;
    if (choice % 8 == 3) return harness_.hang_up(broker);
    if (choice % 8 == 4)
      return harness_.say(broker, wire::Welcome{broker, 0, 700, {"c"}, wire::kClientVersions.newest});
    if (choice % 8 < 7) return say_something_plausible(broker);
    Buffer frame;
    constexpr int kFirst = raw(wire::ClientType::welcome), kTypes = raw(wire::ClientType::position) + 1 - kFirst;
    const std::size_t start = wire::begin_frame(frame, wire::ClientType(kFirst + byte() % kTypes));
    frame.append(script_.bytes(byte() % 32));
    wire::end_frame(frame, start);
    harness_.feed(broker, frame.view());
  }

  /// Random bytes alone seldom get as far as an open channel.
  void say_something_plausible(Bytes broker) {
    const std::uint8_t choice = byte();
    const wire::Channel channel = choice / 8 % 4 + 1;
    const std::uint64_t number = choice / 32;
    Buffer frames;
    std::string source;
    wire::Source::write(source, "p", 1, wire::Source::Kind::value, Bytes("\0", 1));
    if (choice % 8 < 2) wire::write(frames, wire::Opened{channel, LogId{1}, number / 4});
    if (choice % 8 == 1) wire::write(frames, wire::SnapshotRow{channel, 1, source, number, event_.bytes()});
    if (choice % 8 == 2) wire::write(frames, wire::Answered{channel, number});
    if (choice % 8 == 3) wire::write(frames, wire::Refused{channel, 1, number, Code::disk_full});
    if (choice % 8 == 4) wire::write(frames, wire::Redirect{channel, LogId{1}, Bytes("abc").substr(number % 4, 1)});
    if (choice % 8 == 5) wire::write(frames, wire::Ended{channel, number % 2 ? Code::closed : Code::session_deleted});
    if (choice % 8 >= 6) write_deliveries(frames, {source, number, event_.bytes()}, {{channel, {1}}});
    if (choice % 8 == 6) wire::write(frames, wire::Left{channel, source, number, event_.bytes(), {2}});
    if (choice % 8 == 7) wire::write(frames, wire::Checkpoint{number});
    harness_.feed(broker, frames.view());
  }

  void act() {
    const std::uint8_t choice = byte();
    Slot& slot = slots_[choice % slots_.size()];
    const bool publisher = choice % 2 == 0;
    if (script_.empty()) return;
    if (!slot.channel) return publisher ? open_publisher(slot) : open_session(slot);
    auto* session = dynamic_cast<SessionChannel*>(slot.channel);
    switch (choice / slots_.size() % 8) {
      case 0:
        return drop(slot);
      case 1:
        return slot.channel->close();
      case 2:
        return session ? session->erase() : harness_.core.ask("{}", 1s, [this](auto) { act(); });
      case 3:
        return harness_.core.pause_reading(paused_ = !paused_);
      case 4:
        return count(slot, slot.channel->refuse({Code::invalid_request}, slot.made));
      default:
        return count(
            slot, session ? session->change(ChangeOp::subscribe, 1, "x > 1", slot.made, {choice >= 128, choice >= 192})
                          : static_cast<PublisherChannel*>(slot.channel)->publish(event_.bytes(), slot.made));
    }
  }

  static void count(Slot& slot, Queued queued) { slot.made += queued == Queued::yes; }

  void drop(Slot& slot) {
    if (slot.channel) harness_.core.release(*slot.channel);
    slot = {};
  }

  /// Whatever brokers say, each request is answered at most once and in order, and nothing follows the end.
  template <class Options>
  Options checked(Options options, Slot& slot) {
    options.on_answer = [this, &slot](const auto& answer) {
      WEIR_CHECK(slot.channel && !slot.ended && answer.tag == slot.answered++);
      act();
    };
    options.on_status = [this](const ConnectionStatus&) { act(); };
    options.on_ended = [this, &slot](const Ending& ending) {
      WEIR_CHECK(slot.channel && !std::exchange(slot.ended, true) && slot.answered + ending.unanswered == slot.made);
      act();
    };
    return options;
  }

  void open_publisher(Slot& slot) { slot.channel = &harness_.core.open_publisher(checked(PublisherOptions{}, slot)); }

  void open_session(Slot& slot) {
    SessionOptions options{.name = byte() % 2 ? "s" : ""};
    options.on_event = [this, &slot](const Delivery& delivery) {
      WEIR_CHECK(slot.channel && !slot.ended);
      WEIR_CHECK(std::exchange(slot.highest[std::string(delivery.publisher)], delivery.number) < delivery.number);
      WEIR_CHECK(delivery.event.payload().size() <= delivery.event.bytes().size());
      act();
    };
    options.on_snapshot = options.on_left = [this, &slot](const Delivery& delivery) {
      WEIR_CHECK(slot.channel && !slot.ended && delivery.event.payload().size() <= delivery.event.bytes().size());
      act();
    };
    options.on_snapshot_end = [this](SubscriptionId, const Error&) { act(); };
    slot.channel = &harness_.core.open_session(checked(std::move(options), slot));
  }

  Reader script_;
  Event event_ = Event().set("x", 1.5);
  std::array<Slot, 4> slots_;
  bool paused_ = false;
  Harness harness_{{.servers = {"a", "b"}}};
};

}  // namespace
}  // namespace weir::client

void weir::fuzz(Bytes input) { client::Player(input).play(); }
