#include "runtime/tls/aes_gcm.h"

#include <cpuid.h>
#include <immintrin.h>
#include <openssl/crypto.h>

#include "base/check.h"

#define WEIR_WITH_VAES [[gnu::target("avx2,aes,pclmul,vaes,vpclmulqdq")]]

namespace weir::tls {
namespace {

/// A vector holds a pair of blocks. A chunk is enough pairs to keep the processor's AES units busy.
constexpr std::size_t kBlockBytes = 16, kPairBytes = 32, kPairsInAChunk = 8, kChunkBytes = kPairsInAChunk * kPairBytes;

__m128i load_block(const void* from) { return _mm_loadu_si128(static_cast<const __m128i*>(from)); }
void store_block(void* to, __m128i block) { _mm_storeu_si128(static_cast<__m128i*>(to), block); }
WEIR_WITH_VAES __m256i load_pair(const void* from) { return _mm256_loadu_si256(static_cast<const __m256i*>(from)); }
WEIR_WITH_VAES void store_pair(void* to, __m256i pair) { _mm256_storeu_si256(static_cast<__m256i*>(to), pair); }
WEIR_WITH_VAES __m256i twice(__m128i block) { return _mm256_broadcastsi128_si256(block); }

WEIR_WITH_VAES __m256i reverse_bytes(__m256i pair) {
  return _mm256_shuffle_epi8(pair, twice(_mm_set_epi8(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15)));
}
WEIR_WITH_VAES __m128i reverse_bytes(__m128i block) { return _mm256_castsi256_si128(reverse_bytes(twice(block))); }

/// The key schedule of FIPS 197. A last round on four equal columns substitutes their bytes and adds the constant.
WEIR_WITH_VAES __m128i next_round_key(__m128i key, int round_constant) {
  const __m128i rotated_last_word = _mm_shuffle_epi8(key, _mm_set1_epi32(0x0c0f0e0d));
  key ^= _mm_slli_si128(key, 4);
  key ^= _mm_slli_si128(key, 8);
  return key ^ _mm_aesenclast_si128(rotated_last_word, _mm_set1_epi32(round_constant));
}

/// GHASH is computed as POLYVAL, on reversed blocks and with its key multiplied by x (RFC 8452, appendix A).
constexpr std::uint64_t kTopOfPolynomial = 0xc200'0000'0000'0000;

WEIR_WITH_VAES __m128i times_x(__m128i element) {
  const __m128i overflow = _mm_srai_epi32(_mm_shuffle_epi32(element, 0xff), 31);
  const __m128i shifted = _mm_slli_epi64(element, 1) | _mm_slli_si128(_mm_srli_epi64(element, 63), 8);
  return shifted ^ (overflow & _mm_set_epi64x(kTopOfPolynomial, 1));
}

/// A sum of products in POLYVAL's field, which is reduced once at the end.
struct SumOfProducts {
  WEIR_WITH_VAES void add(__m256i left, __m256i right) {
    low ^= _mm256_clmulepi64_epi128(left, right, 0x00);
    middle ^= _mm256_clmulepi64_epi128(left, right, 0x01) ^ _mm256_clmulepi64_epi128(left, right, 0x10);
    high ^= _mm256_clmulepi64_epi128(left, right, 0x11);
  }

  WEIR_WITH_VAES __m128i reduce() const {
    const __m256i both = high ^ fold(middle ^ fold(low));
    return _mm256_castsi256_si128(both) ^ _mm256_extracti128_si256(both, 1);
  }

  /// Divides by x to the 64th.
  WEIR_WITH_VAES static __m256i fold(__m256i part) {
    return _mm256_shuffle_epi32(part, 0x4e) ^ _mm256_clmulepi64_epi128(part, _mm256_set1_epi64x(kTopOfPolynomial), 0);
  }

  __m256i low, middle, high;
};

WEIR_WITH_VAES __m128i multiply(__m128i left, __m128i right) {
  SumOfProducts sum{};
  sum.add(_mm256_zextsi128_si256(left), _mm256_zextsi128_si256(right));
  return sum.reduce();
}

}  // namespace

/// The counter and the hash of one message.
class AesGcm::Message {
 public:
  WEIR_WITH_VAES Message(const AesGcm& keys, const Nonce& nonce, Bytes header) : keys_(keys) {
    WEIR_CHECK(header.size() <= kBlockBytes);
    Block first_counter{}, padded_header{};
    std::ranges::copy(nonce, first_counter.begin());
    first_counter.back() = 1;
    counters_ = _mm256_add_epi32(reverse_bytes(twice(load_block(&first_counter))), _mm256_set_epi64x(0, 2, 0, 1));
    __m256i mask[] = {twice(load_block(&first_counter))};
    encrypt(mask);
    tag_mask_ = _mm256_castsi256_si128(mask[0]);
    std::ranges::copy(header, padded_header.begin());
    hash_ = multiply(reverse_bytes(load_block(&padded_header)), load_block(hash_keys_for(1)));
  }

  /// Encrypts or decrypts one chunk.
  WEIR_WITH_VAES void apply_keystream(const char* from, char* to) {
    __m256i pairs[kPairsInAChunk];
#pragma GCC unroll 8
    for (__m256i& pair : pairs) {
      pair = reverse_bytes(counters_);
      counters_ = _mm256_add_epi32(counters_, _mm256_set_epi64x(0, 2, 0, 2));
    }
    encrypt(pairs);
#pragma GCC unroll 8
    for (std::size_t at = 0; at < kChunkBytes; at += kPairBytes)
      store_pair(to + at, pairs[at / kPairBytes] ^ load_pair(from + at));
  }

  /// Hashes at most a chunk of ciphertext. Zeros must follow it up to the end of a pair.
  WEIR_WITH_VAES void hash(const char* from, std::size_t size) {
    if (size == 0) return;
    const Block* const keys = hash_keys_for((size + kBlockBytes - 1) / kBlockBytes);
    SumOfProducts sum{};
    for (std::size_t at = kPairBytes; at < size; at += kPairBytes)
      sum.add(reverse_bytes(load_pair(from + at)), load_pair(keys + at / kBlockBytes));
    sum.add(reverse_bytes(load_pair(from)) ^ _mm256_zextsi128_si256(hash_), load_pair(keys));
    hash_ = sum.reduce();
  }

  WEIR_WITH_VAES __m128i tag(std::size_t header_bytes, std::size_t text_bytes) const {
    const __m128i lengths = _mm_set_epi64x(8 * header_bytes, 8 * text_bytes);
    return reverse_bytes(multiply(hash_ ^ lengths, load_block(hash_keys_for(1)))) ^ tag_mask_;
  }

 private:
  const Block* hash_keys_for(std::size_t blocks) const { return &keys_.hash_keys_.back() - blocks; }

  template <std::size_t kCount>
  WEIR_WITH_VAES void encrypt(__m256i (&pairs)[kCount]) const {
#pragma GCC unroll 11
    for (std::size_t round = 0; round <= 10; ++round) {
      const __m256i key = twice(load_block(&keys_.round_keys_[round]));
#pragma GCC unroll 8
      for (__m256i& pair : pairs)
        pair = round == 0   ? pair ^ key
               : round < 10 ? _mm256_aesenc_epi128(pair, key)
                            : _mm256_aesenclast_epi128(pair, key);
    }
  }

  __m256i counters_;  ///< Those of the next pair, with their bytes reversed.
  __m128i hash_, tag_mask_;
  const AesGcm& keys_;
};

bool AesGcm::is_supported() {
  constexpr unsigned kNeeded = bit_VAES | bit_VPCLMULQDQ;
  unsigned unused = 0, other = 0, features = 0;
  return __builtin_cpu_supports("avx2") && __builtin_cpu_supports("aes") && __builtin_cpu_supports("pclmul") &&
         __get_cpuid_count(7, 0, &unused, &other, &features, &unused) && (features & kNeeded) == kNeeded;
}

WEIR_WITH_VAES void AesGcm::expand(Bytes key) {
  WEIR_CHECK(key.size() == kKeyBytes);
  constexpr int kRoundConstants[] = {0x01, 0x02, 0x04, 0x08, 0x10, 0x20, 0x40, 0x80, 0x1b, 0x36};
  __m128i round_key = load_block(key.data()), encrypted_zero = round_key;
  store_block(round_keys_.data(), round_key);
  for (std::size_t round = 1; round <= 10; ++round) {
    round_key = next_round_key(round_key, kRoundConstants[round - 1]);
    store_block(&round_keys_[round], round_key);
    encrypted_zero =
        round < 10 ? _mm_aesenc_si128(encrypted_zero, round_key) : _mm_aesenclast_si128(encrypted_zero, round_key);
  }
  const __m128i hash_key = times_x(reverse_bytes(encrypted_zero));
  __m128i power = hash_key;
  for (std::size_t index = hash_keys_.size() - 1; index-- > 0; power = multiply(power, hash_key))
    store_block(&hash_keys_[index], power);
}

AesGcm::~AesGcm() { OPENSSL_cleanse(this, sizeof *this); }

[[gnu::flatten]] WEIR_WITH_VAES void AesGcm::seal(const Nonce& nonce, Bytes header, Bytes text, char last,
                                                  char* to) const {
  Message message(*this, nonce, header);
  const std::size_t whole = text.size() / kChunkBytes * kChunkBytes, rest = text.size() - whole + 1;
  char tail[kChunkBytes + kPairBytes] = {};
  *std::ranges::copy(text.substr(whole), tail).out = last;
  // Each chunk is hashed while the next is encrypted, since those use different units.
  for (std::size_t at = 0; at <= whole; at += kChunkBytes) {
    message.apply_keystream(at < whole ? text.data() + at : tail, at < whole ? to + at : tail);
    if (at > 0) message.hash(to + at - kChunkBytes, kChunkBytes);
  }
  std::memset(tail + rest, 0, kPairBytes);
  std::memcpy(to + whole, tail, rest);
  message.hash(tail, rest);
  store_block(to + whole + rest, message.tag(header.size(), whole + rest));
}

[[gnu::flatten]] WEIR_WITH_VAES bool AesGcm::open(const Nonce& nonce, Bytes header, Bytes sealed, char* to) const {
  if (sealed.size() < kTagBytes) return false;
  Message message(*this, nonce, header);
  const std::size_t size = sealed.size() - kTagBytes, whole = size / kChunkBytes * kChunkBytes;
  char tail[kChunkBytes] = {};
  std::memcpy(tail, sealed.data() + whole, size - whole);
  for (std::size_t at = 0; at < whole; at += kChunkBytes) {
    message.hash(sealed.data() + at, kChunkBytes);
    message.apply_keystream(sealed.data() + at, to + at);
  }
  message.hash(tail, size - whole);
  message.apply_keystream(tail, tail);
  std::memcpy(to + whole, tail, size - whole);
  const __m128i difference = message.tag(header.size(), size) ^ load_block(sealed.data() + size);
  return _mm_testz_si128(difference, difference) != 0;
}

}  // namespace weir::tls
