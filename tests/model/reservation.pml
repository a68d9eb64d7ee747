/* Reservations of a quota. Two brokers admit requests, each within a ceiling that it has announced through the root
 * and has had an answer to. A third has died with room that it reported and never logged, which they remember for a
 * time. A pause ends only when nothing else can happen, which stands for its random length.
 *
 * The quota must never be exceeded, a refusal must be true, and every request must be answered after a few pauses.
 * That is no bound on the real wait: here nothing is unsubscribed and the requests run out, so no broker can retake
 * room again and again. See journal/bugs/subscribe-near-a-quota-starves.md.
 *
 * Shortcuts:
 *   GRANT_BEFORE_THE_ANSWER    A broker goes by the ceilings that it has heard of.
 *   REFUSE_FOR_RESERVED_ROOM   Room that another broker has only reserved refuses a request.
 *   REFUSE_FOR_A_DEAD_BROKER   So does room that is only remembered.
 *   KEEP_UNUSED_ROOM           A broker gives nothing back when another is short.
 *   REMEMBER_FOR_EVER          Each new failure keeps the dead broker's count alive.
 */

#define QUOTA 3
#define REQUESTS 2
#define MOST_PAUSES 4
#define GREATER(a, b) ((a) > (b) -> (a) : (b))
#define LESSER(a, b) ((a) < (b) -> (a) : (b))

mtype = { reading, question, idle, asking, paused };
/* A reading has a broker's usage, its ceiling, and whether it is short. A question comes back as the answer. */
chan up[2] = [2] of { mtype, byte, byte, bool };
chan down[2] = [2] of { mtype, byte, byte, bool };
byte used[2];

#define CEILING GREATER(used[me], GREATER(granted, asked))
#define TAKEN (GREATER(used_there, remembered) + ceiling_there - used_there)
#define AVAILABLE (QUOTA - LESSER(QUOTA, TAKEN))
#define IS_REPORTED (sent_used == used[me] && sent_ceiling == CEILING && sent_short == is_short)

#if defined(REFUSE_FOR_RESERVED_ROOM)
#define IS_FULL (used[me] + ceiling_there >= QUOTA)
#elif defined(REFUSE_FOR_A_DEAD_BROKER)
#define IS_FULL (used[me] + GREATER(used_there, remembered) >= QUOTA)
#else
#define IS_FULL (used[me] + used_there >= QUOTA)
#endif

active [2] proctype Broker() {
  byte me = _pid, requests = REQUESTS, pauses;
  byte granted, asked, used_there, ceiling_there, remembered, sent_used, sent_ceiling;
  bool is_short, is_short_there, sent_short, has_asked;
  mtype state = idle;
  if
  :: remembered = QUOTA
  :: skip
  fi;
end:
  do
  :: d_step { requests > 0 && state == idle && IS_FULL ->
       assert(used[0] + used[1] == QUOTA);
       requests--; is_short = false }
  :: d_step { requests > 0 && !IS_FULL && used[me] < granted ->
       used[me]++; requests--;
       assert(used[0] + used[1] <= QUOTA) }
  :: atomic { requests > 0 && state == idle && !IS_FULL && used[me] >= granted ->
       state = asking;
       if
       :: asked = used[me] + 1
       :: !is_short_there -> asked = used[me] + 2  /* With a share of the rest. */
       fi }
  :: atomic { !IS_REPORTED && nfull(up[me]) ->
       sent_used = used[me]; sent_ceiling = CEILING; sent_short = is_short;
       up[me] ! reading, sent_used, sent_ceiling, sent_short }
#ifdef GRANT_BEFORE_THE_ANSWER
  :: atomic { state == asking ->
#else
  :: atomic { state == asking && !has_asked && IS_REPORTED && nfull(up[me]) ->
       has_asked = true;
       up[me] ! question, 0, 0, false }
  :: atomic { down[me] ? question, _, _, _ ->
#endif
       is_short = used[me] >= AVAILABLE;
       granted = GREATER(granted, LESSER(asked, AVAILABLE));
       asked = 0; has_asked = false;
       state = (is_short -> paused : idle) }
  :: down[me] ? reading, used_there, ceiling_there, is_short_there
#ifndef KEEP_UNUSED_ROOM
  /* It is done at housekeeping, so a request that has just been granted its room comes first. */
  :: d_step { is_short_there && granted > 0 && (requests == 0 || IS_FULL || used[me] >= granted) -> granted = 0 }
#endif
  :: atomic { timeout && state == paused ->
       pauses++;
       assert(pauses <= MOST_PAUSES);
#ifndef REMEMBER_FOR_EVER
       remembered = 0;
#endif
       state = idle }
  :: atomic { timeout && state != paused && requests > 0 -> assert(false) }
  od
}

active proctype Root() {
  mtype kind;
  byte usage, ceiling;
  bool is_short;
end:
  do
  :: atomic { up[0] ? [reading] && nfull(down[1]) ->
       up[0] ? kind, usage, ceiling, is_short; down[1] ! kind, usage, ceiling, is_short }
  :: atomic { up[1] ? [reading] && nfull(down[0]) ->
       up[1] ? kind, usage, ceiling, is_short; down[0] ! kind, usage, ceiling, is_short }
  :: atomic { up[0] ? [question] && nfull(down[0]) -> up[0] ? _, _, _, _; down[0] ! question, 0, 0, false }
  :: atomic { up[1] ? [question] && nfull(down[1]) -> up[1] ? _, _, _, _; down[1] ! question, 0, 0, false }
  od
}
