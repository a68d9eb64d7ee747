/* Fencing a deposed edge at the source, with no clock.
 *
 *   new edge -> its relay -> stream (broker 0, or broker 1 once it has taken over) -> other relay -> deposed edge
 *
 * A session group is taken over, and its old primary hears of that only through its flows. The takeover is one "row".
 * A link carries the row once, ahead of its next fence or batch. The stream logs the row, and answers no fence until
 * that is saved. The new edge answers a new process, or a deletion, only when a fence of its own has passed.
 *
 * Meanwhile the stream may fail over unknown to its old primary, or lose power. Either relay may crash, any link may
 * break and lose what is on it, and a relay may skip its child. Gaps are filled from the relay's cache or a primary.
 * A proxied link is a link like any other. Streams do not depend on each other, so there is one.
 *
 * Claims: the old process gets nothing that was published after the answer, nor anything beyond the new edge's marker
 * (which keeps the order across the two processes); and the answer is given in the end.
 *
 * Shortcuts, each of which breaks a claim:
 *   ANSWER_BEFORE_FENCE    Opened does not wait for the fence
 *   USE_FENCE_IN_FLIGHT    a fence that left before the takeover counts
 *   MEMORY_ONLY            the stream does not log the row
 *   MARK_BEFORE_SAVED      the marker does not wait for the note
 *   ONLY_FIRST_FENCE_WAITS a fence that finds the note already appended does not wait for it
 *   LEAD_WITHOUT_LOADING   a stream's new primary does not take the rows from its log
 *   ONLY_WITH_LIVE_EVENTS  replays and empty batches are sent without the row
 *   TOLD_OUTLIVES_LINK     what was sent is remembered for a peer, and not for a link
 *   STOP_LATER             the deposed edge stops in a later step than the one in which it reads the row
 * -DWITNESS must fail too. It shows that the deposed edge does deliver after the takeover, without asking anybody. */

#ifndef EVENTS
#define EVENTS 2
#endif
#ifndef FAULTS
#define FAULTS 1  /* Besides the two takeovers and the skipping, which are always possible. */
#endif

/* What a log entry or a batch holds. A LATE event was published after the new edge's answer. */
#define NOTHING 0
#define EARLY 1
#define LATE 2
#define NOTE 3

/* Brokers. 0 and 1 hold the stream. */
#define NEW_EDGE 2
#define NEW_RELAY 3
#define OLD_RELAY 4
#define OLD_EDGE 5
bit knows[6];

/* Links that matter to the row. A frame's first field says that the row went just ahead of it. */
#define EDGE_UP 0
#define RELAY_UP 1
#define TO_RELAY 2
#define TO_EDGE 3
#define DIRECT 4
bit told[5];
mtype = { live, replay };
chan edge_up = [1] of { bit, byte };                 /* A fence. */
chan relay_up = [1] of { bit, byte };
chan markers = [1] of { byte, byte };                /* Fence and offset, all the way back to the new edge. */
chan to_relay = [1] of { bit, mtype, byte, byte };   /* An offset, and what it holds. */
chan to_edge = [1] of { bit, mtype, byte, byte };
chan direct = [1] of { bit, mtype, byte, byte };

#define news(from, link) (knows[from] && !told[link])
inline send_fence(from, link, channel, number) { channel ! news(from, link), number; told[link] = knows[from] }
inline send_batch(from, link, channel, how, at, what) {
  if
#ifdef ONLY_WITH_LIVE_EVENTS
  :: how == replay || what == NOTHING -> channel ! 0, how, at, what
#endif
  :: else -> channel ! news(from, link), how, at, what; told[link] = knows[from]
  fi
}
#ifdef TOLD_OUTLIVES_LINK
#define forget(link) skip
#else
#define forget(link) told[link] = 0
#endif

/* ---- The stream ---- */
typedef Copy { byte entry[EVENTS + 2]; byte held, saved, note_at };
Copy copy[2];
bool taken_over, tail_done;
byte published;
#define leads(b) (b == 0 || tail_done)
#define event_at(b, at) (copy[b].entry[at] == NOTE -> NOTHING : copy[b].entry[at])
inline append(b, what) { copy[b].held++; copy[b].entry[copy[b].held] = what }
inline cut_back(b, to) {
  do :: copy[b].held > to -> copy[b].entry[copy[b].held] = 0; copy[b].held-- :: else -> break od;
  if :: copy[b].note_at > to -> copy[b].note_at = 0 :: else fi
}
#ifdef LEAD_WITHOUT_LOADING
#define load_rows(b) skip
#else
#define load_rows(b) knows[b] = (knows[b] || copy[b].note_at != 0)
#endif

/* ---- The new edge's side ---- */
bit new_parent;
byte fence_waiting, must_save, fence_confirmed;  /* At the stream. */
byte child_fence;                                /* At the relay. */
bool relay_must_fence;
byte requested, sent, awaited, passed, marker;   /* At the edge. */
bool group_taken, answered;

/* ---- The deposed edge's side ---- */
bit old_parent, direct_parent;
byte parent_sent, relay_at, relay_sent, cache[EVENTS + 2];  /* A cached entry is one more than what it holds. */
byte cursor, gap_end, newest_delivered;
bool stopped;

inline new_relay_attaches(to) {
  do :: relay_up ? _, _ :: markers ? _, _ :: empty(relay_up) && empty(markers) -> break od;
  if :: to != new_parent -> told[RELAY_UP] = 0 :: else -> forget(RELAY_UP) fi;
  new_parent = to; fence_waiting = 0; fence_confirmed = 0; must_save = 0;
  relay_must_fence = child_fence != 0
}
inline new_edge_attaches() {
  do :: edge_up ? _, _ :: markers ? _, _ :: empty(edge_up) && empty(markers) -> break od;
  forget(EDGE_UP); child_fence = 0; relay_must_fence = false; requested = sent + 1
}
inline old_relay_attaches(to) {
  do :: to_relay ? _, _, _, _ :: empty(to_relay) -> break od;
  if :: to != old_parent -> told[TO_RELAY] = 0 :: else -> forget(TO_RELAY) fi;
  old_parent = to; parent_sent = relay_at
}
inline old_edge_attaches() { do :: to_edge ? _, _, _, _ :: empty(to_edge) -> break od; forget(TO_EDGE); relay_sent = 0 }
inline direct_link_ends(to) {
  do :: direct ? _, _, _, _ :: empty(direct) -> break od;
  if :: to != direct_parent -> told[DIRECT] = 0 :: else -> forget(DIRECT) fi;
  direct_parent = to
}

/* These two only keep the search small. A side that has nothing more to decide forgets its state, and takes no more steps. */
inline new_side_retires() {
  new_edge_attaches(); new_relay_attaches(1);
  requested = 0; sent = 0; awaited = 0; passed = 0;
  told[EDGE_UP] = 0; told[RELAY_UP] = 0; knows[NEW_RELAY] = 0
}
inline old_side_retires() {
  for (relay_at : 0 .. EVENTS + 1) { cache[relay_at] = 0 };
  relay_at = 0; old_edge_attaches(); old_relay_attaches(1); direct_link_ends(1);
  cursor = 0; gap_end = 0; told[TO_RELAY] = 0; told[TO_EDGE] = 0; told[DIRECT] = 0; knows[OLD_RELAY] = 0
}

active proctype stream() {
end:
  do
  :: d_step { published < EVENTS && !taken_over -> published++; append(0, (answered -> LATE : EARLY)) }
  :: d_step { published < EVENTS && tail_done -> published++; append(1, (answered -> LATE : EARLY)) }
  :: d_step { !taken_over && copy[1].held < copy[0].held ->
       append(1, copy[0].entry[copy[1].held]);
       if :: copy[1].entry[copy[1].held] == NOTE -> copy[1].note_at = copy[1].held :: else fi }
  :: d_step { !taken_over && copy[0].saved < copy[1].held -> copy[0].saved++ }
  :: d_step { taken_over && !tail_done -> copy[1].saved = copy[1].held; tail_done = true; load_rows(1) }
  :: d_step { tail_done && copy[1].saved < copy[1].held -> copy[1].saved++ }
  od
}

/* Whichever broker the new edge's relay takes for the primary. */
active proctype fences() {
  bit row;
end:
  do
  :: d_step { nempty(relay_up) && leads(new_parent) && fence_waiting == 0 ->
       relay_up ? row, fence_waiting;
       knows[new_parent] = knows[new_parent] | row; row = 0;
#ifndef MEMORY_ONLY
       if
       :: knows[new_parent] && copy[new_parent].note_at == 0 ->
          append(new_parent, NOTE); copy[new_parent].note_at = copy[new_parent].held; must_save = copy[new_parent].held
       :: else
       fi;
#endif
#if defined(MARK_BEFORE_SAVED)
       must_save = 0
#elif !defined(ONLY_FIRST_FENCE_WAITS)
       must_save = copy[new_parent].note_at
#endif
     }
  /* The backup confirms that it still follows. */
  :: d_step { fence_waiting != 0 && fence_confirmed == 0 && (new_parent == 1 || !taken_over) ->
       fence_confirmed = fence_waiting }
  :: d_step { nfull(markers) && fence_confirmed != 0 && copy[new_parent].saved >= must_save ->
       markers ! fence_confirmed, copy[new_parent].saved;
       fence_waiting = 0; fence_confirmed = 0; must_save = 0 }
  od
}

active proctype new_relay() {
  bit row;
end:
  do
  :: d_step { nempty(edge_up) ->
       edge_up ? row, child_fence; knows[NEW_RELAY] = knows[NEW_RELAY] | row; row = 0; relay_must_fence = true }
  :: d_step { nfull(relay_up) && relay_must_fence ->
       send_fence(NEW_RELAY, RELAY_UP, relay_up, child_fence); relay_must_fence = false }
  :: d_step { taken_over && new_parent == 0 -> new_relay_attaches(1) }
  od
}

active proctype new_edge() {
  byte at;
end:
  do
  :: d_step { !group_taken && requested == 0 -> requested = 1 }  /* For another group's change. */
  :: d_step { !group_taken ->
       group_taken = true; knows[NEW_EDGE] = 1;
#ifdef USE_FENCE_IN_FLIGHT
       requested = (passed < sent -> sent : sent + 1);
#else
       requested = sent + 1;
#endif
       awaited = requested }
  :: d_step { nfull(edge_up) && requested > sent -> sent = requested; send_fence(NEW_EDGE, EDGE_UP, edge_up, sent) }
  :: d_step { nempty(markers) ->
       markers ? passed, at;
       if
       :: group_taken && !answered && passed >= awaited ->
          answered = true; marker = at; assert(newest_delivered <= marker); newest_delivered = 0; new_side_retires()
       :: else
       fi;
       at = 0 }
#ifdef ANSWER_BEFORE_FENCE
  :: d_step { group_taken && !answered -> answered = true; marker = 255 }
#endif
  od
}

/* What the stream's brokers send toward the deposed edge. A deposed primary goes on sending what it had saved. */
#define wanted (cursor + 1)
#define replays (cursor < gap_end && empty(direct) && !(to_edge ? [_, replay, _, _]))  /* From one place at a time. */
active proctype senders() {
end:
  do
  :: d_step { nfull(to_relay) && !stopped && leads(old_parent) && parent_sent < copy[old_parent].saved ->
       parent_sent++; send_batch(old_parent, TO_RELAY, to_relay, live, parent_sent, event_at(old_parent, parent_sent)) }
  :: d_step { empty(to_relay) && replays && cache[wanted] == 0 && wanted <= copy[old_parent].saved ->
       send_batch(old_parent, TO_RELAY, to_relay, replay, wanted, event_at(old_parent, wanted)) }
  :: d_step { replays && wanted <= copy[direct_parent].saved ->
       send_batch(direct_parent, DIRECT, direct, replay, wanted, event_at(direct_parent, wanted)) }
  :: d_step { tail_done && direct_parent == 0 && cursor < gap_end -> direct_link_ends(1) }
  od
}

active proctype old_relay() {
  bit row; mtype kind; byte offset, content;
end:
  do
  :: atomic { nempty(to_relay) ->
       to_relay ? row, kind, offset, content;
       knows[OLD_RELAY] = knows[OLD_RELAY] | row;
       if
       :: kind == replay -> cache[offset] = content + 1
       :: kind == live && nfull(to_edge) ->
          relay_at = offset; relay_sent = offset; send_batch(OLD_RELAY, TO_EDGE, to_edge, live, offset, content)
       :: kind == live -> relay_at = offset  /* The child is skipped. */
       fi;
       row = 0; kind = 0; offset = 0; content = 0 }
  /* An empty range at the relay's offset, by which the child finds its gap. */
  :: d_step { nfull(to_edge) && relay_sent < relay_at ->
       relay_sent = relay_at; send_batch(OLD_RELAY, TO_EDGE, to_edge, live, 128 + relay_at, NOTHING) }
  :: d_step { empty(to_edge) && replays && cache[wanted] != 0 ->
       send_batch(OLD_RELAY, TO_EDGE, to_edge, replay, wanted, cache[wanted] - 1) }
  :: d_step { taken_over && old_parent == 0 -> old_relay_attaches(1) }
  od
}

inline take(channel) {
  channel ? row, _, offset, content;
  knows[OLD_EDGE] = knows[OLD_EDGE] | row;
#ifndef STOP_LATER
  stopped = knows[OLD_EDGE];
#endif
  if
  :: offset == wanted ->
     cursor++;
     if
     :: content != NOTHING && !stopped ->
        assert(content != LATE);
        assert(!answered || offset <= marker);
#ifdef WITNESS
        assert(!answered);
#endif
        newest_delivered = (answered -> 0 : offset)
     :: else
     fi
  :: offset != wanted && offset % 128 > gap_end -> gap_end = offset % 128  /* Only its end is kept. */
  :: else
  fi;
  if :: gap_end <= cursor -> gap_end = 0 :: else fi;
  if :: stopped -> old_side_retires() :: else fi;
  row = 0; offset = 0; content = 0
}

active proctype old_edge() {
  bit row; byte offset, content;
end:
  do
  :: d_step { nempty(to_edge) -> take(to_edge) }
  :: d_step { nempty(direct) -> take(direct) }
  od
}

#define may_fail (count < FAULTS)
active proctype faults() {
  byte count; bit b;
end:
  do
  :: d_step { !taken_over -> taken_over = true }
  :: d_step { may_fail && !answered -> count++; new_edge_attaches(); skip }
  :: d_step { may_fail && !answered -> count++; new_relay_attaches(new_parent); skip }
  :: d_step { may_fail && !stopped -> count++; old_relay_attaches(old_parent); skip }
  :: d_step { may_fail && !stopped -> count++; old_edge_attaches(); skip }
  :: d_step { may_fail && !stopped -> count++; direct_link_ends(direct_parent); skip }
  :: d_step { may_fail && !answered -> count++;
       knows[NEW_RELAY] = 0; new_edge_attaches(); new_relay_attaches(new_parent); skip }
  /* A relay that starts again begins with the stream's newest entry. */
  :: d_step { may_fail && !stopped && leads(old_parent) -> count++;
       knows[OLD_RELAY] = 0;
       for (relay_at : 0 .. EVENTS + 1) { cache[relay_at] = 0 };
       relay_at = 0; old_edge_attaches(); old_relay_attaches(old_parent);
       parent_sent = (copy[old_parent].saved > 0 -> copy[old_parent].saved - 1 : 0) }
  /* Both holders lose power, and with it their memories and all that was not saved. */
  :: d_step { may_fail && taken_over == tail_done -> count++;
       b = taken_over;
       cut_back(b, copy[b].saved); cut_back(1, copy[b].saved);
       knows[b] = 0; knows[1] = 0; load_rows(b);
       if :: new_parent == b -> new_relay_attaches(b) :: else fi;
       if :: old_parent == b -> old_relay_attaches(b) :: else fi;
       if :: direct_parent == b -> direct_link_ends(b) :: else fi;
       b = 0 }
  :: atomic { !answered -> count = 0; break }
  od;
  timeout -> assert(answered)
}
