#pragma once

#include "tests/sim/run/run_state.h"

namespace weir::sim {

// Each round has a file, round_NAME.cpp, which says what it does. run.cpp chooses among them.

bool overload(Run& run);
bool overload_edges(Run& run);
bool test_status(Run& run);
void damage_disk(Run& run);
void damage_both_holders(Run& run);
void damage_running_broker(Run& run);
void fail_reads(Run& run);
void cut_power_in_turn(Run& run);
void kill_for_good(Run& run);
void replace_broker(Run& run);
bool lose_host(Run& run);
bool lose_site(Run& run);
bool switch_copies(Run& run);
void outage(Run& run);
void failing_disk(Run& run);
void broken_link(Run& run);
void long_path(Run& run);
void etcd_outage(Run& run);
void etcd_goes_back(Run& run);
void fork_etcd(Run& run);
void lose_takeovers(Run& run);
void stalled_move(Run& run);
void retire(Run& run);
bool play_silent_client(Run& run);

/// The checks that follow the last round.
void finish(Run& run, bool has_broken_link);

}  // namespace weir::sim
