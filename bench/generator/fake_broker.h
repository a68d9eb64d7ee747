#pragma once

#include <poll.h>
#include <sys/socket.h>

#include <list>
#include <map>
#include <thread>

#include "bench/generator/drive/assignment.h"
#include "bench/generator/shards/socket.h"
#include "matching/filter/filter.h"
#include "protocol/client/answers.h"
#include "protocol/client/changes.h"
#include "protocol/client/connection.h"
#include "protocol/client/opening.h"
#include "protocol/client/publishing.h"
#include "protocol/delta_encoding.h"

namespace weir::bench {

/// A minimal broker for testing the benchmark's checks. It speaks just enough of the client protocol, on a thread of
/// its own, and makes one mistake of the given kind.
class FakeBroker {
 public:
  enum class Fault { none, drop, repeat, reorder, unwanted, alter };

  explicit FakeBroker(Fault fault) : fault_(fault) {}

  BrokerAddress address() const { return {"stand-in", "127.0.0.1:" + std::to_string(listener_.port())}; }

  /// Stops the broker, and returns how many sessions were never deleted.
  std::size_t stop_and_count_sessions() {
    thread_ = {};
    return sessions_.size();
  }

 private:
  /// The fault happens at this delivery to the first subscription with a selector this long, which in the Tidewater
  /// load is a recorder's.
  static constexpr int kFaultyDelivery = 20;
  static constexpr std::size_t kRecorderSelectorBytes = 1'000;

  struct Connection {
    Socket socket;
    Buffer in, out;
    std::map<wire::Channel, std::string> names;
  };
  struct Session {
    Connection* connection;
    wire::Channel channel;
    std::map<std::int64_t, Filter> filters;
    std::optional<std::int64_t> victim;
  };
  struct Held {
    std::string publisher, event;
  };

  void serve(std::stop_token stop) {
    while (!stop.stop_requested()) {
      std::vector<pollfd> watched{{listener_.fd(), POLLIN}};
      for (const Connection& connection : connections_) watched.push_back({connection.socket.fd(), POLLIN});
      ::poll(watched.data(), watched.size(), 10);
      while (listener_.readable(0)) connections_.push_back({*listener_.accept([] { return true; })});
      for (Connection& connection : connections_) read(connection);
      for (auto& [socket, in, out, names] : connections_)
        if (!out.empty())
          out.consume(std::max<ssize_t>(0, ::send(socket.fd(), out.data(), out.size(), MSG_DONTWAIT | MSG_NOSIGNAL)));
    }
  }

  void read(Connection& from) {
    const ssize_t got = ::recv(from.socket.fd(), from.in.room(1 << 16), 1 << 16, MSG_DONTWAIT);
    if (got == 0) from.socket = {};
    from.in.commit(std::max<ssize_t>(got, 0));
    Bytes rest = from.in.view(), frame;
    while (wire::split_frame(rest, frame, wire::kMaxClientFrameBytes) == wire::Split::frame)
      wire::dispatch<wire::Hello, wire::Open, wire::Publish, wire::Change, wire::Close, wire::AdminRequest>(
          frame, [&](const auto& message) { on(from, message); });
    from.in.consume(from.in.size() - rest.size());
  }

  void on(Connection& from, const wire::Hello&) {
    wire::write(from.out, wire::Welcome{"stand-in", 0, 600'000, {}, wire::kClientVersions.newest});
  }
  void on(Connection& from, const wire::AdminRequest& ask) { wire::write(from.out, wire::Reply{ask.id, "{}"}); }
  void on(Connection& from, const wire::Close& close) {
    if (close.graceful) wire::write(from.out, wire::Ended{close.channel, Code::closed});
  }

  void on(Connection& from, const wire::Open& open) {
    const std::string& name = from.names[open.channel] = open.name;
    if (open.erase) {
      sessions_.erase(name);
      return wire::write(from.out, wire::Ended{open.channel, Code::session_deleted});
    }
    if (open.role == wire::Role::subscriber) sessions_[name] = {&from, open.channel};
    wire::write(from.out, wire::Opened{open.channel, LogId{0}});
  }

  void on(Connection& from, const wire::Change& change) {
    Session& session = sessions_.at(from.names[change.channel]);
    session.filters.erase(change.id);
    if (change.op != wire::Op::unsubscribe) session.filters[change.id] = *Filter::parse(change.selector);
    if (change.selector.size() > kRecorderSelectorBytes && !std::exchange(has_victim_, true))
      session.victim = change.id;
    wire::write(from.out, wire::Answered{change.channel, change.number});
  }

  void on(Connection& from, const wire::Publish& publish) {
    std::uint64_t number = publish.first;
    for (Reader events(publish.events); !events.empty(); ++number) {
      const Bytes event = events.sized_bytes();
      for (auto& [name, session] : sessions_) offer(session, from.names[publish.channel], event);
    }
    wire::write(from.out, wire::Answered{publish.channel, number - 1});
  }

  void offer(Session& session, const std::string& publisher, Bytes event) {
    std::vector<std::int64_t> ids;
    for (const auto& [id, filter] : session.filters)
      if (filter.accepts(event)) ids.push_back(id);
    const bool eligible = session.victim && ids == (fault_ == Fault::unwanted ? std::vector<std::int64_t>()
                                                                              : std::vector{*session.victim});
    const Fault fault = eligible && ++chances_ == kFaultyDelivery ? fault_ : Fault::none;
    if (fault == Fault::unwanted) ids = {*session.victim};
    if (ids.empty() || fault == Fault::drop) return;
    if (fault == Fault::reorder) {
      held_ = {publisher, std::string(event)};
      return;
    }
    if (fault == Fault::repeat) deliver(session, publisher, event, ids);
    if (fault == Fault::alter) deliver(session, publisher, std::string(event) + "!", ids);
    deliver(session, publisher, event, ids);
    if (session.victim && held_.publisher == publisher)
      deliver(session, publisher, std::exchange(held_, {}).event, {*session.victim});
  }

  /// Each gets a fresh number, or the client library would hide a repeat.
  void deliver(Session& session, Bytes publisher, Bytes event, const std::vector<std::int64_t>& ids) {
    Buffer& out = session.connection->out;
    const wire::Publication publication{publisher, ++delivered_, event};
    const std::size_t start = wire::begin_frame(out, wire::ClientType::deliveries);
    wire::DeltaEncoder::write_alone(out, publication);
    encode(out, session.channel);
    encode(out, ids);
    out.append_varint(0);
    wire::end_frame(out, start);
  }

  Fault fault_;
  bool has_victim_ = false;
  int chances_ = 0;
  Held held_;
  std::uint64_t delivered_ = 0;
  Socket listener_ = std::move(*Socket::listen(Socket::Kind::stream, "127.0.0.1", 0));
  std::list<Connection> connections_;
  std::map<std::string, Session> sessions_;
  std::jthread thread_{[this](std::stop_token stop) { serve(stop); }};
};

}  // namespace weir::bench
