/* Snapshot, then live: the rows travel inside the change, before its checkpoint.
 *
 * A session has one subscription, which takes every event, and asks for a snapshot of it. (That is harder than a new
 * subscription, since events flow all along.) The edge holds the session at the change's cut, fetches each key's value
 * as of that cut, and sends the rows and then the checkpoint. The library keeps the rows until the answer comes.
 * The stream goes on taking events, and may forget replaced values at any time. The edge may crash before or after the
 * change is logged. The subscriber may be killed, and its next process asks again. fence.pml and change.pml are taken as given.
 *
 * Claims: the application gets one row for each key that had a value, all as of one offset; the events after the answer
 * are exactly those after that offset; and in the end it has every key's last value. */

#ifndef EVENTS
#define EVENTS 4
#endif
#ifndef CRASHES
#define CRASHES 2
#endif
#define KEYS 2

mtype = { event, row, checkpoint, answer };
mtype = { idle, fencing, fetching, confirming, logging };
chan down = [2] of { mtype, byte };
chan confirmations = [1] of { byte };
#define FOR_CHANGE 128

/* The stream. An event's number is its offset. Values that were replaced at or before `forgotten` are gone. */
byte key_of[EVENTS + 1], published, forgotten;

/* The session's log, and the edge's memory. */
byte logged_cut;
bool taken;
mtype step = idle;
byte cursor, marker, cut, checkpointed, next_key;
bool must_answer;

/* The library, and the application. */
bool asked, unanswered, has_snapshot;
byte highest, kept[KEYS], rows_kept[KEYS], view[KEYS], expected;

hidden byte e, k, value, successor;

inline value_at(key, offset) {
  value = 0; successor = 0;
  for (e : 1 .. published) {
    if
    :: key_of[e] == key && e <= offset -> value = e
    :: key_of[e] == key && e > offset && successor == 0 -> successor = e
    :: else
    fi
  }
}
inline drop_rows() { for (k : 0 .. KEYS - 1) { kept[k] = 0; rows_kept[k] = 0 } }

inline reopen() {
  do :: down ? _, _ :: empty(down) -> break od;
  do :: confirmations ? _ :: empty(confirmations) -> break od;
  cursor = logged_cut; checkpointed = logged_cut; step = idle; marker = 0; cut = 0; next_key = 0;
  must_answer = unanswered && taken;
#if defined(ALWAYS_DROP_ROWS)
  drop_rows();
#elif !defined(NEVER_DROP_ROWS)
  if :: !taken -> drop_rows() :: else fi;
#endif
  skip
}

active proctype stream() {
end:
  do
  :: atomic { published < EVENTS -> published++; if :: key_of[published] = 0 :: key_of[published] = 1 fi }
  :: d_step { forgotten < published -> forgotten++ }
  od
}

#define is_open (step == fetching || step == confirming || step == logging)
#ifdef HOLD_ONLY_DISPUTED
#define is_holding false
#else
#define is_holding is_open
#endif
#ifdef IGNORE_FORGOTTEN
#define is_too_old false
#else
#define is_too_old (cut < forgotten)
#endif

active proctype edge() {
  byte confirmed;
end:
  do
  :: d_step { nfull(down) && !must_answer && !is_holding && cursor < published -> cursor++; down ! event, cursor }
  :: d_step { nfull(down) && !is_open && checkpointed < cursor -> checkpointed = cursor; down ! checkpoint, cursor }
  :: d_step { nempty(confirmations) ->
       confirmations ? confirmed;
       if
       :: confirmed == FOR_CHANGE -> step = logging
       :: confirmed != FOR_CHANGE && confirmed > logged_cut -> logged_cut = confirmed
       :: else
       fi;
       confirmed = 0 }
  :: d_step { step == idle && unanswered && !taken -> step = fencing; marker = published }
  :: d_step { step == fencing && cursor >= marker -> step = fetching; cut = cursor; marker = 0 }
  :: d_step { step == fetching && next_key < KEYS && is_too_old -> reopen() }  /* The client sends the change again. */
  :: d_step { nfull(down) && step == fetching && next_key < KEYS && !is_too_old ->
#ifdef READ_NEWEST
       value_at(next_key, published);
#else
       value_at(next_key, cut);
#endif
       if :: value != 0 && (successor == 0 || successor > forgotten) -> down ! row, value :: else fi;
       next_key++ }
  :: d_step { nfull(down) && step == fetching && next_key == KEYS ->
       next_key = 0;
#ifdef SKIP_CHECKPOINT
       step = logging
#else
       step = confirming; down ! checkpoint, FOR_CHANGE
#endif
     }
  :: d_step { step == logging -> taken = true; logged_cut = cut; cut = 0; step = idle; must_answer = true }
  :: d_step { nfull(down) && must_answer -> down ! answer, 0; must_answer = false }
  od
}

active proctype subscriber() {
  byte number;
end:
  do
  :: d_step { !asked -> asked = true; unanswered = true }
  :: d_step { down ? [event, number] ->
       down ? event, number;
       if
       :: number > highest ->
          highest = number; view[key_of[number]] = number;
          if :: has_snapshot -> assert(number == expected); expected++ :: else fi
       :: else
       fi;
       number = 0 }
  :: d_step { down ? [row, number] ->
       down ? row, number;
       if
#ifdef ROWS_THROUGH_DEDUP
       :: number <= highest
#endif
       :: else -> kept[key_of[number]] = number; rows_kept[key_of[number]]++
       fi;
       number = 0 }
  :: d_step { nfull(confirmations) && down ? [checkpoint, number] ->
       down ? checkpoint, number; confirmations ! number; number = 0 }
  /* The application is given the answer, the rows and the closing line together. */
  :: d_step { down ? [answer, number] ->
       down ? answer, _;
       assert(unanswered && highest <= logged_cut);
       for (k : 0 .. KEYS - 1) {
         value_at(k, logged_cut);
         assert(kept[k] == value && rows_kept[k] == (value != 0));
         view[k] = kept[k]
       };
       drop_rows();
       unanswered = false; has_snapshot = true; expected = logged_cut + 1 }
  od
}

active proctype faults() {
  byte crashes;
  do
  :: d_step { crashes < CRASHES -> crashes++; reopen() }  /* The edge, its link to the client, or the stream's primary. */
  :: d_step { crashes < CRASHES -> crashes++;             /* The subscriber. */
       asked = false; unanswered = false; taken = false; has_snapshot = false; highest = 0; expected = 0;
       for (k : 0 .. KEYS - 1) { view[k] = 0 };
       drop_rows(); reopen() }
  :: break
  od;
  timeout -> d_step {
    assert(has_snapshot && expected == EVENTS + 1);
    for (k : 0 .. KEYS - 1) { value_at(k, published); assert(view[k] == value) };
    skip
  }
}
