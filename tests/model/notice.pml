/* How one log's break reaches the others. Either everything has been restored, or the second stream has stayed up. The
 * logs start in any order, however late, and the evidence comes at any time. A session group is either restored too, or
 * founded once the restore is known. It may restart later, and an operator may clear the lost names. Its session may
 * have been stopped at an earlier gap, and its processes may always say that they accept a gap.
 *
 * Once the evidence is recorded, no sequenced publisher goes on after a restore.
 * Once the restore is known, a restored session is not served until it has been told. No other session is told.
 *
 * Shortcuts:
 *   PUBLISH_WHILE_SUSPECTED  Sequenced publishers heed only a restore that is certain.
 *   ONLY_WHILE_NAMES_LOST    A group logs its break only until the lost names are cleared.
 *   FORGET_THE_NOTE          A group does not record that it has dealt with the restore.
 *   ACCEPT_ALL_BREAKS        Accepting a gap covers the breaks that came after it too.
 */

mtype = { unknown, suspected, lone, whole };
mtype verdict = unknown;
bool is_restored, are_names_lost;
bool is_up[2], has_started[2];

bool is_group_new, is_group_up, has_group_started, has_noted, has_break;
bool is_stopped, is_stop_since_break, has_accepted_break, was_told;

inline declare() { verdict = whole; are_names_lost = true }

inline note_restore() {
  if
#ifdef ONLY_WHILE_NAMES_LOST
  :: verdict == whole && !has_noted && are_names_lost ->
#else
  :: verdict == whole && !has_noted ->
#endif
     has_break = has_group_started;
#ifndef FORGET_THE_NOTE
     has_noted = true
#endif
  :: else
  fi
}

active proctype World() {
  if :: is_restored = true :: is_up[1] = true fi;
  if :: is_group_new = true :: is_stopped = true :: true fi;
end:
  do
  :: d_step { !is_up[0] -> is_up[0] = true; has_started[0] = true }
  :: d_step { !is_up[1] -> is_up[1] = true; has_started[1] = true }
  :: d_step { is_up[0] && verdict == unknown ->
       if :: has_started[1] -> declare() :: else -> verdict = suspected fi }
  :: d_step { verdict == suspected && is_up[1] ->
       if :: has_started[1] -> declare() :: else -> verdict = lone fi;
       assert((verdict == whole) == is_restored) }
  :: d_step { are_names_lost -> are_names_lost = false }

  /* A sequenced publisher opens its name in the first stream, which has no break of its own. */
#ifdef PUBLISH_WHILE_SUSPECTED
  :: d_step { is_up[0] && verdict != whole -> assert(!is_restored || verdict == unknown) }
#else
  :: d_step { is_up[0] && verdict != whole && verdict != suspected -> assert(!is_restored || verdict == unknown) }
#endif

  :: d_step { !is_group_up && !is_group_new -> is_group_up = true; has_group_started = true }
  :: d_step { !is_group_up && is_group_new && verdict == whole -> is_group_up = true; note_restore() }
  :: d_step { is_group_up -> has_group_started = true }
  :: atomic { is_group_up ->
       note_restore();
       if
       :: is_stopped -> was_told = was_told || has_break; is_stop_since_break = has_break
       :: true ->
#ifdef ACCEPT_ALL_BREAKS
          has_accepted_break = has_accepted_break || (is_stopped && has_break);
#else
          has_accepted_break = has_accepted_break || (is_stopped && is_stop_since_break);
#endif
          is_stopped = has_break && !has_accepted_break;
          is_stop_since_break = is_stopped;
          was_told = was_told || is_stopped;
          assert(is_stopped || verdict != whole || is_group_new || was_told)
       fi;
       assert(!was_told || (is_restored && !is_group_new)) }
  od
}
