/* Finding the copies after a power cut: one log and three brokers, each with a memory and a disk.
 *
 * The log changes holders a few times. A new holder is sent the unsaved entries, and fetches older ones at its leisure.
 * At any moment every broker may lose power, even in the middle of a flush, and one disk may lose any of its entries.
 * The named holder whose disk goes
 * furthest then leads, and fetches what it lacks. The claim is that it gets every entry that was acknowledged.
 *
 * Each `#ifdef` is a shortcut that tests/model/check expects to break the claim. Rival primaries are left to backup.pml,
 * and the recoveries that an operator orders to orders.pml. */

#ifndef ENTRIES
#define ENTRIES 3
#endif
#ifndef SWAPS
#define SWAPS 3
#endif

#define NOBODY 3
#define up_to(n) ((1 << (n)) - 1)

/* What a broker has. Sets of entries are bit masks. The head is the offset of its snapshot or of its last entry. */
typedef Copy { byte head, entries };
Copy memory[3], disk[3];

byte primary = 0, backup = 1, former = NOBODY, learner = NOBODY, swaps;
byte acknowledged;  /* The entries up to this one. */

#define third (3 - primary - backup)
#define is_complete(copy) (copy.entries == up_to(copy.head))
#define unsaved (up_to(memory[primary].head) & ~up_to(acknowledged))

#ifdef NAME_LEARNER_BEFORE_FLUSH
#define is_ready(b) (memory[b].head >= acknowledged)
#else
#define is_ready(b) (disk[b].head >= acknowledged)
#endif

#ifdef ASK_ONLY_THE_FORMER_HOLDER
#define in_reach (disk[primary].entries | disk[backup].entries | (former == NOBODY -> 0 : disk[former].entries))
#else
#define in_reach (disk[0].entries | disk[1].entries | disk[2].entries)
#endif

/* A follower's head moves only together with the unsaved entries. */
inline send_to(b) {
  memory[b].head = memory[primary].head;
#ifdef SNAPSHOT_WITHOUT_TAIL
  skip
#else
  memory[b].entries = memory[b].entries | unsaved
#endif
}
inline fetch(b) { memory[b].entries = memory[b].entries | memory[primary].entries & up_to(memory[b].head) }
inline flush(b) { disk[b].head = memory[b].head; disk[b].entries = memory[b].entries }
#define has_saved(b) (disk[b].head > acknowledged && disk[b].entries & 1 << acknowledged)

active proctype cluster() {
  byte other, damaged, head;
  do
  :: d_step { memory[primary].head < ENTRIES -> memory[primary].head++; memory[primary].entries = up_to(memory[primary].head) }
  :: d_step { send_to(backup) }
  :: d_step { learner = third; send_to(learner) }
  :: d_step { fetch(backup) }
  :: d_step { learner != NOBODY -> fetch(learner) }
  :: d_step { flush(0) }
  :: d_step { flush(1) }
  :: d_step { flush(2) }
  :: d_step { has_saved(primary) && has_saved(backup) -> acknowledged++ }
  :: d_step { learner != NOBODY && is_ready(learner) && swaps < SWAPS ->
       if :: is_complete(disk[backup]) -> former = backup :: else fi;
       backup = learner; learner = NOBODY; swaps++ }
  :: d_step { is_complete(disk[backup]) && memory[backup].head == memory[primary].head && is_complete(memory[backup]) ->
       other = primary; primary = backup; backup = other; other = 0; learner = NOBODY }
  :: break
  od;

  /* The power fails. A flush that was under way may have stored the backup's new snapshot, but not the entries that came
   * with it. A restart ignores such a snapshot. */
#ifdef KEEP_SNAPSHOT_WITH_TORN_TAIL
  if :: disk[backup].head = memory[backup].head :: skip fi;
#endif

  /* One disk loses its end. */
  select(damaged : 0 .. 2);
  select(head : 0 .. ENTRIES);
  d_step {
    if :: head < disk[damaged].head -> disk[damaged].head = head :: else fi;
    disk[damaged].entries = disk[damaged].entries & up_to(head);

    /* A copy counts if the brokers that are asked can make it complete. */
#define can_lead(b) ((in_reach & up_to(disk[b].head)) == up_to(disk[b].head))
    assert(can_lead(primary) && disk[primary].head >= acknowledged || can_lead(backup) && disk[backup].head >= acknowledged)
  }
}
