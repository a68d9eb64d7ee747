# A restore drill called a retired broker, and the original's brokers exited

**How it showed.** A backup with a retired broker was restored at other addresses, while that broker ran in the original cluster. After `weir recover --all` in the copy, the original's brokers exited as replaced.

**Cause.** Only brokers that start are moved, so the retired one kept its address. The copy called it, and it passed the copy's tenures and generation on.

**Fix.** If every broker in service moves in a rebuild, retired brokers lose their addresses until they next start.

**Test.** `test_such_a_copy_never_calls_the_address_of_a_retired_broker`.

**Cost.** A retired broker that is running while all the others move exits once, and enrols again at its next start.

**Later.** At first only the peer address went. After `weir drain --undo` in the copy, its clients learned the client address, and `weir status`, `top` and `tenant` called it
(`test_nor_does_it_send_clients_or_commands_to_that_broker`). A revocation in the copy now counts that broker as unconfirmed until it is recorded as stopped.

**Found by** an independent test of backup, restore and recovery.
