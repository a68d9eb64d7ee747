# The bugs of the last review

**Status: a record.** A review of `6f17164` reproduced 106 bugs, and more were found while those were being fixed. Each has a file
here, named after its reproduction, that says how it showed, what caused it and how it was fixed. The table gives only the first sentence
on its test and on its cost. What is still open is under [Known issues](../../README.md#known-issues).

## What the fixes cost together

`bench/load/run nine --seconds 20` plays the full load on 9 brokers, without TLS. It ran on an otherwise idle machine of 32 cores, three
times for each build, in turn. No run had an error or a refusal. The fixes were not measured one by one, but waiting for both disks before
delivery is the likely cause of the added latency. A few small fixes came after `4639016`.

| Build | p50, ms | p99, ms | p99 of the worst second, ms | Change p99, ms | Brokers' cores |
|---|---|---|---|---|---|
| `6f17164` | 9.0, 8.7, 8.7 | 16.1, 15.4, 16.1 | 18.9, 17.9, 28.2 | 129, 121, 135 | 6.62, 6.51, 6.47 |
| `4639016` | 10.2, 10.2, 10.5 | 18.9, 19.5, 20.5 | 23.6, 26.6, 24.1 | 147, 143, 152 | 6.85, 6.81, 6.99 |

Later, `bench/tls_cost --rounds 1 --seconds 15` played the same load without security and with it, again three times for each build, in
turn. By then the delivery lease and all the accounting for tenants were in. No run had an error. The machine's speed varied, so only
figures in the same place of each list ran side by side.

| Build | Security | p50, ms | p99, ms | Change p99, ms | Brokers' cores | Brokers' memory, MB |
|---|---|---|---|---|---|---|
| `6f17164` | Off | 9.2, 9.5, 8.4 | 17.9, 17.9, 14.9 | 156, 156, 104 | 7.00, 7.06, 5.93 | 3,029, 3,037, 3,020 |
| `16287b1` | Off | 10.8, 10.2, 10.0 | 19.5, 18.9, 18.4 | 148, 139, 125 | 7.13, 6.72, 6.34 | 3,072, 3,065, 3,070 |
| `6f17164` | On | 11.5, 11.0, 9.5 | 70, 59, 37 | 184, 168, 172 | 8.95, 9.08, 8.33 | 3,372, 3,337, 3,319 |
| `16287b1` | On | 15.1, 11.8, 12.0 | 84, 68, 70 | 193, 168, 172 | 9.65, 8.89, 8.85 | 3,404, 3,381, 3,363 |

The same comparison was made once more at `857594b2`. No run had an error. The median of p99 rose from 15.4 to
18.9 ms without security, and from 41 to 65 ms with it. The brokers take 3 to 6% more processor time.

| Build | Security | p50, ms | p99, ms | Change p99, ms | Brokers' cores | Brokers' memory, MB |
|---|---|---|---|---|---|---|
| `6f17164` | Off | 8.7, 8.7, 8.7 | 15.9, 15.4, 15.4 | 135, 115, 109 | 6.24, 5.92, 6.12 | 3,025, 3,037, 3,019 |
| `857594b2` | Off | 10.0, 10.2, 10.0 | 18.9, 18.9, 19.5 | 129, 135, 135 | 6.43, 6.50, 6.46 | 3,078, 3,076, 3,083 |
| `6f17164` | On | 9.7, 10.0, 9.5 | 42, 41, 37 | 172, 176, 172 | 8.49, 8.45, 8.33 | 3,319, 3,306, 3,312 |
| `857594b2` | On | 11.8, 13.3, 11.8 | 52, 72, 65 | 164, 160, 164 | 8.70, 9.21, 8.75 | 3,350, 3,405, 3,358 |

It was made again once every delivery [waited for the edge's backup](slow-clock-prolongs-a-lease.md). No run had an error. **The median
of p99 was then three times that of `6f17164` without security, and over twice with it.** Processor time is about the same.

| Build | Security | p50, ms | p99, ms | Change p99, ms | Brokers' cores | Brokers' memory, MB |
|---|---|---|---|---|---|---|
| `6f17164` | Off | 8.7, 9.0, 8.7 | 17.4, 20.0, 16.9 | 135, 123, 113 | 6.31, 6.37, 6.23 | 3,035, 3,035, 3,040 |
| With that wait | Off | 13.6, 12.3, 12.3 | 68, 54, 54 | 125, 100, 102 | 6.49, 6.07, 6.02 | 3,140, 3,162, 3,119 |
| `6f17164` | On | 11.3, 10.2, 10.8 | 86, 51, 52 | 238, 188, 184 | 9.08, 8.67, 8.86 | 3,352, 3,325, 3,334 |
| With that wait | On | 18.4, 17.4, 18.4 | 115, 117, 115 | 197, 201, 197 | 8.47, 8.44, 8.44 | 3,433, 3,426, 3,419 |

An earlier set ran while other work took the machine's processors. Its p99 was 29-51 ms for `6f17164` against 109-172 ms without security,
and 82-104 ms against 148-221 ms with it.

The last comparison was made at `f8152a97`, on a day when both builds were slower. No run had an error. **The median of p99 is 107 ms against 23 ms without
security, and 168 ms against 80 ms with it.**

| Build | Security | p50, ms | p99, ms | Change p99, ms | Brokers' cores | Brokers' memory, MB |
|---|---|---|---|---|---|---|
| `6f17164` | Off | 10.5, 9.5, 9.2 | 32, 23, 19 | 180, 152, 148 | 7.59, 7.15, 6.96 | 3,064, 3,062, 3,040 |
| `f8152a97` | Off | 19.5, 18.4, 14.9 | 107, 111, 82 | 193, 201, 152 | 7.52, 7.47, 7.03 | 3,211, 3,207, 3,178 |
| `6f17164` | On | 12.0, 13.6, 11.0 | 72, 109, 80 | 180, 295, 221 | 9.64, 9.83, 9.15 | 3,347, 3,408, 3,350 |
| `f8152a97` | On | 28.7, 44.0, 26.1 | 168, 217, 148 | 287, 377, 246 | 8.78, 8.86, 8.74 | 3,460, 3,475, 3,456 |

A second set ran it beside `b9a63897`, which has that wait and lacks the fixes made since. Those cost nothing that could be told from the noise.

| Build | Security | p50, ms | p99, ms | Change p99, ms | Brokers' cores | Brokers' memory, MB |
|---|---|---|---|---|---|---|
| `b9a63897` | Off | 14.6, 14.6, 14.3 | 80, 82, 76 | 143, 143, 139 | 6.96, 6.86, 6.82 | 3,168, 3,178, 3,170 |
| `f8152a97` | Off | 15.9, 15.1, 13.1 | 88, 88, 65 | 160, 156, 123 | 7.15, 7.05, 6.52 | 3,172, 3,173, 3,154 |
| `b9a63897` | On | 27.7, 23.0, 17.9 | 180, 160, 107 | 303, 262, 180 | 8.74, 8.65, 8.44 | 3,464, 3,474, 3,406 |
| `f8152a97` | On | 21.5, 21.0, 17.4 | 139, 143, 109 | 225, 238, 188 | 8.69, 8.69, 8.46 | 3,451, 3,420, 3,434 |

`bench/load/faults --calm --tenants 36 --seconds 15` spread the load over 36 tenants with default quotas, three times at `d2c5f58`. Nothing
was wrong or refused, and no tenant was shed. The machine was overloaded then, so its latencies say nothing.

## Every bug

| Bug | State | Test | Cost |
|---|---|---|---|
| [abandoned-placeholder-returns-in-a-later-backup](abandoned-placeholder-returns-in-a-later-backup.md) | Fixed | `OnlyFormerHolders.DoNotBringAnAbandonedPlaceholderIntoARecordedRecovery` and `ARecoveredCopy.DoesNotGetItsPlaceholderBackWhileTheNextCopyIsFetched`. | A broker that has withdrawn a recovery keeps one more segment until it has fetched the history. |
| [abandoned-recovery-can-still-cost-events](abandoned-recovery-can-still-cost-events.md) | Fixed | `OnlyFormerHolders.*`, `OnlyLongFormerHolders.*`, `AWithdrawnRecovery.*`, `AHolderThatWithdrawsARecovery.*`, `ARecoveredCopy.*` and `LocalLogTest.KeepsARecoveredCopyThatAnEarlierBuildTookUpAgain`. | The journal's record of kind 6 has a new use ([disk.md](../../docs/disk.md#recoveries)). |
| [abandoned-recovery-misleads-the-next](abandoned-recovery-misleads-the-next.md) | Fixed | `AnAbandonedRecovery.*`, for a former holder and for a broker that never had the log. | None in formats. |
| [administrator-deletes-anothers-session](administrator-deletes-anothers-session.md) | Fixed | `AnAdministrator.ThatDeletesItsOwnSessionIsNotTakenToMeanAnothers`, and `Subscribing.ASessionThatDeletesItselfSaysThatANameWithASlashIsItsOwn` for the client. | Open has a new optional field, `is_own_name`. |
| [announced-http-bodies-hide-memory](announced-http-bodies-hide-memory.md) | Fixed | `HttpServer.DoesNotCountABodyThatIsOnlyAnnounced`. | None. |
| [attribute-name-forges-a-line](attribute-name-forges-a-line.md) | Fixed | `test_for_people_an_attribute_name_cannot_begin_a_line` in `tests/end_to_end/client_commands_test.py`. | Names with other letters are now printed in quotes. |
| [attribute-poses-as-the-payload](attribute-poses-as-the-payload.md) | Fixed | `Event.RefusesNanAndBadNames`. | The name can no longer be used. |
| [audit-readers-fall-behind](audit-readers-fall-behind.md) | Fixed | `tests/audit/run --secure --series crashes --seed 505030` is the run that failed. | None for users. |
| [blocked-stderr-stops-a-restart](blocked-stderr-stops-a-restart.md) | Fixed | `tests/end_to_end/blocked_stderr_test.py`. | None. |
| [burst-of-changes-fills-the-reserve](burst-of-changes-fills-the-reserve.md) | Fixed | `SmallDisks.HaveRoomForABurstOf...`. | On a full disk a session group takes about 27 MiB of filters a second with the default reserve, and a quarter of that once it is exhausted. |
| [burst-outruns-a-disk-that-is-not-yet-full](burst-outruns-a-disk-that-is-not-yet-full.md) | Fixed | `SmallDisks.KeepRoomForTheFirstSnapshotOfABurstOfSessions`, which was an expected failure, `DisksWithLittleToSpare.*` and `EdgeTest.BookmarksTakeTurns...`. | With the default reserve, a group takes at least 16 MiB of changes, and 8 MiB each of new and reopened sessions, in each heartbeat while its disk is not full. |
| [burst-unloads-every-costly-tenant](burst-unloads-every-costly-tenant.md) | Fixed | `ManyTenants.AreNotBlamedForABurstOfWhichEachCouldHaveHadItsPartAlone` and `DispatcherTest.ATenantIsChargedForABurstAboutWhatItsFiltersWouldTake`. | Tenants that overload a broker together are unloaded later, since each first spends its own quarter of a second. |
| [bursts-are-blamed-on-the-client](bursts-are-blamed-on-the-client.md) | Open | `tests/known_issues/bursts-are-blamed-on-the-client`, which is expected to fail. | None. |
| [busy-broker-never-completes-a-failover](busy-broker-never-completes-a-failover.md) | Fixed | `Learner.FetchesTheHistoryHoweverBusyItsDiskIs` and `FindingCopies.IsNotHeldUpByALearnerThatSeemsWellButGetsNowhere`. | While a log is being copied to a busy disk, a flush there may carry a megabyte more. |
| [busy-link-is-closed-as-idle](busy-link-is-closed-as-idle.md) | Fixed | `IdleLink.IsNotClosedBeforeThePeerHasSaidThatItIsNotWanted`. | None. |
| [catching-up-subscriber-misses-resent-events](catching-up-subscriber-misses-resent-events.md) | Fixed | `ADiskIsLostAsItsPartnerCrashes.AndASubscriberThatIsCatchingUpMissesNothing`. | Delivery waits for the slower of the two flushes. |
| [certificates-expire-without-warning](certificates-expire-without-warning.md) | Fixed | `CertificateExpiry.*` and `TlsTest.AContextKnowsWhenItsFirstCertificateExpires`. | None. |
| [change-of-rights-tells-publishers-data-lost](change-of-rights-tells-publishers-data-lost.md) | Fixed | `test_a_publisher_whose_name_changes_with_its_rights_is_told_so` in `tests/end_to_end/tenant_rights_test.py`, and `NameResolverTest.APublisherThatOpenedBothItsNamesIsEndedOnlyIfItUsedTheOther`. | One more look-up when a publisher resumes. |
| [cheap-frames-on-many-connections-starve-other-tenants](cheap-frames-on-many-connections-starve-other-tenants.md) | Fixed | `ReadQueue.GroupsGetEqualTime...`, `EventLoopTest.AGroupWithManyConnections...`, `ConnectionTableTest.EachTenantsConnectionsShareOneInputGroup` and `RetentionTest.ASessionIsNotBlamedWhileItsConfirmationMayBeWaitingToBeRead`. | The steady clock is read once for each frame from a client. |
| [cleared-filters-keep-their-places](cleared-filters-keep-their-places.md) | Fixed | `ThePlacesOfClearedFilters.*`, `SparseArray.*` and `Index.GivesBackTheMemoryOfFiltersThatHaveGone`. | Each match follows one more pointer. |
| [client-given-host-name-never-gets-change-answered](client-given-host-name-never-gets-change-answered.md) | Fixed | `Finding.DoesNotDisplaceItsOwnChannelThroughAnotherAddressOfTheSameBroker`. | An Open is sent before the Welcome arrives, so the first use of an unknown address can still reopen the session once. |
| [client-is-kept-out-by-its-own-connections](client-is-kept-out-by-its-own-connections.md) | Fixed | `Finding.WaitsForRoomInItsQuotaAndKeepsNoIdleConnectionMeanwhile`. | A client that is being refused makes up to twice as many connections. |
| [client-knows-only-replaced-brokers](client-knows-only-replaced-brokers.md) | No fix is possible | `Identity.AClientThatSlept...` is expected to fail. | None. |
| [colliding-attribute-names-stall-a-broker](colliding-attribute-names-stall-a-broker.md) | Fixed | `KeyedHash.*` shows that the secret matters, and `tests/end_to_end/hash_tables_test.py` that no table lacks it. | Two multiplications for each look-up. |
| [colliding-subscription-ids-stall-brokers](colliding-subscription-ids-stall-brokers.md) | Fixed | `KeyedHash.*` shows that the secret matters, and `tests/end_to_end/hash_tables_test.py` that no table lacks it. | Two multiplications for each look-up. |
| [colliding-values-stall-edge-and-relays](colliding-values-stall-edge-and-relays.md) | Fixed | `KeyedHash.*` shows that the secret matters, and `tests/end_to_end/hash_tables_test.py` that no table lacks it. | Two multiplications for each look-up. |
| [console-says-a-delivered-stomp-event-is-stopped](console-says-a-delivered-stomp-event-is-stopped.md) | Fixed | `test_an_event_from_stomp_is_explained_with_both_values_of_a_header` in `tests/end_to_end/console_test.py`. | None. |
| [costly-tenant-slows-a-shared-replay](costly-tenant-slows-a-shared-replay.md) | Fixed | `ASharedReplay.*` and `ReplaySchedulerTest.ATenantThatWasDropped...`. | A tenant that is dropped has the rest of its range fetched again. |
| [crash-leaves-a-stomp-session](crash-leaves-a-stomp-session.md) | Partly fixed | `GatewaySessions` in `tests/end_to_end/retention_test.py`, `RetentionTest.ATemporarySessionOfAnEarlierProcess...` and `ProofThatAProcessIsGone.*`. | These names are about 20 bytes longer. |
| [crowded-broker-stays-full](crowded-broker-stays-full.md) | Fixed | `FileDiskTest.SpareFilesGoWhenNothingIsLeft...`. | A nearly full broker makes new files instead of using old ones again, so its flushes are slower. |
| [dead-broker-becomes-a-witness](dead-broker-becomes-a-witness.md) | Fixed | `SharedHosts.ABrokerThatHasJustLostPowerDisplacesNoRunningWitness`. | Draining a witness takes up to about half a second longer. |
| [dead-broker-displaces-a-slow-witness](dead-broker-displaces-a-slow-witness.md) | Fixed | `SharedHosts.AHostThatHasJustLostPowerDisplacesNoWitnessWhoseDiskIsSlow`, which needs no change to the lease to fail. | Replacing a witness whose disk hangs waits for the newcomer's next heartbeat. |
| [dead-brokers-cannot-be-retired](dead-brokers-cannot-be-retired.md) | Fixed | `ClusterHealth.ADeadBrokerHoldsUpOnlyTheDrainOfALiveOne...`. | None. |
| [dead-process-fences-its-successor](dead-process-fences-its-successor.md) | Fixed | `LateOpen.OfAPublisherThatHasGone...` and `LateOpen.OfASubscriberThatHasGone...`. | See [the cost of claims](fenced-publisher-takes-its-name-back.md). |
| [declining-backup-stalls-its-log](declining-backup-stalls-its-log.md) | Fixed | `Learner.ReplacesABackupThatIsLinkedButKeepsDeclining`. | A backup that would have accepted a moment later is replaced, and its history is copied. |
| [deposed-edge-goes-on-delivering](deposed-edge-goes-on-delivering.md) | Fixed | `DeposedEdge.*`, with a slow takeover and a quick one. | One small message each way in every heartbeat, for each session group. |
| [deposed-edge-unbinds-a-live-session](deposed-edge-unbinds-a-live-session.md) | Fixed | `NameResolverTest.ABindingOutlastsItsInvitationUnlessTheLogShowsThatItIsUnused`, and the story `EdgesInvitation.DoesNotTakeTheNameOfASessionThatItsSuccessorHas`, which loses an event without the fix. | One log entry for each invitation that goes unused. |
| [discarded-placeholder-returns-at-a-restart](discarded-placeholder-returns-at-a-restart.md) | Fixed | `ARecoveredCopy.IsForgottenForGoodWhenItIsDiscarded`, `ARecoveredCopy.IsForgottenIfARestartFollowsItsDiscard` and `AStrayPlaceholder.*`. | A broker that has held a log's placeholder keeps one more segment whenever it fetches a new copy of that log. |
| [discarded-recovery-returns-at-a-restart](discarded-recovery-returns-at-a-restart.md) | Fixed | `AnAbandonedRecovery.DoesNotComeBack*` and `AnAbandonedRecovery.DoesNotTrimALogThatHasSincePassedItsEpoch`. | None in formats or speed. |
| [drain-brings-back-a-retired-broker](drain-brings-back-a-retired-broker.md) | Fixed | `LateOrder.ToDrainLeavesARetiredBrokerRetired`. | None. |
| [drain-hurries-the-loss-of-a-witness](drain-hurries-the-loss-of-a-witness.md) | Fixed | `SharedHosts.AWitnessThatRestartsDuringADrainGetsItsOwnTimeToReturn` and `.WitnessesThatRestartInTurn...`. | When witnesses are lost in quick succession, a smaller set is chosen up to `failback_delay` later for each. |
| [drained-broker-is-no-spare-witness](drained-broker-is-no-spare-witness.md) | Fixed | `SharedHosts.ADrainedBrokerStandsInForADeadWitness` and `SharedHosts.ADrainedBrokerThatStandsIn...`. | While any broker is drained, each witness keeps links to up to three of the others. |
| [drained-third-host-is-no-witness](drained-third-host-is-no-witness.md) | Fixed | `SharedHosts.AHostMayBeLostWhileTheThirdIsDrainedButRunning` fails without the fix. | From when such a broker stops until the others have noticed and replaced it, the loss of a second witness stops failover. |
| [drained-witnesses](drained-witnesses.md) | Fixed | `EtcdLoss.BrokersThatWereDrainedMayAllBeStoppedAtOnce` and `ClusterHealth.ABrokerCannotBeSparedWhileAnyOther...`. | A drain may take a few seconds longer. |
| [draining-neighbour-is-not-announced](draining-neighbour-is-not-announced.md) | Fixed | `Identity.AClientFollowsBothReplacementsAlthoughOneBrokerIsDraining`. | None. |
| [earlier-builds-requests-carry-no-condition](earlier-builds-requests-carry-no-condition.md) | No fix is possible | `OpeningTest.ALateOpenWithoutAClaim...` and `LateOrder.OfAnEarlierBuild...` are expected to fail. | None. |
| [empty-argument-is-taken-for-none](empty-argument-is-taken-for-none.md) | Fixed | `test_an_empty_argument_is_not_taken_for_a_missing_one` in `tests/end_to_end/tenant_rights_test.py`. | A script that passed an empty value on purpose must leave the argument out. |
| [empty-name-makes-pub-and-sub-do-something-else](empty-name-makes-pub-and-sub-do-something-else.md) | Fixed | `test_an_empty_value_is_a_usage_error` in `tests/end_to_end/client_commands_test.py`. | A script that passed an empty value on purpose must leave the option out. |
| [end-sessions-cannot-see-why-a-client-stopped](end-sessions-cannot-see-why-a-client-stopped.md) | Open, only with `end-sessions` | `Retention.DoesNotYetSpareASessionThatAFirewallResets...` and `Retention.DoesNotYetSpareAConnectedSession...`, which are expected to fail. | None. |
| [endless_rebuild](endless_rebuild.md) | Fixed | `Identity.AClusterFormsAfterAPowerCutAndALossOfEtcdWhileItIsFounded`. | None. |
| [epoch-after-many-rebuilds-passes-for-a-recovery](epoch-after-many-rebuilds-passes-for-a-recovery.md) | Fixed | `ReplicaTest.AnEpochAfterManyRebuildsOfEtcdDoesNotPassForARecovery`. | None. |
| [etcd-alone-listens-without-security](etcd-alone-listens-without-security.md) | Fixed | `test_a_member_without_security_does_not_listen_beyond_loopback` in `etcd_majority_test.py`. | A member that is supervised by hand, and is meant to have no security, needs the new line in its file. |
| [etcd-forks-when-a-member-returns](etcd-forks-when-a-member-returns.md) | Fixed | `test_a_member_of_an_earlier_etcd_is_refused...` in `etcd_majority_test.py`, and `Founding.TakesTheToken...`. | Each member has a second, small process, which asks every member one question a second. |
| [etcd-member-cannot-move](etcd-member-cannot-move.md) | Fixed | `test_a_member_moves_to_a_new_address` in `etcd_majority_test.py`. | None. |
| [etcd-member-takes-its-data-for-a-founding](etcd-member-takes-its-data-for-a-founding.md) | Fixed | `Founding.NeverDisplacesALogThatALeaderHasWrittenTo` checks the rule. | None. |
| [etcd-names-restore-comes-too-late-and-says-it-worked](etcd-names-restore-comes-too-late-and-says-it-worked.md) | Partly fixed | `test_they_are_told_if_saved_names_are_restored_after_the_rebuild` in `tests/end_to_end/etcd_loss_test.py`. | None. |
| [etcd-waits-a-minute-after-a-fork](etcd-waits-a-minute-after-a-fork.md) | Partly fixed | `BesideAMemberThatWaits` and `BesideATrialThatHasGoneOn` in `etcd_fork_test.py`, and `LogComparison.OneOfTwoThatLack...`. | A trial reads its log again whenever another member is waiting and there is no leader. |
| [etcd_outage_expires_session](etcd_outage_expires_session.md) | Fixed | `AnOutageOfEtcd.*`, which scripts what that seed did, and `RetentionTest.NoPartOfAnOutageOfTheDirectoryIsCharged`. | A group reads etcd once in each round while it has an absent session with a time limit, which includes a temporary one. |
| [event-with-too-many-recipients](event-with-too-many-recipients.md) | Fixed | `LongFrames.*` for the broker, and `Subscribing.GetsAnEventWithMoreRecipientsThanAFrameHolds` for the client. | There is a new type of frame, 42, under the same version of the protocol. |
| [explain-says-the-opposite](explain-says-the-opposite.md) | Fixed | `test_it_is_right_about...` in `monitoring_test.py`, and `base/text_test.cpp`. | Explaining takes one question for each 32 KiB of an absent session's filters. |
| [failed-move-of-etcd-blocks-the-next](failed-move-of-etcd-blocks-the-next.md) | Fixed | `test_a_move_that_failed_does_not_keep_out_the_next` in `tests/end_to_end/etcd_majority_test.py`. | None. |
| [failed-order-acts-later](failed-order-acts-later.md) | Partly fixed | `LateOrder.ToDrainExpires...` and `LateTenantOrder.Expires...`. | A command that fails with `unavailable` or `conflict` may take up to 8 s longer. |
| [failover-fills-a-disk-for-good](failover-fills-a-disk-for-good.md) | Fixed | `LongHistory.*` and `FileDiskTest.ARemovalOvertakesWritesThatWaitForRoom`. | The disk's thread measures the free space after each write or removal that it makes. |
| [fenced-publisher-takes-its-name-back](fenced-publisher-takes-its-name-back.md) | Fixed | `LateOpen.DoesNotGiveAFencedPublisherItsNameBack` and `LateOpen.DoesNotHideFromItsSender...`. | Taking over an existing name takes one more round trip, and counts twice against a tenant's rate of reopening. |
| [filters-that-just-miss-stall-brokers](filters-that-just-miss-stall-brokers.md) | Partly fixed | `DispatcherTest.FiltersThatJustMiss...`, `DispatcherTest.TimeThatNoEstimateCoversStillEndsTheTurn`, `DispatcherTest.ATenantPaysForTheTimeThatALongWalkReallyTakes`, `ALargeSession.LeavesTheIndexBeforeItIsRetired...`, `Index.AgreesWithALinearScanWhenRemovalsLeaveTreesSparse` and `AfterASmallBurst.TheEventsThatWereLeftAreNotPaidForTwice`. | Matching reads the clock twice for each group of events, and a few more nodes for its samples. |
| [force-new-cluster-never-recovers](force-new-cluster-never-recovers.md) | Fixed | `test_two_empty_members_found_nothing_beside_one_with_data_but_three_do` runs the procedure on etcd alone, and `test_the_last_member_with_data_is_emptied_too...` in `etcd_loss_test.py` runs it under a cluster. | A rebuild needs every broker, or an operator's word that one is gone. |
| [forgotten-epoch-is-used-again](forgotten-epoch-is-used-again.md) | Fixed | `PowerCut.LeavesNoEntriesThatPassForThoseOfALaterEpoch`. | Epochs are no longer consecutive across a rebuild. |
| [forked-etcd-member-forks-the-others](forked-etcd-member-forks-the-others.md) | Partly fixed | `LogComparison.*`, `test_it_shows_that_it_has_data...`, `test_it_makes_no_majority_with_it`, and the two `test_it_makes_no_majority_with_a_sound_member...` in `tests/end_to_end/etcd_fork_test.py`. | Members that start together take a few more rounds of questions. |
| [former-holder-drops-a-copy-with-no-head](former-holder-drops-a-copy-with-no-head.md) | Fixed | `DamagedDisk.AFormerHolderWhoseCopyLeadsToNoHeadStillSuppliesItsEntries`. | After a restart, what is left of a discarded copy keeps its room until the primary has answered. |
| [former-holder-withholds-a-completed-recovery](former-holder-withholds-a-completed-recovery.md) | Partly fixed | `ARecordedRecovery.IsSuppliedByItsFormerBackup`. | The mark of a recovery without `--empty` may skip more than 1,000 epochs, for example if it follows another attempt. |
| [founding-broker-admits-a-revoked-credential](founding-broker-admits-a-revoked-credential.md) | Fixed | `StartedWithoutEtcd.AnEmptyDiskDoesNotBringBackTheFirstCredentialWhileBrokersWithDataAnswer`. | An operator who does mean to found a new cluster without such a broker must stop it, and restart those that met it. |
| [founding-stalls-beside-a-frozen-member](founding-stalls-beside-a-frozen-member.md) | Fixed | `EtcdApi.AMemberThatClosedAnIdleConnectionStillAnswers`. | A member that refuses connections is called twice. |
| [freed-memory-outgrows-the-container](freed-memory-outgrows-the-container.md) | Fixed | `Heap.KeepsNoMoreSpareThanItsLimitHoweverSmallThePieces` and `Heap.CountsSpareMemoryThatItCannotGiveBack`. | A broker at its limit of spare memory makes a system call for each range that it frees, and takes page faults to use it again. |
| [full-broker-keeps-writing-snapshots](full-broker-keeps-writing-snapshots.md) | Partly fixed | `SmallDisks.DoNotKeepWritingTheSameSnapshotsWhileTheyAreFull`. | The snapshot that frees a full broker's last segments may come eight seconds later. |
| [given-up-session-hides-the-live-one](given-up-session-hides-the-live-one.md) | Fixed | `EtcdLossWithoutALog.ARecordThatWasGivenUpDoesNotHideTheLaterSession`. | That memory is not in the log. |
| [giving-memory-back-kills-a-limited-broker](giving-memory-back-kills-a-limited-broker.md) | Fixed | `Heap.TakesNoAddressSpaceToGiveBack` and `EventLoopTest.WritesAndDialsFailNoWorseThanAConnectionWhenNoThreadCanBeStarted`. | None. |
| [handover-quarantines-a-large-session](handover-quarantines-a-large-session.md) | Fixed | `OpeningTest.TheLogNamesTheBrokerThatIsLoadingAHeavySessionUntilItsFiltersAreIndexed`, and `InterruptedLoads.*`. | None beyond that of the other. |
| [heir-is-passed-over-for-room-it-now-has](heir-is-passed-over-for-room-it-now-has.md) | Fixed | `BackupWithoutHistory.HandsItToABrokerThatLackedRoomWhenItWasLastInvited` fails without the fix. | A learner that still has no room fetches one chunk before it says so again. |
| [held-space-runs-a-disk-out](held-space-runs-a-disk-out.md) | Fixed | `FileDiskTest.HoldingSpaceDoesNotUseUpTheBallast...` and `.SpaceThatAFileSystemOnlyClaims...`. | On a file system that reserves nothing, no space is held. |
| [history-on-a-third-broker-is-never-fetched](history-on-a-third-broker-is-never-fetched.md) | Fixed | `FindingCopies.OnABrokerThatWasTheBackupOnlyForAWhile`, and the shortcut `ASK_ONLY_THE_FORMER_HOLDER` of `recovery.pml`. | A broker with a hole that neither of the two can fill links to all the others. |
| [holder-without-etcd-loses-its-name](holder-without-etcd-loses-its-name.md) | Fixed | `Identity.AReplacedMachineThatBootsEmptyDoesNotDisplaceAHolderThatIsCutOffFromEtcd` and `TimeWithoutEtcdDoesNotCount...`; `APeerThatWasPausedDoesNotAnswer...` and `ABrokerMovesBackAlthoughEtcdLosesItsChallenge`; `AHolderThatIsPausedKeepsItsName...` and `AHolderThatRestartsSlowlyKeepsItsName...`. | Every broker dials a holder while it is challenged. |
| [hung-etcd-member-stops-drains](hung-etcd-member-stops-drains.md) | Fixed | `EtcdStoreTest.AWatchLeavesAMemberThatNamesALeaderButAppliesNothing`. | A member that is more than a second behind is left, which makes the broker poll the witnesses once. |
| [interrupted-recovery-replaces-an-intact-copy](interrupted-recovery-replaces-an-intact-copy.md) | Partly fixed | `AHoldersInterruptedRecovery.*`. | An interrupted `--empty` never goes on by itself, even if the other holder returns with an empty disk. |
| [kept-db-is-linked-again](kept-db-is-linked-again.md) | Partly fixed | `test_they_stay_away_if_the_link_is_deleted...` in `etcd_loss_test.py` follows the guide. | None. |
| [kept-db-puts-back-stale-names](kept-db-puts-back-stale-names.md) | Partly fixed | `AMemberHasStaleNames` in `etcd_loss_test.py`. | etcd has one more key, and a member that restores names during a rebuild goes through them twice. |
| [large-entitlement-is-compiled-for-free](large-entitlement-is-compiled-for-free.md) | Fixed | `ChangePipelineTest.ChangesThatTakeLongerThanEstimated...`, `ThreadWorkClock.RunsOnlyWhileItsThreadDoes`, `MergedSummary.AnAdditionThatWasPreparedFor...` and `AHeavyTenant.MustWaitOnceItsAdvertisementsHaveTakenItsShareOfTime`. | The steady clock is read about five times for each change, and the kernel is asked for processor time up to twice a millisecond. |
| [large-events-outrun-a-small-reserve](large-events-outrun-a-small-reserve.md) | Fixed | `SmallDisks.HaveRoomForABurstOfLargeEventsOnTheBackup`, `JournalTest.SeesFreeSpaceShrinkWhileASnapshotIsWritten...` and `FileDiskTest.ASnapshotFitsInTheSpaceThatIsHeldForIt...`. | With a small reserve, a stream on a nearly full disk has fewer bytes on their way, and so is slower. |
| [large-packets-lost-at-a-holder](large-packets-lost-at-a-holder.md) | Fixed | `LargePackets/WrongMtu.*`, for the primary and the backup and for each direction. | Each link within a site carries 1.8 kB a second more in each direction, which is 90 kB for a broker with 50 such links. |
| [large-packets-lost-at-a-relay](large-packets-lost-at-a-relay.md) | Fixed | `StarvedRelay`, `AReplayLeavesARelayThatPassesFencesButCannotFetch` and `ARelayIsNotBlamedForAStreamThatIsQuietOrOutOfReach` in `tests/sim/stories/stalled_flows_test.cpp`. | An edge with a quiet stream sends a fence about every 1.5 s, and each primary checks with its backup for it. |
| [large-packets-lost-to-a-client](large-packets-lost-to-a-client.md) | Fixed | `Links.OneThatLosesOnlyAClientsLargePackets...`, `Links.OneThatLosesOnlyAClientsJumboPackets...` and `Links.AProxyWhosePathLosesLargePackets...`. | A reconnection after a failure carries 14 to 20 kB more, and each connection makes a system call twice a second. |
| [large-replay-summary-stalls-a-successor](large-replay-summary-stalls-a-successor.md) | Fixed | `CatchingUpAfterAFailover.*`. | After a failover, sessions with over 21 MiB of filters catch up through the relay, which fetches every event of the range. |
| [last-entry-taken-for-a-torn-write](last-entry-taken-for-a-torn-write.md) | Partly fixed | `TheLastEntry.*`, `AJustAcknowledgedEntry.*` and `holes.pml`. | Each holder flushes one more small record when a log falls idle, and the primary sends one more probe. |
| [late-answer-makes-a-session-without-a-binding](late-answer-makes-a-session-without-a-binding.md) | Fixed | `NameResolverTest.ABindingThatWasWrittenInAnEarlierEpochIsNotUsed`. | One more try for a new name whose log changes its primary or its backup while the name is being bound. |
| [late-copy-of-a-delete-erases-the-next-session](late-copy-of-a-delete-erases-the-next-session.md) | Fixed | `LateOpen.OfADeletion...` strands each of the deletion's two requests in turn. | A deletion by a process that does not hold the session takes one more round trip and one more flush. |
| [late-delete-hides-a-lost-session](late-delete-hides-a-lost-session.md) | Fixed | `OpeningTest.ALateDeletionDoesNotHideThatASessionWasLost`. | Deleting a lost session takes one more round trip, as deleting any other does. |
| [late-open-revives-a-deleted-session](late-open-revives-a-deleted-session.md) | Fixed | `LateOpen.OfADeadMachine...`, with either Open stranded, and `NameResolverTest.ADeletionJustAfter...`. | Creating a session takes one more round trip to the broker, and for a durable STOMP subscription one more read of etcd. |
| [late-recover-wipes-a-log-that-could-return](late-recover-wipes-a-log-that-could-return.md) | Partly fixed | `LateOrder.ToStartALogAfreshExpiresEvenIfThePlacementStaysTheSame` and `.ToStartALogAfreshExpiresWhileTheBrokersMachineIsSuspended`. | `weir recover` asks one more question, and must be run again if its order takes 8 s to arrive. |
| [late-request-undoes-a-revocation](late-request-undoes-a-revocation.md) | Fixed | `LateTenantOrder.*` and `LateOrder.*` in the simulator. | Each command makes one more read of etcd. |
| [light-tenant-is-refused-as-a-heavy-one-returns](light-tenant-is-refused-as-a-heavy-one-returns.md) | Fixed | `Shedding.ATenantThatComesBackIsBlamedBeforeItHasLoadedItsFiltersAgain` and `.ALighterTenantIsNotRefusedSoonAfterAHeavierOneWasUnloaded`. | For that minute, a second tenant that fills the broker is unloaded without having been refused first, and a tenant that has come back with little can be refused in its place. |
| [listing-error-at-start-overwrites-the-journal](listing-error-at-start-overwrites-the-journal.md) | Fixed | `FileDiskTest.AFailedListingIsNotAnEmptyFolder` and `FileDiskTest.AFileThatTheListingMissedIsNeverOverwritten`. | One more system call for each new segment. |
| [long-advertisements-stall-relays](long-advertisements-stall-relays.md) | Fixed | `Term.LargeRegionsAreSearchedButNeverReadThrough`. | A primary may be sent entries that none of its events can match: ranges or patterns on an attribute for which it advertises a long list, and any entry once it advertises some hundreds of terms. |
| [long-string-in-one-filter-stalls-every-broker](long-string-in-one-filter-stalls-every-broker.md) | Fixed | `LongCheck.*` compares interrupted checks with whole ones. | Such a session gets the event later than before, since the work done live is repeated in its replay. |
| [losing-the-first-of-two-sites-is-silent](losing-the-first-of-two-sites-is-silent.md) | Partly fixed | `ASiteIsLostWithEtcd.ItsRunningSessionsAreTold`, `.ItsPublishersGetNoIdAgain` and `.AbsentSessionsAreToldIf...`, `FormerSessions.*`, `DatabaseTest.*`, and `test_the_names_on_the_last_member...` and `ASiteIsLostWithTwoMembers` in `etcd_loss_test.py`. | A broker's entry in the membership has one more field. |
| [lost-machine-founds-a-new-cluster](lost-machine-founds-a-new-cluster.md) | Fixed | `Identity.EmptyBrokersFoundNoClusterWhileAFounderThatMayHaveDataIsSilent` and `Plan.ABrokerAddedLater...`. | A new cluster waits for its last broker. |
| [lost-name-server-stalls-stomp](lost-name-server-stalls-stomp.md) | Fixed | `Api.ALookUpOfAHostsNameHoldsUpNoOtherClient`. | The first connection to a name takes up to 5 ms longer. |
| [lost-primary-waits-for-a-backup-without-room](lost-primary-waits-for-a-backup-without-room.md) | Fixed | `BackupWithoutHistory.Hands...`, and `InterruptedHeir.LosesNothing`, which restarts each of the three brokers during the handover. | No message or record changes, and a broker of an earlier build can be the heir. |
| [lost_disk_keeps_order](lost_disk_keeps_order.md) | Fixed | `ADiskIsLostAsItsPartnerCrashes.*`, and `ReplicaTest.AnEntryCommitsOnlyWhenItIsOnBothDisks`. | Delivery waits for the slower of two flushes instead of the faster. |
| [many-attributes-stall-a-broker](many-attributes-stall-a-broker.md) | Fixed | `Axes.AreNotAllSortedForEachNewValueOfThousandsOfAttributes`. | A summary of very many attributes may keep a poor key for one more sweep, which costs unwanted events at the broker only. |
| [mass-deletion-holds-up-new-sessions](mass-deletion-holds-up-new-sessions.md) | Fixed | `TombstoneWriterTest.TombstonesDoNotUseUpTheTenantsLookups`. | A tenant can cause more requests to etcd than its quota of lookups says. |
| [modify-at-quota](modify-at-quota.md) | Fixed | `ALargeSession.*`, `ChangePipelineTest.ThePendingChangesOfManySessions...` and `Selectors.CanBeReadOnFromAnyPlaceInAnyBlock`. | Each match reads the state of its session, which is in a cache line that it reads anyway. |
| [move-while-loading-quarantines-a-session](move-while-loading-quarantines-a-session.md) | Fixed | `InterruptedLoads.*` in `tests/sim/stories/quarantine_test.cpp` pauses, cuts off, stops and kills the loading broker. | The note `LoadAttempts` has a new format, and peers have a new frame, `Stopping`. |
| [moves-are-slow-far-from-etcd](moves-are-slow-far-from-etcd.md) | Partly fixed | `FullDisk.FarFromEtcdGetsItsLogsBack...` for the first cause. | Logs return up to 30 s later to a broker that was full, if etcd is far away or its latest answer was slow. |
| [name-bound-to-an-unknown-group-hangs](name-bound-to-an-unknown-group-hangs.md) | Fixed | `NameResolverTest.ASessionWhoseGroupIsNotInTheCluster...` and `.ASessionOfABrokerThatThisOne...`. | A broker that has yet to hear of a new member reads the membership for each Open of that member's sessions. |
| [narrow-bands-get-past-the-limit-on-forms](narrow-bands-get-past-the-limit-on-forms.md) | Fixed | `Index.NarrowBandsDoNotGiveEachFilterOfAFormATreeOfItsOwn`. | Beyond that limit, narrow bands far from zero are slower to match. |
| [new-backup-taken-for-a-restarted-one](new-backup-taken-for-a-restarted-one.md) | Fixed | `Learner.IsNotTakenForARestartedBackupIfItsAnswerCrossesTheNewPlacement`. | None. |
| [no-progress-saved-while-behind](no-progress-saved-while-behind.md) | Fixed | `CatchUpTest.AReaderThatConfirmsPartOfAReplayedBatchHasThatPartSaved`, `CheckpointsTest.FollowTheBytesDeliveredButDoNotPileUpWithoutLimit` and `BufferingApplication.HearsOfACheckpointBeforeTheEventsThatFollowIt`. | A busy connection has more checkpoints, and its sessions' offsets are logged more often. |
| [old-attribute-names-make-a-site-take-every-event](old-attribute-names-make-a-site-take-every-event.md) | Fixed | `ReusesTheNumbersOfAttributesThatNoMemberTests`, `AFilterThatFoundNoNumberForItsAttributeIsNarrowed...` and `FiltersStayCoveredWhile...` in `src/matching/summary/merged_test.cpp`. | One flag is written for each test that a sweep visits. |
| [old-disk-admits-a-revoked-credential-in-a-rebuild](old-disk-admits-a-revoked-credential-in-a-rebuild.md) | Partly fixed | `StartedWithoutEtcd.AnOldDiskDoesNotOverruleWhatOthersHavePutBack`, `.AnOldDiskDoesNotOverruleWhatEtcdHas`, `.ABrokerWaitsForOneInReachThatHasYetToPutBackWhatItKnows`, `.ARevokedCredentialIsPutOutOnceABrokerThatKnowsBetterReturns` and `.ARebuildFromAnOldDiskKeepsTheRevocationsThatEtcdHas`. | A broker that starts during a rebuild refuses all other tenants, administrators included, until the rebuild ends, and the operator for at least `failback_delay`. |
| [old-disk-brings-back-an-abandoned-recoverys-gaps](old-disk-brings-back-an-abandoned-recoverys-gaps.md) | Partly fixed | `AHoldersOldDisk.DoesNotBringBackAnAbandonedPlaceholder`, and `AHoldersOldDiskThatIsCatchingUp.*`, which restarts the holder meanwhile. | Such a holder also fetches a recorded recovery's placeholders again. |
| [old-etcd-machine-takes-its-place-back](old-etcd-machine-takes-its-place-back.md) | Partly fixed | `test_the_machine_that_a_member_has_left_does_not_take_its_place_back`, the `test_a_former_machine_...` and `test_a_move_that_no_plan_has_counted_...` in `tests/end_to_end/etcd_majority_test.py`. | To move a member back to its former machine, the operator must plan again and empty its folder there. |
| [old-machine-boots-after-its-replacement](old-machine-boots-after-its-replacement.md) | Fixed | `Identity.AReplacedBrokerThatBootsExits`, and the simulator's round `replaced`. | To move a broker back to its old machine, the operator must empty the folder there. |
| [old-names-file-hides-a-lost-session](old-names-file-hides-a-lost-session.md) | Open | `test_an_old_file_does_not_yet...` in `etcd_loss_test.py`, which is expected to fail. | None. |
| [one-bad-record-on-each-holder](one-bad-record-on-each-holder.md) | Fixed | `OnBothHolders.ABadRecordInDifferentPlacesLosesNothingAtARestart`, `DamagedDisk.BadRecordsInASessionGroupLoseNoFilter`, `DamagedDisk.ALogWaitsIfASavedEntryIsDamagedOnBothHolders`, `JournalTest.*`, and the simulator's round that damages both holders. | Each record is up to six bytes longer, and `CopyReport` and `Fetched` have a new field each. |
| [one-crash-ends-a-session](one-crash-ends-a-session.md) | Fixed | Every `SmallDisksThatEndSessions`, and `BackupWithoutHistoryThatEndsSessions`. | With `end-sessions`, publishes may be refused until the failed broker is back or retired. |
| [one-crash-fills-every-disk](one-crash-fills-every-disk.md) | Fixed | `DisksFilledTo.*` (a crash, a partition and restarts at four levels) and `SmallDisks.MakeStatusSay...`. | While its history fits nowhere, a log has one complete copy, and waits if that broker fails too. |
| [one-event-quarantines-a-rivals-session-for-ever](one-event-quarantines-a-rivals-session-for-ever.md) | Fixed | `DispatcherTest.OneFiltersSearchesOfALongStringAreSpreadOverTheTurnsOfAReplay` for the stall, and `tests/sim/stories/quarantine_test.cpp` for the withdrawal. | Nothing beyond that of the slices. |
| [one-lost-disk-loses-a-log-after-a-takeover](one-lost-disk-loses-a-log-after-a-takeover.md) | Fixed | `AnUnannouncedTakeover.IsNotUndoneByTheFormerPrimary` and `.IsNotUndoneByALateAnswerOrByAnEarlierBuilds`. | A spare copy is discarded one round trip later. |
| [one-lost-stream-discards-the-others-events](one-lost-stream-discards-the-others-events.md) | Fixed | `OneStreamIsLost.*` in `tests/sim/stories/operations_test.cpp`. | A session hears of the loss later: only when every stream is running again, and its client has read what is left. It is not sent what the lost stream took after its new start, since that would come after a gap of which it has not been told. |
| [one-of-two-hosts-is-lost](one-of-two-hosts-is-lost.md) | No fix is possible | `SharedHosts.TwoHostsGetAWarningUntilThereIsAThird` and `Inventory.WarnsOfEveryHostThatCannotBeSpared`. | The promise that any one machine may be lost unaided now needs three. |
| [opens-that-wait-for-etcd-again-are-not-charged](opens-that-wait-for-etcd-again-are-not-charged.md) | Fixed | `NameResolverTest.AnOpenThatWaitsForTheDirectoryASecondTimeStillCounts`, with an advertisement of legal size. | None. |
| [operator-cannot-delete-a-session-with-a-long-name](operator-cannot-delete-a-session-with-a-long-name.md) | Fixed | `test_the_operator_can_delete_a_session_with_the_longest_name` in `tests/end_to_end/tenant_rights_test.py`. | None. |
| [operator-locks-itself-out](operator-locks-itself-out.md) | Fixed | `test_the_operator_cannot_be_given_a_limit_on_connections` in `tests/end_to_end/tenant_rights_test.py`. | Staff whose connections must be limited need a tenant of their own with the right to administer. |
| [overtaken_fence](overtaken_fence.md) | Fixed | `src/core/transit/stream/overtaken_fence_test.cpp`. | None. |
| [partition-ends-a-session](partition-ends-a-session.md) | Fixed by default; partly with `end-sessions` | `SmallDisks.EndNoSessionByDefault`, `Retention.SparesASessionWhose...`, `Retention.EndsTheSessionOfAKilledClient...`, `HangUp.*`, `EdgeTest.ASubscriberHasLeft...`, `EdgeTest.OnlyAGatewayCanSay...` and `Stomp.TheBrokerIsToldWhetherTheClientLeft...`. | One absent subscriber can in the end stop all publishing. |
| [passing-a-log-on-aborts-the-backup](passing-a-log-on-aborts-the-backup.md) | Fixed | `LongHistory.IsPassedOnByABackupWithoutRoomThatHasNoEntryYet` and `LocalLogTest.TakesTheEndsOfTheEpochsThatItLacksFromThePlacement`. | None. |
| [pasted-commands-fail](pasted-commands-fail.md) | Fixed | `tests/end_to_end/pasted_test.py` pastes the commands and files of the documents, and fails if a block of code is not accounted for. | None. |
| [plan-again-forgets-the-base-port](plan-again-forgets-the-base-port.md) | Fixed | `test_planning_again_keeps_the_base_port` in `tests/end_to_end/operation_test.py`. | A plan's `inventory.toml` has a new key, `port_by_flag`. |
| [plan-again-forgets-the-data-folder](plan-again-forgets-the-data-folder.md) | Fixed | `PlanningAgain.*` in `src/tools/deploy/plan_test.cpp`. | A plan's `inventory.toml` has a new key, `set_by_flag`. |
| [plan-overwrites-the-keys](plan-overwrites-the-keys.md) | Fixed | `Plan.NeedsOnlyWhatTheGuideSaysToKeepAndNeverReplacesASecret` and `Plan.RefusesToGoOnWithoutItsSecretsAndChangesNothing`. | A plan has one more file, `private/ca.pem`. |
| [power-cut-and-one-bad-disk](power-cut-and-one-bad-disk.md) | Fixed | `FindingCopies.AfterPowerFailsInTurn...`, `Learner.IsNotNamed...` and `Learner.HasTheUnsavedEntriesAsSoonAsItHasTheSnapshot`. | A failover waits for one flush on the learner, and saves one round trip to it. |
| [process-newer-than-a-restored-log-is-told-fenced](process-newer-than-a-restored-log-is-told-fenced.md) | Partly fixed | `BothDisksAreOld.ASessionsProcessThatTheyLack...` and `.APublishersProcessThatTheyLack...`. | Two claims with the same count now differ by 17 random bits, not 31. |
| [proxied-client-never-gets-a-large-event](proxied-client-never-gets-a-large-event.md) | Fixed | `FrameProxyTest.ShowsAClientSignsOfLife...` and `.ShowsAPeerSignsOfLife...`. | None. |
| [pub-exits-0-when-its-input-fails](pub-exits-0-when-its-input-fails.md) | Fixed | The class `FailingInput` in `tests/end_to_end/client_commands_test.py`. | None. |
| [publisher-made-again-reuses-its-ids](publisher-made-again-reuses-its-ids.md) | Fixed | `EtcdLossWithoutAStream.APublisherThatIsMadeAgain...`, `.NorIsOneWhoseFirstStream...` and `.ARebuildPrefersAPublishersLaterRecord`. | A publisher that is first opened after a rebuild has IDs of 15 digits or more, which take up to six more bytes in each event. |
| [publisher-waits-long-for-room](publisher-waits-long-for-room.md) | Open | `tests/known_issues/publisher-waits-long-for-room`, which is expected to fail. | None. |
| [python-asyncio-reorders-publishes](python-asyncio-reorders-publishes.md) | Fixed | In `tests/end_to_end/python_client/cases.py`, `check_that_the_calls_of_tasks_take_effect_in_the_order_made`. | Calls that have had to queue take one turn of the loop each. |
| [python-close-confirms-an-event-that-was-not-handled](python-close-confirms-an-event-that-was-not-handled.md) | Partly fixed | `check_that_close_confirms_the_last_event_unless_its_handling_failed` and `check_that_close_does_not_confirm_the_event_of_a_task_that_failed` among the Python cases. | An event that was handled may come again after `close()` without a handler, or if another thread or task ends the `with` block. |
| [python-close-drops-unanswered-changes](python-close-drops-unanswered-changes.md) | Fixed | `check_that_close_tells_of_a_change_that_it_leaves_unanswered` among the Python cases. | A program that leaves a session early may now see that exception. |
| [python-close-gives-up-at-a-refused-change](python-close-gives-up-at-a-refused-change.md) | Fixed | `check_that_close_makes_the_changes_behind_a_refused_one` in `tests/end_to_end/python_client/cases.py`. | None. |
| [python-close-repeats-an-event-after-a-read-that-never-began](python-close-repeats-an-event-after-a-read-that-never-began.md) | Open | `check_that_a_read_that_never_began_does_not_yet...` in `tests/end_to_end/python_client/cases.py`, which is expected to fail. | None. |
| [python-close-swallows-its-handlers-error](python-close-swallows-its-handlers-error.md) | Fixed | `check_that_close_does_not_take_its_handlers_error_for_success` among the Python cases. | None. |
| [python-ctrl-c-loses-events](python-ctrl-c-loses-events.md) | Fixed | In `tests/end_to_end/python_client/cases.py`, `check_that_an_interrupt_at_any_point_drops_no_event` raises at each place where a signal handler can run, and `check_that_an_event_whose_handler_fails_comes_again` covers handlers. | There is one native call for each event, where there was one for each batch. |
| [python-ctrl-c-shifts-receipts](python-ctrl-c-shifts-receipts.md) | Fixed | In `tests/end_to_end/python_client/cases.py`, `check_that_an_interrupt_at_any_point_leaves_each_receipt_its_own_answer`. | There are two native calls for each answer. |
| [python-daemon-thread-aborts-the-exit](python-daemon-thread-aborts-the-exit.md) | Fixed | `check_that_a_daemon_thread_that_is_deleting_lets_the_process_exit` in `tests/end_to_end/python_client/cases.py`. | None. |
| [python-ensure-delivers-before-its-answer](python-ensure-delivers-before-its-answer.md) | Fixed | `ChangePipelineTest.EnsureSubscribesOrModifiesAsOneRequest`, and `check_that_ensure_is_one_request` among the Python cases. | Change has a new value of `op`, 3. |
| [python-ensure-refused-but-in-force](python-ensure-refused-but-in-force.md) | Fixed | `ChangePipelineTest.EnsureSubscribesOrModifiesAsOneRequest`, and `check_that_ensure_is_one_request` among the Python cases. | Change has a new value of `op`, 3. |
| [python-flush-hides-refusal](python-flush-hides-refusal.md) | Fixed | In `tests/end_to_end/python_client/cases.py`, `check_that_flush_raises_exactly_if_wait_has_left_a_refusal_untold`. | A little memory for each refused receipt that the program still holds. |
| [python-flushes-begun-together-differ](python-flushes-begun-together-differ.md) | Fixed | `check_that_flushes_begun_together_all_raise...` in `tests/end_to_end/python_client/cases.py`. | One turn of the event loop for each flush. |
| [python-forked-child-cripples-parent](python-forked-child-cripples-parent.md) | Fixed | `Api.AForkedChildThatDestroysAClientLeavesItsParentsAlone`, and `check_that_a_forked_child_leaves_its_parents_channels_alone` among the Python cases. | The child keeps the memory and descriptors of a threaded client until it exits. |
| [python-publish-from-a-signal-handler-shifts-receipts](python-publish-from-a-signal-handler-shifts-receipts.md) | Fixed | `check_that_a_signal_handler_may_use_a_publisher_at_any_point`, `check_that_a_signal_handler_that_closes_a_session_repeats_no_event` and `check_that_a_change_that_races_with_close_is_made_or_raises` among the Python cases. | A blocking call that waits wakes four times a second. |
| [python-second-close-hides-dropped-events](python-second-close-hides-dropped-events.md) | Fixed | `check_that_a_close_after_one_that_timed_out_is_no_success`, `check_that_a_close_which_waited_behind_a_cancelled_one_is_no_success` and `check_that_a_close_which_is_cancelled_as_the_last_answer_comes_hides_no_refusal` in `tests/end_to_end/python_client/cases.py`. | A `with` block also raises as it ends, if a `close` inside it timed out. |
| [quarantine-begins-again-for-nothing](quarantine-begins-again-for-nothing.md) | Fixed | `OpeningTest.AQuarantineThatHasEndedBeginsAgainOnlyIfAnotherBrokerDies`. | None. |
| [quarantine-counts-as-absence](quarantine-counts-as-absence.md) | Fixed | `RetentionTest.TimeInQuarantine...`, `RetentionTest.ASessionThatIsKeptOut...` and `RetentionTest.ATenantThatIsUnloaded...`. | A session in a quarantine without end holds its events until the operator acts. |
| [rare-stalls-in-the-simulator](rare-stalls-in-the-simulator.md) | No fix is possible | `tests/known_issues/client-knows-only-replaced-brokers` runs that seed, and is expected to fail. | None. |
| [read-error-at-start-deletes-the-journal](read-error-at-start-deletes-the-journal.md) | Fixed | `DamagedDisk.ReadErrorsAsBothHoldersStartChangeNothing`, `JournalTest.AReadErrorStopsTheStart`, `FileDiskTest.AFailedReadIsNotTheEndOfTheSegment`, `ALabel.ThatCannotBeReadIsAnError`, and the simulator's round of read errors. | A broker with a sector that can never be read no longer starts until an operator has replaced that file with what can be read of it, or has emptied the folder. |
| [readme-cpp-snippet-does-nothing](readme-cpp-snippet-does-nothing.md) | Fixed | The build makes a program of the snippets in the README and `docs/client.md`, and `tests/end_to_end/snippets_test.py` runs them. | None. |
| [rebuild-forgets-lost-names](rebuild-forgets-lost-names.md) | Fixed | `EtcdLoss.ARebuildKeepsTheNamesAndPlacementsOfLogsWhoseHoldersAreAllGone` and `EtcdStoreTest.ListsARangeOfKeysInPages`. | A rebuild reads every name once more, and takes a few more round trips to etcd. |
| [rebuild-leaves-out-a-broker-that-has-returned](rebuild-leaves-out-a-broker-that-has-returned.md) | Fixed | `EtcdLoss.ARebuildDoesNotLeaveOutABrokerThatHasComeBackSinceItWasGivenUp`. | A rebuild without a silent broker takes up to `heartbeat_timeout` longer. |
| [rebuild-misses-a-late-name](rebuild-misses-a-late-name.md) | Fixed | `EtcdLossWithALateName.*`. | A log whose primary makes a name after its backup has done its part saves nothing until the rebuild ends. |
| [recover-drops-the-end-of-a-handover](recover-drops-the-end-of-a-handover.md) | Fixed | `NewerThanTheSnapshot.AnEventThatWasAcknowledgedWhileEtcdDecidedOnAHandoverIsKept`. | None. |
| [recover-from-stale-copy](recover-from-stale-copy.md) | Fixed | `ForcedRecovery.IsRefusedOnAFormerHolder` and `RecoveryCheck.*`. | If only a former holder's copy is left, the log can only be started empty, which tells sessions of the loss but gives up that copy's events too. |
| [recover-gives-up-an-entry-that-is-back](recover-gives-up-an-entry-that-is-back.md) | Fixed | `AnEntryThatAFormerHolderBringsBack.IsNotGivenUpForWantOfRoom`. | The operator must make room in this case, as was already so if the former holder had never been down. |
| [recover-gives-up-intact-events](recover-gives-up-intact-events.md) | Partly fixed | `DamagedDisk.ASessionThatHasMetAGap...`, `.ASessionThatClosesAfterAGap...`, `.TheEventsOnAFormerHolder...`, `NewerThanTheSnapshot.*`, `OnTheOnlyCopy.*`, `TheStartOfAnEpoch.*`, `CatchUpTest.ASessionWithAGapAndNoFilters...` and `holes.pml`. | `--empty` takes as long as fetching what is left, and a stream that has lost its state advertises any event from then on. |
| [recover-ignores-a-retired-broker](recover-ignores-a-retired-broker.md) | Fixed | `StaleCopy.OnARetiredBrokerSuppliesItsEventsToARecovery`. | If a retired broker's address is silent, an order to recover can take up to 2 s longer, and a search for an entry that no holder has waits for that call to time out. |
| [recover-is-refused-on-an-heir](recover-is-refused-on-an-heir.md) | Fixed | `BackupWithoutHistory.LeavesTheOperatorToRecoverTheLogOnAnHeirThatLacksAnEntry` and `RecoveryCheck.LeavesItToTheHeirOfABackupWithoutRoom`. | None. |
| [recover-order-gives-up-too-much](recover-order-gives-up-too-much.md) | Fixed | `AnUncheckedOrder.*` and `DamagedDisk.AnOperatorsOrderGivesUpNoEntryThatCanBeReadAgain`. | The order takes two seconds longer if a holder is out of reach. |
| [recover-takes-an-abandoned-branch](recover-takes-an-abandoned-branch.md) | Fixed | `AnAbandonedEvent.*`, `TheStartOfAnEpoch.CostsNoOlderEvents...`, `OlderThanTheSnapshot.*`, `WholeEpochs.*`, `WhileEtcdDecidesOnAMove.*`, `NewerThanTheSnapshot.ABrokerThatHasNoRoom...` and `RoomRunsOutDuringARecovery.*`. | `Placement` has two more fields, which take about ten bytes, and six more for each earlier epoch that a session still needs. |
| [refusals-fill-the-reserve](refusals-fill-the-reserve.md) | Fixed | `SmallDisks.HoldPublishersBack...`, `SmallDisks.HoldNewFiltersBack...`, `SmallDisks....HeldBack` and `SmallDisks.FreeWhatSessionsWrite...`. | Beyond the budget a publisher waits, and is not told `disk_full`. |
| [refused-changes-pin-memory-and-shed-a-rival](refused-changes-pin-memory-and-shed-a-rival.md) | Fixed, but for a delay | `ChangePipelineTest.RefusalsDoNotPileUpInARecordWhetherOrNotTheClientConfirms`, and `ARecordKeepsEveryRefusalThatMayBeUnheardAndFewOthers`, whose client confirms just enough to have all 4,096 selectors refused. | A long run of refused changes takes one round trip to the client for each 16 KiB of refusals. |
| [refused-hedge-ends-a-healthy-channel](refused-hedge-ends-a-healthy-channel.md) | Fixed | `Finding.KeepsAnOpenChannelThoughAnotherBrokerRefusesTheConnection`. | None. |
| [refused-invitation-stalls-failover](refused-invitation-stalls-failover.md) | Fixed | `Learner.IsPassedOver...`, `Learner.IsTriedAgainIfThereIsNoOther` and `ForcedRecovery.IsRefusedOnAFormerHolder`. | Each broker that declines adds about 0.7 s to a failover. |
| [refused-sessions-use-up-the-reserve](refused-sessions-use-up-the-reserve.md) | Fixed | That story, which fails without the first part of the fix, and `ReserveAllowanceTest.PacesNewSessions...`. | On a full disk an unused binding stays for up to one more heartbeat, and a group takes a thirty-second of the reserve in new sessions in each heartbeat. |
| [released-channel-takes-its-name](released-channel-takes-its-name.md) | Fixed | `Finding.AChannelThatHasJustBeenReleasedTakesNoName`. | None. |
| [replaced-broker-comes-back](replaced-broker-comes-back.md) | Fixed | `Identity.AReplacedBrokerThatWakesExits...`, `ABrokerThatIsReplacedWhileItRunsGivesWay`, `AReplacedBrokerCannotEndARebuild...` and `AClientFollowsACluster...`, and the simulator's round `replaced`. | The membership, the greeting and the journal's copy of the directory gain fields. |
| [replaced-machine-accepts-a-revoked-credential](replaced-machine-accepts-a-revoked-credential.md) | Partly fixed | `test_a_replaced_machine_that_still_runs_leaves_a_revocation_unconfirmed` in `tests/end_to_end/client_commands_test.py`. | The command takes up to 3 s longer if such an address is silent, and exits 1 for as long as an unrelated program listens there. |
| [replaced-machine-boots-empty](replaced-machine-boots-empty.md) | Fixed | `Identity.AReplacedMachineThatBootsEmptyDoesNotDisplaceALiveHolder` and `ABrokerMovesBackToItsFormerAddress...`. | A member has two more fields. |
| [replaced-machine-with-a-stalled-disk-takes-its-name-back](replaced-machine-with-a-stalled-disk-takes-its-name-back.md) | Fixed | `Identity.AMachineThatWakesWithAStalledDiskLeavesTheNameToItsReplacement`. | A displaced process whose disk never flushes keeps running, where it used to restart. |
| [replaced-snapshots-run-a-disk-out](replaced-snapshots-run-a-disk-out.md) | Fixed | `SnapshotsAmongKeptEvents.LeaveRoomWhileASessionKeepsChangingItsFilters`, in which a disk ran out in both cases before. | A full broker copies more events. |
| [replacement-gives-way-to-the-old-machine](replacement-gives-way-to-the-old-machine.md) | Fixed | `RivalProcess.DisplacesOneThatHasBeenKnownForAWhile...`. | A process that waits for etcd can now be displaced by a very late greeting from its dead predecessor, as any other can, and is then out of service for ten times `heartbeat_timeout`. |
| [restart-drops-history-below-a-lost-snapshot](restart-drops-history-below-a-lost-snapshot.md) | Fixed | `TheStartOfAnEpoch.MayBeLost...` and `.CostsNoOlderEvents...`, which now damage the snapshots too. | None. |
| [restored-cluster-drops-new-events-as-repeats](restored-cluster-drops-new-events-as-repeats.md) | Partly fixed | `AColdBackup.*`. | `Open`, `Opened` and the note `SessionOpened` each have one more optional field. |
| [restored-cluster-that-restarts-again-still-drops-events](restored-cluster-that-restarts-again-still-drops-events.md) | Partly fixed | `AColdBackup.DoesSoTooIfThePlacementHasCountedFurther`. | Running sessions end even if only their two holders were restored, and etcd was not. |
| [restored-site-drops-new-events-in-silence](restored-site-drops-new-events-in-silence.md) | Partly fixed | Every `BothDisksAreOld`. | After both holders of a stream have restarted, its earlier readers wait one `heartbeat_timeout` more, but at most 5 s (without that limit `test_the_greatest_values_work` failed), so that any of them that knows of a gap can say so first. |
| [retired-broker-accepts-a-revoked-credential](retired-broker-accepts-a-revoked-credential.md) | Partly fixed | `test_a_retired_broker_that_still_runs_must_confirm_a_revocation` in `tests/end_to_end/client_commands_test.py`, and `test_a_retired_broker_counts_as_stopped_only_if_nothing_listens_at_its_address` in `tests/end_to_end/tenant_rights_test.py`. | `weir tenant set` and `revoke` take 3 s longer once a retired broker's machine is off. |
| [returning-group-revives-a-deleted-session](returning-group-revives-a-deleted-session.md) | Partly fixed | `EtcdLossWithoutALog.ASessionThatWasMadeAgainAndDeletedIsNotRevived`. | Nothing until etcd is first rebuilt. |
| [returning-log-has-no-bindings](returning-log-has-no-bindings.md) | Partly fixed | `EtcdLossWithoutALog.*`, `EtcdLossWithoutAStream.APublisherDoesNotGoBack...` and `.NorDoesOneThatComesJustAs...`. | Nothing until etcd is first rebuilt. |
| [returning-sessions-use-up-the-reserve](returning-sessions-use-up-the-reserve.md) | Fixed | That story, and `ReserveAllowanceTest.PacesSessionsThatReturn...`. | On an exhausted disk, a group takes a thirty-second of the reserve in openings in each heartbeat. |
| [returning-stream-is-taken-for-repeats](returning-stream-is-taken-for-repeats.md) | Partly fixed | `EtcdLossWithAnEarlierBacklog.DeliversItThoughNotYetInOrder`, `Subscribing.TakesNoEventForADuplicateOfOneInAnotherSeries` and `Bookmark.DoesNotCoverAnEarlierSeries`. | One more comparison for each event that a client reads, which was not measured. |
| [revocation-is-confirmed-before-it-is-on-disk](revocation-is-confirmed-before-it-is-on-disk.md) | Fixed | `StartedWithoutEtcd.ARevocationIsConfirmedOnlyOnceItIsOnTheDisk`. | `set` and `revoke` wait for one flush, and name a broker whose disk has stalled as unconfirmed. |
| [revoke-exits-0-though-a-broker-never-heard](revoke-exits-0-though-a-broker-never-heard.md) | Fixed | `test_a_refusal_does_not_confirm_a_revocation` in `client_commands_test.py`. | A change to the caller's own tenant asks every broker twice, which adds up to 5 s if one does not answer. |
| [revoke-skips-a-broker-that-has-just-joined](revoke-skips-a-broker-that-has-just-joined.md) | Fixed | `test_the_brokers_that_must_confirm_are_read_from_etcd_after_the_change` in `tests/end_to_end/client_commands_test.py`. | The command exits 1 if etcd fails just after the change. |
| [revoke-takes-a-renamed-host-for-a-former-machine](revoke-takes-a-renamed-host-for-a-former-machine.md) | Partly fixed | `test_a_machine_whose_address_is_only_written_differently_is_no_former_machine` in `tests/end_to_end/client_commands_test.py`. | Each of `former_machines` has a new field, `present_peer`. |
| [revoking-one-credential-cannot-be-repeated](revoking-one-credential-cannot-be-repeated.md) | Fixed | `test_the_command_that_revokes_one_credential_may_be_given_again` in `tests/end_to_end/orders_test.py`. | The record has a new optional field, `revoked_ids`, of up to 640 bytes. |
| [revoking-the-credential-in-use-is-not-confirmed](revoking-the-credential-in-use-is-not-confirmed.md) | Fixed | `test_revoking_the_credential_in_use_waits_for_the_disks` in `tests/end_to_end/slow_disk_test.py`. | Such a change makes two more writes to etcd, and the tenant `weir-temporary` stays in `weir tenant list`. |
| [rival-processes-never-create-a-new-session](rival-processes-never-create-a-new-session.md) | Fixed | `NameResolverTest.RivalsForANewName...` and `.RivalsForANameWithALeftoverBinding...`. | None. |
| [rivals-junk-ends-an-absent-session](rivals-junk-ends-an-absent-session.md) | Fixed by default; partly with `end-sessions` | `SmallDisks.EndNoSessionByDefault`, `Retention.SparesAnAbsentSessionThatIsOwed...`, `Retention.SparesASessionThatComesBackSlowly...` and `RetentionTest.ASessionIsNotEndedForAFlood...`. | All tenants' publishes are refused, and not only the rival's. |
| [running-etcd-member-stays-forked](running-etcd-member-stays-forked.md) | Fixed | `WhileItRuns` in `tests/end_to_end/etcd_fork_test.py`. | A few small requests a second for each member, and a linearizable read while it is idle. |
| [second-interrupted-recovery-costs-the-last-epoch](second-interrupted-recovery-costs-the-last-epoch.md) | Fixed | `StaleCopy.SuppliesARecoveryThatIsInterruptedTwice`. | None. |
| [second-loss-of-etcd-rebinds-a-name](second-loss-of-etcd-rebinds-a-name.md) | Fixed | `AgainBeforeAnyBrokerHasUsedTheRebuiltEtcdDoesNotRebindAName` in `tests/sim/stories/etcd_loss_test.cpp`. | The "done" keys have a third value. |
| [secure-cluster-locks-out-rebuild-etcd](secure-cluster-locks-out-rebuild-etcd.md) | Fixed | `StartedWithoutEtcd.TheOperatorCanLeaveOutTheWitnessesThatAreGone` and `.TheOperatorCanLeaveOutAFounderThatWillNotStart`. | Once somebody has claimed to be the operator, a broker in that state keeps a link to every other, and reads two keys a second. |
| [self-change-is-reported-refused-though-made](self-change-is-reported-refused-though-made.md) | Fixed | `test_a_caller_that_its_own_change_locks_out...` in `tests/end_to_end/tenant_rights_test.py`. | A caller that somebody else revokes during its command is told the same, though its own change was not made. |
| [self-change-outlives-its-callers-revocation](self-change-outlives-its-callers-revocation.md) | Fixed | `test_a_change_to_the_callers_own_tenant_is_refused_if...` in `tests/end_to_end/tenant_rights_test.py`. | If the order's reply is lost, the caller [may not learn its outcome](self-change-is-reported-refused-though-made.md). |
| [session-delete-says-deleted](session-delete-says-deleted.md) | Fixed | `test_no_tenant_can_resume_fence_or_delete_the_session_of_another` in `tenant_rights_test.py`. | There is one new error code, which is sent only to clients that quote claims. |
| [session-ended-by-entitlement-still-fills-disks](session-ended-by-entitlement-still-fills-disks.md) | Fixed | `RetentionTest.ANewEntitlementEndsAnAbsentSessionWithoutWaitingForItsClient`. | One more look-up of the tenant for each session in each round. |
| [session-numbers-wrap](session-numbers-wrap.md) | Fixed | `SessionTable.UsesNumbersAgainOnceTheyHaveRunOut`. | None. |
| [session-without-filters-is-ended-for-room](session-without-filters-is-ended-for-room.md) | Fixed | `Retention.EndsNoOpenSessionThatHasNoFilters...`. | Its client opens the session once more. |
| [several-tenants-take-all-the-time](several-tenants-take-all-the-time.md) | Fixed | `SeveralTenants.*`, `ManyTenants.*` and `RetentionTest.TimeForWhichASessionWaitsBecauseOtherTenantsAreBusy...`. | If several tenants have over two seconds of filters to load at one broker, the rest takes twice as long. |
| [shared-file-system-runs-out](shared-file-system-runs-out.md) | Partly fixed | `FileDiskTest.SpaceThatIsHeldCanBeWritten...`, `.HalfOfTheReserveIsNeverHeld` and `JournalTest.HoldsTheSpaceToWriteEachSnapshotAgain`. | `df` shows the held space as used, though `du` does not. |
| [short-replay-waits-for-long-ones](short-replay-waits-for-long-ones.md) | Fixed | `StalledFlows.ASessionDoesNotWaitWhileTwoLongReplaysHoldBothPlaces`. | An edge may run one more replay of each kind. |
| [shut-out-etcd-member-exits](shut-out-etcd-member-exits.md) | Fixed | `test_a_member_of_an_earlier_etcd_is_refused_and_rejoins_by_itself`, and `etcd_is_founded_again` in the promise check, which no longer excuses the exit. | None until a member is shut out. |
| [simulator-expects-room-that-filters-have-taken](simulator-expects-room-that-filters-have-taken.md) | Fixed | Both seeds failed before this change and passed after it, with the brokers' code unchanged. | In such a run, a stall from another cause goes unnoticed if it also ends once the disks have room. |
| [slow-callback-locks-out-other-threads](slow-callback-locks-out-other-threads.md) | Fixed | `Api.OtherThreadsCallAndTimeOutWhileACallbackRuns` and `Api.DestroyingASessionWaitsForItsCallback`. | Each callback of a threaded client unlocks and locks a mutex. |
| [slow-clock-prolongs-a-lease](slow-clock-prolongs-a-lease.md) | Fixed | `EdgeWithASlowClock.DeliversNothingAfterItIsDeposed`. | Every delivery and change of filter waits for one or two round trips to the edge's backups, and each batch is copied once more. |
| [slow-etcd-never-starts-beside-a-forked-member](slow-etcd-never-starts-beside-a-forked-member.md) | Fixed | `LogComparison.ATrialIsNotPutInDoubtWhile...`. | While a member is down, a trial does not go back to comparing logs because of a fork. |
| [slow-etcd-never-starts-without-the-third](slow-etcd-never-starts-without-the-third.md) | Fixed | `WithAnEtcdThatIsSlowToStart` in `etcd_fork_test.py`. | A trial that has been left alone keeps its vote for longer, by the time that its etcd took to start. |
| [slow-learner-fills-primarys-memory](slow-learner-fills-primarys-memory.md) | Fixed | `Learner.ThatFallsBehind...`, for each of the two cases. | A log does not return to a broker whose link is too narrow for it. |
| [slow-look-up-delays-a-crash-report](slow-look-up-delays-a-crash-report.md) | Fixed | `CrashReporter.UsesAnEarlierAnswerIfTheNameServerFails`. | One look-up for each broker of the site at each start. |
| [slow-subscriber-delays-another-connection](slow-subscriber-delays-another-connection.md) | Fixed | `UnequalReturns` in `tests/sim/stories/stalled_flows_test.cpp`. | Sessions that are far apart share less, so a range of the log may be read more than once. |
| [slow-tls-client-never-gets-its-events](slow-tls-client-never-gets-its-events.md) | Fixed | `tests/end_to_end/slow_tls_test.py`. | None. |
| [slow-tls-link-is-taken-for-silent](slow-tls-link-is-taken-for-silent.md) | Fixed | `EventLoopTest.PartOfATlsRecordFromAPeerCountsAsPartOfAFrame`. | None. |
| [small-chunks-stall-a-copy-to-another-site](small-chunks-stall-a-copy-to-another-site.md) | Fixed | `CachedHistory.IsCopiedToAFarSiteInFewRoundTrips`. | None at the default `chunk_bytes`, where nothing changes. |
| [small-disks-delay-recovery](small-disks-delay-recovery.md) | Fixed | `SegmentWriter.DoesNotReuseAFileThatALargeRecordHasStretched`, `FullDisk.GetsBackTheRoomOfARecordThatIsLargerThanASegment`, `FullDisk.TakesMoreEventsThatAreSentAgain...`, `SharedHosts.PartTheCopiesOfSmallLogs...` and `FullDisk.AtTheEndOfALongPath...`. | A small stream that moves to a full broker in order to part its copies refuses publishes there, where before it took them with both copies on one host. |
| [snapshot-margin-keeps-a-broker-full](snapshot-margin-keeps-a-broker-full.md) | Fixed | `FiltersOfManyTimesTheReserve.AreStillWrittenAgainOnAFullDisk`. | A large snapshot has less room for the entries that arrive while it is written. |
| [snapshot-outlives-its-tail](snapshot-outlives-its-tail.md) | Fixed | `ATornTail.*`, and the shortcut `KEEP_SNAPSHOT_WITH_TORN_TAIL` of `recovery.pml`. | None. |
| [snapshot-piles-up-in-memory](snapshot-piles-up-in-memory.md) | Fixed | `SessionTable.ThePartsOfASnapshotAreSmall...` and `LocalLogTest.ADraftIsBackedUp...`. | A very large session's snapshot is written at 64 MB a second at most, and slower on a slow disk. |
| [stale-copy-hides-a-lost-session](stale-copy-hides-a-lost-session.md) | Fixed | `ALostSessionGroup.IsStillReportedAfterARebuildOfEtcd`, with and without the stale copy. | If such a copy has a session that was deleted on purpose, the next to use that name is told `data_lost` though nothing was owed to it. |
| [stalled-replays-starve-other-sessions](stalled-replays-starve-other-sessions.md) | Fixed | `StrandedReplays` in `tests/sim/stories/stalled_flows_test.cpp`. | When the stream comes back, up to about 16 more groups may run at once until they have caught up. |
| [status-does-not-name-lost-logs](status-does-not-name-lost-logs.md) | Fixed | `ClusterHealth.ALogThatNobodyHoldsIsNamed`. | That reply is longer by one name for each log. |
| [status-misses-expired-etcd-certificates](status-misses-expired-etcd-certificates.md) | Fixed | `Inspection.WarnsOfACertificateForAMonthAndThenFaultsTheMember`, and `test_status_warns_of_an_etcd_members_certificate` in `tests/end_to_end/security_test.py`. | None. |
| [status-overlooks-a-dead-witness](status-overlooks-a-dead-witness.md) | Fixed | `EtcdLoss.StatusWaitsForADeadWitnessToBeReplaced`. | Status fails for that much longer. |
| [status-overlooks-two-etcd-members-on-one-host](status-overlooks-two-etcd-members-on-one-host.md) | Fixed | `EtcdMembers.NeedAHostThatHasHalfOfThem`. | None. |
| [status-overstates-room-to-fail-over](status-overstates-room-to-fail-over.md) | Fixed | `RoomToFailOver.*` in `src/admin/status/health_test.cpp`. | Status exits 1 sooner. |
| [status-trusts-a-ruined-copy](status-trusts-a-ruined-copy.md) | Partly fixed | `DamagedDisk.ABackupRepairsAFlippedBitSoThatThePrimaryMayBeLost`, `.ABackupWritesDeletedFilesAgain`, `.StatusDoesNotCallACopyCompleteUntilItIsRepaired`, `.APrimaryThatReadsABadRecordForASessionFetchesItAndGoesOn`, `OnBothHolders.ABadRecordInDifferentPlacesIsRepairedWhileTheyRun`, `OnTheOnlyCopy.*`, and the simulator's round that damages a running broker. | Each broker has one more thread, and reads up to 8 MiB a second from its disk. |
| [stomp-ack-covers-other-subscription](stomp-ack-covers-other-subscription.md) | Fixed | `Stomp.AnAckOfVersionOneCoversOnlyTheSubscriptionThatGotTheMessage` and `Stomp.ALaterVersionsAckMustSayWhichOfSeveralSubscriptionsItIsFor`. | Such a `message-id` is the event's ID followed by a space and the subscription's id. |
| [stomp-acked-messages-repeat-after-clean-disconnect](stomp-acked-messages-repeat-after-clean-disconnect.md) | Partly fixed | `test_what_was_acknowledged_before_a_disconnect_does_not_come_again_at_any_broker` in `tests/end_to_end/stomp_test.py` failed before the fix. | Close, Opened and the note `OffsetsReached` have new optional fields. |
| [stomp-acks-are-stuck-behind-a-waiting-frame](stomp-acks-are-stuck-behind-a-waiting-frame.md) | Partly fixed | `Stomp.AcksPassTheFramesThatWaitForAnEarlierSend` and `Stomp.TheSearchForAcksKeepsLittleAndRefusesNoFrameOutOfTurn`. | Such a connection may hold about 64 KiB more of frames, and one frame beyond that. |
| [stomp-auto-ack-repeats-after-unsubscribe-and-disconnect](stomp-auto-ack-repeats-after-unsubscribe-and-disconnect.md) | Fixed | `Stomp.MessagesThatNeedNoAckAreBookmarked...`. | The gateway updates a map for each message of a durable subscription. |
| [stomp-bookmark-forgets-a-series](stomp-bookmark-forgets-a-series.md) | Fixed | `Bookmark.CoversEachSeriesOfAPublisher`. | Each further series takes a line of the bookmark's 16 KiB. |
| [stomp-bookmarks-escape-the-pool](stomp-bookmarks-escape-the-pool.md) | Fixed | `EdgeTest.ABookmarkIsNotKeptBeyondItsTenantsShareOfThePoolForRecords` failed before the fix. | A tenant that has used up its share can get acknowledged STOMP messages again after a DISCONNECT. |
| [stomp-broker-crash-loses-events](stomp-broker-crash-loses-events.md) | Fixed | `Stomp.AMessageIsConfirmedOnlyOnceTheClientsMachineHasIt`, and `test_what_was_still_in_a_killed_brokers_socket_comes_again` in `tests/end_to_end/stomp_test.py`. | No event tells of a TCP acknowledgement, so a socket is polled while a checkpoint waits, every 1 to 500 ms. |
| [stomp-closing-durables-count-against-the-limit](stomp-closing-durables-count-against-the-limit.md) | Fixed | `Stomp.ADurableSubscriptionThatIsClosingIsWaitedForAtTheLimit`. | That frame, and those behind it, wait for one round trip. |
| [stomp-disconnect-loses-or-repeats](stomp-disconnect-loses-or-repeats.md) | Fixed | `Stomp.AClientThatIsStillReadingAfterItsDisconnectIsNotTimedOut`, `Stomp.ADisconnectGetsNoReceiptUnlessItsDurableSubscriptionsHaveClosed` and `Stomp.SendsThatAreStillBeingSavedAreNotTimedOut`. | A client that sends DISCONNECT and never reads keeps its connection for up to ten minutes longer, within its tenant's share. |
| [stomp-dropped-connection-confirms-unsent](stomp-dropped-connection-confirms-unsent.md) | Fixed | `Stomp.OutputThatWasDiscardedIsNeverConfirmed`. | A few more repeats after such an ending. |
| [stomp-drops-a-headers-last-carriage-return](stomp-drops-a-headers-last-carriage-return.md) | Fixed | `Decoder.KeepsACarriageReturnThatEndsAHeaderOfVersionOnePointOne`. | A STOMP 1.1 client that ends its command and blank line with LF, but a header with CRLF, now sends that CR as part of the value. |
| [stomp-earlier-sends-are-overtaken](stomp-earlier-sends-are-overtaken.md) | Partly fixed | With real brokers, 18,725 of a backlog of 40,001 arrived before the fix, and all after it. | A connection's first SEND waits for the whole backlog of the one before, and 2 s if that one's broker has just died. |
| [stomp-held-send-cancels-earlier-frames](stomp-held-send-cancels-earlier-frames.md) | Fixed | `Stomp.ASendWhoseNameIsRefusedWhileItIsHeldBackDoesNotCancelTheFramesBeforeIt` failed before the fix. | None. |
| [stomp-late-ack-counts-for-the-next-subscription](stomp-late-ack-counts-for-the-next-subscription.md) | Fixed | `Stomp.ALateAckDoesNotCountForTheNextSubscriptionWithThatId` and `Stomp.ALateAckOfAnOlderVersion...`. | The `ack` header of version 1.2, which clients must treat as opaque, may have a new part. |
| [stomp-leaving-does-not-free-full-buffers](stomp-leaving-does-not-free-full-buffers.md) | Fixed | `Stomp.ASubscriptionThatWaitsForItsBookmarkHoldsNoUnacknowledgedMessages` failed before the fix. | None. |
| [stomp-message-gets-the-next-destination](stomp-message-gets-the-next-destination.md) | Fixed | `Stomp.AnEventWithoutADestinationIsNeverGivenOneThatItDoesNotMatch`. | None. |
| [stomp-old-connection-brings-back-subscription](stomp-old-connection-brings-back-subscription.md) | Fixed | `NameResolverTest.ALowerRankCannotCreateWhatAHigherOneHasDeleted`, and `test_a_connection_that_was_given_up_cannot_bring_back_what_its_successor_deleted` in `tests/end_to_end/stomp_test.py`. | Deleting a durable subscription needs etcd, for one write and a few reads. |
| [stomp-old-connection-overtakes-new](stomp-old-connection-overtakes-new.md) | Fixed | `StreamWriterTest.ALowerRankNeverTakesAName`, and `test_a_connection_that_was_given_up_cannot_undo_what_its_successor_did` in `tests/end_to_end/stomp_test.py`. | CONNECT with a `client-id` waits for a write to etcd, and is refused with `unavailable` while the broker cannot use etcd. |
| [stomp-old-connection-undoes-subscription](stomp-old-connection-undoes-subscription.md) | Fixed | `OpeningTest.ALowerRankNeitherOpensNorDeletesASession`, `Ranks.*`, `Stomp.ConnectedWaitsForARankWhichEveryOpenThenCarries`, and `test_a_connection_that_was_given_up_cannot_undo_what_its_successor_did` in `tests/end_to_end/stomp_test.py`. | CONNECT with a `client-id` waits for a write to etcd, and is refused with `unavailable` while the broker cannot use etcd. |
| [stomp-outage-drops-sends-after-hang-up](stomp-outage-drops-sends-after-hang-up.md) | Fixed | `Stomp.TheSendsOfAClientThatHasHungUpOutlastAnOutage`, `Stomp.SendsAreStillSavedAfterADisconnect...`, `Stomp.ASendThatWaitsBehindAChange...` and `Stomp.SendsThatAreGivenUpAreReportedToTheOperator`. | During an outage such connections count against their tenant's share of the gateway until it is over, so new ones may be refused sooner. |
| [stomp-paused-broker-blames-the-clients-heartbeats](stomp-paused-broker-blames-the-clients-heartbeats.md) | Fixed | `Stomp.AClientWhoseBytesAreWaitingInTheSocketIsNotTakenForSilent`. | One system call when a deadline has passed. |
| [stomp-reader-is-cut-for-a-rivals-buffers](stomp-reader-is-cut-for-a-rivals-buffers.md) | Fixed | `Stomp.AFrameThatWaitsBehindUnreadMessagesIsNotChargedForTheirMemoryAgain` and `TenantsTest.ATenantIsNotEndedWhileAHeavierOneFillsThePool`. | A lighter tenant with a stuck connection can stay slowed 5 s longer for each heavier tenant that is stuck too. |
| [stomp-receipt-after-dropped-messages](stomp-receipt-after-dropped-messages.md) | Fixed | `Stomp.MessagesGoOnUpToAReceiptAlthoughTheClientHasSaidThatItIsLeaving` and `Stomp.NoReceiptFollowsAMessageThatWasDropped`. | Such a client must read its backlog before its DISCONNECT is answered. |
| [stomp-receipt-overtakes-a-refusal](stomp-receipt-overtakes-a-refusal.md) | Fixed | `Stomp.NoReceiptForALaterSubscriptionComesBefore...`, `Stomp.NoReceiptComesBeforeTheRefusal...`, `Stomp.ReceiptsOfEveryKind...` and `Stomp.TheErrorIsForTheEarliestFrame...`. | Durable subscriptions that ask for receipts are resumed one after another. |
| [stomp-reconnect-drops-earlier-sends](stomp-reconnect-drops-earlier-sends.md) | Fixed | `Stomp.AConnectionWaitsUntilAnEarlierOneOfItsClientIdHasPublishedWhatItRead`, `Stomp.AnEarlierConnectionThatNeverStopsSendingIsEndedOnceWhatItReadIsSaved`, and `StreamWriterTest.RankedProcessesTakeANameInTurn`. | A connection may wait up to 5 s for CONNECTED while an earlier one of its `client-id` is sending, and its first SEND as long again. |
| [stomp-refused-names-are-lent-again](stomp-refused-names-are-lent-again.md) | Fixed | `Stomp.ANameThatTheClusterHadNoRoomForIsNotLentAgain`. | None. |
| [stomp-replaces-and-acks-deadlock](stomp-replaces-and-acks-deadlock.md) | Fixed | `Stomp.ChangesThatWaitForAcksNeverStopTheReadingOfThoseAcks`. | A client with ACKs must keep below 16,384 unanswered changes of one subscription, or 4 MiB of them. |
| [stomp-reset-goes-unnoticed-while-a-frame-waits](stomp-reset-goes-unnoticed-while-a-frame-waits.md) | Fixed | `check_that_a_reset_is_noticed_while_a_send_waits_behind_a_subscription` in `stomp_test.py`. | One more system call each time that such a socket is polled. |
| [stomp-revoked-connections-stay-open](stomp-revoked-connections-stay-open.md) | Fixed | `test_the_port_needs_tls_and_the_passcode_is_the_credential_of_a_tenant` in `tests/end_to_end/stomp_test.py` now has an idle connection too. | One hash a second for each credential, however many connections use it. |
| [stomp-send-behind-a-subscribe-is-dropped](stomp-send-behind-a-subscribe-is-dropped.md) | Fixed | `Stomp.TheStreamKeepsHearingOfASendThatTheGatewayHoldsBack` and `Stomp.ASendIsPublishedThoughTheSubscriptionBeforeItIsTakenAway...` failed before the fix. | A later connection's first SEND now waits for the earlier one's change too. |
| [stomp-send-overtakes-a-detached-durable-subscribe](stomp-send-overtakes-a-detached-durable-subscribe.md) | Fixed | `Stomp.ASendWaitsForADurableSubscribeThatTheClientHasAlreadyLeft`. | That SEND waits for one change. |
| [stomp-send-waits-for-a-subscription-that-was-left](stomp-send-waits-for-a-subscription-that-was-left.md) | Partly fixed | `Stomp.ASendDoesNotWaitForTheClientToReadASubscriptionThatItHasLeft`. | None. |
| [stomp-sends-before-connected-are-dropped](stomp-sends-before-connected-are-dropped.md) | Fixed | `Stomp.AConnectionKeepsItsPlaceUntilItHasReadWhatCameWhileItsConnectWaited` failed before the fix. | A later connection may wait one more turn of the gateway for its CONNECTED. |
| [stopping-a-drained-relay-stalls-its-site](stopping-a-drained-relay-stalls-its-site.md) | Fixed | `ASummaryGoesAtOnceWhenTheRelayThatWasBeingLeftStops` in `tests/sim/stories/stalled_flows_test.cpp`. | The new relay indexes all its children's summaries at once, as after a crash. |
| [stored-filters-crowd-a-small-disk](stored-filters-crowd-a-small-disk.md) | Partly fixed | `CrowdedBrokers.RefuseNoPublishWhileTheyWriteTheFiltersAgain`, with filters that take 45%, 60% and 75% of `retention_bytes` or of a disk's room. | A journal can exceed `retention_bytes` by the size of its snapshots while they are being replaced, with publishes still accepted. |
| [stored-filters-shed-a-rival](stored-filters-shed-a-rival.md) | Fixed | `StoredSelectors.*`, `StoredBytes.*`, `Selectors.GiveMemoryBackOnceManyHaveBeenRemoved` and `LoadMonitorTest.BlamesNobodyForTheRecordsOfSessionsThatAreNotOpenHere`. | A tenant can store selectors for an eighth of `memory_limit` at one broker, and less beside others that have stored much. |
| [stranger-crashes-broker-with-http-trailer](stranger-crashes-broker-with-http-trailer.md) | Fixed | `HttpServer.*` in `src/runtime/http/server_test.cpp`, which also sends the real server 400 requests with long runs in random places. | An HTTP request with a body must have a Content-Length. |
| [stranger-fills-memory-with-http-chunk-header](stranger-fills-memory-with-http-chunk-header.md) | Fixed | `HttpServer.StopsReadingAChunkHeaderThatNeverEnds`. | The same. |
| [stranger-takes-a-gigabyte-with-unfinished-handshakes](stranger-takes-a-gigabyte-with-unfinished-handshakes.md) | Fixed | `TlsTest.AServerRefusesAHelloThatAnnouncesAGreatLengthHoweverItIsSplit` and `HandshakeLimit.*`. | A peer's chain of certificates may take at most 16 KiB. |
| [stream-stays-untrimmed-after-an-expiry](stream-stays-untrimmed-after-an-expiry.md) | Open | `tests/known_issues/stream-stays-untrimmed-after-an-expiry`, which is expected to fail. | None. |
| [sub-filter-argument-undoes-later-changes](sub-filter-argument-undoes-later-changes.md) | Fixed | `test_for_people_a_filter_argument_replaces_the_one_from_last_time` and `test_fails_if_the_count_is_reached_before_a_filter_is_in_force` in `tests/end_to_end/client_commands_test.py`. | Without `--json`, a named session with a FILTER needs brokers that know `ensure`. |
| [sub-gives-up-closing-and-exits-0](sub-gives-up-closing-and-exits-0.md) | Fixed | `test_goes_on_closing_while_events_come_and_fails_if_it_gives_up` in `tests/end_to_end/client_commands_test.py`. | After a signal the command runs for as long as its backlog takes to print. |
| [subscriber-that-is-never-at-fault-fills-disks](subscriber-that-is-never-at-fault-fills-disks.md) | Fixed | `RetentionTest.TimeForWhichASessionWaitsForItsOwnTenantsShareIsCharged`. | A time limit must allow for the time in which the tenant's share loads its filters after a failover. |
| [survey-ends-a-session-too-late](survey-ends-a-session-too-late.md) | Fixed | `RetentionTest.ASessionIsEndedForRoomInTheRoundInWhichItsStreamAsks`. | None. |
| [survey-runs-outside-the-crash-guard](survey-runs-outside-the-crash-guard.md) | Fixed | `RetentionTest.ACrashInTheSurveyWouldName...` and `RetentionTest.CompilingAFilterForTheSurveyIsAMarkedStep`. | Three stores for each check in the survey. |
| [systemd-unit-ignores-the-plans-data-folder](systemd-unit-ignores-the-plans-data-folder.md) | Fixed | `test_the_units_command_runs_a_node_that_stops_cleanly_when_it_alone_is_signalled` in `tests/end_to_end/operation_test.py` now checks where the data is. | Where the old unit has been overriding a plan, the data must be moved to the plan's folder before the new unit is used. |
| [tenant-list-is-out-of-date](tenant-list-is-out-of-date.md) | Fixed | `StartedWithoutEtcd.TheListOfTenantsIsNeverOlderThanTheQuestion`. | `weir tenant list` needs etcd, and reads each page of the tenants' keys. |
| [tenant-list-outgrows-a-frame](tenant-list-outgrows-a-frame.md) | Fixed | `Api.AReplyMayBeLongerThanAFrame`. | There is a new type of frame, 42, under the same version of the protocol. |
| [tenant-list-shows-only-the-operator](tenant-list-shows-only-the-operator.md) | Fixed | `StartedWithoutEtcd.TenantsAreNotListedWhileOnlyTheOperatorIsKnown` and `StartedWithoutEtcd.TheFirstListOfTenantsAfterAStartIsComplete`. | A few more reads of etcd at each start of a secure broker. |
| [tenant-pins-memory-in-idle-input-buffers](tenant-pins-memory-in-idle-input-buffers.md) | Fixed | `EventLoopTest.AFewBytesOfInputDoNotKeepALargeBuffer`, `EventLoopTest.OutputIsCountedByCapacityAndShrinksAsItIsSent` and `HttpServer.CountsABodyForAsLongAsItsRequestIsKept`. | Up to a third of a large backlog is copied once more as it drains. |
| [tenants-together-escape-their-time-limits](tenants-together-escape-their-time-limits.md) | Fixed | `RetentionTest.TimeForWhichASessionWaitsBecauseOtherTenantsAreBusyIsChargedOnlyInPart` and `.ASessionThatWouldLoadWithinItsLimit...`. | Six such tenants can still hold the streams for about six times their limit. |
| [two-clients-deadlock-in-callbacks](two-clients-deadlock-in-callbacks.md) | Fixed | `Api.TheCallbacksOfTwoClientsMayCallAndDestroyEachOthersPublishers`. | In a callback, `publish()` on another client now returns `Queued::full` when the window is full, and `flush()` returns `unavailable`. |
| [two-machines-share-an-address](two-machines-share-an-address.md) | Partly fixed | `Identity.AMachineThatWakesExitsIf...`, `OfTwoMachinesThatRunWithOneAddress...` and `ADisplacedMachineGetsTheNameBack...`, and `RivalProcess.*`. | The greeting has two more fields, and the journal's enrolment one. |
| [two-recoveries-invite-each-other](two-recoveries-invite-each-other.md) | Fixed | `OnlyFormerHolders.KeepTheEventsIfTwoRecoveriesInviteEachOther`. | None. |
| [unconfirmed-checkpoints-keep-closed-sessions-in-memory](unconfirmed-checkpoints-keep-closed-sessions-in-memory.md) | Fixed | `CheckpointsTest.AnUnconfirmedCheckpointDoesNotKeepSessionsThatHaveEnded` and `ChangePipelineTest.ASessionKeepsNoRoomForWhatItNoLongerHas`. | A constant amount of work for each item, which was not measured. |
| [unconfirmed-close-escapes-quotas](unconfirmed-close-escapes-quotas.md) | Fixed | The four tests of `ChangesAtQuotaTest`. | At its quota, a tenant must wait for the answer to an unsubscribe before another of its sessions can use the room. |
| [upgrade-forgets-a-copy-in-use](upgrade-forgets-a-copy-in-use.md) | Fixed | `LocalLogTest.KeepsADiscardedCopyThatAnEarlierBuildTookUpAgain`. | None. |
| [upgrade-keeps-an-interrupted-recovery](upgrade-keeps-an-interrupted-recovery.md) | Fixed | `ReplicaTest.AnEarlierBuildsInterruptedRecoveryDoesNotPassForTheLog`. | None. |
| [waiting-changes-take-the-first-room](waiting-changes-take-the-first-room.md) | Fixed | `ReserveAllowanceTest.PacesTheChangesThatHaveWaited...`. | For a second or more after its disk was full, a session group admits a sixteenth of `disk_reserve_bytes` of changes in each round of housekeeping. |
| [web-page-reads-and-publishes-events](web-page-reads-and-publishes-events.md) | Partly fixed | `WebPolicy.*` and `tests/end_to_end/web_pages_test.py`. | Without security, a broker's HTTP port must be asked for by address or by its configured host, and a page that uses STOMP must be served from loopback or that host. |
| [wiped-founders-of-an-old-plan](wiped-founders-of-an-old-plan.md) | Partly fixed | `Identity.BrokersThatJoinedLaterKeepTheirData...` checks that their disks keep every byte, that status warns, and that the steps bring an acknowledged event back. | Such a broker takes up to three seconds longer to exit. |
