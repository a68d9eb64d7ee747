/* A session whose group has been restored, and may lack changes that took effect after the event SURE. It is told, and
 * its later processes accept the gap, with two filters or with none. They and the edge may crash at any step. The
 * restore may also have taken one event.
 *
 * Events up to SURE must be judged by the stored filter. Later ones must be judged by both given filters and no other,
 * or by the stored one if a process has chosen to keep that and no lost change is proved. The session is told once.
 *
 * Shortcuts:
 *   PASS_REJECTED_EVENTS      A session in doubt reads on until its stored filter accepts an event.
 *   APPLY_AT_STORED_OFFSETS   The given filters apply from wherever the session was when it was told.
 *   KEEP_OTHER_FILTERS        The given filters are added to the stored ones.
 *   GO_ON_AFTER_A_BATCH       The stop ends with the first batch of given filters.
 *   KEEP_HALF_OF_THE_FILTERS  A process that gives none may go on with those that another had begun to give.
 *   ACCEPT_ONLY_WHAT_WAS_MET  Accepting covers no lost event that the session had yet to reach.
 */

#define EVENTS 4
#define SURE 2
#define STORED 1 /* Sets of filters. */
#define GIVEN 6

byte lost;             /* An event, or zero. */
bool wanted[EVENTS + 1]; /* By the stored filter. */

/* The session's record. */
byte cursor, filters = STORED, taken;
bool is_in_doubt = true, is_stopped, needs_filters, is_accepting, is_at_gap, has_accepted_break;

bool is_open, has_kept_filters; /* The edge's memory, and what a process has chosen. */
byte stops;
bool is_proved;

inline stop() {
  is_stopped = true; is_accepting = false; is_open = false; stops++;
  assert(stops == 1)
}

inline judge_next() {
  cursor++;
  assert(cursor <= SURE && filters == STORED ||
         cursor > SURE && (filters == GIVEN || (filters == STORED && has_kept_filters && !is_proved)))
}

init {
  atomic {
    select(lost : 0 .. EVENTS);
    if :: wanted[SURE + 1] = true :: skip fi;
    if :: wanted[SURE + 2] = true :: skip fi;
    /* A process that has run through the restore is told at once. */
    if :: stop() :: stop(); is_proved = true; needs_filters = true :: skip fi
  }
end:
  do
  /* A process opens the session: again, for the first time, or to accept the gap in either way. */
  :: d_step { !is_open && (!is_stopped || is_accepting) -> is_open = true }
  :: d_step { is_stopped && !needs_filters ->
       is_open = true; is_stopped = false; is_accepting = false; is_in_doubt = false; has_accepted_break = true;
       has_kept_filters = true }
  :: d_step { is_stopped ->
       is_open = true; is_accepting = true; taken = 0; has_accepted_break = true;
#ifdef APPLY_AT_STORED_OFFSETS
       is_at_gap = true
#else
       is_at_gap = cursor >= SURE
#endif
     }
  :: is_open = false

  /* The edge replays the next event. */
  :: d_step { is_open && !(is_accepting && is_at_gap) && cursor < EVENTS ->
       if
       :: is_in_doubt && cursor >= SURE ->
          if
#ifdef PASS_REJECTED_EVENTS
          :: !wanted[cursor + 1] -> judge_next()
#endif
          :: is_accepting -> is_at_gap = true; is_open = false
          :: else -> stop()
          fi
       :: else ->
          if
          :: cursor + 1 == lost ->
             cursor++;
             if
#ifndef ACCEPT_ONLY_WHAT_WAS_MET
             :: has_accepted_break
#else
             :: false
#endif
             :: else -> stop()
             fi
          :: else -> judge_next()
          fi
       fi }

  /* It logs a batch of one given filter, and the session is sent nothing meanwhile. */
  :: d_step { is_open && is_accepting && is_at_gap ->
#ifndef KEEP_OTHER_FILTERS
       if :: taken == 0 -> filters = 0 :: else fi;
#endif
       taken++;
       filters = filters | (1 << taken);
#ifndef KEEP_HALF_OF_THE_FILTERS
       needs_filters = true;
#endif
       if
#ifdef GO_ON_AFTER_A_BATCH
       :: true ->
#else
       :: taken == 2 ->
#endif
          is_stopped = false; is_accepting = false; is_in_doubt = false; needs_filters = false; is_open = false
       :: else
       fi }
  od
}
