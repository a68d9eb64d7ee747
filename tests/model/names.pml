/* One session's name, two session groups, and an etcd that loses everything and is rebuilt without the groups that are
 * away. An operator may restart an absent group from nothing. A client that opens the name with `either` must never get
 * a new session in place of one that it had, and no two groups may have the name. */

#define NONE 2

byte generation, binding = NONE;
bool has[2], away[2], was_reset[2], listed[2] = true, names_lost;
bool binding_predates_reset;
bool exists;                                 /* As far as the client has been told. */
bool seen_listed = true, seen_names_lost;    /* By the broker that resolves names. */

proctype primary(byte g) {
  byte begun_in;
end:
  do
  :: atomic { !away[g] && !listed[g] -> begun_in = generation;
#ifdef LIST_BEFORE_PUTTING_BACK
       listed[g] = true
#endif
     };
     atomic { if :: begun_in == generation && !away[g] && has[g] -> binding = g :: begun_in == generation && away[g] -> begun_in = 255 :: else fi };
#ifndef GIVE_UP_IN_SILENCE
     atomic { if :: begun_in == generation && was_reset[g] -> names_lost = true :: else fi };
#endif
     atomic { if :: begun_in == generation -> listed[g] = true :: else fi }
  od
}

proctype watcher() {
  byte begun_in;
end:
  do
  :: atomic { !seen_listed && listed[0] && listed[1] -> begun_in = generation };
     atomic {
#ifndef TRUST_CACHED_MEMBERSHIP
       seen_names_lost = names_lost;
#endif
       seen_listed = (begun_in == generation)
     }
  od
}

/* One compare-and-swap, which fails if the generation has changed. */
proctype client(byte g) {
end:
  do
  :: atomic {
#ifndef NO_GATE
       seen_listed &&
#endif
       !away[g] && !has[g] && ((binding == NONE && !seen_names_lost) || (binding == g && !binding_predates_reset)) ->
       assert(!exists && !has[1 - g]); binding = g; has[g] = true; exists = true
     }
  :: atomic { !away[g] && has[g] -> has[g] = false; binding = NONE; exists = false }
  :: atomic { seen_listed && binding == NONE && !seen_names_lost -> assert(!exists) }  /* Nothing to delete. */
  od
}

proctype faults(byte g) {
end:
  do
  :: away[g] = !away[g]
  :: atomic {
       away[g] && !was_reset[g] -> away[g] = false; has[g] = false; was_reset[g] = true;
       binding_predates_reset = binding_predates_reset || binding == g
     }
  :: atomic {
       generation < 2 -> generation++; listed[0] = false; listed[1] = false; seen_listed = false;
       binding_predates_reset = false;
       binding = (has[0] && !away[0] -> 0 : (has[1] && !away[1] -> 1 : NONE))
     }
  od
}

init {
  atomic { run primary(0); run primary(1); run watcher(); run client(0); run client(1); run faults(0); run faults(1) }
}
