/* An edge's index is updated after a round's matching, and may still be while the loop does its work between rounds.
 * One version number is given to a filter, put in force, retired, cleared, and given to another.
 *
 * Matching must never overlap an update. It must find the filter that is in force, and no earlier one of that number.
 *
 * Shortcuts:
 *   START_WHILE_UPDATING    The next round needs only the last one's deliveries to have ended.
 *   COLLECT_WHILE_UPDATING  The loop takes an update for done when the round's deliveries are.
 *   UPDATE_WHILE_MATCHING   The update does not wait for the slices.
 *   BREAK_A_PROMISE         An update may run out of time before an addition that it has promised.
 */

#define FILTERS 3

mtype = { free, waiting, steady, retired, addition, removal };

mtype phase = free;
byte filter, indexed;        /* Whose the number is, and which filter the index has under it. */
mtype queued, taken, collected; /* The update at each of its steps, if any. */
bool in_round, is_matching, is_updating, is_half_changed, is_promised;

#ifdef BREAK_A_PROMISE
#define MAY_LEAVE true
#else
#define MAY_LEAVE (!is_promised)
#endif
#ifdef START_WHILE_UPDATING
#define MAY_START true
#else
#define MAY_START (!is_updating)
#endif
#ifdef COLLECT_WHILE_UPDATING
#define MAY_COLLECT true
#else
#define MAY_COLLECT (!is_updating)
#endif
#ifdef UPDATE_WHILE_MATCHING
#define MAY_UPDATE true
#else
#define MAY_UPDATE (!is_matching)
#endif

active proctype Slices() {
end:
  do
  :: d_step { is_matching ->
       assert(!is_half_changed && (phase != steady || indexed == filter) && (phase != free || indexed == 0));
       is_matching = false }
  od
}

/* A slice of updates has a limit on its time, so it may leave one for the next. */
active proctype Updater() {
end:
  do
  :: is_updating && MAY_UPDATE ->
       if
       :: is_half_changed = true;
          d_step { indexed = (taken == removal -> 0 : filter); is_half_changed = false }
       :: d_step { MAY_LEAVE -> queued = taken; taken = 0 }
       fi;
       is_updating = false
  od
}

active proctype Loop() {
end:
  do
  :: d_step { phase == free && filter < FILTERS -> filter++; phase = waiting; queued = addition }
  :: atomic { !in_round && MAY_START ->
       in_round = true;
       is_matching = true;
       if
       :: queued != 0 && taken == 0 && !is_updating ->
            taken = queued;
            queued = 0;
            is_updating = true;
            if
            :: is_promised = (taken == addition)
            :: is_promised = false
            fi
       :: else
       fi }
  :: d_step { in_round && !is_matching -> in_round = false }
  :: d_step { !in_round && taken != 0 && MAY_COLLECT -> collected = taken; taken = 0; is_promised = false }
  :: d_step { !in_round && is_promised && phase == waiting -> phase = steady }
  :: d_step { !in_round && collected == addition -> collected = 0; phase = (phase == waiting -> steady : phase) }
  :: d_step { !in_round && phase == steady -> phase = retired; queued = removal }
  :: d_step { !in_round && collected == removal -> collected = 0; phase = free }
  od
}
