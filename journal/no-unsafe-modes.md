# No unsafe modes, and time limits that measure time

## The problem

Twelve known losses and wrong answers needed a setting that was off by default, a program from before `47954efc`, or a time limit.
Each had a test that was expected to fail, or a paragraph of warning. None of the first two kinds could be mended, since the loss was the feature.

| What | What it gained | What it cost |
|---|---|---|
| `flushes_before_delivery` below 2 | A median of 8.7 ms against 10.2, in builds that differed otherwise too | Skipped, repeated and reordered events after two faults |
| `acknowledge_before_flush` | A publish took 3.7 ms against 5.6 | Acknowledged events, in a power cut |
| `when_full=end-sessions` | Publishing went on beside an absent subscriber | It ended paused and firewalled clients, and spared dead ones |
| Opens and orders without a condition | Older clients worked | A late copy fenced a live process, or undid a later order |

## The choice

All four are gone. `session_limit` and `--max-lag` remain for operators who prefer publishing, and their rule can be stated: so many seconds. "At fault" could not.
With the settings went the survey of backlogs, the record of who had hung up (from the socket to the session's log), inherited history and the reserve for resent events.
The checkers of "once" and "order" lost their only excuse.

Three things stay, because stored data needs them:

- `commits_saved_since`, since a stored placement may be of a log that delivered unsaved events.
- The window of IDs that a publisher's new process skips. It is worked out when a log is replayed, so dropping it would change stored IDs.
- The claim that is derived for a record without one. `47954efc` copies such records into its own snapshots.

`47954efc` writes only the settings that it was given, so its folders open unless one of the three was set by hand. The peer protocol is now version 2.
On real processes, an old folder opened, an old subscriber got what it was owed, and status named an old broker and both versions.

## Time limits

Each round was charged as one `watermark_interval`, though it lasts until a fence has passed. It is now charged for as long as it took.

The other fault was that one burst made a whole round count against a client. Two stories pull in opposite directions. In one, a client reads at once, and the brokers cannot keep up.
In the other, a client reads steadily at half the feed's rate, with a limit of 10 s.

| A backlog counts if | The prompt reader | The slow one, with 16 KiB or 32 MiB of buffer | With 2 KiB |
|---|---|---|---|
| It was large at any moment (before) | Ended | Ended | Ended |
| And it never emptied in the round | Spared | Ended | **Still there after 120 s** |
| And there has lately been one for most of the time (chosen) | Spared | Ended | Ended |

The second was the plan, and passed every story that existed. But a replay waits for room, and with a small buffer that means waiting until it is empty.

## Wrong guesses

- The first story of bursts passed without the fix. Its small window also slowed the links between brokers, so the edge was as late as the session. It needed a wide, long path and small chunks.
- `StaleCopy.SuppliesARecoveryThatIsInterruptedTwice` began to lose an event once orders took two steps. It waited for 12 records before it destroyed their source, but there are 13 with the recovery's mark.
  It had passed only because the last one shared a flush with the others.
- The stories in which a spy compares what it is sent had never been sent a claim. Claims come from one generator for all tenants, so their random bits do differ, and are now left out of the comparison.
  That they reveal nothing rests on the mixing in `next_claim`, which no test shows.

## Tests

| Loss | Now |
|---|---|
| Fewer flushes skip, repeat, reorder or hide a restore; an early acknowledgement is lost | Refused: `test_no_setting_gives_up_a_flush_or_ends_sessions_for_room` |
| A paused client is ended | `Retention.SparesAConnectedSessionWhoseProcessIsPaused` |
| So is one that a firewall resets | `Retention.SparesASessionThatAFirewallResetsAndKeepsOut` |
| A silent machine, or an idle STOMP subscriber, is not | Nobody is: `Retention.SparesASessionWhoseMachineHasLostPower`, `NeverConfirming.GetsPublishesRefusedIfItHasNoTimeLimit` |
| A late Open without a claim is obeyed | `NameResolverTest.RefusesAnOpenWithoutAClaim` |
| So is a late order without a revision | `LateOrder.WithoutARevisionOrAMomentIsRefused` |
| An earlier build's record hides a restore | `RestoredRecordTest.EndsItTooIfTheRecordNamesNoStart` |
| Bursts are blamed on the client | `Retention.SparesAClientThatReadsEachBurstAtOnce`, which failed before |
| A stream stays untrimmed | `Retention.EndsASessionOnTimeThoughRoundsAreSlow`, which failed before |

## A random stream for each choice

Removing a setting from the simulator's plan shifted every later draw, and new settings had been hidden in the low digits of other draws to avoid that.
Now each setting, each round, each kind of fault and each action of the workload draws from a stream that is seeded by the seed and its name.
Kinds of fault are picked by the highest draw, so a new kind changes only the picks that it wins. Delays and torn writes still share one stream, which left the stories' timing alone.

This keeps a seed's plan, but not its outcome: any change to the brokers moves the messages. So the four seeds that stood for known issues became stories.

Over seeds 1 to 1,000, each of 131 counted faults and rare paths was reached in as many seeds as at `47954efc`, within three standard deviations. Fewer owed deliveries were checked:
634,000 against 819,000. All five planted bugs are still caught.

That difference was traced later, with a build of 0.3.0 that counts 632,000. Half of it is two seeds of `47954efc`, with 64,000 and 29,000, which had drawn both an overload and small disks. The next two
thousands of seeds gave 694,000 against 680,000, and 827,000 against 705,000. The rest goes with shorter runs, which publish fewer events: the median seed has 278 deliveries where it had 329.
Quicker failovers would explain that, but it was not shown. The counting function is the same, and in the second thousand so are the deliveries for each event (1.06 and 1.10).
