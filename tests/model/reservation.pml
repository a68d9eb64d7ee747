/* Reservations of a quota. Two brokers admit requests, each within a ceiling that it has announced through the root
 * and has had an answer to. A third has died with room that it had reported, of which its log may hold any part. The
 * first takes that log over, some time later. The root keeps the dead broker's room until it counts the log again,
 * unless it is a new root that never knew of it. A pause ends only when nothing else can happen, which stands for its
 * random length.
 *
 * The quota must never be exceeded, a refusal must be true, and every request must be answered after a few pauses.
 * That is no bound on the real wait: here nothing is unsubscribed and the requests run out, so no broker can retake
 * room again and again. See journal/bugs/subscribe-near-a-quota-starves.md.
 *
 * Shortcuts:
 *   GRANT_BEFORE_THE_ANSWER    A broker goes by the ceilings that it has heard of.
 *   REFUSE_FOR_RESERVED_ROOM   Room that another broker has only reserved refuses a request.
 *   REFUSE_FOR_A_DEAD_BROKER   So does room that is only kept.
 *   KEEP_UNUSED_ROOM           A broker gives nothing back when another is short.
 *   REMEMBER_FOR_EVER          The root keeps the dead broker's room though it counts the log again.
 *   FORGET_AFTER_A_TIME        The root releases that room while the log has no primary.
 *   ANSWER_WITHOUT_A_COUNT     A new root answers before it has counted every log.
 */

#define QUOTA 3
#define REQUESTS 2
#define MOST_PAUSES 4
#define GREATER(a, b) ((a) > (b) -> (a) : (b))
#define LESSER(a, b) ((a) < (b) -> (a) : (b))

mtype = { reading, question, idle, asking, paused };
/* A reading has a broker's usage, its ceiling, and whether it is short. On its way up it also says whether it covers
 * the log, and on its way down what the root keeps. A question comes back as the answer. */
chan up[2] = [2] of { mtype, byte, byte, bool, byte };
chan down[2] = [2] of { mtype, byte, byte, bool, byte };
byte used[2], stranded, kept_at_first;
bool is_new_root;

#define CEILING GREATER(used[me], GREATER(granted, asked))
#define AVAILABLE (QUOTA - LESSER(QUOTA, ceiling_there + kept))
#define IS_REPORTED (sent_used == used[me] && sent_ceiling == CEILING && sent_short == is_short && sent_log == has_log)

#if defined(REFUSE_FOR_RESERVED_ROOM)
#define IS_FULL (used[me] + ceiling_there >= QUOTA)
#elif defined(REFUSE_FOR_A_DEAD_BROKER)
#define IS_FULL (used[me] + used_there + kept >= QUOTA)
#else
#define IS_FULL (used[me] + used_there >= QUOTA)
#endif

proctype Broker(byte me) {
  byte requests = REQUESTS, pauses;
  byte granted, asked, used_there, ceiling_there, kept = kept_at_first, sent_used, sent_ceiling;
  bool is_short, is_short_there, sent_short, has_asked, has_log, sent_log;
  mtype state = idle;
end:
  do
  :: d_step { requests > 0 && state == idle && IS_FULL ->
       assert(used[0] + used[1] + stranded == QUOTA);
       requests--; is_short = false }
  :: d_step { requests > 0 && !IS_FULL && used[me] < granted ->
       used[me]++; requests--;
       assert(used[0] + used[1] + stranded <= QUOTA) }
  :: atomic { requests > 0 && state == idle && !IS_FULL && used[me] >= granted ->
       state = asking;
       if
       :: asked = used[me] + 1
       :: !is_short_there -> asked = used[me] + 2  /* With a share of the rest. */
       fi }
  :: d_step { me == 0 && !has_log -> has_log = true; used[me] = used[me] + stranded; stranded = 0; granted = 0 }
  :: atomic { !IS_REPORTED && nfull(up[me]) ->
       sent_used = used[me]; sent_ceiling = CEILING; sent_short = is_short; sent_log = has_log;
       up[me] ! reading, sent_used, sent_ceiling, sent_short, sent_log }
#ifdef GRANT_BEFORE_THE_ANSWER
  :: atomic { state == asking ->
#else
  :: atomic { state == asking && !has_asked && IS_REPORTED && nfull(up[me]) ->
       has_asked = true;
       up[me] ! question, 0, 0, false, 0 }
  :: atomic { down[me] ? question, _, _, _, kept ->
#endif
       is_short = used[me] >= AVAILABLE;
       granted = GREATER(granted, LESSER(asked, AVAILABLE));
       asked = 0; has_asked = false;
       state = (is_short -> paused : idle) }
  :: down[me] ? reading, used_there, ceiling_there, is_short_there, kept
#ifndef KEEP_UNUSED_ROOM
  /* It is done at housekeeping, so a request that has just been granted its room comes first. */
  :: d_step { is_short_there && granted > 0 && (requests == 0 || IS_FULL || used[me] >= granted) -> granted = 0 }
#endif
  :: atomic { timeout && state == paused ->
       pauses++;
       assert(pauses <= MOST_PAUSES);
       state = idle }
  :: atomic { timeout && state != paused && requests > 0 -> assert(false) }
  od
}

/* A question that it may not answer waits here, which stands for its being repeated. */
proctype Root() {
  mtype kind;
  byte usage, ceiling, kept = kept_at_first;
  bool is_short, has_log, is_asked[2];
#ifdef ANSWER_WITHOUT_A_COUNT
  is_new_root = false;
#endif
end:
  do
  :: atomic { up[0] ? [reading] && nfull(down[1]) ->
       up[0] ? kind, usage, ceiling, is_short, has_log;
#ifndef REMEMBER_FOR_EVER
       kept = (has_log -> 0 : kept);
#endif
       down[1] ! kind, usage, ceiling, is_short, kept }
  :: atomic { up[1] ? [reading] && nfull(down[0]) ->
       up[1] ? kind, usage, ceiling, is_short, _; down[0] ! kind, usage, ceiling, is_short, kept }
  :: atomic { up[0] ? question, _, _, _, _ -> is_asked[0] = true }
  :: atomic { up[1] ? question, _, _, _, _ -> is_asked[1] = true }
  :: atomic { is_asked[0] && (has_log || !is_new_root) && nfull(down[0]) ->
       is_asked[0] = false; down[0] ! question, 0, 0, false, kept }
  :: atomic { is_asked[1] && (has_log || !is_new_root) && nfull(down[1]) ->
       is_asked[1] = false; down[1] ! question, 0, 0, false, kept }
#ifdef FORGET_AFTER_A_TIME
  :: kept > 0 -> kept = 0
#endif
  od
}

init {
  atomic {
    select(stranded : 0 .. 1);
    if
    :: is_new_root = true
    :: kept_at_first = 2
    fi;
    run Broker(0); run Broker(1); run Root()
  }
}
