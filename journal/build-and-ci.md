# A faster build, and a CI that cannot pass by accident

**Status: stands,** but [ci-in-one-queue.md](ci-in-one-queue.md) replaces its schedule.

## The problem

At 47954efc, CI took 2,507 s, and most of that was compiling. `make weir` took 28 minutes of processor time, and the other targets 41 more. Every file parsed Boost.JSON, fmt and
GoogleTest again, and three headers of settings and counters were read by nearly all.

## What was changed

| Change | Gain |
|---|---|
| Unity builds of 12 files, and precompiled headers, measured together | `make` on a quiet machine of 32 cores: 89.5 s before, 48 s after |
| Each area declares its own settings and counters ([declaring-settings.md](declaring-settings.md)) | A new setting compiles one folder again |
| Each end-to-end case is a test of its own | 311 cases take 126 s side by side, and 15 minutes of processor time |
| Real brokers and compilers get separate halves of the cores | Both run at once, and no broker is starved into a failover |
| clang-tidy remembers which files have passed | A cold run takes 40 minutes of processor time, and a warm one only what changed |
| A stage passes by leaving a file | One that was killed or never started fails the run |

The sanitizers' builds cost 68 (address) and 28 (thread) minutes of processor time, and the fuzzers 12.

With no cache, `make` took 15.2 minutes of processor time at 444463e9, one of them in the kernel, and 57 s on the quiet machine. The aim was 15.

All of CI took 1,463 s at 299ecdbc with a partly warm cache. It waited 460 s for one test program under AddressSanitizer, which now runs in nine parts. The fuzzers now run beside the sanitizers' builds.
At equal priority that starved them: one managed 18 runs in its ten seconds. So those builds give way.

## Wrong guesses

- **Stories at -O1.** One story file compiles in 5.6 s instead of 7.0, and then runs slower. It was not worth a second set of flags.
- **The released version at -O0**, for the tests of upgrades. It crashed. The client and the broker each had a `weir::Session`, and without inlining the linker took one's destructor for the
  other's. Optimised builds had hidden that by luck. The client's class is now in an inline namespace.

## Tests that rest on timing

A review named the cases that read memory or processor time once, or sleep in place of waiting for a state: three in `tenant_memory_test.py`, two in `etcd_rejoin_test.py`, and one each in `filter_costs_test.py` and
`fatal_session_test.py`. At 0e265638 all seven ran side by side on six cores of a busy machine, three times in each of the three builds. All 63 passed, and none was changed.
[The costly tenant's case](bugs/costly-tenant-is-not-always-unloaded.md) passed 18 times of 18 under AddressSanitizer, six at a time on those cores.
