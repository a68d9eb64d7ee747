#pragma once

// The client library for C, and for other languages to bind. It mirrors weir/client.h, which says what each thing
// means. It differs in these ways:
//
// - Only weir_delete_session() and the two functions that free wait. Callbacks tell of answers and of the end.
// - A request returns WEIR_FULL if the window is full, and should be made again from a later `on_answer`. In a callback
//   it is queued beyond the window instead, unless that is the same channel's `on_answer` or `on_status`.
// - A client always has a thread of its own, which makes all its callbacks. Any thread may call it, callbacks too.
//   The first may come before the call that opens a channel has returned.
// - Options that are zeroed have their defaults, and any callback may be null.
// - Whatever is passed in is copied, and whatever a callback is passed lasts only for that call.

// NOLINTBEGIN(modernize-*,readability-identifier-naming): this is C.

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

typedef struct weir_client weir_client;
typedef struct weir_channel weir_channel;  ///< A publisher or a session.

/// Text or bytes, with no terminator.
typedef struct {
  const char* data;
  size_t size;
} weir_bytes;

/// `code` is a name from weir/error.h, such as "invalid_filter". It is empty if all went well.
typedef struct {
  weir_bytes code, message;
} weir_outcome;

/// The value of a WEIR_ARRAY is in `string`, as one line of JSON.
typedef enum { WEIR_STRING, WEIR_INTEGER, WEIR_REAL, WEIR_BOOLEAN, WEIR_ARRAY } weir_type;
typedef enum { WEIR_QUEUED, WEIR_FULL, WEIR_ENDED } weir_queued;
typedef enum { WEIR_SUBSCRIBE, WEIR_MODIFY, WEIR_UNSUBSCRIBE, WEIR_ENSURE } weir_change_op;
typedef enum { WEIR_CREATE_OR_RESUME, WEIR_CREATE, WEIR_RESUME } weir_open_mode;

typedef struct {
  weir_bytes name;
  weir_type type;
  union {
    weir_bytes string;
    int64_t integer;
    double real;
    bool boolean;
  } value;
} weir_attribute;

typedef struct {
  weir_bytes publisher;
  uint64_t number;
  weir_bytes event;  ///< For weir_read_event(). It may be copied and read later.
  const int64_t* subscriptions;
  size_t subscription_count;
  int64_t time_ns;  ///< Since 1970.
} weir_delivery;

typedef struct {
  bool connected, resumed, is_standing_by;
  weir_bytes broker, reason;
  const int64_t* last_sequence;  ///< Null if the publisher's name has none.
} weir_status;

/// The first argument of each callback. `release` is called with it once, when no callback can follow. It
/// must not call the library.
typedef struct {
  void* data;
  void (*release)(void* data);
} weir_context;

typedef struct {
  weir_bytes servers;  ///< HOST:PORT, or several with commas. If it is empty, it is taken from WEIR_SERVER.
  weir_bytes credential, ca;
  weir_context context;
  void (*on_checkpoint)(void*, uint64_t checkpoint);
  void (*on_unreachable)(void*, weir_bytes address, weir_bytes reason);
} weir_client_options;

typedef struct {
  int64_t time_ns;
  weir_bytes publisher;
  uint64_t number;
  uint32_t subscriptions;
} weir_replay_start;

typedef struct {
  weir_bytes name;
  weir_bytes advertisement, sequence;  ///< For a publisher, like the next.
  bool is_standby;
  weir_open_mode mode;  ///< For a session, like the next.
  bool accept_gap;
  weir_context context;
  void (*on_event)(void*, const weir_delivery*);
  /// Once for each request, in order. A saved event's ID is `publisher:number`, and a duplicate's number is 0.
  void (*on_answer)(void*, weir_outcome, weir_bytes publisher, uint64_t number);
  void (*on_status)(void*, const weir_status*);
  /// The code is "closed" if the application asked for the end.
  void (*on_ended)(void*, weir_outcome);
  void (*on_waiting)(void*, weir_bytes waiting_for);

  const int64_t* resume_after;  ///< For a publisher, like the next.
  weir_bytes key;
  bool wants_times;  ///< For a session, like the rest.
  int64_t conflate_ms;
  const weir_replay_start* from;
  void (*on_snapshot)(void*, const weir_delivery*);
  void (*on_snapshot_end)(void*, int64_t id, weir_outcome);
  void (*on_left)(void*, const weir_delivery*);
  void (*on_caught_up)(void*);
  bool overflows_in_any_callback;  ///< Its own `on_answer` and `on_status` queue beyond the window too.
  uint32_t gap_filters;
  uint64_t sequence_epoch;  ///< For a publisher, like the next.
  int64_t key_ttl_ms;
} weir_channel_options;

/// Returns null, and sets errno, if the system has no thread or descriptor to spare.
weir_client* weir_client_new(const weir_client_options*);
/// Its publishers and sessions keep working, though nothing can confirm their checkpoints any more. It waits for a
/// callback that is running on another thread, and none of the client's own follows.
void weir_client_free(weir_client*);
/// Frees it without waiting. A callback that is under way must not use it any more.
void weir_client_abandon(weir_client*);
uint64_t weir_checkpoint(weir_client*);
void weir_confirm(weir_client*, uint64_t checkpoint);
/// Calls `on_outcome` on the caller's thread, before it returns. A negative timeout means none.
void weir_delete_session(weir_client*, weir_bytes name, int64_t timeout_ms, void (*on_outcome)(void*, weir_outcome),
                         void* data);

weir_channel* weir_publisher_new(weir_client*, const weir_channel_options*);
weir_channel* weir_session_new(weir_client*, const weir_channel_options*);
weir_bytes weir_channel_name(const weir_channel*);
/// Ends it once all requests are answered.
void weir_channel_close(weir_channel*);
/// This is like a crash unless it has ended. Inside `on_event`, it leaves that event to the session's next process. It
/// waits for a callback that is running on another thread.
void weir_channel_free(weir_channel*);
/// Frees it without waiting. A callback that is under way must not use it any more.
void weir_channel_abandon(weir_channel*);

__attribute__((warn_unused_result)) weir_queued weir_publish(weir_channel* publisher, const weir_attribute*,
                                                             size_t count, weir_bytes payload);
__attribute__((warn_unused_result)) weir_queued weir_change(weir_channel* session, weir_change_op, int64_t id,
                                                            weir_bytes filter);
enum { WEIR_SNAPSHOT = 1, WEIR_LEAVES = 2 };
__attribute__((warn_unused_result)) weir_queued weir_change_with(weir_channel* session, weir_change_op, int64_t id,
                                                                 weir_bytes filter, unsigned flags);
/// Asks what the session holds. `on_reply` is called once, unless the session is freed first. If the session has ended,
/// that is before this returns.
void weir_subscriptions(weir_channel* session, weir_context,
                        void (*on_reply)(void*, weir_outcome, const int64_t* ids, const weir_bytes* filters,
                                         size_t count));
/// Stops delivering, and ends the session once the brokers have stored what has been confirmed.
void weir_stop(weir_channel* session);
/// Deletes the session from the brokers, and then ends it. If it had ended already, this does nothing and returns
/// false.
bool weir_erase(weir_channel* session);

/// Fills in at most `room` attributes, and returns how many. They and the payload point into `event`.
size_t weir_read_event(weir_bytes event, weir_attribute* attributes, size_t room, weir_bytes* payload);
enum { WEIR_MAX_ATTRIBUTES = 256 };

#ifdef __cplusplus
}
#endif

// NOLINTEND(modernize-*,readability-identifier-naming)
