/* An edge's rounds. Batches go on arriving while workers match the slices of a round in any order, and one session
 * modifies its filter and may be stopped at any time. Events may be matched early, before their round starts.
 *
 * The client must get, in order, the events up to the change's offset that the old filter accepts, and the later ones
 * that the new filter accepts. It must get nothing after it has been told that the session has ended.
 *
 * Shortcuts:
 *   OPEN_AT_THE_UPSTREAMS_FENCE   A change opens once its marker has arrived, though not yet been through a round.
 *   OPEN_DURING_A_ROUND           It opens while workers are matching.
 *   ACKNOWLEDGE_DURING_A_ROUND    The same for its end.
 *   KEEP_EARLY_MATCHES            It opens or ends between rounds, and what was matched early is not discarded.
 *   HOLD_WITHIN_A_SLICE           Each slice decides by itself which events to hold.
 *   STOP_WITHOUT_WAITING          A session ends before the round's frames are written.
 */

#define EVENTS 4
#define OLD 1
#define NEW 2
#define BOTH 3
#define NEVER 255

mtype = { asked, admitted, open, acknowledged };

byte accepts[EVENTS + 1]; /* Which filters accept each event. */
bool came[EVENTS + 1];    /* The summary let it through. */
byte arrived, marker = NEVER;
bool marker_is_in_a_round;

mtype change = asked;
byte change_at = NEVER;
bool is_holding, has_ended;
byte held[EVENTS + 1], held_count;

bool in_round, was_holding, is_matching_early;
byte first, last; /* The latest round has the events after `first`, up to `last`. */
mtype seen[EVENTS + 1]; /* The state of the change when that event's slice ran. */

byte got; /* The last event that the client has. */

#define IS_OWED(e) (accepts[e] & (e <= change_at -> OLD : NEW))
#define IS_MATCHED(e) (e <= first || e > last || seen[e] != 0)
#define ARE_ALL_MATCHED (IS_MATCHED(1) && IS_MATCHED(2) && IS_MATCHED(3) && IS_MATCHED(4))

byte i, j;

inline send(e) {
  assert(!has_ended && e > got && IS_OWED(e));
  for (j : got + 1 .. e - 1) { assert(!IS_OWED(j)) }
  got = e;
  j = 0
}

/* The second stage, and the loop's writing of its results. */
inline write_round() {
  for (i : first + 1 .. last) {
    if
    :: seen[i] == 0 -> seen[i] = change /* The loop helps. */
    :: else
    fi;
#ifdef HOLD_WITHIN_A_SLICE
#define HOLDS(e) (was_holding || seen[e] == open && came[e] && accepts[e] != BOTH)
#else
#define HOLDS(e) is_holding
#endif
    is_holding = is_holding || seen[i] == open && came[i] && accepts[i] != BOTH;
    if
    :: came[i] && (accepts[i] & (seen[i] == open || seen[i] == acknowledged -> NEW : OLD)) ->
         if
         :: HOLDS(i) -> held[held_count] = i; held_count++
         :: else -> send(i)
         fi
    :: else
    fi
  }
  first = last;
  i = 0
}

#ifdef OPEN_AT_THE_UPSTREAMS_FENCE
#define HAS_PASSED (marker != NEVER)
#else
#define HAS_PASSED marker_is_in_a_round
#endif
#ifdef KEEP_EARLY_MATCHES
#define IS_FROZEN in_round
#else
#define IS_FROZEN (in_round || is_matching_early)
#endif
#ifdef OPEN_DURING_A_ROUND
#define MAY_OPEN true
#else
#define MAY_OPEN (!IS_FROZEN)
#endif
#ifdef ACKNOWLEDGE_DURING_A_ROUND
#define MAY_ACKNOWLEDGE true
#else
#define MAY_ACKNOWLEDGE (!IS_FROZEN)
#endif

active proctype Parent() {
end:
  do
  :: atomic { arrived < EVENTS ->
       arrived++;
       select(i : OLD .. BOTH);
       accepts[arrived] = i;
       came[arrived] = (i & OLD) || marker != NEVER;
       i = 0 }
  :: d_step { change == admitted && marker == NEVER -> marker = arrived }
  od
}

active [EVENTS] proctype Slice() {
  byte e = _pid;
end:
  do
  :: d_step { in_round && !IS_MATCHED(e) -> seen[e] = change }
  :: d_step { is_matching_early && e > last && e <= arrived && seen[e] == 0 -> seen[e] = change }
  od
}

active proctype Loop() {
end:
  do
  :: d_step { change == asked -> change = admitted }
  :: d_step { !in_round -> is_matching_early = true }
  :: atomic { is_matching_early ->
       for (i : last + 1 .. EVENTS) { seen[i] = 0 }
       i = 0;
       is_matching_early = false }
  :: atomic { !in_round && !has_ended ->
       select(i : last .. arrived);
       last = (is_matching_early -> arrived : i);
       is_matching_early = false;
       i = 0;
       marker_is_in_a_round = marker <= last;
       was_holding = is_holding;
       in_round = true }
  :: atomic { in_round && ARE_ALL_MATCHED -> write_round(); in_round = false }
  :: d_step { change == admitted && HAS_PASSED && MAY_OPEN && !has_ended -> change = open; change_at = last }
  :: atomic { change == open && MAY_ACKNOWLEDGE && !has_ended ->
       change = acknowledged;
       for (i : 0 .. held_count - 1) { send(held[i]) }
       i = 0;
       held_count = 0;
       is_holding = false }
  :: atomic { !has_ended ->
#ifndef STOP_WITHOUT_WAITING
       write_round();
#endif
       has_ended = true }
  :: atomic { !in_round && !has_ended && change != open && last == EVENTS ->
       for (i : got + 1 .. EVENTS) { assert(!IS_OWED(i)) }
       i = 0 }
  od
}
