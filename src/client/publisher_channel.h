#pragma once

#include "client/channel.h"

namespace weir::client {

/// The Core's state for one publisher. Its requests are events.
class PublisherChannel final : public Channel {
 public:
  PublisherChannel(PublisherOptions options, Identity identity, DirtyChannels& dirty_channels);

  /// Copies an encoded event. One that is malformed or too large is not sent, and is refused after the events before it
  /// are answered.
  Queued publish(Bytes event, Tag tag = 0);
  /// Shows the stream that this publisher is still at work, by an empty Publish. It does nothing unless the channel is
  /// open and has no event under way. Only a publisher with a rank has any need of it.
  void keep_alive();

  wire::Open open_message() const override;
  bool on_opened(const wire::Opened& opened) override;
  wire::Role role() const override { return wire::Role::publisher; }
  bool has_to_send() const override { return wants_keep_alive_ || can_send_events(); }
  void send(Buffer& out, wire::Channel number) override;
  /// A stream keeps a refusal, and counts it against the tenant's limit, until a Publish says that it was received. If
  /// no event follows the last refusal, an empty Publish must say so before the channel closes.
  bool has_unreported_refusal() const { return last_refused_ > reported_; }
  void report_refusals(Buffer& out, wire::Channel number) const;

 private:
  bool can_send_events() const {
    return outbox_.can_send(wire::kMaxUnansweredEvents) && outbox_.sent_bytes() < wire::kPublishWindowBytes;
  }
  void answer(const Request& request, std::uint64_t number, Code code, Bytes message) override;

  std::string advertisement_, id_name_;
  std::uint64_t id_base_ = 0;
  std::uint64_t last_refused_ = 0, reported_ = 0;  ///< The latter is the `answered` of the last Publish.
  bool wants_keep_alive_ = false;
  std::function<void(const PublishAnswer&)> on_answer_;
};

}  // namespace weir::client
