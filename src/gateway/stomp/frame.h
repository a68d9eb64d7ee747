#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "weir/error.h"

namespace weir::stomp {

/// The versions differ in how headers are escaped, and in 1.0 spaces around a name or value are only padding.
/// CONNECT and CONNECTED frames never have escapes.
enum class Version : std::uint8_t { v1_0, v1_1, v1_2 };

struct Header {
  std::string name, value;
  bool operator==(const Header&) const = default;
};

using HeaderNames = std::set<std::string>;

struct Frame {
  std::string command;
  std::vector<Header> headers;  ///< Unescaped. Of a repeated name only the first is kept, as the standard says.
  std::string body;

  std::optional<Bytes> find(Bytes name) const;
  bool is_connect() const { return command == "CONNECT" || command == "STOMP"; }
  /// Roughly the memory that it takes.
  std::size_t bytes() const;
  bool operator==(const Frame&) const = default;
};

struct FrameLimits {
  std::size_t headers, head_bytes, body_bytes;
};

/// Decodes frames from a stream that arrives in pieces of any size, in time linear in its length. Every call must be
/// given the same buffer, since the decoder remembers how far it has searched.
class Decoder {
 public:
  Decoder(Version version, FrameLimits limits) : version_(version), limits_(limits) {}

  /// Consumes `input` up to the end of the next frame, and yields nothing if that has not come yet. It skips
  /// heart-beats. After an error the stream has no meaning.
  Result<std::optional<Frame>> next(Buffer& input);

  /// As much as has been read of the frame in progress.
  const Frame& partial() const { return frame_; }
  /// How much of the input has gone into that.
  std::size_t partial_bytes() const { return head_bytes_; }

 private:
  Error read_head(Buffer& input);
  Error add_header(Bytes line);
  Error end_head();
  std::size_t seek(Bytes input, char wanted);

  Version version_;
  FrameLimits limits_;
  Frame frame_;
  bool in_body_ = false, has_crlf_command_ = false;
  std::optional<std::size_t> content_length_;
  std::size_t header_lines_ = 0, head_bytes_ = 0;
  std::size_t searched_ = 0;  ///< So much of the input is known not to hold the byte that is awaited.
};

/// Appends one line. What the version cannot express is altered, so that no value can pass for a header or a frame.
void write_header(std::string& out, Version version, Bytes name, Bytes value);

/// Whether a reader of that version gets back just what write_header() was given.
bool can_carry(Version version, Bytes name, Bytes value);

std::string encode(const Frame& frame, Version version);

/// Without the white space at either end.
Bytes without_padding(Bytes text);

/// The whole of `text` as a decimal number without a sign.
std::optional<std::uint64_t> read_count(Bytes text);

}  // namespace weir::stomp
