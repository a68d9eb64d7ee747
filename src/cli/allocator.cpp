// The program is linked with jemalloc, and this is how it is set up (journal/cpu.md has the measurements).
// A broker's tables are large and visited at random, so with small pages most visits also miss the TLB.

extern "C" {
const char* malloc_conf = "thp:always,narenas:2,oversize_threshold:0,dirty_decay_ms:30000";
}
