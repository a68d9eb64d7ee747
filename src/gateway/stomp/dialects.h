#pragma once

// STOMP leaves destinations and most headers to each broker. A client written for ActiveMQ, Artemis, RabbitMQ or Apollo
// takes a RECEIPT to mean that it has what it asked for in that broker's words. So a request that decides which
// messages come, or when, is honoured or refused. One that only tunes a broker, such as a prefetch size, is ignored.
// An unknown header of SUBSCRIBE is refused.

#include "gateway/stomp/frame.h"

namespace weir::stomp {

/// The name of the durable subscription that a SUBSCRIBE or UNSUBSCRIBE frame gives.
std::optional<Bytes> subscription_name(const Frame& frame);
/// Whether such a frame is about a durable subscription that has its `id` for a name, as in RabbitMQ and Apollo.
bool is_durable_by_id(const Frame& frame);

/// Clients put much else in these two, so only a slip for a header that Weir would honour is refused.
Error check_connect_headers(const Frame& frame);
Error check_unsubscribe_headers(const Frame& frame);
Error check_subscribe_headers(const Frame& frame);
Error check_send_headers(const Frame& frame);

/// Refuses a destination that is missing or is not a single topic, such as a queue or a list.
Error check_destination(Bytes destination);

}  // namespace weir::stomp
