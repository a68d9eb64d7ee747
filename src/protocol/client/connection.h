#pragma once

// The messages that concern a whole connection, and no one channel.

#include "protocol/client/frames.h"
#include "protocol/versions.h"

namespace weir::wire {

inline constexpr Bytes kClientMagic = "weir";
/// This is more than one packet, even where jumbo frames are used.
inline constexpr std::uint32_t kMaxWelcomePadding = 10'000;

/// An *advertised* address is HOST:PORT#BROKER. The client dials the first part, which may lead to any broker, and
/// sends Forward with the whole.
inline constexpr char kBeforeBroker = '#';
constexpr bool is_advertised(Bytes address) { return address.find(kBeforeBroker) != address.npos; }
constexpr Bytes part_to_dial(Bytes address) { return address.substr(0, address.find(kBeforeBroker)); }

/// The first frame. Others may follow it at once.
struct Hello {
  static constexpr auto kType = ClientType::hello;
  static constexpr std::size_t kRequiredFields = 3;
  Bytes magic = kClientMagic;
  ProtocolVersion version = kClientVersions.oldest;  ///< The oldest that the client speaks.
  Bytes credential;
  ProtocolVersion later_versions = 0;  ///< How many versions after `version` it speaks too.
  /// These two test whether the path carries full packets. The first asks for that much padding in the Welcome.
  std::uint32_t wanted_padding = 0;
  Bytes padding;
  bool unused = false;
  /// The address that it dialled. If that is not the broker's own, it is given advertised ones from then on.
  Bytes dialled;

  static Hello offering(VersionRange versions, Bytes credential) {
    return {kClientMagic, versions.oldest, credential, versions.newest - versions.oldest};
  }
  /// If the sum overflows, the range is empty.
  VersionRange versions() const { return {version, version + later_versions}; }
};

/// The first frame, in place of Hello, from a client that cannot reach the broker at `address`. The broker that gets it
/// says Hello there on the client's behalf, and from then on only copies frames both ways. If it is that broker itself,
/// it takes this for a Hello.
struct Forward {
  static constexpr auto kType = ClientType::forward;
  static constexpr std::size_t kRequiredFields = 4;
  Bytes magic = kClientMagic;
  ProtocolVersion version = kClientVersions.oldest;
  Bytes credential;
  Bytes address;  ///< A broker's client address, exactly as a Redirect or the membership gave it.
  ProtocolVersion later_versions = 0;
  /// These are as in Hello. If padding is wanted, the broker in the middle pads its own Hello too.
  std::uint32_t wanted_padding = 0;
  Bytes padding;

  static Forward of(const Hello& hello, Bytes address) {
    return {hello.magic,          hello.version,        hello.credential, address,
            hello.later_versions, hello.wanted_padding, hello.padding};
  }
  Hello hello() const {
    return {magic,          version, credential, later_versions,
            wanted_padding, {},      false,      is_advertised(address) ? address : Bytes()};
  }
};

struct Welcome {
  static constexpr auto kType = ClientType::welcome;
  static constexpr std::size_t kRequiredFields = 4;
  Bytes broker;
  std::uint32_t site = 0;
  std::uint32_t silence_ms = 0;   ///< The client should give up on this broker if it is silent for this long.
  std::vector<Bytes> neighbours;  ///< Client addresses of some other brokers, nearest first.
  ProtocolVersion version = 1;    ///< The highest that both sides speak. All later frames are of this version.
  Bytes padding;                  ///< As much as the Hello asked for, up to kMaxWelcomePadding.
  std::uint32_t silence_after_traffic_ms = 0;  ///< Unless zero, this will do for `silence_ms` after steady traffic.
  /// It reads an Open's `sequence_epoch` and `key_ttl_ms`. Any other would obey the rest, so it is sent no such Open.
  bool knows_epochs = false;
};

/// Tests the connection in both directions. Answered at once by Pong.
struct Ping {
  static constexpr auto kType = ClientType::ping;
  static constexpr std::size_t kRequiredFields = 1;
  std::uint64_t number = 0;
};

/// Answers the Ping that has the same number.
struct Pong {
  static constexpr auto kType = ClientType::pong;
  static constexpr std::size_t kRequiredFields = 1;
  std::uint64_t number = 0;
};

/// The broker sends this when it has sent nothing else for a while, and about once a second for each session that is
/// held up.
struct Heartbeat {
  static constexpr auto kType = ClientType::heartbeat;
  static constexpr std::size_t kRequiredFields = 1;
  std::uint8_t unused = 0;
  Channel channel = 0;       ///< That session, if there is one.
  Bytes waiting_for;         ///< For people. It completes the sentence "the session is waiting for...".
  bool is_in_touch = false;  ///< Every stream has just answered the broker, so it would know if it had been replaced.
};

/// An operator's question or command, as a JSON object with an "op". Answered by Reply.
struct AdminRequest {
  static constexpr auto kType = ClientType::admin_request;
  static constexpr std::size_t kRequiredFields = 2;
  std::uint64_t id = 0;
  Bytes json;
};

/// Answers the AdminRequest that has the same id.
struct Reply {
  static constexpr auto kType = ClientType::reply;
  static constexpr std::size_t kRequiredFields = 2;
  std::uint64_t id = 0;
  Bytes json;
};

}  // namespace weir::wire
