#include "gateway/stomp/frame.h"

#include <fmt/format.h>

#include <charconv>

namespace weir::stomp {
namespace {

Error too_large(Bytes what, std::size_t limit) {
  return {Code::event_too_large, fmt::format("a frame may have at most {} {}", limit, what)};
}

std::optional<std::string> unescape(Bytes text, Version version) {
  if (version == Version::v1_0 || text.find('\\') == Bytes::npos) return std::string(text);
  constexpr Bytes kEscapes = "nrc\\", kMeanings = "\n\r:\\";
  std::string plain;
  for (std::size_t at = 0; at < text.size(); ++at) {
    if (text[at] != '\\') {
      plain += text[at];
      continue;
    }
    ++at;
    const std::size_t which = at < text.size() ? kEscapes.find(text[at]) : Bytes::npos;
    if (which == Bytes::npos) return std::nullopt;
    plain += kMeanings[which];
  }
  return plain;
}

void escape(std::string& out, Bytes text, Version version, bool is_name) {
  const bool has_escapes = version != Version::v1_0;
  for (const char letter : text) {
    if (letter == '\0') {
      out += "\uFFFD";
    } else if (letter == '\n') {
      out += "\\n";
    } else if (letter == '\r' && version == Version::v1_2) {
      out += "\\r";
    } else if (letter == ':' && (has_escapes || is_name)) {
      out += "\\c";
    } else if (letter == '\\' && has_escapes) {
      out += "\\\\";
    } else {
      out += letter;
    }
  }
}

void drop_last_carriage_returns(Frame& frame) {
  for (Header& header : frame.headers) {
    if (header.value.ends_with('\r')) header.value.pop_back();
  }
}

}  // namespace

std::optional<Bytes> Frame::find(Bytes name) const {
  const auto found = std::ranges::find(headers, name, &Header::name);
  return found == headers.end() ? std::nullopt : std::optional<Bytes>(found->value);
}

std::size_t Frame::bytes() const {
  std::size_t sum = command.size() + body.size();
  for (const Header& header : headers) sum += sizeof header + header.name.size() + header.value.size();
  return sum;
}

Result<std::optional<Frame>> Decoder::next(Buffer& input) {
  const std::optional<Frame> not_yet;
  if (Error error = read_head(input); error.code != Code::ok) return error;
  if (!in_body_) return not_yet;

  const std::size_t length = content_length_ ? *content_length_ : seek(input.view(), '\0');
  if (length > limits_.body_bytes) return too_large("bytes in its body", limits_.body_bytes);
  if (length >= input.size()) return not_yet;
  if (input.view()[length] != '\0') return Error{Code::protocol_error, "the body is longer than content-length says"};
  frame_.body = input.view().substr(0, length);
  input.consume(length + 1);
  std::optional<Frame> whole = std::move(frame_);
  *this = Decoder(version_, limits_);
  return whole;
}

/// Returns the index of `wanted`, or the size of the input if it has not arrived.
std::size_t Decoder::seek(Bytes input, char wanted) {
  searched_ = std::min(input.find(wanted, searched_), input.size());
  return searched_;
}

Error Decoder::read_head(Buffer& input) {
  while (!in_body_) {
    const std::size_t length = seek(input.view(), '\n');
    if (head_bytes_ + length > limits_.head_bytes) return too_large("bytes of headers", limits_.head_bytes);
    if (length == input.size()) break;
    Bytes line = input.view().substr(0, length);
    if (frame_.command.empty()) has_crlf_command_ = line.ends_with('\r');
    // Version 1.1 has no escape for a carriage return, and ends a line with LF alone. So a header's last byte may be
    // one, unless the frame's first line or its blank line shows that this client ends its lines with CRLF.
    const bool is_cr_text = version_ == Version::v1_1 && !has_crlf_command_;
    if (is_cr_text && line == "\r") drop_last_carriage_returns(frame_);
    if (line.ends_with('\r') && (!is_cr_text || line == "\r")) line.remove_suffix(1);
    if (line.find('\0') != Bytes::npos) return {Code::protocol_error, "a frame ended before its blank line"};
    if (frame_.command.empty()) {
      frame_.command = version_ == Version::v1_0 ? without_padding(line) : line;
    } else if (Error error = line.empty() ? end_head() : add_header(line); error.code != Code::ok) {
      return error;
    }
    if (!frame_.command.empty()) head_bytes_ += length + 1;
    input.consume(length + 1);
    searched_ = 0;
  }
  return {};
}

Error Decoder::add_header(Bytes line) {
  ++header_lines_;
  if (header_lines_ > limits_.headers) return too_large("headers", limits_.headers);
  const std::size_t colon = line.find(':');
  Bytes before = line.substr(0, colon), after = line.substr(colon + 1);
  if (version_ == Version::v1_0) {
    before = without_padding(before);
    // The version of a CONNECT frame is not known until it has been read.
    if (!frame_.is_connect() || before == "content-length") after = without_padding(after);
  }
  if (before.empty() || colon == Bytes::npos) return {Code::protocol_error, "a header must be NAME:VALUE"};
  auto name = unescape(before, version_), value = unescape(after, version_);
  if (!name || !value) return {Code::protocol_error, "in a header, only n, r, c or a backslash may follow a backslash"};
  if (!frame_.find(*name)) frame_.headers.push_back({std::move(*name), std::move(*value)});
  return {};
}

Error Decoder::end_head() {
  in_body_ = true;
  const auto declared = frame_.find("content-length");
  if (!declared) return {};
  content_length_ = read_count(*declared);
  if (!content_length_) return {Code::protocol_error, "content-length is not a number of bytes"};
  return {};
}

void write_header(std::string& out, Version version, Bytes name, Bytes value) {
  escape(out, name, version, /*is_name=*/true);
  out += ':';
  escape(out, value, version, /*is_name=*/false);
  out += '\n';
}

bool can_carry(Version version, Bytes name, Bytes value) {
  const auto survives = [version](Bytes text) {
    if (text.find('\0') != Bytes::npos) return false;
    return version != Version::v1_0 ||
           (!text.empty() && text == without_padding(text) && text.find('\n') == Bytes::npos);
  };
  if (version == Version::v1_0 && name.find(':') != Bytes::npos) return false;
  if (version == Version::v1_1 && value.ends_with('\r'))
    return false;  // Many readers take that for part of the line's end.
  return survives(name) && survives(value);
}

std::string encode(const Frame& frame, Version version) {
  std::string out = frame.command + '\n';
  for (const auto& [name, value] : frame.headers) write_header(out, version, name, value);
  return std::move(out) + '\n' + frame.body + '\0';
}

Bytes without_padding(Bytes text) {
  constexpr Bytes kWhiteSpace = " \t\r\v\f";
  text.remove_prefix(std::min(text.find_first_not_of(kWhiteSpace), text.size()));
  return text.substr(0, text.find_last_not_of(kWhiteSpace) + 1);
}

std::optional<std::uint64_t> read_count(Bytes text) {
  std::uint64_t count = 0;
  const auto [end, failure] = std::from_chars(text.begin(), text.end(), count);
  return failure == std::errc() && end == text.end() ? std::optional(count) : std::nullopt;
}

}  // namespace weir::stomp
