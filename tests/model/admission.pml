/* Back-pressure. A stream takes events for three edges, which report how far they have delivered. Once most are late,
 * the publisher has a window beyond the edge that sets the pace. Reports may be lost, and one edge may stop for good or
 * go on reporting without delivering. Lags are counted in events. A report expires only when nothing else can happen,
 * which stands for its lifetime.
 *
 * Every event must be taken in the end. Nothing may be held back unless most edges have said that they are late, nor for
 * an edge that is far behind most, nor for the slowest while most are idle. And while the limits last, the edge that
 * sets the pace is at most a window behind what is taken.
 *
 * Shortcuts:
 *   LIMITS_OUTLIVE_REPORTS    A window stays shut until the next report.
 *   ANY_LATE_EDGE_LIMITS      The limits begin as soon as one edge is late.
 *   FOLLOW_THE_SLOWEST        It sets the pace however far behind it is, and however idle the others are.
 */

#define EDGES 3
#define EVENTS 4
#define LATE 2
#define WINDOW 2
#define FAR 1
#define SILENT 255

byte taken, delivered[EDGES];
/* As of each edge's current report. */
byte lag[EDGES] = SILENT;
bool is_busy[EDGES], were_most_late;
bool is_overloaded, is_limiting;
byte pace;

#define LAG(edge) (lag[edge] == SILENT -> 0 : lag[edge])
#define MOST(test) ((test(0)) + (test(1)) + (test(2)) >= 2)
#define IS_BUSY(edge) (lag[edge] != SILENT && is_busy[edge])
#define IS_LATE(edge) (LAG(edge) >= LATE)
#define GREATER(a, b) ((a) > (b) -> (a) : (b))
#define LESSER(a, b) ((a) < (b) -> (a) : (b))
#define MEDIAN GREATER(LESSER(LAG(0), LAG(1)), LESSER(GREATER(LAG(0), LAG(1)), LAG(2)))
#define IS_FULL (is_limiting && taken - pace >= WINDOW)
#define IS_SLOWER(edge) (LAG(edge) > lag[me] && LAG(edge) <= limit)

#ifdef ANY_LATE_EDGE_LIMITS
#define BEGINS (lag[me] >= LATE)
#else
#define BEGINS (MEDIAN >= LATE)
#endif

/* DeliveryTracker::on() and Admission::on(). */
inline receive(through, busy) {
  lag[me] = taken - through;
  is_busy[me] = busy;
  were_most_late = were_most_late || MOST(IS_LATE);
#ifdef FOLLOW_THE_SLOWEST
  limit = EVENTS;
#else
  limit = MEDIAN + (MOST(IS_BUSY) -> FAR : 0);
#endif
  if
  :: lag[me] <= limit && !IS_SLOWER(0) && !IS_SLOWER(1) && !IS_SLOWER(2) ->
    is_overloaded = BEGINS || (is_overloaded && IS_FULL);
    is_limiting = is_overloaded;
    pace = (is_limiting -> through : 0);
    assert(!is_limiting || were_most_late);
    assert(!is_limiting || lag[me] <= MEDIAN || (MOST(IS_BUSY) && lag[me] <= MEDIAN + FAR))
  :: else
  fi;
  limit = 0
}

active [EDGES] proctype edge() {
  byte me = _pid, limit;
  bool has_repeated;
end:
  do
  :: atomic {
      delivered[me] < taken ->
      if
      :: delivered[me]++
      :: me == 0 && !has_repeated -> has_repeated = true
      fi;
      if
      :: receive(delivered[me], true)
      :: me > 0 -> receive(delivered[me], false)
      :: skip /* The report is lost. */
      fi
    }
  :: me == 0 -> break
  od
}

active proctype stream() {
  do
  :: atomic { taken < EVENTS && !IS_FULL -> taken++; assert(!is_limiting || taken - pace <= WINDOW) }
  :: taken == EVENTS -> break
#ifdef LIMITS_OUTLIVE_REPORTS
  :: timeout -> assert(false)
#else LIMITS_OUTLIVE_REPORTS
  :: atomic { timeout && is_limiting -> is_limiting = false; lag[0] = SILENT; lag[1] = SILENT; lag[2] = SILENT }
#endif
  od
}
