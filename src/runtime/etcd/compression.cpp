#include "runtime/etcd/compression.h"

#include <lzma.h>

#include "base/buffer.h"
#include "base/check.h"

namespace weir::etcd {
namespace {

/// A compressed value is this mark, the original length as a varint, and an xz stream. Other values are text, or begin
/// with a varint in its shortest form, which this is not.
constexpr std::string_view kCompressedMark{"\x80\0", 2};
constexpr std::size_t kLeastBytesToCompress = 4096, kMostBytesOfAValue = 64 << 20, kDictionaryBytes = 256 << 10;

const std::uint8_t* xz_bytes(std::string_view bytes) { return reinterpret_cast<const std::uint8_t*>(bytes.data()); }

}  // namespace

std::string compressed(std::string_view value) {
  if (value.size() < kLeastBytesToCompress && !value.starts_with(kCompressedMark)) return std::string(value);
  Buffer out;
  out.append(kCompressedMark);
  out.append_varint(value.size());
  lzma_options_lzma options{};
  lzma_lzma_preset(&options, LZMA_PRESET_DEFAULT);
  options.dict_size = kDictionaryBytes;
  lzma_filter filters[] = {{LZMA_FILTER_LZMA2, &options}, {LZMA_VLI_UNKNOWN, nullptr}};
  const std::size_t most = lzma_stream_buffer_bound(value.size());
  std::size_t size = 0;
  const lzma_ret outcome = lzma_stream_buffer_encode(filters, LZMA_CHECK_CRC32, nullptr, xz_bytes(value), value.size(),
                                                     reinterpret_cast<std::uint8_t*>(out.room(most)), &size, most);
  WEIR_CHECK(outcome == LZMA_OK);
  out.commit(size);
  return std::string(out.view());
}

std::string decompressed(std::string stored) {
  if (!stored.starts_with(kCompressedMark)) return stored;
  Reader in(Bytes(stored).substr(kCompressedMark.size()));
  const std::size_t size = in.varint();
  if (size > kMostBytesOfAValue) return stored;
  const Bytes stream = in.rest();
  std::string value(size, 0);
  std::uint64_t most_memory = kMostBytesOfAValue;
  std::size_t read = 0, written = 0;
  const lzma_ret outcome = lzma_stream_buffer_decode(&most_memory, 0, nullptr, xz_bytes(stream), &read, stream.size(),
                                                     reinterpret_cast<std::uint8_t*>(value.data()), &written, size);
  return outcome == LZMA_OK && written == size ? value : stored;
}

}  // namespace weir::etcd
