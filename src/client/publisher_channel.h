#pragma once

#include "client/channel.h"
#include "matching/filter/restriction.h"
#include "protocol/client/publishing.h"

namespace weir::client {

/// The Core's state for one publisher. Its requests are events.
class PublisherChannel final : public Channel {
 public:
  PublisherChannel(PublisherOptions options, Identity identity, DirtyChannels& dirty_channels, bool is_generated);

  /// Copies an encoded event. One that is malformed or too large is not sent, and is refused after the events before it
  /// are answered.
  Queued publish(Bytes event, Tag tag = 0);
  /// Shows the stream that this publisher is still at work, by an empty Publish. It does nothing unless the channel is
  /// open and has no event under way. Only a publisher that has a rank or is probed has any need of it.
  void keep_alive();

  /// Like close(), but it does not wait for the answer to an Open that no event needs. It is for a gateway, which opens
  /// a publisher ahead of events that it may never publish.
  void close_after_events() {
    needs_open_answered_ = false;
    close();
  }

  /// The highest sequence number that is known to be saved under the name.
  wire::LastSequence last_sequence() const { return last_sequence_; }
  /// Whether its stream does anything when it closes.
  bool announces_closing() const { return !sequence_.empty() || is_generated_; }
  bool needs_epochs() const override { return sequence_epoch_ != 0 || key_ttl_ms_ != 0; }
  void on_receipt(const wire::Receipt& receipt) override {
    Channel::on_receipt(receipt);
    if (receipt.has_id_base) id_base_ = receipt.id_base;
  }
  /// A standby's `resume_after` is saved only when it gets the name, unless the holder has got beyond it. A full stream
  /// has answered only once the application has been told of it, or success would be reported for nothing.
  bool is_open_answered() const override {
    return (is_refused_for_room() && has_refused_for_room_) || search.ever_opened || !needs_open_answered_ ||
           (has_stood_by_ && !resume_after_.value());
  }
  /// Whether a standby may be given its name if it goes silent.
  bool is_probed() const { return is_standby_ || !sequence_.empty(); }
  /// Whether a broker may say that this publisher is standing by.
  bool may_stand_by() const { return is_standby_; }
  void on_standing_by(const wire::StandingBy& standing_by);
  /// A standby also answers the events at the front of its queue that the holder of the name has got beyond.
  void complete_local_refusals() override;
  void report(ConnectionStatus status) override;

  wire::Open open_message() const override;
  bool on_opened(const wire::Opened& opened) override;
  wire::Role role() const override { return wire::Role::publisher; }
  bool has_to_send() const override { return wants_keep_alive_ || can_send_events(); }
  void send(Buffer& out, wire::Channel number) override;
  void send_ahead(Buffer& out, wire::Channel number) override;
  /// A stream keeps a refusal, and counts it against the tenant's limit, until a Publish says that it was received. If
  /// no event follows the last refusal, an empty Publish must say so before the channel closes.
  bool has_unreported_refusal() const { return last_refused_ > reported_; }
  void send_empty_publish(Buffer& out, wire::Channel number) const;

 private:
  bool is_refused_for_room() const {
    return search.lacks_room && !search.ever_opened && sequence_.empty() && !is_standby_;
  }
  bool can_send_events() const {
    return outbox_.can_send(wire::kMaxUnansweredEvents) && outbox_.sent_bytes() < wire::kPublishWindowBytes;
  }
  Error answer_of_standby(EventView event) const;
  void answer(const Request& request, std::uint64_t number, Code code, Bytes message) override;

  std::string advertisement_, sequence_, key_, id_name_;
  const bool is_generated_;
  bool is_standby_, has_stood_by_ = false, needs_open_answered_ = true, has_refused_for_room_ = false;
  /// These two are for the events that a standby answers by itself.
  Filter standby_advertisement_;
  Restriction standby_entitlement_;
  wire::LastSequence last_sequence_, resume_after_;
  const std::uint64_t sequence_epoch_, key_ttl_ms_;
  std::uint64_t id_base_ = 0;
  std::uint64_t last_refused_ = 0, reported_ = 0;  ///< The latter is the `answered` of the last Publish.
  bool wants_keep_alive_ = false;
  std::function<void(const PublishAnswer&)> on_answer_;
};

}  // namespace weir::client
