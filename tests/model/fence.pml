/* Fences, relays and takeover: one stream on two brokers, one relay, and one edge with one subscription.
 *
 *   publisher -> broker 0 (primary), or broker 1 (its backup, which may take over) -> relay -> edge
 *
 * The subscription changes while events are published. At any moment the backup may take over, with the old primary
 * none the wiser; the relay may crash; and the edge may lose its link to it. The claim is that every event that is owed
 * arrives, once and in order, and before the acknowledgement of any change sent after the event was acknowledged.
 *
 * Each `#ifdef` is a shortcut that tests/model/check expects to break the claim. change.pml takes the swap itself apart. */

#ifndef EVENTS
#define EVENTS 2
#endif
#ifndef CHANGES
#define CHANGES 2
#endif
#ifndef LINK_FAULTS
#define LINK_FAULTS 1
#endif

/* An event has one colour. A filter or a summary is a set of colours, and the empty filter is no subscription. */
#define RED 1
#define BLUE 2
#define BIT(event) (1 << (event))
#define accepts(filter, event) (((filter) & colour[event]) != 0)

mtype = { batch, marker };

/* Upward: a summary, and the fence that follows it (0 for none). */
chan edge_up = [2] of { byte, byte };
chan relay_up = [2] of { byte, byte };
/* Downward: "offset p holds this event (0: none that you wanted)", or "this fence is answered at offset p". */
chan primary_down = [2] of { mtype, byte, byte };
chan relay_down = [2] of { mtype, byte, byte };

/* ---- The promise, kept by an observer whom nobody in the protocol can see. Sets of events are bit masks. ---- */

byte colour[EVENTS + 1];
byte owed, acknowledged, due, delivered;

/* ---- The stream ---- */

typedef Copy { byte entry[EVENTS + 1]; byte held, committed };
Copy copy[2];
bool taken_over;  /* Broker 1 leads, and refuses broker 0. */
bool tail_done;   /* ...and has committed all it held, with a new partner. */
byte published;   /* The publisher's newest event. It waits for each acknowledgement. */

/* The primary's end of the relay's flow. */
bit parent;
byte parent_summary, parent_sent, fence_waiting, fence_confirmed;

/* ---- The relay ---- */

byte relay_summary;
byte child_fence;  /* The newest fence from the edge that is not answered yet. */
bool serving;      /* A fence has passed since the edge attached, so batches vouch for its summary. */
bool must_fence, fence_in_flight;

/* ---- The edge ---- */

byte filter, next_filter, changes;
bool changing;
byte cursor, edge_fence;
bool must_tell;

#ifdef NARROW_BEFORE_SWAP
#define edge_summary (changing -> next_filter : filter)
#else
#define edge_summary (filter | next_filter)
#endif

/* A fence of the relay's own, or for another of its edges. It answers nothing here. */
#define OTHER 255
#define upward_fence (child_fence != 0 -> child_fence : OTHER)

inline drain_pairs(link) { do :: link ? _, _ :: empty(link) -> break od }
inline drain_triples(link) { do :: link ? _, _, _ :: empty(link) -> break od }

inline relay_attaches(to) {
  drain_pairs(relay_up);
  drain_triples(primary_down);
  parent = to;
  parent_summary = 0; parent_sent = 0; fence_waiting = 0; fence_confirmed = 0;
  fence_in_flight = false;
  must_fence = true
}

inline edge_attaches() {
  drain_pairs(edge_up);
  drain_triples(relay_down);
  relay_summary = 0; child_fence = 0; serving = false;
  must_fence = true;
  edge_fence++;
  must_tell = true
}

inline deliver(event) {
  cursor++;
  if
  :: event != 0 && accepts(filter, event) ->
     assert(delivered < BIT(event));  /* Once, and in order. */
     delivered = delivered | BIT(event)
  :: else
  fi
}

inline swap() {
  assert((due & ~delivered) == 0);
  filter = next_filter; next_filter = 0; changing = false; due = 0
}

#define newest(b) copy[b].entry[copy[b].held]
#define leads(b) (b == 0 || tail_done)
#define waiting (published > 0 && (acknowledged & BIT(published)) == 0)
#ifdef ACKNOWLEDGE_WITH_ONE_COPY
#define saved(b) (newest(b) == published)
#else
#define saved(b) (copy[b].entry[copy[b].committed] == published)
#endif

active proctype publisher() {
end:
  do
  :: atomic { published < EVENTS && !waiting ->
       published++;
       if :: colour[published] = RED :: colour[published] = BLUE fi;
       if
       :: accepts(filter, published) && (!changing || accepts(next_filter, published)) -> owed = owed | BIT(published)
       :: else
       fi }
  /* It retries at either broker, and the log recognises a repeat. */
  :: d_step { waiting && newest(0) != published -> copy[0].held++; newest(0) = published }
  :: d_step { waiting && tail_done && newest(1) != published -> copy[1].held++; newest(1) = published }
  :: d_step { waiting && (saved(0) || tail_done && saved(1)) -> acknowledged = acknowledged | BIT(published) }
  od
}

active proctype replication() {
end:
  do
  :: d_step { !taken_over && copy[1].held < copy[0].held -> copy[1].held++; newest(1) = copy[0].entry[copy[1].held] }
  :: d_step { !taken_over && copy[0].committed < copy[1].held -> copy[0].committed = copy[1].held }
#ifdef LEAD_BEFORE_TAIL_COMMITS
  :: d_step { taken_over && !tail_done -> tail_done = true }
#else
  :: d_step { taken_over && !tail_done -> copy[1].committed = copy[1].held; tail_done = true }
#endif
  :: d_step { tail_done && copy[1].committed < copy[1].held -> copy[1].committed = copy[1].held }
  od
}

/* Whichever broker the relay takes for the primary. */
active proctype primary() {
  byte event;
end:
  do
  :: d_step { nempty(relay_up) && leads(parent) && fence_waiting == 0 ->
       if :: parent_sent == 0 -> parent_sent = copy[parent].committed + 1 :: else fi;
       relay_up ? parent_summary, fence_waiting }
#ifdef ANSWER_FENCE_WITHOUT_BACKUP
  :: d_step { fence_waiting != 0 && fence_confirmed == 0 ->
#else
  :: d_step { fence_waiting != 0 && fence_confirmed == 0 && (parent == 1 || !taken_over) ->
#endif
       fence_confirmed = fence_waiting; fence_waiting = 0 }
  :: d_step { nfull(primary_down) && parent_sent != 0 && parent_sent <= copy[parent].committed ->
       event = copy[parent].entry[parent_sent];
       primary_down ! batch, parent_sent, (accepts(parent_summary, event) -> event : 0);
       parent_sent++; event = 0 }
  :: d_step { nfull(primary_down) && fence_confirmed != 0 && parent_sent > copy[parent].committed ->
       primary_down ! marker, copy[parent].committed, fence_confirmed;
       fence_confirmed = 0 }
  od
}

active proctype relay() {
  byte offset, payload;
end:
  do
  :: d_step { nempty(edge_up) ->
       edge_up ? relay_summary, payload;
       if :: payload != 0 -> child_fence = payload :: else fi;
       must_fence = true; payload = 0 }
  :: d_step { nfull(relay_up) && must_fence ->
#ifdef JOIN_FENCE_IN_FLIGHT
       relay_up ! relay_summary, (fence_in_flight -> 0 : upward_fence);
       fence_in_flight = true;
#else
       relay_up ! relay_summary, upward_fence;
#endif
       must_fence = false }
  :: d_step { nfull(relay_down) && primary_down ? [batch, offset, payload] ->
       primary_down ? batch, offset, payload;
#ifdef SERVE_BEFORE_FENCE
       serving = serving || child_fence != 0;
#endif
       if
       :: serving -> relay_down ! batch, offset, (payload != 0 && accepts(relay_summary, payload) -> payload : 0)
       :: else
       fi;
       offset = 0; payload = 0 }
  :: d_step { nfull(relay_down) && primary_down ? [marker, offset, payload] ->
       primary_down ? marker, offset, payload;
#ifdef JOIN_FENCE_IN_FLIGHT
       payload = child_fence; fence_in_flight = false;
#endif
       if
       :: child_fence != 0 && payload == child_fence ->
          relay_down ! marker, offset, payload; child_fence = 0; serving = true
#ifndef KEEP_QUIET_AFTER_REATTACHING
       /* Otherwise what was committed while the relay had no parent would go unnoticed until the next event. */
       :: serving && (child_fence == 0 || payload != child_fence) -> relay_down ! marker, offset, OTHER
#endif
       :: else
       fi;
       offset = 0; payload = 0 }
  /* In the end the directory tells it of the takeover. */
  :: d_step { taken_over && parent == 0 -> relay_attaches(1) }
  od
}

active proctype edge() {
  mtype kind;
  byte offset, payload, event;
  d_step { edge_attaches(); skip }
end:
  do
  :: atomic { !changing && changes < CHANGES ->
       if
       :: filter != 0 -> next_filter = 0
       :: filter != RED -> next_filter = RED
       :: filter != BLUE && changes > 0 -> next_filter = BLUE  /* The first is red without loss of generality. */
       fi;
       changes++; changing = true;
       due = owed & acknowledged;
       if :: waiting && !accepts(next_filter, published) -> owed = owed & ~BIT(published) :: else fi;
       if
#ifdef ACKNOWLEDGE_COVERED_CHANGE_LOCALLY
       :: (next_filter & ~filter) == 0 -> swap()
#endif
       :: else -> edge_fence++; must_tell = true
       fi }
  :: d_step { nfull(edge_up) && must_tell -> edge_up ! edge_summary, edge_fence; must_tell = false }
  :: d_step { nempty(relay_down) && kind == 0 -> relay_down ? kind, offset, payload }
  /* A gap is fetched from a primary, whose committed entries are right even if it has been deposed. */
#define gap (kind == batch && cursor + 1 < offset || kind == marker && cursor < offset)
  :: d_step { gap && copy[0].committed > cursor -> event = copy[0].entry[cursor + 1]; deliver(event); event = 0 }
  :: d_step { gap && copy[1].committed > cursor -> event = copy[1].entry[cursor + 1]; deliver(event); event = 0 }
  :: d_step { kind == batch && !gap ->
       if :: offset == cursor + 1 -> deliver(payload) :: else fi;
       kind = 0; offset = 0; payload = 0 }
  :: d_step { kind == marker && !gap ->
       if
       :: changing && payload == edge_fence -> swap(); must_tell = true  /* Only now does the summary narrow. */
       :: else
       fi;
       kind = 0; offset = 0; payload = 0 }
  od
}

active proctype faults() {
  byte link_faults;
  do
  :: d_step { !taken_over -> taken_over = true }
  :: d_step { link_faults < LINK_FAULTS -> link_faults++; edge_attaches(); skip }
  :: d_step { link_faults < LINK_FAULTS -> link_faults++; relay_attaches(parent); edge_attaches(); skip }  /* A crash. */
  :: break
  od;
  /* Once nothing more can happen, all has been answered and all that is owed has come. */
  timeout -> assert(published == EVENTS && !waiting && changes == CHANGES && !changing && (owed & ~delivered) == 0)
}
