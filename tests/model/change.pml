/* A change of filter: what lies between a fence passing and the change's acknowledgement (docs/architecture.md).
 *
 * One session modifies its filter once. Meanwhile its edge may crash, and its record of the change may or may not
 * survive; or the subscriber may be killed, and start again remembering nothing. The claims are that the subscriber
 * gets only what the filter in force accepts, that it comes in order, and that nothing owed is lost.
 *
 * fence.pml shows that a fence brings every event acknowledged before it began. Here that is taken as given.
 * renewal.pml has the changes that a client makes of its own accord after a widening.
 * Each `#ifdef` is a shortcut that tests/model/check expects to break a claim. */

#ifndef EVENTS
#define EVENTS 3
#endif
#ifndef CRASHES
#define CRASHES 2
#endif

/* Which versions of the filter accept an event. */
#define OLD 1
#define NEW 2
#define BIT(e) (1 << (e))

mtype = { event, checkpoint, position, acknowledgement };
mtype = { idle, fencing, confirming, logging };

chan down = [2] of { mtype, byte };
chan confirmations = [1] of { byte };  /* For brevity a checkpoint's number is its offset... */
#define FOR_CHANGE 128                 /* ...with this added if a change waits for it. */

byte accepted_by[EVENTS + 1], published;

/* The session's log, on two disks. */
byte logged_filter = OLD, logged_cut;

/* The edge's memory. Events after `cursor` that have been published are on their way, or held. */
mtype step = idle;
byte cursor, marker, change_cut, checkpointed, positioned, skipped;
bool must_acknowledge;

/* The subscriber's process. */
byte in_force = OLD, highest, last_position;
bool change_sent, unanswered;

/* The observer. Sets of events are bit masks. */
byte before_change, after_change, received;

#define change_is_pending (step == confirming || step == logging)
#define next (cursor + 1)
#define versions_agree(e) (accepted_by[e] == (OLD | NEW))

inline check_received(events, filter) {
  for (e : 1 .. EVENTS) { assert((events & BIT(e)) == 0 || (accepted_by[e] & filter) == 0 || (received & BIT(e)) != 0) };
  e = 0
}

inline resume_from_log() {
  do :: down ? _, _ :: empty(down) -> break od;
  do :: confirmations ? _ :: empty(confirmations) -> break od;
  cursor = (last_position > logged_cut -> last_position : logged_cut);
  checkpointed = logged_cut; positioned = cursor;
  step = idle; marker = 0; change_cut = 0; skipped = 0;
  must_acknowledge = unanswered && logged_filter == NEW
}

active proctype publisher() {
end:
  do
  :: atomic { published < EVENTS ->
       published++;
       if :: accepted_by[published] = OLD :: accepted_by[published] = NEW :: accepted_by[published] = OLD | NEW fi;
       if
       :: !change_sent -> before_change = before_change | BIT(published)
       :: in_force == NEW -> after_change = after_change | BIT(published)
       :: else
       fi }
  od
}

active proctype edge() {
  byte confirmed;
end:
  do
  :: d_step { nfull(down) && !must_acknowledge && !change_is_pending && cursor < published ->
       cursor++;
       if :: (accepted_by[cursor] & logged_filter) != 0 -> down ! event, cursor :: else fi }
#if defined(HOLD_NOTHING)
  :: d_step { nfull(down) && change_is_pending && cursor < published ->
       cursor++;
       if :: (accepted_by[cursor] & OLD) != 0 -> down ! event, cursor :: else fi }
#else
  :: d_step { nfull(down) && change_is_pending && cursor < published && versions_agree(next) -> cursor++; down ! event, cursor }
#endif
#ifdef HOLD_ONLY_DISPUTED_EVENTS
  :: d_step { change_is_pending && cursor < published && !versions_agree(next) && skipped == 0 -> cursor++; skipped = cursor }
  :: d_step { nfull(down) && !change_is_pending && !must_acknowledge && skipped != 0 ->
       if :: (accepted_by[skipped] & logged_filter) != 0 -> down ! event, skipped :: else fi;
       skipped = 0 }
#endif
  /* A process that outlives its edge resumes from its position. */
#ifdef POSITION_BEYOND_HELD_EVENTS
  :: d_step { nfull(down) && change_is_pending && positioned < published -> positioned = published; down ! position, published }
#endif
  :: d_step { nfull(down) && positioned < cursor && skipped == 0 -> positioned = cursor; down ! position, cursor }
  /* Routine checkpoints move the logged offset along. */
  :: d_step { nfull(down) && checkpointed < cursor && skipped == 0 -> checkpointed = cursor; down ! checkpoint, cursor }
  :: d_step { nempty(confirmations) ->
       confirmations ? confirmed;
       if
       :: confirmed >= FOR_CHANGE -> if :: step == confirming -> step = logging :: else fi
       :: confirmed < FOR_CHANGE && confirmed > logged_cut -> logged_cut = confirmed
       :: else
       fi;
       confirmed = 0 }
  /* The four steps of a change. A process that is still waiting sends its change again after a crash. */
  :: d_step { step == idle && unanswered && logged_filter == OLD -> step = fencing; marker = published }
  :: d_step { nfull(down) && step == fencing && cursor >= marker ->
       change_cut = cursor; marker = 0;
#ifdef SWAP_WITHOUT_CONFIRMATION
       step = logging
#else
       step = confirming; down ! checkpoint, FOR_CHANGE
#endif
     }
  :: d_step { step == logging ->
       logged_filter = NEW;
       if :: change_cut > logged_cut -> logged_cut = change_cut :: else fi;
       step = idle; change_cut = 0; must_acknowledge = true }
  :: d_step { nfull(down) && must_acknowledge -> down ! acknowledgement, 0; must_acknowledge = false }
  od
}

active proctype subscriber() {
  byte number, e;
end:
  do
  :: d_step { !change_sent -> change_sent = true; unanswered = true }
  :: d_step { down ? [event, number] ->
       down ? event, number;
       if
       :: number > highest ->
          assert((accepted_by[number] & in_force) != 0);
          assert((received & BIT(number)) != 0 || received < BIT(number));  /* In order, across restarts too. */
          highest = number; received = received | BIT(number)
       :: else
       fi;
       number = 0 }
  :: d_step { nfull(confirmations) && down ? [checkpoint, number] ->
       down ? checkpoint, number; confirmations ! number; number = 0 }
  :: d_step { down ? [position, number] -> down ? position, last_position }
  :: atomic { down ? [acknowledgement, number] ->
       down ? acknowledgement, _;
       assert(unanswered);
       unanswered = false; in_force = NEW;
       check_received(before_change, OLD) }
  od
}

active proctype faults() {
  byte crashes, e, both;
  do
  :: d_step { crashes < CRASHES -> crashes++; resume_from_log(); skip }  /* The edge. */
  :: d_step { crashes < CRASHES -> crashes++;                             /* The subscriber. */
       last_position = 0;
       unanswered = false; highest = 0; in_force = logged_filter; resume_from_log(); skip }
  :: break
  od;
  timeout -> atomic {
    assert(!unanswered && in_force == logged_filter);
    /* A change that died with its process leaves the old filter owed everything. */
    check_received((logged_filter == OLD -> 255 : before_change), OLD);
    check_received(after_change, NEW);
    for (both : 1 .. EVENTS) { assert(!versions_agree(both) || (received & BIT(both)) != 0) }
  }
}
