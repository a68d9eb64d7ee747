/* Two change batches of one session that are open at once (docs/architecture.md). It builds on change.pml.
 *
 * A session modifies two subscriptions, one in each batch. The second batch may open before the first is confirmed,
 * saved or answered. The edge or the subscriber may crash at any point. The claims are that each event names exactly the
 * subscriptions in force that accept it, that events come in order, and that nothing owed is lost.
 *
 * A *level* is a number of changes that have taken effect. Each `#ifdef` is a shortcut that tests/model/check expects to
 * break a claim. */

#ifndef EVENTS
#define EVENTS 2
#endif
#ifndef CRASHES
#define CRASHES 2
#endif
#define BIT(e) (1 << (e))

mtype = { event, checkpoint, answer };

chan down = [2] of { mtype, byte, byte };  /* An event's number and its subscriptions, or a level. */
chan confirmations = [1] of { byte };

/* Two bits for each level: the subscriptions that accept the event. */
byte verdicts[EVENTS + 1], published;
#define accepting(e, level) (verdicts[e] >> (2 * (level)) & 3)

/* The session's log, on two disks. */
byte saved, saved_cut;

/* The edge's memory. Batches from `answered` + 1 to `opened` are open. */
byte answered, confirmed, opened, fenced, marker[3], cut[3], cursor;
bool is_holding, is_releasing;
byte held[EVENTS + 1], released;

/* The subscriber's process. */
byte sent, in_force, highest;
bool has_restarted;

/* The observer. An event must be judged at a level from the one in force when it was published to the last one sent. */
byte least_level[EVENTS + 1], most_level[EVENTS + 1], received;

#ifdef OPEN_WHILE_HOLDING
#define may_open true
#else
#define may_open (!is_holding)
#endif

inline resume_from_log() {
  do :: down ? _, _, _ :: empty(down) -> break od;
  do :: confirmations ? _ :: empty(confirmations) -> break od;
  for (e : 1 .. EVENTS) { held[e] = 0 };
  for (e : 1 .. 2) { marker[e] = 0; cut[e] = 0 };
  e = 0; is_holding = false; is_releasing = false; released = 0;
  cursor = saved_cut; answered = saved; confirmed = saved; opened = saved; fenced = saved;
  if :: in_force < saved -> down ! answer, saved, 0 :: else fi
}

active proctype publisher() {
end:
  do
  :: atomic { published < EVENTS ->
       published++;
       /* The first subscription accepts it at no level, only before level 1, from that on, or at all. */
       if :: skip :: verdicts[published] = 1 :: verdicts[published] = 4 + 16 :: verdicts[published] = 1 + 4 + 16
#ifdef OVERLAP_ON_ONE_SUBSCRIPTION
       :: verdicts[published] = 4 :: verdicts[published] = 1 + 16
#endif
       fi;
       /* The same for the second, and level 2. */
       if
       :: skip
       :: verdicts[published] = verdicts[published] + 2 + 8
       :: verdicts[published] = verdicts[published] + 32
       :: verdicts[published] = verdicts[published] + 2 + 8 + 32
       fi;
       least_level[published] = in_force; most_level[published] = sent }
  od
}

active proctype edge() {
end:
  do
  /* An event is compared only before all open batches and after all of them. */
  :: d_step { nfull(down) && !is_releasing && cursor < published ->
       cursor++;
       if
       :: is_holding || accepting(cursor, answered) != accepting(cursor, opened) ->
          is_holding = true; held[cursor] = accepting(cursor, opened)
       :: else -> if :: accepting(cursor, opened) != 0 -> down ! event, cursor, accepting(cursor, opened) :: else fi
       fi }
  :: d_step { fenced < sent -> fenced++; marker[fenced] = published }
  :: d_step { nfull(down) && !is_releasing && opened < fenced && cursor >= marker[opened + 1] && may_open ->
       opened++; cut[opened] = cursor; marker[opened] = 0; down ! checkpoint, opened, 0 }
  :: confirmations ? confirmed
  :: d_step { saved < confirmed -> saved++; saved_cut = cut[saved]; cut[saved] = 0 }
  :: d_step { nfull(down) && !is_releasing && answered < saved ->
       answered++; down ! answer, answered, 0;
#ifdef RELEASE_AT_THE_FIRST_ANSWER
       is_releasing = is_holding
#else
       is_releasing = is_holding && answered == opened
#endif
     }
  :: d_step { nfull(down) && is_releasing ->
       released++;
       if :: held[released] != 0 -> down ! event, released, held[released]; held[released] = 0 :: else fi;
       if :: released == EVENTS -> released = 0; is_releasing = false; is_holding = false :: else fi }
  od
}

active proctype subscriber() {
  byte number, subscriptions;
end:
  do
  :: d_step { sent < 2 && !has_restarted -> sent++ }
  :: d_step { down ? [event, number, subscriptions] ->
       down ? event, number, subscriptions;
       if
       :: number > highest ->
          assert(subscriptions == accepting(number, in_force));
          assert((received & BIT(number)) != 0 || received < BIT(number));  /* In order, across restarts too. */
          highest = number; received = received | BIT(number)
       :: else
       fi;
       number = 0; subscriptions = 0 }
  :: d_step { nfull(confirmations) && down ? [checkpoint, number, subscriptions] ->
       down ? checkpoint, number, _; confirmations ! number; number = 0 }
  :: down ? answer, in_force, _
  od
}

active proctype faults() {
  byte crashes, e, level;
  bool is_excused;
  do
  :: d_step { crashes < CRASHES -> crashes++; resume_from_log(); skip }  /* The edge. */
  :: d_step { crashes < CRASHES -> crashes++;                             /* The subscriber. */
       has_restarted = true; highest = 0; sent = saved; in_force = saved; resume_from_log(); skip }
  :: break
  od;
  timeout -> atomic {
    assert(in_force == sent && saved == sent && !is_holding);
    for (e : 1 .. EVENTS) {
      is_excused = false;
      for (level : least_level[e] .. most_level[e]) { is_excused = is_excused || level <= saved && accepting(e, level) == 0 };
      assert(is_excused || (received & BIT(e)) != 0)
    }
  }
}
