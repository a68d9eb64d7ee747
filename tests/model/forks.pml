/* etcd has forked, and each branch has two writes, at revisions 1 and 2. Three brokers each try to confirm one of
 * them by polling two of three witnesses. All confirmed writes must be on one branch.
 *
 * A set of writes is a byte. Bits 0 and 1 are the first branch's, and bits 2 and 3 the second's. */

#define BRANCH(write) ((write) & 3 -> 3 : 12)
#define REVISION(write) ((write) & 10 -> 2 : ((write) -> 1 : 0))
#define UP_TO(write) ((write) & 10 -> 15 : ((write) -> 5 : 0))

byte unconfirmed[3], confirmed[3]; /* What each witness holds. */
byte acted_on;

inline ask(witness) {
  d_step {
#ifdef KEEP_ONLY_THE_HIGHEST_REVISION
    unconfirmed[witness] = (REVISION(own) > REVISION(unconfirmed[witness]) -> own : unconfirmed[witness]);
#else
    unconfirmed[witness] = (unconfirmed[witness] | own) & ~UP_TO(confirmed[witness]);
#endif
    heard = heard | unconfirmed[witness];
#ifndef CONFIRM_A_BARE_REVISION
    heard = heard | confirmed[witness];
#endif
  }
}

active [3] proctype broker() {
  byte own, heard, first, told;
  if :: own = 1 :: own = 2 :: own = 4 :: own = 8 fi;
  select (first : 0 .. 2);
  ask(first);
  ask((first + 1) % 3);
  if
  :: heard & ~BRANCH(own) /* The read of the root lacks a write, and a rebuild begins. */
  :: else ->
    acted_on = acted_on | own;
    assert((acted_on & ~BRANCH(own)) == 0);
    for (told : 0 .. 2) {
      d_step {
        confirmed[told] = (REVISION(own) > REVISION(confirmed[told]) -> own : confirmed[told]);
        unconfirmed[told] = unconfirmed[told] & ~UP_TO(confirmed[told]);
      }
    }
  fi
}
