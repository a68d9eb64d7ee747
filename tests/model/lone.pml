/* Whether a log's break is its own, or shows a restore of everything. Two streams and a session group stop and start in
 * any order, however far apart. A backup is taken at any time. Then either everything is stopped and put back, or the
 * group's disks alone are. No clock is read: each start of a stream has a number, and the group's mark in etcd has the
 * highest that the group has run beside.
 *
 * After a restore of everything, no stream that runs passes for one that has run through the group's break.
 * If the group alone goes back, and its mark was up to date, every stream that has not started since does.
 *
 * Shortcuts:
 *   MARK_UNSAVED_START  The group writes its mark before its start is saved.
 *   NUMBER_OWN_STARTS   A stream counts only its own starts.
 *   FORGET_THE_MARK     Only the group's own disks say what it has run beside.
 */

#define HIGHEST (number[0] > number[1] -> number[0] : number[1])
#define MOST_STARTS 5

byte number[2], mark, on_disk, starts; /* The first two are in etcd. */
byte kept_number[2], kept_mark, kept_on_disk;
bool is_up[2], has_backup;
mtype = { down, starting, running, none, whole, lone };
mtype group = running, fault = none;
bool has_break, ran_through[2];
byte last_seen, break_last_seen;

inline start_stream(s) {
#ifdef NUMBER_OWN_STARTS
  number[s]++;
#else
  number[s] = HIGHEST + 1;
#endif
  is_up[s] = true; ran_through[s] = false; starts++
}

inline judge(s) {
  assert(fault != whole || number[s] > break_last_seen);
  assert(!ran_through[s] || number[s] <= break_last_seen)
}

active proctype World() {
  is_up[0] = true; is_up[1] = true;
end:
  do
  :: is_up[0] = false
  :: is_up[1] = false
  :: group = down
  :: d_step { !is_up[0] && starts < MOST_STARTS -> start_stream(0) }
  :: d_step { !is_up[1] && starts < MOST_STARTS -> start_stream(1) }
  :: d_step { group == down ->
       group = starting;
#ifdef FORGET_THE_MARK
       last_seen = on_disk
#else
       last_seen = (mark > on_disk -> mark : on_disk)
#endif
     }
  :: d_step { group == starting ->
       group = running; on_disk = HIGHEST;
       if :: fault != none && !has_break -> has_break = true; break_last_seen = last_seen :: else fi }
#ifdef MARK_UNSAVED_START
  :: d_step { group != down -> mark = HIGHEST }
#else
  :: d_step { group == running -> mark = HIGHEST }
#endif

  :: d_step { !has_backup ->
       has_backup = true;
       kept_number[0] = number[0]; kept_number[1] = number[1]; kept_mark = mark; kept_on_disk = on_disk }
  :: d_step { has_backup && fault == none ->
       fault = whole; is_up[0] = false; is_up[1] = false; group = down;
       number[0] = kept_number[0]; number[1] = kept_number[1]; mark = kept_mark; on_disk = kept_on_disk }
  :: d_step { has_backup && fault == none ->
       fault = lone; group = down; on_disk = kept_on_disk;
       ran_through[0] = mark == HIGHEST; ran_through[1] = mark == HIGHEST }

  :: d_step { has_break && is_up[0] -> judge(0) }
  :: d_step { has_break && is_up[1] -> judge(1) }
  od
}
