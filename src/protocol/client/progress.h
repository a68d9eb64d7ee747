#pragma once

// The messages that say how far a client has read.

#include "protocol/client/frames.h"
#include "weir/error.h"

namespace weir::wire {

inline constexpr std::size_t kMaxPositionBytes = 20'000;
inline constexpr std::size_t kMaxBookmarkBytes = 1 << 20;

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

/// The application has finished with everything that came before that Checkpoint, on every channel still open.
/// Those events will never be sent again. It stands for all earlier checkpoints too.
struct Confirm {
  static constexpr auto kType = ClientType::confirm;
  static constexpr std::size_t kRequiredFields = 1;
  std::uint64_t checkpoint = 0;
  /// Only with checkpoint 0, which confirms nothing. The client reads on for its publishers' answers, but has no room
  /// for deliveries. Until it says otherwise, its sessions are treated as those of a client that does not read.
  bool is_full = false;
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

/// The session has been sent all that it was owed when the channel was opened, and its events are live from here on.
struct CaughtUp {
  static constexpr auto kType = ClientType::caught_up;
  static constexpr std::size_t kRequiredFields = 1;
  Channel channel = 0;
};

/// Replaces the session's bookmark, as a Close would, and leaves the session open. Answered by BookmarkSaved, unless
/// the channel ends. Until then, another is ignored.
struct SaveBookmark {
  static constexpr auto kType = ClientType::save_bookmark;
  static constexpr std::size_t kRequiredFields = 3;
  Channel channel = 0;
  std::uint64_t number = 0;
  Bytes bookmark;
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

}  // namespace weir::wire
