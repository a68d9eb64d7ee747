# A large value for etcd made other requests time out

**Found by** `EtcdStoreTest.ARequestThatIsRefusedForGood...`, which failed once on a busy machine.

**How it showed.** On one core with twelve busy loops it failed 3 times of 3. Ten small writes were called unanswered, and so was the large one, which etcd would have refused.

**Cause.** There were two.

1. A value was compressed each time that its request was made, on the thread that reads all of etcd's answers. That takes 0.6 s for 1.8 MB, and the other requests' five seconds ran meanwhile.
2. A request counted as late after 100 ms, whatever its size. etcd needs about 0.2 s to parse this one, and until then a probe overtakes it, which was taken as proof of its loss. Each copy slowed the others: four were sent, and none was answered in time.

**Fix.** A value is compressed once, on a thread of its own, before its time begins. A request has 100 ms more for each 64 KiB before it is late.

**Wrong guess.** That the first cause was the only one. With that mended the small writes got through, but the large one still lacked its reason 14 times of 14.

**Test.** `EtcdStoreTest.AValueIsCompressedOnce...` and `TransactionSender.GivesAMemberTime...`. The first test is unchanged, and passes under that load.

**Cost.** A broker has one more thread. A request of 64 KiB or more leaves a frozen member later, by 1.6 s for each MiB.
