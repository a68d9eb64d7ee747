#pragma once

#include "core/cluster/setting.h"

namespace weir {
/// The most that the setting `segment_bytes` may be. Places within a segment are 32 bits, and the record that ends a
/// segment may run past that size.
inline constexpr std::uint64_t kLargestSegmentBytes = 1 << 30;
}  // namespace weir

namespace weir::setting {

inline const Time slow_disk("slow_disk", 200ms, {10ms, 1h},
                            "A broker whose flushes or reads keep taking longer loses its logs. A disk that hangs "
                            "altogether is given six times as long.");

inline const Time watermark_interval("watermark_interval", 1s, {1ms, 1min},
                                     "How often session groups tell the streams what may be trimmed.");

inline const Size retention_bytes(
    "retention_bytes", ~std::uint64_t{0}, {kMiB, kMaxDisk},
    "The most that a broker keeps on disk, besides a second copy of its stored filters while it rewrites them. By "
    "default it is the whole disk. Set it to bound the time that a restart or a new copy takes.");

inline const Size log_index_bytes("log_index_bytes", 0, {16 * kMiB, kMaxMemory},
                                  "The most memory that a broker uses to index what it keeps. It comes on top of "
                                  "`memory_limit`, and by default is a sixth of that.");

inline const Size disk_reserve_bytes("disk_reserve_bytes", 256 * kMiB, {0, kMaxDisk},
                                     "With less free, logs move to brokers with room, and publishes are refused until "
                                     "they have. The reserve is what lets a full disk recover.");

/// This is about 20,000 ordinary filters, whose snapshot takes as long as the rest of a takeover
/// (journal/third-copy.md).
inline const Size third_copy_bytes(
    "third_copy_bytes", 16 * kMiB, {0, kMaxMemory},
    "A session group with more filters, or a stream with four times as much in last values, is also copied to a third "
    "broker of its site, so that a failover needs no snapshot. Raise it to save memory and CPU.");

inline const Size segment_bytes("segment_bytes", 16 * kMiB, {kKiB, kLargestSegmentBytes}, "One file of the journal.",
                                Audience::tests);

inline const Size cache_bytes("cache_bytes", 4 * kMiB, {0, kMaxMemory}, "Memory for each stream's newest entries.",
                              Audience::tests);

/// This much may have to be flushed, or sent to a partner that reconnects, in one turn.
inline const Size unsaved_bytes("unsaved_bytes", 16 * kMiB, {kKiB, kGiB},
                                "A log with more that is not yet on both disks pushes back.", Audience::tests);

}  // namespace weir::setting
