#include "jsonl/write.h"

#include <fmt/format.h>

#include <boost/algorithm/hex.hpp>
#include <charconv>
#include <cmath>

#include "base/text.h"
#include "matching/filter/json_text.h"

namespace weir::jsonl {
namespace {

void write_escaped(std::string& out, std::string_view text) {
  if (is_utf8(text)) return append_json_escaped(out, text);
  for (std::size_t length = 0; !text.empty(); text.remove_prefix(std::max<std::size_t>(length, 1))) {
    length = text.front() & 0x80 ? character_length(text) : 1;
    if (length == 0)
      out += "\\ufffd";
    else
      append_json_escaped(out, text.substr(0, length));
  }
}

template <class Number>
void write_number(std::string& out, Number number) {
  char digits[32];
  out.append(digits, std::to_chars(std::begin(digits), std::end(digits), number).ptr);
}

std::string in_hex(std::string_view bytes) {
  std::string digits(2 * bytes.size(), 0);
  boost::algorithm::hex_lower(bytes, digits.data());
  return digits;
}

void write_exactly(std::string& out, std::string_view bytes, std::string_view hex_key) {
  if (is_utf8(bytes)) return append_json_value(out, bytes);
  fmt::format_to(std::back_inserter(out), R"({{"{}": "{}"}})", hex_key, in_hex(bytes));
}

void write_id(std::string& out, std::string_view publisher, std::uint64_t number, std::string_view key = "id") {
  out.append(", \"").append(key).append("\": \"");
  write_escaped(out, publisher);
  out += ':';
  write_number(out, number);
  out += '"';
}

void write_field(std::string& out, std::string_view key, std::string_view text) {
  out.append(", \"").append(key).append("\": ");
  write_string(out, text);
}

void write_error(std::string& out, Code code, std::string_view message) {
  write_field(out, "code", weir::name_of(code));
  write_field(out, "message", message);
}

void begin_line(std::string& out, std::string_view type) { out.append("{\"type\": \"").append(type) += '"'; }
void end_line(std::string& out) { out += "}\n"; }

}  // namespace

void write_string(std::string& out, std::string_view text) {
  out += '"';
  write_escaped(out, text);
  out += '"';
}

void write_name(std::string& out, std::string_view name) {
  if (is_utf8(name) && !name.starts_with(kHexNamePrefix)) return write_string(out, name);
  write_string(out, std::string(kHexNamePrefix) + in_hex(name));
}

void write_payload(std::string& out, std::string_view payload) { write_exactly(out, payload, "hex"); }

void write_value(std::string& out, const Value& value) {
  if (const auto* text = std::get_if<std::string_view>(&value)) return write_exactly(out, *text, kHexKey);
  if (const auto* real = std::get_if<double>(&value); real && std::isnan(*real))
    out += "null";
  else
    append_json_value(out, value);
}

void write_value(std::string& out, const Value& value, bool is_array) {
  if (is_array)
    out += std::get<std::string_view>(value);
  else
    write_value(out, value);
}

void write_attributes(std::string& out, const EventView& event) {
  const char* separator = "";
  const auto begin_member = [&](std::string_view name) {
    out += separator;
    separator = ", ";
    write_name(out, name);
    out += ": ";
  };
  out += '{';
  const ArrayIndexes arrays = event.arrays();
  for (auto at = event.begin(); at != event.end(); ++at) {
    begin_member(at.name());
    write_value(out, (*at).value, arrays.has(at.index()));
  }
  if (const std::string_view payload = event.payload(); !payload.empty()) {
    begin_member(kPayloadKey);
    write_payload(out, payload);
  }
  out += '}';
}

static void begin_line(std::string& out, std::string_view type, const Delivery& delivery) {
  begin_line(out, type);
  write_id(out, delivery.publisher, delivery.number);
  out += ", \"subscriptions\": [";
  const char* separator = "";
  for (const SubscriptionId id : delivery.subscriptions) {
    out += separator;
    separator = ", ";
    write_number(out, id);
  }
  out += ']';
}

static void end_line(std::string& out, const Delivery& delivery) {
  using namespace std::chrono;
  out += ", \"attributes\": ";
  write_attributes(out, delivery.event);
  const sys_days midnight = floor<days>(delivery.time);
  const year_month_day date(midnight);
  const hh_mm_ss clock(floor<microseconds>(delivery.time - midnight));
  fmt::format_to(std::back_inserter(out), R"(, "time": "{}-{:02}-{:02}T{:02}:{:02}:{:02}.{:06}+00:00")",
                 int(date.year()), unsigned(date.month()), unsigned(date.day()), clock.hours().count(),
                 clock.minutes().count(), clock.seconds().count(), clock.subseconds().count());
  end_line(out);
}

void write_line(std::string& out, const Delivery& delivery) {
  begin_line(out, "event", delivery);
  end_line(out, delivery);
}

void write_snapshot_line(std::string& out, const Delivery& row) {
  begin_line(out, "snapshot");
  out += ", \"id\": ";
  write_number(out, row.subscriptions.front());
  write_id(out, row.publisher, row.number, "event");
  end_line(out, row);
}

void write_snapshot_end_line(std::string& out, SubscriptionId id, const Error& incomplete) {
  begin_line(out, "snapshot_end");
  out += ", \"id\": ";
  write_number(out, id);
  if (incomplete.code != Code::ok) {
    out += ", \"incomplete\": true";
    write_error(out, incomplete.code, incomplete.message);
  }
  end_line(out);
}

void write_caught_up_line(std::string& out) {
  begin_line(out, "caught_up");
  end_line(out);
}

void write_subscriptions_line(std::string& out, const HeldFilters& held) {
  begin_line(out, "subscriptions");
  out += ", \"subscriptions\": [";
  for (const auto& [id, filter] : held) {
    out += id == held.begin()->first ? "{\"id\": " : ", {\"id\": ";
    write_number(out, id);
    write_field(out, "filter", filter);
    out += '}';
  }
  out += ']';
  end_line(out);
}

void write_left_line(std::string& out, const Delivery& left) {
  begin_line(out, "left", left);
  out += ", \"key\": ";
  write_attributes(out, left.event);
  end_line(out);
}

void write_line(std::string& out, std::string_view publisher, const PublishAnswer& answer) {
  begin_line(out, answer.code == Code::ok ? "ack" : "error");
  if (answer.is_duplicate)
    out += ", \"duplicate\": true";
  else if (answer.code == Code::ok)
    write_id(out, publisher, answer.number);
  else
    write_error(out, answer.code, answer.message);
  end_line(out);
}

void write_line(std::string& out, const ChangeLine& change) {
  begin_line(out, change.error.code == Code::ok ? "ack" : "error");
  if (change.op) write_field(out, "op", name_of(*change.op));
  if (change.id) {
    out += ", \"id\": ";
    write_number(out, *change.id);
  }
  if (change.error.code != Code::ok) write_error(out, change.error.code, change.error.message);
  end_line(out);
}

void write_line(std::string& out, const ConnectionStatus& status, bool is_of_a_session) {
  begin_line(out, "status");
  write_field(out, "state", status.connected ? "connected" : status.is_standing_by ? "standby" : "disconnected");
  write_field(out, "broker", status.broker);
  write_field(out, "address", status.address);
  if (!status.connected) write_field(out, "reason", status.reason);
  if (status.last_sequence) {
    out += ", \"last_sequence\": ";
    write_number(out, *status.last_sequence);
  }
  if (status.connected && is_of_a_session) out += status.resumed ? ", \"resumed\": true" : ", \"resumed\": false";
  end_line(out);
}

void write_waiting_line(std::string& out, std::string_view waiting_for) {
  begin_line(out, "status");
  write_field(out, "state", "waiting");
  write_field(out, "reason", waiting_for);
  end_line(out);
}

void write_line(std::string& out, const Ending& ending) {
  begin_line(out, "fatal");
  write_error(out, ending.error.code, ending.error.message);
  out += ", \"unanswered\": ";
  write_number(out, ending.unanswered);
  end_line(out);
}

}  // namespace weir::jsonl
