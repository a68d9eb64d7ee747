/* The beginning of a replay. A session group has told a stream that it needs nothing, and then a session goes back in
 * time. Reports of the low watermark arrive late, repeated and in any order, as from a deposed primary. The stream's
 * primary may be replaced at any time.
 *
 * The stream must not be trimmed once the replay has been acknowledged.
 *
 * Shortcuts:
 *   HOLD_ONLY_IN_MEMORY      The stream does not log that a replay has begun.
 *   TAKE_OLDER_REPORTS       Once a report has covered the replay, an older one counts again.
 *   LOWER_AFTER_HOLDING      The group lowers its low watermark only when it acknowledges the replay.
 */

#define ENTRIES 3
#define NONE 255

byte saved = 1;              /* Of the group's log. */
bool is_lowered, is_acknowledged;
bool sent_high[ENTRIES + 1], sent_low[ENTRIES + 1];
byte asked = NONE;           /* The `as_of` of the request to hold the start. */
bool is_answered;

byte logged = NONE;          /* The stream's log. */
byte held = NONE, first_valid; /* Its primary's memory. */
bool may_trim, is_trimmed;

active proctype Edge() {
end:
  do
  :: d_step { saved < ENTRIES -> saved++ }
  :: d_step { is_lowered -> sent_low[saved] = true }
  :: d_step { !is_lowered -> sent_high[saved] = true }
  :: d_step { asked == NONE ->
#ifndef LOWER_AFTER_HOLDING
       is_lowered = true;
#endif
       asked = saved }
  :: d_step { is_answered -> is_lowered = true; is_acknowledged = true }
  od
}

active [ENTRIES] proctype Report() {
  byte as_of = _pid;
  bool is_high;
end:
  do
  :: atomic {
       if
       :: sent_high[as_of] -> is_high = true
       :: sent_low[as_of] -> is_high = false
       fi;
       if
       :: as_of < first_valid
       :: else ->
          if
          :: held < as_of ->
#ifndef TAKE_OLDER_REPORTS
             first_valid = held + 1;
#endif
             held = NONE
          :: else
          fi;
          may_trim = may_trim || (is_high && held == NONE)
       fi }
  od
}

active proctype Stream() {
end:
  do
  :: d_step { asked != NONE && !is_answered && !is_trimmed ->
#ifndef HOLD_ONLY_IN_MEMORY
       logged = asked;
#endif
       held = asked; may_trim = false; is_answered = true }
  :: d_step { held = logged; first_valid = 0; may_trim = false }
  :: d_step { may_trim -> is_trimmed = true; assert(!is_acknowledged && !is_answered) }
  od
}
