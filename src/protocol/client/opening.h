#pragma once

// The messages that open, move and end a channel.

#include "protocol/claim.h"
#include "protocol/client/frames.h"
#include "protocol/sequence.h"
#include "weir/error.h"

namespace weir::wire {

inline constexpr std::size_t kMaxNameBytes = 128, kMaxReceiptBytes = 64;
/// An administrator deletes another tenant's session as TENANT/NAME, and a tenant's name has up to 32 bytes.
inline constexpr std::size_t kMaxQualifiedNameBytes = 32 + 1 + kMaxNameBytes;
/// A session whose name starts with this is temporary. It is deleted when it expires, since no client will delete it.
/// Clients generate such names, so for them OpenMode::either counts as `create`.
inline constexpr char kTemporaryMark = '~';
/// For the name under which the brokers keep a session, which in a secure cluster begins with "TENANT/".
constexpr bool is_temporary(Bytes name, bool is_secure) {
  return name.substr(is_secure ? name.find('/') + 1 : 0).starts_with(kTemporaryMark);
}
/// A client calls a publisher that was given no name this, with 12 random hexadecimal digits after it.
inline constexpr Bytes kUnnamedPublisher = "pub~";
constexpr bool is_generated_publisher(Bytes name) {
  return name.size() == kUnnamedPublisher.size() + 12 && name.starts_with(kUnnamedPublisher) &&
         name.find_first_not_of("0123456789abcdef", kUnnamedPublisher.size()) == name.npos;
}
inline constexpr std::uint64_t kMaxKeyTtlMs = std::uint64_t{3650} * 24 * 3'600'000;
inline constexpr std::uint32_t kMaxReplayedChanges = 256;
inline constexpr std::size_t kMaxReplayedBytes = 16 << 20;  ///< Of those changes' selectors, which are logged together.

enum class Role : std::uint8_t { publisher, subscriber };

/// Orders the processes that may want one name, whenever their Opens arrive. Only the STOMP gateway uses ranks, for the
/// connections of a client-id.
using Rank = std::uint64_t;
inline constexpr Rank kNoRank = 0;

/// Whether a session is expected to exist already. Only the caller can tell its first use from the loss of everything.
enum class OpenMode : std::uint8_t { either, create, resume };

/// Answered by Opened, Redirect or Ended. Requests wait for Opened.
struct Open {
  static constexpr auto kType = ClientType::open;
  static constexpr std::size_t kRequiredFields = 9;
  Channel channel = 0;
  Role role = Role::publisher;
  Bytes name;
  std::uint64_t instance = 0;  ///< Random and not zero. It tells this process from others that use the name.
  bool resuming = false;       ///< This instance has had an Opened, so it must not take the name back from another.
  LogId log = kNoLog;          ///< From the last Opened or Redirect, if any. It saves asking the directory.
  std::uint64_t answered = 0;  ///< The client has the outcomes of all requests up to this one.
  Bytes advertisement;         ///< A publisher's selector that all its events satisfy. It may be empty.
  bool erase = false;          ///< Delete the session instead of opening it. Answered by Ended{session_deleted}.
  /// The name's claim as the client last heard it, or kUnclaimed if it has heard none. The request displaces or deletes
  /// nothing unless that is still the name's claim.
  Claim claim = kNoClaim;
  Rank rank = kNoRank;  ///< If it has one, the request is fenced once a higher rank has opened the name.
  /// With `erase`: the session is the sender's own, even if it is an administrator and the name looks like TENANT/NAME.
  bool is_own_name = false;
  std::uint64_t log_start = 0;  ///< From the last Opened, if any.
  /// For a session that this instance has yet to open. `create` fails with `session_exists` if another process has made
  /// the session, and `resume` with `no_such_session` if none has.
  OpenMode mode = OpenMode::either;
  bool accept_gap = false;  ///< A session that has stopped at lost events goes on beyond them, with the same filters.
  Bytes sequence;           ///< The attribute that holds a publisher's sequence numbers (sequence.h), if it has any.
  /// Unless it is resuming, this publisher waits until no living process has the name. It gets StandingBy meanwhile.
  bool is_standby = false;
  /// The name has got at least this far. Without it, a publisher whose last sequence number may be lost is refused.
  LastSequence resume_after;
  Bytes key;  ///< The attributes of a publisher's key (event_key.h), with commas.
  /// From now on, the connection's events have their whole Source (source.h) in the place of their publisher's name.
  bool wants_sources = false;
  bool takes_leaves = false;      ///< The session's process understands Left. This and the next need `wants_sources`.
  std::uint32_t conflate_ms = 0;  ///< It is sent only the latest event of each key in that time.
  /// So many of a new session's first changes take effect together, at `from_time`. If `from_publisher` is given, they
  /// do so at the time of its event `from_number`.
  std::uint32_t replayed_changes = 0;
  std::int64_t from_time = 0;
  Bytes from_publisher;
  std::uint64_t from_number = 0;
  bool wants_caught_up = false;  ///< The session is sent one CaughtUp.
  /// Brokers ignore these two and `takes_receipts`. A client sets all three, since brokers of 0.3.0 read them.
  bool takes_existed = false, takes_positions = false;
  Bytes position;        ///< If it is resuming: the token of the last Position that held for this session.
  Bytes receipt;         ///< The last that an Opened, Receipt or StandingBy has brought.
  bool is_lost = false;  ///< A Redirect has said so. The loss is recorded under the name, for its next process.
  bool takes_receipts = false;
  /// With `create` and a replay: the application asked for `create`, so even a session without filters is refused.
  bool insists_on_new = false;
  bool has_had_no_events = false;  ///< It is resuming, but has nothing beyond the offsets that its session has stored.
  Bytes id_name;  ///< A publisher's, from its last Opened or StandingBy. It is refused if that has changed.
  std::uint32_t conflate_left_ms = 0;  ///< What is left of the interval that began when it was last sent events.
  Bytes evidence;  ///< The token of the last Position on the session's connection, unless that is `position`.
  /// Unless it is zero, this accepts a gap as `accept_gap` does, and so many of the process's first changes then
  /// replace the stored filters from the gap on. `accept_gap` is left false, so that a broker which skips this accepts
  /// nothing.
  std::uint32_t gap_filters = 0;
  std::uint64_t sequence_epoch = 0;  ///< See sequence.h, and Welcome::knows_epochs.
  /// The name's last values expire at this age, until another process opens it.
  std::uint64_t key_ttl_ms = 0;
  /// This process has made up the publisher's name, so no other will open it, and its stream may forget it. A name has
  /// the form of is_generated_publisher() exactly if this is set.
  bool is_generated = false;

  bool is_first_of_a_session() const { return role == Role::subscriber && !resuming && !erase; }
  bool must_be_new() const { return is_first_of_a_session() && mode == OpenMode::create; }
  bool must_exist() const { return is_first_of_a_session() && mode == OpenMode::resume; }
};

/// Goes with `invalid_request`.
inline constexpr Bytes kMalformedStart =
    "the start of the replay is malformed: give a whole time with its date and zone, in the form that this client "
    "takes, or an event's ID, which is NAME:NUMBER";

/// Goes with `data_lost`, for OpenMode::either.
inline constexpr Bytes kNameMayBeLost =
    "the cluster has lost some sessions along with their names, and this may be one of them; to start afresh, open it "
    "with `create` or delete it first";

/// The channel is open. Refused and Answered follow for any outcomes that the client has not yet heard.
struct Opened {
  static constexpr auto kType = ClientType::opened;
  static constexpr std::size_t kRequiredFields = 5;
  Channel channel = 0;
  LogId log = kNoLog;
  std::uint64_t taken = 0;    ///< The broker has all requests up to this one. The client sends the rest.
  std::uint64_t id_base = 0;  ///< A publisher's request n is the event NAME:(id_base + n).
  Bytes id_name;  ///< That NAME, which in a secure cluster may be a pseudonym. If empty, it is the opened name.
  Claim claim = kNoClaim;       ///< This process's claim, for its later Opens.
  bool takes_bookmark = false;  ///< It is set for every session. Only clients of 0.3.0 read it.
  Bytes bookmark;               ///< The last that a Close has left, unless the session has been changed since.
  /// How often a session's log has started, when it was founded or from its disks alone. Zero means that it is not
  /// known.
  std::uint64_t log_start = 0;
  bool resumed = false;        ///< The session was made by an earlier process, not by this one.
  LastSequence last_sequence;  ///< Of a publisher's name. It is saved.
  Bytes receipt;               ///< Proves to the brokers how far the log is saved. Only they can read it.
};

/// The Open of a standby is still waiting, because another process has the name. This comes a few times a second, until
/// a Redirect says that it is time to ask again.
struct StandingBy {
  static constexpr auto kType = ClientType::standing_by;
  static constexpr std::size_t kRequiredFields = 2;
  Channel channel = 0;
  LastSequence last_sequence;  ///< It is saved.
  Bytes receipt;               ///< As in Opened.
  /// The first for each Open has what the tenant may publish, so that the client can refuse what the broker would.
  bool has_entitlement = false;
  Bytes entitlement;
  Bytes id_name;       ///< As in Opened.
  LogId log = kNoLog;  ///< The stream that has issued the receipt.
};

/// A publisher's Open waits, since its stream has no room to log it. A Redirect follows once there is. Until then, the
/// client may itself refuse events with `disk_full`, if it has never sent any.
struct NoRoom {
  static constexpr auto kType = ClientType::no_room;
  static constexpr std::size_t kRequiredFields = 1;
  Channel channel = 0;
};

/// The channel is closed, at any point in its life, and should be opened again at `address`. If that is empty, the
/// broker does not know where just now, and the client should ask any broker again after a short pause.
struct Redirect {
  static constexpr auto kType = ClientType::redirect;
  static constexpr std::size_t kRequiredFields = 3;
  Channel channel = 0;
  LogId log = kNoLog;
  Bytes address;
  /// If given, the Open did nothing because this is the name's claim now. The client may quote it here at once.
  Claim claim = kNoClaim;
  bool is_lost = false;  ///< The log has lost the session. The client says that in its next Open.
};

/// Comes just before a channel's answers, and replaces the receipt of its Opened.
struct Receipt {
  static constexpr auto kType = ClientType::receipt;
  static constexpr std::size_t kRequiredFields = 2;
  Channel channel = 0;
  Bytes receipt;
  /// For a publisher whose keys expire: the answers that follow have this in place of the `id_base` of its Opened.
  bool has_id_base = false;
  std::uint64_t id_base = 0;
};

struct Close {
  static constexpr auto kType = ClientType::close;
  static constexpr std::size_t kRequiredFields = 2;
  Channel channel = 0;
  /// True: the client goes on delivering and confirming until Ended{closed}, and the next process gets no repeats.
  /// False: the channel is gone at once with no answer, and later confirmations do not apply to it.
  bool graceful = false;
  bool unused = false;
  /// For a graceful Close of a session whose client cannot confirm all that it was sent. It says which
  /// unconfirmed events the client has consumed, in a form that only clients read. The broker saves it for the next
  /// process, and then closes the session without waiting for confirmations or changes. Only if it was saved is
  /// the code of the Ended `closed`.
  Bytes bookmark;
  bool is_final = false;  ///< The application has closed this publisher, and every event has been answered.
};

/// The channel is closed for good. With channel 0, which no client uses, so is the connection and all its channels.
struct Ended {
  static constexpr auto kType = ClientType::ended;
  static constexpr std::size_t kRequiredFields = 3;
  Channel channel = 0;
  Code code = Code::ok;
  Bytes message;
  bool refuses_requests = false;  ///< None that is unanswered has taken effect, and this is the answer to each.
};

}  // namespace weir::wire
