/* Keys that expire. A publisher's request n has the ID base + n, and a leave for an expired key needs an ID too, which
 * must be above the earlier events' and below the later ones'. So the stream raises the base, and keeps the earlier
 * bases of requests whose answers the publisher may not have. The primary may fail at any time, and its unsaved entries
 * with it. The publisher then opens its name again, and is answered again.
 *
 * Saved IDs must rise, and the publisher must be told the ID that each event was saved with.
 *
 * Shortcuts:
 *   KEEP_THE_BASE           A leave takes the next ID, and the base stays.
 *   ANSWER_BY_LATEST_BASE   No earlier base is kept.
 *   FORGET_WHEN_ANSWERED    An earlier base is dropped when its answer has been sent, not when that has been heard.
 */

#define REQUESTS 3
#define LEAVES 2
#define FAILURES 2
#define NONE 255

/* The primary's table is 0, and the saved one is 1. `earlier` is NONE where the latest base applies. */
typedef Table { byte base, taken, last_id; byte earlier[REQUESTS + 1]; byte id_of[REQUESTS + 1] };
Table table[2];
chan answers = [REQUESTS] of { byte, byte };
byte sent_answers, heard, leaves, failures, n;

inline copy(to, from) {
  table[to].base = table[from].base; table[to].taken = table[from].taken; table[to].last_id = table[from].last_id;
  for (n : 1 .. REQUESTS) { table[to].earlier[n] = table[from].earlier[n]; table[to].id_of[n] = table[from].id_of[n] }
}

inline log_id(id) {
  assert(id > table[0].last_id);
  table[0].last_id = id
}

inline forget(through) {
  for (n : 1 .. REQUESTS) { table[0].earlier[n] = (n <= through -> NONE : table[0].earlier[n]) }
}

active proctype World() {
  byte request, base;
  d_step { forget(REQUESTS); copy(1, 0); n = 0 };
end:
  do
  :: d_step { table[0].taken < REQUESTS ->  /* A frame says how far the publisher has heard. */
       table[0].taken++;
       log_id(table[0].base + table[0].taken);
       table[0].id_of[table[0].taken] = table[0].last_id;
       forget(heard); n = 0 }
  :: d_step { leaves < LEAVES ->
       leaves++;
       log_id(table[0].base + table[0].taken + 1);
#ifndef ANSWER_BY_LATEST_BASE
       for (n : 1 .. REQUESTS) {
         table[0].earlier[n] = (n <= table[0].taken && table[0].earlier[n] == NONE -> table[0].base : table[0].earlier[n])
       }
#endif
#ifndef KEEP_THE_BASE
       table[0].base++;
#endif
       n = 0 }
  :: d_step { copy(1, 0); n = 0 }
  :: d_step { sent_answers < table[1].taken && nfull(answers) ->
       sent_answers++;
       answers ! sent_answers, (table[0].earlier[sent_answers] == NONE -> table[0].base : table[0].earlier[sent_answers]);
#ifdef FORGET_WHEN_ANSWERED
       forget(sent_answers);
#endif
       n = 0 }
  :: d_step { answers ? request, base ->
       assert(request == heard + 1 && base + request == table[1].id_of[request]);
       heard++; request = 0; base = 0 }
  :: d_step { failures < FAILURES ->
       failures++;
       copy(0, 1);
       do
       :: nempty(answers) -> answers ? _, _
       :: empty(answers) -> break
       od;
       sent_answers = heard; n = 0 }
  od
}
