/* The saved mark. Two holders append and flush, and the primary writes marks with swaps that may land late. Either may
 * restart at any time, and with any earlier state of its disk. Once both have, the log goes on from the longer copy, or
 * waits for an operator.
 *
 * It must not go on below a mark that was in the directory when the primary's present process began. And it must not
 * wait unless both disks have gone back.
 *
 * Shortcuts:
 *   MARK_UNSAVED_ENTRIES     The mark is the primary's head.
 *   FORGET_MARK_UNLESS_LED   A broker writes only the marks of the logs that it leads now.
 *   READ_MARK_ONLY_ONCE      A holder does not read the mark again when its partner has restarted.
 */

#define ENTRIES 3
#define RESTARTS 3
#define PRIMARY 0
#define NONE 255
#define LESSER(a, b) ((a) < (b) -> (a) : (b))

byte head, restarts;
byte disk[2], incarnation[2]; /* Only the incarnation 0 is trusted. */
bool is_restored[2];
byte mark, revision;          /* The directory. */
byte sent = NONE, expected;   /* A swap on its way. */
byte promised;
byte read[2] = NONE, read_for[2];

#define IS_WORKING (incarnation[0] == 0 && incarnation[1] == 0)
#ifdef READ_MARK_ONLY_ONCE
#define IS_FRESH(me) (read[me] != NONE)
#else
#define IS_FRESH(me) (read[me] != NONE && read_for[me] == incarnation[1 - me])
#endif

active [2] proctype Holder() {
  byte me = _pid;
end:
  do
  :: d_step { IS_WORKING && me == PRIMARY && head < ENTRIES -> head++ }
  :: d_step { incarnation[me] == 0 && disk[me] < head -> disk[me]++ }
  :: d_step { me == PRIMARY && incarnation[me] == 0 && sent == NONE ->
#ifdef MARK_UNSAVED_ENTRIES
       sent = head;
#else
       sent = (IS_WORKING -> LESSER(disk[0], disk[1]) : mark);
#endif
       expected = revision }
#ifdef FORGET_MARK_UNLESS_LED
  :: d_step { me == PRIMARY && incarnation[me] > 0 && mark > 0 -> mark = 0; revision++ }
#endif
  :: d_step { sent != NONE ->
       if
       :: expected == revision && sent != mark -> mark = sent; revision++
       :: else
       fi;
       sent = NONE }
  :: atomic { restarts < RESTARTS ->
       restarts++;
       incarnation[me]++;
       read[me] = NONE;
       promised = (me == PRIMARY && mark > promised -> mark : promised);
       do
       :: disk[me] > 0 -> disk[me]--; is_restored[me] = true
       :: break
       od }
  :: d_step { incarnation[me] > 0 && !IS_FRESH(me) -> read[me] = mark; read_for[me] = incarnation[1 - me] }
  :: d_step { incarnation[0] > 0 && incarnation[1] > 0 && IS_FRESH(me) && disk[me] >= disk[1 - me] ->
       if
       :: disk[me] >= read[me] -> assert(disk[me] >= promised)
       :: else -> assert(is_restored[0] && is_restored[1])
       fi }
  od
}
