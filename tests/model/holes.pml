/* Holes and their repair: two holders restart after a power cut, with any of their records bad.
 *
 * A record that was not flushed may be missing or torn. A record that was flushed may be spoiled, which a restart can tell
 * from a torn one. Each holder fills its holes from the other, and the longer copy leads if it has all that may have been
 * acknowledged. Otherwise the log waits for an operator, who keeps what is left and has placeholders stand for the rest.
 *
 * The claims are that no acknowledged entry is dropped without a placeholder, that no intact one is given up, and that the
 * log waits only if both disks are damaged, in a way that leaves some entry intact on neither.
 *
 * Each `#ifdef` is a shortcut that tests/model/check expects to break a claim. */

#ifndef ENTRIES
#define ENTRIES 4
#endif

#define up_to(n) ((1 << (n)) - 1)
#define bit(n) (1 << ((n) - 1))
#define most(a, b) ((a) > (b) -> (a) : (b))

byte appended, acknowledged;
byte flushed[2];
byte says_saved[ENTRIES + 1];  /* What each entry's record says was saved when it was written. */

/* What a restart finds. The sets of entries are bit masks. */
byte intact[2], spoiled[2], torn[2];
byte head[2], saved;

inline find_head(b) {
  head[b] = 0;
  do :: intact[b] & bit(head[b] + 1) -> head[b]++ :: else -> break od
}

#ifdef BAD_LAST_RECORD_IS_TORN
#define is_in_doubt(n) false
#elif defined(TORN_RECORD_IS_DAMAGE)
#define is_in_doubt(n) ((spoiled[0] | torn[0]) > up_to(n) && (spoiled[1] | torn[1]) > up_to(n))
#elif defined(ONE_SPOILED_RECORD_IS_ENOUGH)
#define is_in_doubt(n) ((spoiled[0] | spoiled[1]) > up_to(n))
#else
#define is_in_doubt(n) (spoiled[0] > up_to(n) && spoiled[1] > up_to(n))
#endif

active proctype holders() {
  byte b, n, anywhere, kept, last;
  do
  :: d_step { appended < ENTRIES -> appended++; says_saved[appended] = acknowledged }
  :: d_step { flushed[0] < appended -> flushed[0]++ }
  :: d_step { flushed[1] < appended -> flushed[1]++ }
  :: d_step { flushed[0] > acknowledged && flushed[1] > acknowledged -> acknowledged++ }
  :: break
  od;

  /* The power fails, and both disks may be damaged. */
  atomic {
    for (b : 0 .. 1) {
      for (n : 1 .. appended) {
        if
        :: intact[b] = intact[b] | bit(n); saved = most(saved, says_saved[n])
        :: n <= flushed[b] -> spoiled[b] = spoiled[b] | bit(n)
        :: n > flushed[b] -> torn[b] = torn[b] | bit(n)
        :: n > flushed[b]
        fi
      }
    }
  }

  atomic {
    anywhere = intact[0] | intact[1];
#ifdef COMPARE_BEFORE_FILLING
    skip;
#else
    intact[0] = anywhere; intact[1] = anywhere;
#endif
    find_head(0); find_head(1);
    last = most(head[0], head[1]);
    if
    :: last >= saved && !is_in_doubt(last) -> assert(last >= acknowledged)
    :: else ->
       assert(spoiled[0] && spoiled[1] && !(anywhere & bit(last + 1)));

       /* The operator's order. The log now ends at the newest entry that either holder has had. */
#ifdef GIVE_UP_ALL_AFTER_A_HOLE
       kept = up_to(last);
#else
       kept = anywhere;
#endif
       do :: (anywhere | spoiled[0] | spoiled[1]) > up_to(last) -> last++ :: else -> break od;
       assert(last >= acknowledged && (anywhere & ~kept & up_to(acknowledged)) == 0)
    fi
  }
}
