/* Brokers start while etcd is empty, or has gone back to before a restore. Any of them may have a folder that missed
 * that restore, and the others know of the start that followed it. One of those may have been running all along. Each
 * puts what it knows into etcd's key of the latest starts, says that it has compared, and joins the rebuild once all
 * have said so, or another has written the root. A broker that has joined writes its values and links to its peers.
 *
 * No stale folder joins if any broker knows better. All others join, unless a stale one has left before it said that it
 * had compared, which takes an operator.
 *
 * Shortcuts:
 *   WAIT_FOR_MOST  A broker makes do with most of its cluster.
 *   SAY_SO_FIRST   It says that it has compared before it shows what it knows.
 *   COUNT_LAST     It reads the latest starts before it reads who has compared.
 *   ROOT_FIRST     A running broker writes the root before it shows what it knows.
 */

#define BROKERS 3
#ifdef WAIT_FOR_MOST
#define ENOUGH 2
#else
#define ENOUGH BROKERS
#endif

byte latest, compared;
bool has_root;

proctype Broker(bool is_stale; bool is_running) {
  byte known = (is_stale -> 1 : 2), read_latest, read_count;
  bool is_counted, saw_root;
#ifdef ROOT_FIRST
  has_root = has_root || is_running;
#endif
#ifdef SAY_SO_FIRST
  d_step { compared++; is_counted = true }
#endif
again:
  saw_root = has_root;
#ifdef COUNT_LAST
  read_latest = latest;
  read_count = compared;
#else
  read_count = compared;
  read_latest = latest;
#endif
  if
  :: is_stale && read_latest > known ->
     /* The operator starts it on an empty folder, or gives it up. */
     d_step { compared = compared + !is_counted }
     goto done
  :: known > read_latest ->
     d_step { latest = (latest == read_latest -> known : latest) }
     goto again
  :: else
  fi;
  if
  :: !is_running && !saw_root && read_count < ENOUGH ->
     d_step { compared = compared + !is_counted; is_counted = true }
     (compared != read_count || has_root);
     goto again
  :: else
  fi;
  assert(!is_stale);
  has_root = true;
done:
  skip
}

init {
  byte n;
  atomic {
    if
    :: run Broker(false, false)
    :: run Broker(false, true)
    fi;
    for (n : 2 .. BROKERS) {
      if
      :: run Broker(true, false)
      :: run Broker(false, false)
      fi
    }
  }
}
