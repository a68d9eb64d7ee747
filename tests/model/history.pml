/* Restores. A stream saves entries, and starts again from its disks or from a backup, which takes back its epoch and its
 * list of starts too. A publisher keeps the receipt of its last entry, and a subscriber its position. Either may come
 * back at any time. An absent session reads on from its stored offset.
 *
 * The subscriber must not skip an entry that it has not had. A break is recorded only if an entry was lost. And once a
 * lost entry's receipt has been shown, the session is told before it has read everything, and only once.
 *
 * Shortcuts:
 *   COUNT_THE_STARTS     A start's id is one more than the last that the disks have.
 *   TRUST_ANY_POSITION   A position is used whatever its start.
 *   TELL_ONLY_AT_BREAK   The entry that records a break tells nobody.
 *   TELL_ALL_AT_RECORD   That entry tells those too who have been told at the break.
 */

#define ENTRIES 6
#define STARTS 2

/* An entry's index stands for its offset. Each has a serial number that is never used again. */
typedef Log { byte head; byte serial[ENTRIES + 1]; byte start[ENTRIES + 1]; byte read }
Log log, backup;
byte serials, starts;
bool has_backup, is_restored;

byte break_at, found_at, told;
/* The publisher's and the subscriber's. The serial number is for the assertions only. */
byte offset[2], start_of[2], serial_of[2];
#define PUBLISHER 0
#define SUBSCRIBER 1
#define IS_LOST(who) (offset[who] > log.head || log.serial[offset[who]] != serial_of[who])

inline copy(from, to) {
  to.head = from.head;
  to.read = from.read;
  for (i : 0 .. ENTRIES) { to.serial[i] = from.serial[i]; to.start[i] = from.start[i] }
  i = 0
}

inline append(id) {
  log.start[log.head + 1] = id;
  log.head++;
  serials++;
  log.serial[log.head] = serials
}

inline keep(who) {
  offset[who] = log.head;
  start_of[who] = log.start[log.head];
  serial_of[who] = log.serial[log.head]
}

inline bring(who) {
  if
  :: break_at == 0 && (offset[who] > log.head || log.start[offset[who]] != start_of[who]) ->
     assert(IS_LOST(who));
     for (i : 1 .. log.head) { break_at = (break_at == 0 && log.start[i] > start_of[who] -> i : break_at) }
     i = 0;
     append(log.start[log.head]);
     found_at = log.head
  :: else
  fi;
  assert(!IS_LOST(who) || break_at != 0)
}

active proctype World() {
  byte i;
end:
  do
  :: d_step { log.head + 1 < ENTRIES -> bring(PUBLISHER); append(log.start[log.head]); keep(PUBLISHER) }
  :: d_step { log.head < ENTRIES ->
#ifdef TRUST_ANY_POSITION
       assert(!IS_LOST(SUBSCRIBER));
#else
       assert(start_of[SUBSCRIBER] != log.start[log.head] || !IS_LOST(SUBSCRIBER));
#endif
       bring(SUBSCRIBER);
       keep(SUBSCRIBER) }
  :: d_step { !has_backup -> copy(log, backup); has_backup = true }
  :: atomic { starts < STARTS && log.head < ENTRIES ->
       if
       :: has_backup && !is_restored -> copy(backup, log); is_restored = true
       :: true
       fi;
       starts++;
#ifdef COUNT_THE_STARTS
       append(log.start[log.head] + 1)
#else
       append(starts)
#endif
     }
  :: d_step { log.read < log.head ->
       log.read++;
       if
       :: log.read == break_at -> told++
#ifdef TELL_ALL_AT_RECORD
       :: log.read == found_at -> told++
#elif !defined(TELL_ONLY_AT_BREAK)
       :: log.read == found_at && told == 0 -> told++
#endif
       :: else
       fi;
       assert(told <= 1);
       assert(log.read < log.head || (break_at != 0) == (told == 1)) }
  od
}
