/* A stream moves from one relay to another, and back, while the edge widens its summary.
 *
 *   stream -> relay 0, relay 1, or both -> edge
 *
 * The edge may give the stream to the other relay at any moment, and drop the old one at any later moment. The claim is
 * that the edge's cursor passes no event that the edge wants, without the edge getting it. An event is wanted under a
 * change if it lies beyond the cursor when that change's fence passes, through whichever relay.
 *
 * Each `#ifdef` is a shortcut that tests/model/check expects to break the claim. fence.pml has the failures. */

#ifndef EVENTS
#define EVENTS 2
#endif
#ifndef MOVES
#define MOVES 2
#endif

/* An event has one colour. A summary is a set of colours. */
#define RED 1
#define BLUE 2

byte colour[EVENTS + 1], head;

/* Upward: the summary, and the fence that follows it. Downward: from, to, whether the event at `to` is sent, marker. */
chan up[2] = [2] of { byte, byte };
chan down[2] = [2] of { byte, byte, bit, byte };

typedef Relay {
  bool carries, is_serving;
  byte summary;   /* The edge's, as far as it has arrived. */
  byte pulled[EVENTS + 1]; /* The summary under which each event came here. */
  byte received;  /* How far the stream has come here. */
  byte sent;      /* How far the edge has been served. */
  byte fence, fence_at, marker;
  byte last_marker  /* The edge's note of this relay's last batch. */
};
Relay relay[2];

/* The edge. */
byte summary = RED, in_force = RED, fence = 1, fence_of_change, passed, cursor, moves;
bit current;

inline send_fence() {
  fence++;
  if :: relay[0].carries -> up[0]!summary, fence :: else fi;
  if :: relay[1].carries -> up[1]!summary, fence :: else fi
}

inline start_relay(r) {
  relay[r].carries = true;
  relay[r].summary = 0;
  relay[r].fence = 0;
  relay[r].marker = 0;
  relay[r].last_marker = 0;
#ifdef START_BEFORE_FENCE
  relay[r].is_serving = true;
  relay[r].last_marker = fence;
#else
  relay[r].is_serving = false;
#endif
  relay[r].sent = relay[r].received
}

active proctype stream() {
end:
  do
  :: atomic { head < EVENTS -> head++; if :: colour[head] = RED :: colour[head] = BLUE fi }
  od
}

active [2] proctype relaying() {
  bit r = _pid - 1;
end:
  do
  :: atomic { up[r]?relay[r].summary, relay[r].fence -> relay[r].fence_at = head }
  :: atomic { relay[r].received < head -> relay[r].received++; relay[r].pulled[relay[r].received] = relay[r].summary }
  :: atomic {
       relay[r].carries && relay[r].is_serving && relay[r].sent < relay[r].received && nfull(down[r]) ->
       relay[r].sent++;
       if
       :: relay[r].sent >= relay[r].fence_at -> relay[r].marker = relay[r].fence
       :: true
       fi;
       down[r]!relay[r].sent - 1, relay[r].sent, (relay[r].pulled[relay[r].sent] & colour[relay[r].sent]) != 0,
               relay[r].marker
     }
  :: atomic {
       relay[r].carries && relay[r].marker < relay[r].fence && relay[r].received >= relay[r].fence_at &&
       (!relay[r].is_serving || relay[r].sent == relay[r].received) && nfull(down[r]) ->
       relay[r].is_serving = true;
       relay[r].sent = relay[r].received;
       relay[r].marker = relay[r].fence;
       down[r]!relay[r].sent, relay[r].sent, 0, relay[r].marker
     }
  od
}

inline take_batch(r) {
  down[r]?from, to, has_event, marker;
#ifdef TRUST_THE_BATCHS_OWN_MARKER
  relay[r].last_marker = marker;
#endif
#ifndef TRUST_A_RELAY_BEHIND_IN_FENCES
  if :: relay[r].last_marker < passed -> from = to :: else fi;
#endif
  relay[r].last_marker = marker;
  /* A replay fills a gap, under the present summary. */
  do
  :: cursor < from ->
     cursor++;
#ifdef SKIP_THE_GAP
     assert(!(in_force & colour[cursor]))
#endif
  :: else -> break
  od;
  if
  :: cursor < to -> cursor = to; assert(has_event || !(in_force & colour[cursor]))
  :: else
  fi;
  if :: marker > passed -> passed = marker :: else fi;
  if :: fence_of_change && passed >= fence_of_change -> in_force = summary :: else fi;
  from = 0; to = 0; has_event = 0; marker = 0
}

active proctype edge() {
  byte from, to, marker;
  bit has_event;
  /* Relay 0 has been serving since before the first event. */
end_too_late:
  atomic {
    head == 0 && relay[0].received == 0;
    relay[0].carries = true; relay[0].is_serving = true; relay[0].summary = RED;
    relay[0].fence = 1; relay[0].marker = 1; relay[0].last_marker = 1; passed = 1
  };
end:
  do
  :: atomic { summary == RED && nfull(up[0]) && nfull(up[1]) -> summary = RED | BLUE; send_fence(); fence_of_change = fence }
  :: atomic {
       moves < MOVES && !relay[1 - current].carries && nfull(up[0]) && nfull(up[1]) ->
       moves++; current = 1 - current; start_relay(current); send_fence()
     }
  :: atomic {
       relay[1 - current].carries ->
       relay[1 - current].carries = false;
       do :: up[1 - current]?_, _ :: down[1 - current]?_, _, _, _ :: empty(up[1 - current]) && empty(down[1 - current]) -> break od
     }
  :: atomic { nempty(down[0]) -> take_batch(0) }
  :: atomic { nempty(down[1]) -> take_batch(1) }
  od
}
