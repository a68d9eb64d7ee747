#pragma once

// A value in the directory is one byte that gives its format, and then a Protobuf message. That byte also keeps a
// message whose fields are all zero from being empty, which would delete its key.

#include "base/protobuf.h"

namespace weir {

/// Rises only for a change that an older broker must not read past. Adding a field is not such a change.
inline constexpr char kDirectoryFormat = 1;

/// `original` is the readable value that `value` was made from, if any. Its fields that only a newer broker knows are
/// kept, so that an older broker can change a value without erasing them.
template <proto::Message T>
std::string encode_directory_value(const T& value, Bytes original = {}) {
  Buffer out;
  out.append_fixed(kDirectoryFormat);
  if (original.empty())
    proto::encode(out, value);
  else
    proto::encode_keeping_unknown_fields(out, value, original.substr(1));
  return std::string(out.view());
}

/// Returns nothing if the bytes are empty, malformed or of another format.
template <proto::Message T>
std::optional<T> decode_directory_value(Bytes bytes) {
  if (!bytes.starts_with(kDirectoryFormat)) return std::nullopt;
  return proto::decoded<T>(bytes.substr(1));
}

/// The same, and it tells the Directory of a value that is present but cannot be read, so that operators hear of it.
/// The caller must neither act as if that key were absent nor overwrite it.
template <proto::Message T>
std::optional<T> read_directory_value(auto& directory, const std::string& key, Bytes bytes) {
  std::optional<T> value = decode_directory_value<T>(bytes);
  directory.set_unreadable(key, !bytes.empty() && !value);
  return value;
}

}  // namespace weir
