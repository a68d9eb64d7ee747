/* Brokers start while etcd is empty. Most know of the start that followed a restore, and one has a folder that missed
 * that restore. Each compares what it knows with etcd's key of the latest starts, and changes that by compare-and-swap.
 * It joins the rebuild once most brokers have done so, or another has written the root.
 *
 * The stale folder never joins, and all others do.
 *
 * Shortcut:
 *   JOIN_AT_ONCE  A broker compares, but waits for nobody.
 */

#define BROKERS 4
#define MAJORITY 3

byte revision, latest, compared_by;
bool has_root;

active [BROKERS] proctype Broker() {
  bool is_stale = _pid == 0, is_counted, saw_root;
  byte known = (is_stale -> 1 : 2), read_revision, read_latest, read_count;
again:
  saw_root = has_root;
  d_step { read_revision = revision; read_latest = latest; read_count = compared_by }
  if
  :: is_stale && read_latest > known -> goto done
  :: else
  fi;
  if
  :: known > read_latest || (!is_counted && !saw_root && read_count < MAJORITY) ->
     d_step {
       if
       :: revision == read_revision ->
          revision++;
          latest = known;
          compared_by = compared_by + !is_counted;
          is_counted = true
       :: else
       fi }
     goto again
#ifndef JOIN_AT_ONCE
  :: known <= read_latest && is_counted && !saw_root && read_count < MAJORITY ->
     (revision != read_revision || has_root);
     goto again
#endif
  :: else
  fi;
  assert(!is_stale);
  has_root = true;
done:
  skip
}
