#pragma once

// The messages between clients and brokers. They are positional (base/codec.h), so that a client is easy to write by
// hand. A member may be added only at the end of a struct, and its `kRequiredFields` never changes. See
// docs/internals/wire.md.
//
// A connection carries any number of channels, each one publisher or one session. Both kinds work alike: the client
// numbers its requests (events, or changes) 1, 2, 3... for the life of its process, keeps each until it is answered,
// and after reopening the channel sends again whatever is still unanswered. The broker remembers outcomes, so a
// request sent twice takes effect once.

#include "protocol/claim.h"
#include "protocol/frame.h"
#include "protocol/sequence.h"
#include "protocol/versions.h"
#include "weir/error.h"

namespace weir::wire {

enum class ClientType : std::uint8_t {
  hello = 1,
  open,
  publish,
  change,
  confirm,
  close,
  admin_request,
  forward,
  ping,
  list,
  save_bookmark,
  welcome = 32,
  opened,
  redirect,
  answered,
  refused,
  deliveries,
  checkpoint,
  ended,
  reply,
  heartbeat,
  part,
  pong,
  standing_by,
  snapshot_row,
  snapshot_incomplete,
  left,
  existed,
  listed,
  caught_up,
  position,
  bookmark_saved,
  receipt = 60,
  snapshot_outdated,
  no_room,
};

/// Chosen by the client, and not reused on a connection, not even when a channel is opened again after a Redirect.
using Channel = std::uint32_t;
using SubscriptionId = std::int64_t;

inline constexpr Bytes kClientMagic = "weir";
inline constexpr std::size_t kMaxNameBytes = 128, kMaxPositionBytes = 20'000, kMaxReceiptBytes = 64;
/// The limit of a client that does not take receipts.
inline constexpr std::size_t kMaxShortPositionBytes = 1024;
/// An administrator deletes another tenant's session as TENANT/NAME, and a tenant's name has up to 32 bytes.
inline constexpr std::size_t kMaxQualifiedNameBytes = 32 + 1 + kMaxNameBytes;
/// A session whose name starts with this is temporary. It is deleted when it expires, since no client will delete it.
/// Clients generate such names, so for them OpenMode::either counts as `create`.
inline constexpr char kTemporaryMark = '~';
/// For the name under which the brokers keep a session, which in a secure cluster begins with "TENANT/".
constexpr bool is_temporary(Bytes name, bool is_secure) {
  return name.substr(is_secure ? name.find('/') + 1 : 0).starts_with(kTemporaryMark);
}
/// A client never has more requests than this unanswered on a channel.
inline constexpr std::uint64_t kMaxUnansweredEvents = 1'000'000;
inline constexpr std::uint64_t kMaxUnansweredChanges = 4096;
inline constexpr std::uint32_t kMaxReplayedChanges = 256;
inline constexpr std::size_t kMaxEventsInAFrame = 65'536;
/// A client starts no Publish while this many bytes of the channel's events are unanswered. A broker can then keep all
/// that a slowed publisher sends, and go on reading the connection for its other channels.
inline constexpr std::size_t kPublishWindowBytes = 4 << 20;
/// This is more than one packet, even where jumbo frames are used.
inline constexpr std::uint32_t kMaxWelcomePadding = 10'000;

// ---- From the client ----

/// The first frame. Others may follow it at once.
struct Hello {
  static constexpr auto kType = ClientType::hello;
  static constexpr std::size_t kRequiredFields = 3;
  Bytes magic = kClientMagic;
  Version version = kClientVersions.oldest;  ///< The oldest that the client speaks.
  Bytes credential;
  Version later_versions = 0;  ///< How many versions after `version` it speaks too.
  /// These two test whether the path carries full packets. The first asks for that much padding in the Welcome.
  std::uint32_t wanted_padding = 0;
  Bytes padding;
  bool unused = false;

  static Hello offering(VersionRange versions, Bytes credential) {
    return {kClientMagic, versions.oldest, credential, versions.newest - versions.oldest};
  }
  /// If the sum overflows, the range is empty.
  VersionRange versions() const { return {version, version + later_versions}; }
};

/// The first frame, in place of Hello, from a client that cannot reach the broker at `address`. The broker that gets it
/// says Hello there on the client's behalf, and from then on only copies frames both ways.
struct Forward {
  static constexpr auto kType = ClientType::forward;
  static constexpr std::size_t kRequiredFields = 4;
  Bytes magic = kClientMagic;
  Version version = kClientVersions.oldest;
  Bytes credential;
  Bytes address;  ///< A broker's client address, exactly as a Redirect or the membership gave it.
  Version later_versions = 0;
  /// These are as in Hello. If padding is wanted, the broker in the middle pads its own Hello too.
  std::uint32_t wanted_padding = 0;
  Bytes padding;

  static Forward of(const Hello& hello, Bytes address) {
    return {hello.magic,          hello.version,        hello.credential, address,
            hello.later_versions, hello.wanted_padding, hello.padding};
  }
  Hello hello() const { return {magic, version, credential, later_versions, wanted_padding}; }
};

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
  bool takes_existed = false;    ///< Its process understands Existed.
  bool takes_positions = false;  ///< The client understands Position.
  Bytes position;                ///< If it is resuming: the token of the last Position that held for this session.
  Bytes receipt;                 ///< The last that an Opened, Receipt or StandingBy has brought.
  bool is_lost = false;          ///< A Redirect has said so. The loss is recorded under the name, for its next process.
  bool takes_receipts = false;   ///< The client understands Receipt, SnapshotOutdated and NoRoom.
  /// With `create` and a replay: the application asked for `create`, so even a session without filters is refused.
  bool insists_on_new = false;
  bool has_had_no_events = false;  ///< It is resuming, but has nothing beyond the offsets that its session has stored.
  Bytes id_name;  ///< A publisher's, from its last Opened or StandingBy. It is refused if that has changed.
  std::uint32_t conflate_left_ms = 0;  ///< What is left of the interval that began when it was last sent events.
  Bytes evidence;  ///< The token of the last Position on the session's connection, unless that is `position`.

  bool is_first_of_a_session() const { return role == Role::subscriber && !resuming && !erase; }
  bool must_be_new() const { return is_first_of_a_session() && mode == OpenMode::create; }
  bool must_exist() const { return is_first_of_a_session() && mode == OpenMode::resume; }
};

/// Goes with `data_lost`, for OpenMode::either.
inline constexpr Bytes kNameMayBeLost =
    "the cluster has lost some sessions along with their names, and this may be one of them; to start afresh, open it "
    "with `create` or delete it first";

struct Publish {
  static constexpr auto kType = ClientType::publish;
  static constexpr std::size_t kRequiredFields = 5;
  Channel channel = 0;
  std::uint64_t first = 0;  ///< The first event's request number. Frames leave no gaps and never overlap.
  std::uint64_t answered = 0;
  bool unused = false;
  Bytes events;  ///< Each a varint length and an encoded event (matching/filter/event.h). Keep it near 64 KiB or less.

  std::size_t count() const {
    std::size_t count = 0;
    for (Reader in(events); !in.empty(); ++count) in.sized_bytes();
    return count;
  }
};

/// `ensure` is `modify` if the id is live, and otherwise `subscribe`. `renew` is the `modify` that answers a
/// SnapshotOutdated. If the session is too far behind for it, its snapshot ends with `unavailable` and stays owed.
enum class Op : std::uint8_t { subscribe, modify, unsubscribe, ensure, renew };

struct Change {
  static constexpr auto kType = ClientType::change;
  static constexpr std::size_t kRequiredFields = 6;
  Channel channel = 0;
  std::uint64_t number = 0;
  std::uint64_t answered = 0;
  Op op = Op::subscribe;
  SubscriptionId id = 0;
  Bytes selector;
  bool wants_snapshot = false;  ///< Any number of SnapshotRow come before the answer.
  bool wants_leaves = false;    ///< Until its next change, the subscription is sent Left.
};

/// The application has finished with everything that came before that Checkpoint, on every channel still open.
/// Those events will never be sent again. It stands for all earlier checkpoints too.
struct Confirm {
  static constexpr auto kType = ClientType::confirm;
  static constexpr std::size_t kRequiredFields = 1;
  std::uint64_t checkpoint = 0;
};

inline constexpr std::size_t kMaxBookmarkBytes = 1 << 20;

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
};

/// Replaces the session's bookmark, as a Close would, and leaves the session open. Answered by BookmarkSaved, unless
/// the channel ends. Until then, another is ignored. It needs version 2.
struct SaveBookmark {
  static constexpr auto kType = ClientType::save_bookmark;
  static constexpr std::size_t kRequiredFields = 3;
  Channel channel = 0;
  std::uint64_t number = 0;
  Bytes bookmark;
};

/// An operator's question or command, as a JSON object with an "op". Answered by Reply.
struct AdminRequest {
  static constexpr auto kType = ClientType::admin_request;
  static constexpr std::size_t kRequiredFields = 2;
  std::uint64_t id = 0;
  Bytes json;
};

/// Tests the connection in both directions. Answered at once by Pong.
struct Ping {
  static constexpr auto kType = ClientType::ping;
  static constexpr std::size_t kRequiredFields = 1;
  std::uint64_t number = 0;
};

/// Asks for a session's subscriptions, from the id `first` on. Answered at once by Listed, unless the session is
/// ending.
struct List {
  static constexpr auto kType = ClientType::list;
  static constexpr std::size_t kRequiredFields = 2;
  Channel channel = 0;
  SubscriptionId first = 0;
};

// ---- From the broker ----

struct Welcome {
  static constexpr auto kType = ClientType::welcome;
  static constexpr std::size_t kRequiredFields = 4;
  Bytes broker;
  std::uint32_t site = 0;
  std::uint32_t silence_ms = 0;   ///< The client should give up on this broker if it is silent for this long.
  std::vector<Bytes> neighbours;  ///< Client addresses of some other brokers, nearest first.
  Version version = 1;            ///< The highest that both sides speak. All later frames are of this version.
  Bytes padding;                  ///< As much as the Hello asked for, up to kMaxWelcomePadding.
  std::uint32_t silence_after_traffic_ms = 0;  ///< Unless zero, this will do for `silence_ms` after steady traffic.
};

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
  bool takes_bookmark = false;  ///< The Close of this session may have a bookmark.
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
  /// The first for each Open has the tenant's entitlement, so that the client can refuse what the broker would.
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

/// Every request up to `through` that has no answer yet succeeded. For changes, this is where they take effect.
struct Answered {
  static constexpr auto kType = ClientType::answered;
  static constexpr std::size_t kRequiredFields = 2;
  Channel channel = 0;
  std::uint64_t through = 0;
  /// A higher rank is waiting for this ranked publisher's name, so it should finish its backlog and close.
  bool is_awaited = false;
  /// Asks for a Publish, if only an empty one, or else a standby will be given the name. Only a publisher that has a
  /// sequence or was a standby is asked.
  bool is_probe = false;
};

/// Comes just before a channel's answers, and replaces the receipt of its Opened.
struct Receipt {
  static constexpr auto kType = ClientType::receipt;
  static constexpr std::size_t kRequiredFields = 2;
  Channel channel = 0;
  Bytes receipt;
};

/// Requests `first` to `last` were refused, and those before them that have no answer yet succeeded.
struct Refused {
  static constexpr auto kType = ClientType::refused;
  static constexpr std::size_t kRequiredFields = 5;
  Channel channel = 0;
  std::uint64_t first = 0, last = 0;
  Code code = Code::ok;
  Bytes message;
};

// A `deliveries` frame has no struct. It is a delta-encoded run of events (protocol/delta_encoding.h), and after each
// event come:
//   for each session: varint channel, varint count, and that many zigzag subscription ids
//   a zero, which is no channel
// After a channel is reopened, events may come again. The client drops any whose number is not above the highest that
// the session has had from that publisher.

/// A last value that an unanswered change's filter accepts, as of the point at which that takes effect. The client
/// keeps these until the answer comes. It discards them if the change is beyond the `taken` of a later Opened.
struct SnapshotRow {
  static constexpr auto kType = ClientType::snapshot_row;
  static constexpr std::size_t kRequiredFields = 5;
  Channel channel = 0;
  std::uint64_t change = 0;
  Bytes source;
  std::uint64_t number = 0;
  Bytes event;
};

/// That change's snapshot may lack some rows. The client keeps this as it does those.
struct SnapshotIncomplete {
  static constexpr auto kType = ClientType::snapshot_incomplete;
  static constexpr std::size_t kRequiredFields = 4;
  Channel channel = 0;
  std::uint64_t change = 0;
  Code code = Code::ok;
  Bytes message;
};

/// The tenant's entitlement has been widened since that subscription asked for a snapshot and leaves. This follows each
/// Opened and its answers until a new snapshot has been confirmed, and each change of that subscription that brings
/// none, once the session is live. The client renews it with the same selector, to get the values that it lacks.
struct SnapshotOutdated {
  static constexpr auto kType = ClientType::snapshot_outdated;
  static constexpr std::size_t kRequiredFields = 3;
  Channel channel = 0;
  SubscriptionId id = 0;
  Bytes selector;
};

/// That event has deleted its key, or has replaced a value that these subscriptions accepted with one that they reject.
/// It comes directly after any delivery of the event, and may come again as that may.
///
/// One without subscriptions or a key says only that a conflating session was spared that event, or that leave if the
/// source's kind is `replaced`. The client's bookmark must cover it. It is sent only after `takes_receipts`.
struct Left {
  static constexpr auto kType = ClientType::left;
  static constexpr std::size_t kRequiredFields = 5;
  Channel channel = 0;
  Bytes source;
  std::uint64_t number = 0;
  Bytes key;  ///< An event that has only the key's attributes.
  std::vector<SubscriptionId> subscriptions;
};

/// That unanswered `ensure` is a `modify`. The client keeps this as it does a SnapshotRow.
struct Existed {
  static constexpr auto kType = ClientType::existed;
  static constexpr std::size_t kRequiredFields = 2;
  Channel channel = 0;
  std::uint64_t change = 0;
};

/// Answers a List with some subscriptions, in the order of their ids.
struct Listed {
  static constexpr auto kType = ClientType::listed;
  static constexpr std::size_t kRequiredFields = 5;
  Channel channel = 0;
  std::vector<SubscriptionId> ids;
  std::vector<Bytes> selectors;  ///< One for each id.
  bool has_more = false;
  SubscriptionId next = 0;  ///< If there are more, the `first` of the next List.
};

/// The session has been sent all that it was owed when the channel was opened, and its events are live from here on.
struct CaughtUp {
  static constexpr auto kType = ClientType::caught_up;
  static constexpr std::size_t kRequiredFields = 1;
  Channel channel = 0;
};

/// Every open session of the connection, except those `behind`, has been sent all that it is owed up to a point that
/// only brokers can read from the token.
struct Position {
  static constexpr auto kType = ClientType::position;
  static constexpr std::size_t kRequiredFields = 2;
  Bytes token;
  std::vector<Channel> behind;
  bool is_only_evidence = false;  ///< It holds for no session, and only shows how far the streams were saved.
};

/// Answers the SaveBookmark that has the same number. With any code but `ok`, the bookmark was not saved.
struct BookmarkSaved {
  static constexpr auto kType = ClientType::bookmark_saved;
  static constexpr std::size_t kRequiredFields = 4;
  Channel channel = 0;
  std::uint64_t number = 0;
  Code code = Code::ok;
  Bytes message;
};

/// Asks for a Confirm. The client should send that without delay, because its changes wait for it.
struct Checkpoint {
  static constexpr auto kType = ClientType::checkpoint;
  static constexpr std::size_t kRequiredFields = 1;
  std::uint64_t number = 0;
  /// Its Confirm lets the broker store offsets beyond all that each session has been sent, except for the sessions on
  /// the channels in `left_out`, or for any if it `is_partial`. A bookmark must still list the events of those.
  bool is_partial = false;
  std::vector<Channel> left_out = {};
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

/// Answers the AdminRequest that has the same id.
struct Reply {
  static constexpr auto kType = ClientType::reply;
  static constexpr std::size_t kRequiredFields = 2;
  std::uint64_t id = 0;
  Bytes json;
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

/// A piece of a broker's frame that is longer than kMaxClientFrameBytes. The pieces follow one another with nothing
/// between them, and together they are that frame without its length.
struct Part {
  static constexpr auto kType = ClientType::part;
  static constexpr std::size_t kRequiredFields = 2;
  std::uint64_t bytes_to_follow = 0;  ///< How much of the frame is in later parts.
  Bytes bytes;
};

/// Replaces the frame that begins at `start`, and is the last in `out`, with Part frames.
[[gnu::cold, gnu::noinline]] inline void split_into_parts(Buffer& out, std::size_t start) {
  constexpr std::size_t kPartBytes = 1 << 20;
  const std::string whole(out.view().substr(start + kLengthBytes));
  out.commit_to(out.data() + start);
  for (Bytes rest = whole; !rest.empty();) {
    const Bytes piece = rest.substr(0, kPartBytes);
    rest.remove_prefix(piece.size());
    const std::size_t part_start = begin_frame(out, Part::kType);
    encode(out, Part{rest.size(), piece});
    end_frame(out, part_start);
  }
}

/// Every frame for a client ends here, so none is longer than a client may read.
inline void end_frame(Buffer& out, std::size_t start, ClientType type) {
  if (out.size() - start - kLengthBytes > kMaxClientFrameBytes && type >= ClientType::welcome) [[unlikely]]
    split_into_parts(out, start);
  else
    end_frame(out, start);
}

}  // namespace weir::wire
