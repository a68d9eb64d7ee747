/* Orders to recover a stream: one placement in etcd, two attempts on different brokers, and a holder that may return
 * with a whole copy at any moment. recovery.pml covers the recoveries that need no operator.
 *
 * Each attempt has a command, whose order may arrive at any time, and a broker, whose swaps may land at any time, even
 * after it has died. Either may stop for good at any step. Each broker may lack a range of entries. The claims are:
 * - a disk has a placeholder only if etcd has recorded a loss, and the holder does not then go on unasked;
 * - no two attempts write the same mark, and the holder never uses a mark's epoch;
 * - nothing is given up, and no attempt leads, once the holder has cancelled it;
 * - an order is not recorded after its command has failed.
 *
 * Each `#ifdef` is a shortcut that tests/model/check expects to break a claim. */

#define NOBODY 2

/* The placement. */
byte revision, order = NOBODY, reserved;
bool is_pending, has_lost;

bool ever_lost;
byte mark[2], ordered_at[2];
bool is_sent[2], has_failed[2], is_cancelled[2], has_placeholder[2], has_led;

active [2] proctype command() {
  byte me = _pid;
  atomic { ordered_at[me] = revision; is_sent[me] = true };
  /* It has had no answer, or a refusal of one copy of the order. */
#ifndef FAIL_WITHOUT_A_WRITE
  atomic { if :: revision == ordered_at[me] -> revision++ :: else fi };
#endif
  has_failed[me] = order != me
}

inline give_up_range() { assert(ever_lost && !is_cancelled[me]); has_placeholder[me] = true }

active [2] proctype broker() {
  byte me = _pid - 2, seen, epoch;
end_arrives:
  atomic { is_sent[me] && revision == ordered_at[me] -> seen = revision; epoch = reserved + 1 };
#ifdef MARK_BEFORE_RECORD
  atomic { mark[me] = epoch; assert(mark[0] != mark[1]) };
#endif
end_recorded:
  atomic { revision == seen -> assert(!has_failed[me]);
    order = me; is_pending = true; reserved = epoch; revision++; seen = revision;
#ifdef NEXT_ORDER_FORGETS_LOSS
    has_lost = false
#endif
  };
  atomic { mark[me] = epoch; assert(mark[0] != mark[1]) };
  if
  :: skip
  :: skip;
#ifdef PLACEHOLDER_BEFORE_RECORD
     give_up_range();
#endif
end_loss_recorded:
     atomic { revision == seen -> has_lost = true; ever_lost = true; revision++; seen = revision };
     give_up_range()
  fi;
end_placed:
  atomic { revision == seen -> assert(!is_cancelled[me]); is_pending = false; has_lost = false; has_led = true; revision++ }
}

active proctype holder() {
  byte seen, epoch;
  bool saw_pending;
end:
  do
  :: atomic {
#ifdef CANCEL_AFTER_A_LOSS
       !has_led ->
#else
       !has_led && !(is_pending && has_lost) ->
#endif
       seen = revision; saw_pending = is_pending; epoch = reserved + 1 };
     atomic {
       if
       :: revision != seen
       :: revision == seen && saw_pending -> is_cancelled[order] = true; order = NOBODY; is_pending = false; revision++;
#ifdef CANCEL_FREES_THE_EPOCH
          reserved = 0
#endif
       :: revision == seen && !saw_pending ->
          assert(!has_placeholder[0] && !has_placeholder[1] && epoch > mark[0] && epoch > mark[1]);
          reserved = epoch; revision++; break
       fi }
  od
}
