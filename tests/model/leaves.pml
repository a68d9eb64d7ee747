/* Leaves, with or without conflation, for one subscription of one session.
 *
 * Each event has one of two keys, and a value that the filter accepts or rejects. The stream follows it with the value
 * that it replaced. Summaries and the index pass on just those of the two that the filter accepts. The edge makes a
 * leave of a replaced value that came without its event. It queues events and leaves, lets a later one replace an
 * earlier one of its key, and at any moment sends them all: a session that does not conflate is the case in which that
 * is at once. The session may fall behind and be replayed what it has had, and the edge may crash.
 *
 * Claims: the application hears of events and leaves in the publisher's order, and of none twice; a leave is true; and in
 * the end it has exactly the last values that the filter accepts. */

#ifndef EVENTS
#define EVENTS 4
#endif
#ifndef FAULTS
#define FAULTS 1
#endif
#define BIT(n) (1 << (n))

mtype = { event, left, checkpoint };
chan down = [2] of { mtype, byte };

/* The stream. An event's number is its offset. */
bit key_of[EVENTS + 1];
bool is_in[EVENTS + 1], replaced_is_in[EVENTS + 1];
byte published, last_of[2];

/* The edge. Event n is at place 2n - 1, and the value that it replaced at 2n. `queued` is a set of numbers. */
byte logged, place, last_value, last_queued, queued, leaves, flushed_to, checkpointed;
bool flushing;

/* The library and the application. */
byte highest, highest_left, heard, view[2];
hidden byte e, n;

active proctype stream() {
end:
  do
  :: atomic { published < EVENTS ->
       published++;
       if :: key_of[published] = 0 :: published > 1 -> key_of[published] = 1 fi;
       if :: is_in[published] = true :: is_in[published] = false fi;
       replaced_is_in[published] = is_in[last_of[key_of[published]]];
       last_of[key_of[published]] = published }
  od
}

inline enqueue(is_leave) {
  if
#ifndef QUEUE_REPEATS
  :: n <= last_queued
#endif
  :: else ->
     last_queued = n;
     for (e : 1 .. EVENTS) { if :: key_of[e] == key_of[n] -> queued = queued & ~BIT(e); leaves = leaves & ~BIT(e) :: else fi };
     queued = queued | BIT(n);
     if :: is_leave -> leaves = leaves | BIT(n) :: else fi
  fi
}

#ifdef ROUTE_BY_THE_NEW_VALUE
#define replaced_arrives (replaced_is_in[n] && is_in[n])
#else
#define replaced_arrives replaced_is_in[n]
#endif
#ifdef CHECKPOINT_PASSES_THE_QUEUE
#define confirmable (place / 2)
#else
#define confirmable flushed_to
#endif

inline send(number) {
  if :: leaves & BIT(number) -> down ! left, number :: else -> down ! event, number fi;
  queued = queued & ~BIT(number); leaves = leaves & ~BIT(number)
}

active proctype edge() {
end:
  do
  :: d_step { !flushing && place < 2 * published ->
       place++; n = (place + 1) / 2;
       if
       :: place % 2 == 1 && is_in[n] -> last_value = n; enqueue(false)
       :: place % 2 == 0 && replaced_arrives && last_value != n -> enqueue(true)
       :: else
       fi }
  :: d_step { !flushing && (queued != 0 || flushed_to < place / 2) -> flushing = true }
  :: d_step { nfull(down) && flushing && queued != 0 ->
       e = 1; do :: (queued & BIT(e)) == 0 -> e++ :: else -> break od; skip; send(e) }
#ifdef FLUSH_IN_ANY_ORDER
  :: d_step { nfull(down) && flushing && queued != 0 ->
       e = EVENTS; do :: (queued & BIT(e)) == 0 -> e-- :: else -> break od; skip; send(e) }
#endif
  :: d_step { flushing && queued == 0 -> flushing = false; flushed_to = place / 2 }
  :: d_step { nfull(down) && checkpointed < confirmable -> checkpointed = confirmable; down ! checkpoint, checkpointed }
  od
}

inline hear(value) {
  assert(number > heard);
  heard = number; view[key_of[number]] = value
}

active proctype subscriber() {
  byte number;
end:
  do
  :: d_step { down ? [event, number] ->
       down ? event, number;
       if :: number > highest -> highest = number; hear(number) :: else fi;
       number = 0 }
  :: d_step { down ? [left, number] ->
       down ? left, number;
       if
#ifdef COUNT_LEAVES_APART
       :: number > highest_left -> highest_left = number;
#else
       :: number >= highest && number != highest_left -> highest = number; highest_left = number;
#endif
          assert(replaced_is_in[number] && !is_in[number]); hear(0)
       :: else
       fi;
       number = 0 }
  :: d_step { down ? [checkpoint, number] -> down ? checkpoint, logged }
  od
}

active proctype faults() {
  byte count;
  do
  :: d_step { count < FAULTS -> count++;
       do :: down ? _, _ :: empty(down) -> break od;
       place = 2 * logged; flushed_to = logged; checkpointed = logged;
       last_value = 0; last_queued = 0; queued = 0; leaves = 0; flushing = false }
  :: d_step { count < FAULTS && !flushing -> count++; place = 2 * flushed_to }  /* It falls behind, and keeps its queue. */
  :: break
  od;
  timeout -> d_step {
    for (e : 0 .. 1) { assert(view[e] == (is_in[last_of[e]] -> last_of[e] : 0)) };
    skip
  }
}
