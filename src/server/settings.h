#pragma once

#include "core/cluster/setting.h"

namespace weir::setting {

inline const Time io_offload(
    "io_offload", 1ms, {0s, 1s},
    "A batch of reads or writes is given one worker for each time that it would take this long.", Audience::tests);

inline const Size stomp_bytes("stomp_bytes", kGiB, {32 * kMiB, kMaxMemory},
                              "Memory for STOMP connections, subscriptions and buffers, which tenants share. It is "
                              "besides `memory_limit`, and is lowered to a quarter of that, but not below 32MiB.");

/// Selectors can then test what a producer puts only in its body, with no change to the producer. It is off because a
/// body that looks like JSON and is malformed is then refused, and each one is parsed and stored a second time, as
/// attributes. That cost was not measured. Turn it on if producers cannot send `json-bodies:true` (journal/stomp.md).
inline const Flag stomp_json_bodies("stomp_json_bodies", false,
                                    "The fields of a STOMP message's JSON body are attributes too, unless its "
                                    "connection says `json-bodies:false`. Give all brokers the same.");

/// Every flush goes through the disk's thread, in place of the kernel's asynchronous writes. Beside programs that
/// kept busy the processor that takes the disk's interrupts, a lone writer's flush then took 0.4 ms against 4.0. It
/// is off because a direct write took 238 µs of processor time on a thread, against 30 to 53 without. Turn it
/// on if brokers share their machine with such programs (journal/disk.md).
inline const Flag flush_on_thread("flush_on_thread", false,
                                  "Every flush goes through a thread, which takes more CPU. That is quicker if other "
                                  "programs keep busy the processor that takes the disk's interrupts.");

inline const Count brokers_on_host(
    "brokers_on_host", 1, {1, 100'000},
    "How many brokers share the machine's memory and cores, unless `memory_limit` and `threads` are set.");

inline const Count threads(
    "threads", 0, {1, 256},
    "How many threads share the broker's matching and other computation. By default it is the "
    "cores that the process may use, and 32 at most. Brokers on one machine each take 1.5 shares. With "
    "1, the broker's loop does all the work of its roles.");

}  // namespace weir::setting
