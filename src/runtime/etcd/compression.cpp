#include "runtime/etcd/compression.h"

#include <zlib.h>

#include "base/buffer.h"
#include "base/check.h"

namespace weir::etcd {
namespace {

/// A compressed value is this mark, the original length as a varint, and a zlib stream. Other values are text, or begin
/// with a varint in its shortest form, which this is not.
constexpr std::string_view kCompressedMark{"\x80\0", 2};
constexpr std::size_t kLeastBytesToCompress = 4096, kMostBytesOfAValue = 64 << 20;

const Bytef* zlib_bytes(std::string_view bytes) { return reinterpret_cast<const Bytef*>(bytes.data()); }

}  // namespace

std::string compressed(std::string_view value) {
  if (value.size() < kLeastBytesToCompress && !value.starts_with(kCompressedMark)) return std::string(value);
  Buffer out;
  out.append(kCompressedMark);
  out.append_varint(value.size());
  uLongf size = compressBound(value.size());
  WEIR_CHECK(compress(reinterpret_cast<Bytef*>(out.room(size)), &size, zlib_bytes(value), value.size()) == Z_OK);
  out.commit(size);
  return std::string(out.view());
}

std::string decompressed(std::string stored) {
  if (!stored.starts_with(kCompressedMark)) return stored;
  Reader in(Bytes(stored).substr(kCompressedMark.size()));
  uLongf size = in.varint();
  if (size > kMostBytesOfAValue) return stored;
  const Bytes stream = in.rest();
  std::string value(size, 0);
  const int outcome = uncompress(reinterpret_cast<Bytef*>(value.data()), &size, zlib_bytes(stream), stream.size());
  return outcome == Z_OK && size == value.size() ? value : stored;
}

}  // namespace weir::etcd
