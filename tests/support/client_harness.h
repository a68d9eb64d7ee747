#pragma once

#include <fmt/format.h>

#include <map>

#include "base/check.h"
#include "client/core.h"
#include "protocol/delta_encoding.h"

namespace weir::client {

using Lines = std::vector<std::string>;

struct Recipient {
  wire::Channel channel;
  std::vector<SubscriptionId> subscriptions;
};

inline void write_deliveries(Buffer& out, const wire::Publication& publication, const std::vector<Recipient>& to) {
  const std::size_t start = wire::begin_frame(out, wire::ClientType::deliveries);
  wire::DeltaEncoder::write_alone(out, publication);
  for (const Recipient& recipient : to) encode(out, recipient);
  out.append_varint(0);
  wire::end_frame(out, start, wire::ClientType::deliveries);
}

/// Runs a client's Core for tests, the fuzzer and the benchmark. The caller advances the clock, and plays every broker
/// on a fake network.
class Harness final : public Network {
 public:
  struct Dialled {
    std::string address;
    Buffer sent;
    bool closed = false, paused = false;
  };

  explicit Harness(ClientOptions options) : core(std::move(options), *this) {}

  // ---- Time ----

  template <class Action>
  void turn(Action&& action) {
    core.begin_turn(now);
    action();
    for (due = core.end_turn(); due <= now; due = core.end_turn()) core.begin_turn(now);
  }
  void turn() {
    turn([] {});
  }

  /// Gives the core each turn that it asks for on the way.
  void pass(Duration time) {
    const Instant end = now + time;
    for (turn(); due <= end; turn()) now = due;
    now = end;
  }

  // ---- Playing a broker, on the latest connection to its address ----

  bool connected(Bytes address) const { return latest(address) && !dialled.at(*latest(address)).closed; }
  std::size_t dials(Bytes address) const {
    return std::ranges::count_if(dialled, [&](const auto& entry) { return entry.second.address == address; });
  }

  /// Several messages arrive in one turn.
  template <class... Messages>
  void say(Bytes address, const Messages&... messages) {
    Buffer frames;
    (wire::write(frames, messages), ...);
    feed(address, frames.view());
  }

  void feed(Bytes address, Bytes frames) {
    const ConnectionId id = latest(address).value();
    turn([&] {
      for (Bytes frame; !dialled[id].closed && wire::split_frame(frames, frame, -1) == wire::Split::frame;) {
        core.on_frame(id, frame);
      }
    });
  }

  void hang_up(Bytes address) {
    const ConnectionId id = latest(address).value();
    dialled[id].closed = true;
    turn([&] { core.on_closed(id); });
  }

  /// Returns what the client has sent since the last call, as one line for each frame but Hello, Forward, List and
  /// padding.
  Lines heard(Bytes address) {
    turn();
    Lines lines;
    if (!latest(address)) return lines;
    Buffer& sent = dialled[*latest(address)].sent;
    Bytes frames = sent.view();
    for (Bytes frame; wire::split_frame(frames, frame, wire::kMaxClientFrameBytes) == wire::Split::frame;) {
      const bool known = wire::dispatch<wire::Open, wire::Publish, wire::Change, wire::Confirm, wire::Close,
                                        wire::AdminRequest, wire::Ping, wire::SaveBookmark>(
          frame, [&](const auto& message) { lines.push_back(describe(message)); });
      wire::dispatch<wire::Close>(frame, [this](const wire::Close& close) { bookmark = close.bookmark; });
      const bool is_opening = wire::dispatch<wire::Hello, wire::Forward, wire::List>(frame, [](const auto&) {});
      WEIR_CHECK(known || is_opening);
      wire::dispatch<wire::Publish>(frame, [&](const auto& publish) {
        if (publish.channel == 0) lines.pop_back();
      });
    }
    WEIR_CHECK(frames.empty());
    sent.clear();
    return lines;
  }

  // ---- Network ----

  ConnectionId dial(std::string_view address) override {
    const ConnectionId id{dialled.size() + 1};
    dialled[id].address = address;
    return id;
  }
  Buffer& output(ConnectionId id) override { return dialled.at(id).sent; }
  std::size_t backlog(ConnectionId) const override { return 0; }
  Duration round_trip(ConnectionId) const override { return round_trip_to_all; }
  void pause_input(ConnectionId id, bool paused) override { dialled.at(id).paused = paused; }
  void close(ConnectionId id) override { dialled.at(id).closed = true; }

  Instant now{1h}, due = kNever;
  std::string bookmark;  ///< That of the last Close.
  Duration round_trip_to_all{};
  std::map<ConnectionId, Dialled> dialled;
  Core core;

 private:
  std::optional<ConnectionId> latest(Bytes address) const {
    for (auto entry = dialled.rbegin(); entry != dialled.rend(); ++entry) {
      if (entry->second.address == address) return entry->first;
    }
    return std::nullopt;
  }

  static std::string describe(const wire::Open& open) {
    return fmt::format("open {} {}{}{}{}{}{}", open.channel, open.name, open.resuming ? " resuming" : "",
                       open.answered ? fmt::format(" after {}", open.answered) : "", open.erase ? " erase" : "",
                       open.rank ? fmt::format(" rank {}", open.rank) : "", open.is_own_name ? " own" : "");
  }
  static std::string describe(const wire::Publish& publish) {
    std::uint64_t last = publish.first - 1;
    for (Reader in(publish.events); !in.empty(); in.sized_bytes()) ++last;
    return fmt::format("publish {} #{}-{}", publish.channel, publish.first, last);
  }
  static std::string describe(const wire::Change& change) {
    return fmt::format("change {} #{} {} [{}]", change.channel, change.number, change.id, change.selector);
  }
  static std::string describe(const wire::Confirm& confirm) {
    if (confirm.checkpoint == 0) return confirm.is_full ? "full" : "has room";
    return fmt::format("confirm {}", confirm.checkpoint);
  }
  static std::string describe(const wire::Close& close) {
    return fmt::format("{} {}", close.graceful ? "close gracefully" : "close", close.channel);
  }
  static std::string describe(const wire::SaveBookmark& save) {
    return fmt::format("save {} #{} {}", save.channel, save.number, save.bookmark);
  }
  static std::string describe(const wire::Ping& ping) { return fmt::format("ping {}", ping.number); }
  static std::string describe(const wire::AdminRequest& ask) { return fmt::format("ask {} {}", ask.id, ask.json); }
};

}  // namespace weir::client
