/* Replacing a backup, or a primary: one log, three brokers and etcd.
 *
 * Whoever holds a trusted copy may take on another broker and propose the pair, at any moment, since anyone may be
 * wrongly given up. A swap lands at any later time, even after its proposer has died. Brokers learn of placements late,
 * primaries learn late that a pairing has broken, and a broker may restart with an empty disk. The claim is that whoever
 * is trusted under the latest placement has every entry that was ever acknowledged.
 *
 * Each `#ifdef` is a shortcut that tests/model/check expects to break the claim. Flushes and older entries are left out. */

#ifndef ENTRIES
#define ENTRIES 2
#endif
#ifndef SWAPS
#define SWAPS 2
#endif
#ifndef RESTARTS
#define RESTARTS 1
#endif

#define NOBODY 3

/* Sets of entries are bit masks. */
byte written, acknowledged, restarts;

/* ---- etcd. Placements are numbered from 1. ---- */

byte latest = 1;
byte primary[SWAPS + 2], backup[SWAPS + 2];
typedef Swap { byte replaces, partner };
Swap swap[3];  /* On its way, by proposer. */

/* ---- The brokers ---- */

typedef Broker {
  byte copy;
  byte knows;       /* A placement. */
  bool is_party;    /* This process helped to make that placement. */
  bool trusted;
  bool proposing;   /* It does not know how its swap went. */
  byte source;      /* Whom it follows. */
  byte proposal_token[3];    /* For each source, the placement under which that one took it on. */
  /* What it believes of those that follow it. */
  bool paired;
  byte learner, backup_has, learner_has
};
Broker broker[3];

#define me broker[_pid]
#define names(placement, b) (primary[placement] == b || backup[placement] == b)
#define leads(b) (broker[b].is_party && primary[broker[b].knows] == b)
#define my_backup backup[me.knows]
#define has_all(b) ((acknowledged & ~broker[b].copy) == 0)
#define is_sound(b) (!broker[b].trusted || broker[b].knows != latest || has_all(b))

inline check() { assert(is_sound(0) && is_sound(1) && is_sound(2)) }

inline forget_followers() { me.paired = false; me.backup_has = 0; me.learner = NOBODY; me.learner_has = 0 }
inline forget_titles() { me.proposal_token[0] = 0; me.proposal_token[1] = 0; me.proposal_token[2] = 0 }

inline learn(next) {
  me.is_party = primary[next] == _pid && me.proposing && me.knows == next - 1 ||
                backup[next] == _pid && me.proposal_token[primary[next]] == next - 1;
  me.trusted = me.is_party;
  me.proposing = false;
  me.knows = next;
  if :: !me.trusted || me.source != primary[next] -> me.source = NOBODY :: else fi;
  forget_titles();
  forget_followers();
  check()
}

/* ---- Pairing. An invitation brings the sender's placement, so only one who knows the same can accept. ---- */

#ifdef FOLLOW_WHILE_PROPOSING
#define accepts(b) (b != _pid && broker[b].knows == me.knows && !leads(b))
#else
#define accepts(b) (b != _pid && broker[b].knows == me.knows && !leads(b) && !broker[b].proposing)
#endif

/* Its own copy becomes the source's, which may set it back. */
inline bring_into_step(b) {
  broker[b].source = _pid;
  broker[b].copy = me.copy;
  broker[b].proposal_token[_pid] = me.knows;
  broker[b].trusted = names(me.knows, b);
  if :: !broker[b].proposing -> broker[b].learner = NOBODY; broker[b].learner_has = 0 :: else fi;
  check()
}

#ifdef RESTARTED_BACKUP_NEEDS_NO_SWAP
#define may_return(b) true
#else
#define may_return(b) broker[b].is_party
#endif
#define may_add_learner (me.trusted && !me.proposing && me.source == NOBODY && latest <= SWAPS)
#define may_enlist(b) (may_add_learner && accepts(b) && !(me.paired && b == my_backup))

inline enlist(b) { me.learner = b; bring_into_step(b); me.learner_has = me.copy }

#define third (3 - primary[me.knows] - my_backup)
#define has_no_token(b) (!broker[b].proposal_token[0] && !broker[b].proposal_token[1] && !broker[b].proposal_token[2])
#define may_keep_third_copy(b) (accepts(b) && broker[b].source == NOBODY && has_no_token(b))

/* ---- Committing ---- */

#ifdef COMMIT_WITHOUT_LEARNER
#define held_by_all me.backup_has
#else
#define held_by_all (me.proposing -> me.backup_has & me.learner_has : me.backup_has)
#endif
#define follows(b) (b != NOBODY && broker[b].source == _pid)
#ifdef PROPOSE_BEFORE_IN_STEP
#define is_in_sync true
#else
#define is_in_sync ((me.backup_has & ~me.learner_has) == 0 && (me.paired || me.learner_has == me.copy))
#endif

active [3] proctype process() {
  d_step {
    primary[1] = 0; backup[1] = 1;
    me.knows = 1; me.source = NOBODY; me.learner = NOBODY;
    me.trusted = _pid < 2; me.is_party = _pid < 2
  }
  broker[0].knows && broker[1].knows && broker[2].knows;
end:
  do
  :: d_step { leads(_pid) && written < ENTRIES -> me.copy = me.copy | 1 << written; written++ }
  :: d_step { me.paired && follows(my_backup) -> broker[my_backup].copy = me.copy; me.backup_has = me.copy }
  :: d_step { follows(me.learner) -> broker[me.learner].copy = me.copy; me.learner_has = me.copy }
  :: d_step { (held_by_all & ~acknowledged) != 0 -> acknowledged = acknowledged | held_by_all; check() }

  /* A pairing breaks, and each side finds out in its own time. */
  :: d_step { me.source != NOBODY -> me.source = NOBODY }
  :: d_step { me.paired -> me.paired = false; me.backup_has = 0 }

  /* The same process, on a new link, is taken back without etcd. It may have set the learner back meanwhile. */
  :: d_step { leads(_pid) && !me.paired && accepts(my_backup) && may_return(my_backup) ->
#ifndef KEEP_LEARNER_WHEN_BACKUP_RETURNS
       me.learner = NOBODY; me.learner_has = 0;
#endif
       me.paired = true; bring_into_step(my_backup); me.backup_has = me.copy }

  /* A backup passes its copy on to the third broker, at any moment. That one gets no token and no trust. */
  :: d_step { me.trusted && my_backup == _pid && may_keep_third_copy(third) -> broker[third].copy = me.copy;
#ifdef TRUST_A_THIRD_COPY
       broker[third].trusted = true;
#endif
       check() }

  :: d_step { may_enlist(0) -> enlist(0) }
  :: d_step { may_enlist(1) -> enlist(1) }
  :: d_step { may_enlist(2) -> enlist(2) }
  :: d_step { may_add_learner && me.learner != NOBODY && is_in_sync && swap[_pid].replaces == 0 ->
       me.proposing = true; swap[_pid].replaces = me.knows; swap[_pid].partner = me.learner }
  :: d_step { swap[_pid].replaces != 0 ->
       if
       :: swap[_pid].replaces == latest && latest <= SWAPS -> latest++; primary[latest] = _pid; backup[latest] = swap[_pid].partner
       :: else
       fi;
       swap[_pid].replaces = 0; swap[_pid].partner = 0 }
  :: d_step { me.knows < latest -> learn(latest) }
  :: d_step { me.knows + 1 < latest -> learn(latest - 1) }

  :: d_step { restarts < RESTARTS ->
       restarts++;
       me.copy = 0; me.trusted = false; me.is_party = false; me.proposing = false; me.source = NOBODY;
       forget_titles(); forget_followers() }
  od
}
