/* How one log's break reaches another. The *witness* has given a client a receipt, and the *bystander* has not. Either
 * both go back to a backup, along with etcd, or the witness alone does. Putting files back breaks their seals, and
 * rolling blocks back does not. Both logs restart at any time, and the client brings its receipt at any time.
 *
 * A break is *lone* if the bystander has run ever since the witness last did. The *timeline* is the id of the latest
 * start that is proved broken and is not lone. A log that hears of a new one takes its latest start for a break.
 *
 * A log whose files were put back starts with a break.
 * If a restore of both is shown, by either log's seal or by the receipt, the bystander has a break once it has heard.
 * Without a restore there is no break.
 *
 * Shortcuts:
 *   LONE_EXPLAINS_ALL   A lone break explains even a receipt that the start which it lost had lacked too.
 *   HEARSAY_EXPLAINS    A receipt proves nothing against a start that is a break by hearsay.
 *   SEALS_ARE_LOCAL     A break that a seal has shown begins no timeline.
 *   RESEAL_AT_BOOT      A broker renews its seal as it boots, and keeps the doubt only in memory.
 */

#ifndef STARTS
#define STARTS 4 /* Of both logs together. */
#endif
#define EACH 3
#define WITNESS 0
#define BYSTANDER 1
#define BACKUP 2 /* Add it to a log's number for the backup of that log. */
#define LATEST(l) disk[l].start[disk[l].starts - 1]
#define LATEST_ID(l) (disk[l].starts > 0 -> LATEST(l).id : 0)

mtype = { by_hearsay, proved, unannounced }; /* Zero is no break. */
typedef Start {
  byte id;
  mtype is_break;
  bool is_lone;
  byte lost;          /* The id of a start that etcd knew of, and the disks lacked. */
  bool lacks_receipt; /* The entry of the receipt was missing when it began. */
  bool lost_had_it    /* The lost start went on from the very history in which the receipt was given. */
};
typedef Disk {
  byte starts, noted;
  Start start[EACH];
  bool has_entry; /* That of the receipt. */
  bool is_untold  /* A ghost: the restore that lost the receipt took this log back too, and no break covers that. */
};
typedef Etcd {
  byte timeline;
  byte placed, last_seen; /* The witness's latest start, and the bystander's latest that it has run beside. */
  bool placed_had_it
};

Disk disk[4];
Etcd etcd[2];
bool is_up[2], is_unsealed[2], was_put_back[2];
byte clock, backups, restores;
bool has_receipt;
byte receipt_start;
/* Ghosts: the evidence has come since the last restore, and the witness has had its turn to announce that. */
bool is_shown, is_announced;
hidden byte i, next, is_known;

inline copy_disk(to, from) {
  disk[to].starts = disk[from].starts; disk[to].noted = disk[from].noted;
  disk[to].has_entry = disk[from].has_entry; disk[to].is_untold = disk[from].is_untold;
  for (i : 0 .. EACH - 1) {
    disk[to].start[i].id = disk[from].start[i].id;
    disk[to].start[i].is_break = disk[from].start[i].is_break;
    disk[to].start[i].is_lone = disk[from].start[i].is_lone;
    disk[to].start[i].lost = disk[from].start[i].lost;
    disk[to].start[i].lacks_receipt = disk[from].start[i].lacks_receipt;
    disk[to].start[i].lost_had_it = disk[from].start[i].lost_had_it
  }
  skip
}

inline copy_etcd(to, from) {
  etcd[to].timeline = etcd[from].timeline; etcd[to].last_seen = etcd[from].last_seen;
  etcd[to].placed = etcd[from].placed; etcd[to].placed_had_it = etcd[from].placed_had_it
}

inline go_back(l, by_files) {
  copy_disk(l, BACKUP + l);
  is_up[l] = false; is_unsealed[l] = by_files; was_put_back[l] = by_files
}

inline restore(both, witness_by_files, bystander_by_files) {
  if
  :: both ->
     if
     :: disk[WITNESS].has_entry && !disk[BACKUP + WITNESS].has_entry -> disk[BACKUP + BYSTANDER].is_untold = true
     :: else
     fi;
     go_back(BYSTANDER, bystander_by_files);
     copy_etcd(0, 1)
  :: else
  fi;
  go_back(WITNESS, witness_by_files);
  restores++; is_shown = false; is_announced = false
}

inline start_from_disks(l) {
  clock++;
  if
  :: l == WITNESS && etcd[0].placed > LATEST_ID(l) ->
     disk[l].start[disk[l].starts].lost = etcd[0].placed;
     disk[l].start[disk[l].starts].lost_had_it = etcd[0].placed_had_it
  :: else
  fi;
  if
  :: l == WITNESS ->
     etcd[0].placed = clock;
     etcd[0].placed_had_it = disk[l].has_entry && LATEST_ID(l) == receipt_start;
     disk[l].start[disk[l].starts].is_lone = is_up[BYSTANDER] && LATEST_ID(BYSTANDER) <= etcd[0].last_seen;
     disk[l].start[disk[l].starts].lacks_receipt = !disk[l].has_entry
  :: else
  fi;
  disk[l].starts++;
  LATEST(l).id = clock;
  if
  :: is_unsealed[l] ->
#ifdef SEALS_ARE_LOCAL
     LATEST(l).is_break = unannounced;
#else
     LATEST(l).is_break = proved;
#endif
     disk[l].is_untold = false;
     is_shown = is_shown || (l == WITNESS && !LATEST(l).is_lone)
  :: else -> assert(!was_put_back[l])
  fi;
  is_up[l] = true; is_unsealed[l] = false; was_put_back[l] = false
}

inline announce(l) {
  for (i : 0 .. EACH - 1) {
    if
    :: disk[l].start[i].is_break == proved && !disk[l].start[i].is_lone && disk[l].start[i].id > etcd[0].timeline ->
       etcd[0].timeline = disk[l].start[i].id
    :: else
    fi
  }
  is_announced = is_announced || (l == WITNESS && is_shown)
}

inline hear(l) {
  if
  :: etcd[0].timeline > disk[l].noted && disk[l].starts > 0 && !LATEST(l).is_break ->
     LATEST(l).is_break = by_hearsay; disk[l].is_untold = false
  :: else
  fi;
  if :: etcd[0].timeline > disk[l].noted -> disk[l].noted = etcd[0].timeline :: else fi;
  assert(!(is_announced && disk[l].is_untold));
  assert(restores > 0 || disk[l].starts == 0 || !LATEST(l).is_break)
}

/* As LogHistory::start_that_lacks() and LogHistory::proved_by(). */
inline show_receipt() {
  next = EACH; is_known = (receipt_start == 0);
  for (i : 0 .. EACH - 1) {
    if
    :: i < disk[WITNESS].starts && disk[WITNESS].start[i].id == receipt_start -> is_known = true
    :: i < disk[WITNESS].starts && disk[WITNESS].start[i].id > receipt_start && next == EACH -> next = i
    :: else
    fi
  }
#define NEXT disk[WITNESS].start[next]
  if
  :: next < EACH && (!is_known || NEXT.lacks_receipt) ->
#ifdef HEARSAY_EXPLAINS
     if :: !NEXT.is_break -> NEXT.is_break = proved :: else fi;
#else
     if :: !NEXT.is_break || NEXT.is_break == by_hearsay -> NEXT.is_break = proved :: else fi;
#endif
#ifndef LONE_EXPLAINS_ALL
     if :: receipt_start < NEXT.lost && !NEXT.lost_had_it -> NEXT.is_lone = false :: else fi;
#endif
     is_shown = true
  :: else
  fi
}

inline step_of(l) {
  if
  :: d_step { disk[l].starts < EACH && clock < STARTS -> start_from_disks(l) }
  :: d_step { is_up[l] -> announce(l) }
  :: d_step { is_up[l] -> hear(l) }
#ifdef RESEAL_AT_BOOT
  :: d_step { !is_up[l] -> is_unsealed[l] = false } /* It boots, and crashes before the log has started. */
#endif
  fi
}

active proctype World() {
  is_up[WITNESS] = true; is_up[BYSTANDER] = true;
end:
  do
  :: step_of(WITNESS)
  :: step_of(BYSTANDER)
  :: d_step { is_up[WITNESS] && is_up[BYSTANDER] -> etcd[0].last_seen = LATEST_ID(BYSTANDER) }
  :: d_step { is_up[WITNESS] && !has_receipt ->
       has_receipt = true; disk[WITNESS].has_entry = true; receipt_start = LATEST_ID(WITNESS) }
  :: d_step { is_up[WITNESS] && has_receipt -> show_receipt(); skip }
  :: d_step { backups < 2 && is_up[WITNESS] && is_up[BYSTANDER] ->
       backups++; copy_disk(BACKUP + WITNESS, WITNESS); copy_disk(BACKUP + BYSTANDER, BYSTANDER); copy_etcd(1, 0) }
  :: d_step { backups > 0 && restores < 2 -> restore(true, false, false) }
  :: d_step { backups > 0 && restores < 2 -> restore(true, true, false) }
  :: d_step { backups > 0 && restores < 2 -> restore(true, true, true) }
  :: d_step { backups > 0 && restores < 2 -> restore(false, false, false) }
  :: d_step { backups > 0 && restores < 2 -> restore(false, true, false) }
  od
}
