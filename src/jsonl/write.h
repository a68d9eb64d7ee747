#pragma once

// The lines that `weir pub` and `weir sub` print for scripts. Each function appends to `out`.

#include "jsonl/read.h"

namespace weir::jsonl {

/// Writes the text quoted and escaped. JSON cannot hold bytes that are not UTF-8, so each becomes U+FFFD.
void write_string(std::string& out, std::string_view text);
/// An attribute's name, in a form that EventReader reads back exactly.
void write_name(std::string& out, std::string_view name);
/// As a string, or as {"hex": "..."} if it is not UTF-8.
void write_payload(std::string& out, std::string_view payload);
/// It reads back exactly, so a double never reads as an integer.
void write_value(std::string& out, const Value& value);
/// The same for a value that may be the text of an array, which a broker has checked.
void write_value(std::string& out, const Value& value, bool is_array);
void write_attributes(std::string& out, const EventView& event);

void write_line(std::string& out, const Delivery& delivery);
void write_snapshot_line(std::string& out, const Delivery& row);
void write_caught_up_line(std::string& out);
void write_subscriptions_line(std::string& out, const HeldFilters& held);
void write_snapshot_end_line(std::string& out, SubscriptionId id, const Error& incomplete);
void write_left_line(std::string& out, const Delivery& left);
void write_line(std::string& out, std::string_view publisher, const PublishAnswer& answer);
/// The answer to a change: an ack unless it has an error.
void write_line(std::string& out, const ChangeLine& change);
void write_line(std::string& out, const ConnectionStatus& status, bool is_of_a_session = false);
void write_waiting_line(std::string& out, std::string_view waiting_for);
void write_line(std::string& out, const Ending& ending);

}  // namespace weir::jsonl
