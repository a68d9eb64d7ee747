// The decoder reads a stream the same however it is split, and reads back what the encoder writes. Headers survive
// being an event. And a whole connection, bare or in a WebSocket, takes any bytes and always comes to an end.

#include <sstream>

#include "fuzz.h"
#include "gateway/stomp/attributes.h"
#include "gateway/stomp/protocol_handler.h"
#include "gateway/stomp/selector.h"
#include "matching/filter/event.h"
#include "tests/support/client_harness.h"

namespace weir::stomp {
namespace {

struct Decoded {
  std::vector<Frame> frames;
  bool failed = false;
  bool operator==(const Decoded&) const = default;
};

Decoded frames_in(Bytes stream, std::size_t piece) {
  Decoder decoder(Version::v1_2, kFrameLimits);
  Buffer input;
  Decoded decoded;
  for (std::size_t at = 0; at < stream.size() && !decoded.failed; at += piece) {
    input.append(stream.substr(at, piece));
    auto next = decoder.next(input);
    for (; next && *next; next = decoder.next(input)) decoded.frames.push_back(std::move(**next));
    decoded.failed = !next;
  }
  return decoded;
}

std::string percent_decoded(Bytes text) {
  std::string plain;
  for (std::size_t at = 0; at < text.size(); at += text[at] == '%' ? 3 : 1)
    plain +=
        text[at] == '%' ? static_cast<char>(std::stoi(std::string(text.substr(at + 1, 2)), nullptr, 16)) : text[at];
  return plain;
}

/// `list` is the value of `weir-attributes`, which has the attributes that no header of their own can carry.
void check_listed(const Frame& sent, const std::string& list) {
  std::istringstream in(list);
  for (std::string name, value; std::getline(in, name, '='); value.clear()) {
    std::getline(in, value, '&');
    WEIR_CHECK(sent.find(percent_decoded(name)) == percent_decoded(value));
  }
}

void check_meaning(const Frame& frame) {
  if (const auto filter = filter_for(frame.find(kDestination).value_or("*"), frame.find("selector").value_or(""))) {
    const auto parsed = Filter::parse(*filter);
    WEIR_CHECK(parsed || parsed.error().code == Code::filter_too_large);
  }
  Event event;
  make_event(frame, event);
  if (validate_event(event.bytes()).code != Code::ok) return;
  std::string message = "MESSAGE\n";
  write_attributes(message, Version::v1_2, event.view());
  const Decoded decoded = frames_in(message + '\n' + '\0', 1 << 20);
  WEIR_CHECK(decoded.frames.size() == 1);
  for (const auto& [name, value] : decoded.frames.front().headers) {
    if (name == "weir-attributes") {
      check_listed(frame, value);
    } else {
      WEIR_CHECK(frame.find(name) == value);
    }
  }
}

/// A cluster that accepts any credential, and then never answers again.
class SilentCluster final : public Environment {
 public:
  struct Client final : NativeClient {
    Client(ClientOptions options, std::vector<Client*>& all) : harness(std::move(options)), all(all) {
      all.push_back(this);
    }
    ~Client() override { std::erase(all, this); }
    void wake() override {}
    client::Core& core() override { return harness.core; }

    client::Harness harness;
    std::vector<Client*>& all;
  };

  Result<std::unique_ptr<NativeClient>> dial(ClientOptions options) override {
    options.servers = {"broker:1"};
    options.is_inside_first_server = true;
    return std::unique_ptr<NativeClient>(std::make_unique<Client>(std::move(options), clients_));
  }
  void wake() override {}
  std::string make_connection_id() override { return "1"; }
  std::string borrow_name() override { return "borrowed"; }
  void return_name(std::string) override {}
  SendOrder& send_order() override { return send_order_; }
  AdoptedSends::Table& adopters() override { return adopters_; }

  void turn() {
    for (Client* client : clients_) client->harness.turn();
    if (!clients_.empty() && !std::exchange(has_replied_, true))
      clients_.front()->harness.say("broker:1", wire::Welcome{"a1", 0, 700, {}, wire::kClientVersions.newest},
                                    wire::Reply{1, "{}"});
  }

 private:
  std::vector<Client*> clients_;
  bool has_replied_ = false;
  SendOrder send_order_;
  AdoptedSends::Table adopters_;
};

/// The stream is looked at as STOMP will see it, since a WebSocket's mask hides the word.
bool has_a_send(Bytes stream) {
  Transport transport;
  transport.on_received(stream);
  return transport.input().view().find("SEND") != Bytes::npos;
}

void run_connection(Bytes stream, std::size_t piece) {
  SilentCluster cluster;
  Instant now{1h};
  ProtocolHandler protocol(cluster, now);
  const auto turn = [&] {
    protocol.advance(now);
    cluster.turn();
    protocol.advance(now);
  };
  for (std::size_t at = 0; at < stream.size(); at += piece, now += 1ms, turn())
    protocol.on_received(stream.substr(at, piece), now);
  protocol.transport().on_hung_up();
  for (int wait = 0; wait < 4; ++wait, now += kCloseTimeout) turn();
  // SENDs are kept until the cluster answers, or the gateway's owner ends the connection.
  if (!protocol.is_over() && has_a_send(stream)) {
    protocol.refuse({Code::unavailable, "enough"});
    for (int wait = 0; wait < 2; ++wait, now += kCloseTimeout) turn();
  }
  WEIR_CHECK(protocol.is_over());
}

}  // namespace
}  // namespace weir::stomp

void weir::fuzz(Bytes input) {
  using namespace stomp;
  const std::size_t piece = 1 + input.size() % 61;
  const Decoded decoded = frames_in(input, input.size());
  WEIR_CHECK(decoded == frames_in(input, piece));
  for (const Frame& frame : decoded.frames) {
    if (!frame.command.ends_with('\r')) WEIR_CHECK(frames_in(encode(frame, Version::v1_2), piece) == Decoded{{frame}});
    check_meaning(frame);
  }
  run_connection(input, piece);
}
