/* The change that renews a snapshot after a widening. change.pml and snapshot.pml are taken as given, so a change is
 * only admitted and logged, and its rows are as of the entitlement at that time.
 *
 * A session has two subscriptions, whose snapshots are outdated. Its application modifies one once, with leaves but no
 * snapshot, and that may be refused. The edge may crash, the subscriber may be killed, and the entitlement may be
 * widened again. A hostile client may also renew once without being asked.
 *
 * Claims: in the end the application has handled a snapshot of each under the last entitlement; no renewal undoes the
 * application's change; each one that the library sends is free, and none is needless; and no more are free than the
 * edge has asked for. */

#ifndef FAULTS
#define FAULTS 2
#endif
#define IDS 2

mtype = { reminder, answer, refusal, checkpoint };
mtype = { none, modify, renew, unasked };
chan down = [8] of { mtype, byte, byte };  /* The last field is a selector. */

/* The session's log. */
byte entitlement = 1, selector[IDS] = 1;
bool outdated[IDS] = true;
mtype outcome[IDS] = none;  /* Of the request that is unanswered, once that has been logged. */

/* The edge's memory. */
bool reminded[IDS], is_confirming[IDS], is_open;
mtype admitted[IDS] = none;

/* The subscriber's process. It has at most one unanswered request for each subscription. */
mtype request[IDS] = none;
byte requested_selector[IDS], to_renew[IDS], rows[IDS], shown[IDS];
bool confirmed[IDS], has_modified, has_cheated;

/* The observer. A reason to renew is an opening, or a change of that subscription that brought no snapshot. */
byte handled[IDS], wanted[IDS] = 1, reasons[IDS];

inline remind(n) { down ! reminder, n, selector[n]; reminded[n] = true }

inline renew_if_due(n) {
  if
  :: to_renew[n] != 0 && request[n] == none ->
     request[n] = renew; requested_selector[n] = to_renew[n]; to_renew[n] = 0
  :: else
  fi
}

inline disconnect() {
  do :: down ? _, _, _ :: empty(down) -> break od;
  for (i : 0 .. IDS - 1) {
    reminded[i] = false; is_confirming[i] = false; admitted[i] = none; confirmed[i] = false; to_renew[i] = 0; reasons[i] = 0
  };
  i = 0; is_open = false
}

/* The tenant has used up its quota, except perhaps for the application's change. */
inline admit(n) {
  if
  :: request[n] == modify -> admitted[n] = refusal
  :: request[n] == modify -> admitted[n] = answer
  :: request[n] != modify ->
#ifdef FREE_WHILE_OUTDATED
     admitted[n] = (outdated[n] -> answer : refusal);
#else
     admitted[n] = (outdated[n] && reminded[n] -> answer : refusal);
#endif
     if
     :: admitted[n] == answer -> assert(reasons[n] > 0); reasons[n]--
     :: else -> assert(n == 1 && has_cheated)
     fi
  fi
}

/* A change is logged only once the checkpoints before it have been confirmed. */
#define may_log(n) (admitted[n] != none && !is_confirming[n])

inline log_and_answer(n) {
  outcome[n] = admitted[n]; admitted[n] = none;
  if
  :: outcome[n] == answer && request[n] == modify -> selector[n] = requested_selector[n]; wanted[n] = selector[n]
  :: outcome[n] == answer && request[n] != modify ->
     selector[n] = requested_selector[n]; rows[n] = entitlement; reminded[n] = false
#ifdef CURRENT_WHEN_LOGGED
     ; outdated[n] = false
#endif
  :: else
  fi;
  assert(selector[n] == wanted[n]);
  down ! outcome[n], n, 0;
  if
  :: outcome[n] == answer && outdated[n] && request[n] != modify -> down ! checkpoint, n, 0; is_confirming[n] = true
  :: outcome[n] == answer && outdated[n] && request[n] == modify ->
     reasons[n]++;
#if defined(REMIND_OF_ALL)
     for (i : 0 .. IDS - 1) { if :: outdated[i] -> remind(i) :: else fi }; i = 0
#elif !defined(REMIND_ONLY_AT_OPENING)
     remind(n)
#endif
  :: else
  fi
}

active proctype edge() {
  byte i;
end:
  do
  :: d_step { !is_open ->
       is_open = true;
       for (i : 0 .. IDS - 1) { if :: outcome[i] != none -> down ! outcome[i], i, 0 :: else fi };
       for (i : 0 .. IDS - 1) { if :: outdated[i] -> remind(i); reasons[i] = 1 :: else fi };
       i = 0 }
  :: atomic { is_open && request[0] != none && admitted[0] == none && outcome[0] == none -> admit(0) }
  :: atomic { is_open && request[1] != none && admitted[1] == none && outcome[1] == none -> admit(1) }
  :: d_step { may_log(0) -> log_and_answer(0) }
  :: d_step { may_log(1) -> log_and_answer(1) }
  :: d_step { confirmed[0] -> confirmed[0] = false; is_confirming[0] = false; outdated[0] = false }
  :: d_step { confirmed[1] -> confirmed[1] = false; is_confirming[1] = false; outdated[1] = false }
  od
}

active proctype subscriber() {
  byte n, told;
  mtype kind;
end:
  do
  :: d_step { nempty(down) ->
       down ? kind, n, told;
       if
       :: kind == reminder -> to_renew[n] = told
       :: kind == checkpoint -> handled[n] = shown[n]; confirmed[n] = true
       :: else ->
          if :: kind == answer && request[n] != modify -> shown[n] = rows[n] :: else fi;
#ifndef KEEP_A_STALE_REMINDER
          if :: kind == answer -> to_renew[n] = 0 :: else fi;
#endif
          request[n] = none; outcome[n] = none; requested_selector[n] = 0; rows[n] = 0
       fi;
       renew_if_due(n);
       kind = 0; n = 0; told = 0 }
  :: d_step { !has_modified && request[0] == none -> has_modified = true; request[0] = modify; requested_selector[0] = 2 }
  :: d_step { !has_cheated && request[1] == none -> has_cheated = true; request[1] = unasked; requested_selector[1] = 1 }
  od
}

active proctype faults() {
  byte count, i;
  do
  :: d_step { count < FAULTS -> count++; disconnect() }  /* The edge crashes. */
  :: d_step { count < FAULTS -> count++; disconnect();   /* The subscriber is killed. */
       for (i : 0 .. IDS - 1) { request[i] = none; outcome[i] = none; requested_selector[i] = 0; rows[i] = 0; shown[i] = handled[i] };
       i = 0 }
  :: d_step { count < FAULTS -> count++; disconnect();   /* A widening closes the tenant's connections. */
       entitlement++; outdated[0] = true; outdated[1] = true }
  :: break
  od;
  timeout -> assert(handled[0] == entitlement && handled[1] == entitlement && !outdated[0] && !outdated[1])
}
