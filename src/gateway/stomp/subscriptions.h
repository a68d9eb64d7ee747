#pragma once

#include <list>

#include "gateway/stomp/session_adapter.h"

namespace weir::stomp {

/// The outcome of handling a frame. A frame that must wait is offered again, and blocks all behind it but ACKs.
enum class Step : std::uint8_t { done, wait };

/// One connection's subscriptions, by the ids that the client chose. ProtocolHandler owns it, and it owns the adapters
/// of the native sessions that serve them. Every live subscription refers to one of those adapters.
class Subscriptions {
 public:
  explicit Subscriptions(StompClient& client) : client_(client) {}

  Result<Step> subscribe(const Frame& frame, const Receipt& receipt);
  /// Takes a SUBSCRIBE that opens a durable subscription, though earlier ones are unanswered. Each takes several round
  /// trips to etcd, so they overlap. Its answer is held until its turn. Returns false if the frame must wait after all.
  bool open_early(const Frame& frame, const Receipt& receipt);
  bool is_any_early() const { return !early_.empty(); }
  Result<Step> unsubscribe(const Frame& frame, const Receipt& receipt);
  Result<Step> acknowledge(const Frame& frame, const Receipt& receipt = {});
  /// See SessionAdapter::detach().
  void detach_all(bool is_listening);

  /// Returns when it is next due.
  Instant advance(Instant now);

  bool are_changing() const;
  bool expect_acks() const;
  /// The first frame that has yet to be answered, leaving out those that have to wait for ACKs. If `next` is given, so
  /// are those that went to the same session as it will, since a session answers in order.
  FrameNumber first_unanswered(const Frame* next = nullptr) const;
  /// See SessionAdapter::awaits_reader().
  bool await_reader() const;
  /// Whether a durable subscription is still open, or a receipt has yet to be sent.
  bool are_unfinished() const;
  bool are_over() const { return adapters_.empty(); }
  /// Drops every session abruptly.
  void abandon_all();

 private:
  struct SubscriptionRef {
    SessionAdapter* adapter;
    SubscriptionId number;
  };

  Result<Step> replace(SubscriptionRef ref, const Frame& frame, const Receipt& receipt);
  /// Returns the id of the live subscription that an UNSUBSCRIBE frame is for.
  Result<std::string> id_to_unsubscribe(const Frame& frame) const;
  bool names_only_a_destination(const Frame& frame) const;
  Result<Step> erase(const std::string& name, const Receipt& receipt);
  /// Returns the session name of a durable subscription, which is empty if the frame names none.
  Result<std::string> durable_name(const Frame& frame) const;
  bool has_most_durables() const;
  bool awaits_room_for_durable() const;
  Result<SessionAdapter*> open(const std::string& name, AckMode ack, SessionAdapter::Opening opening = {});
  SessionAdapter* find(const std::string& name) const;
  SessionAdapter* adapter_for(const Frame& frame) const;
  void mark_acks(Subscription& subscription, bool is_durable);
  void release_early_ones();
  void forget(const SessionAdapter& adapter);

  StompClient& client_;
  std::list<std::unique_ptr<SessionAdapter>> adapters_;
  std::map<FrameNumber, SessionAdapter*> early_;  ///< Those whose answer is held.
  FrameNumber tried_early_ = kNoFrame;            ///< The last frame that open_early() has tried.
  std::map<std::string, SubscriptionRef, std::less<>> live_;
  /// The id of the first subscription that asked for ACKs, and whether another has since. An ACK that names no
  /// subscription can only be for the first.
  std::optional<std::string> first_with_acks_;
  bool have_several_acks_ = false;
  std::uint64_t ids_given_up_ = 0;  ///< Rises whenever the id of a subscription with ACKs becomes free.
  /// Hashes of the ids that have had ACKs. Once it is full, every id counts as one of them.
  std::vector<std::size_t> ids_with_acks_;
};

/// Fits any text into the name of a publisher or session. Different texts stay different, and have no colon.
std::string name_part(Bytes text);

}  // namespace weir::stomp
