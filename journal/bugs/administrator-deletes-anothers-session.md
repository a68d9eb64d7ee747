# An administrator that deleted its own session deleted another tenant's

**How it showed.** A tenant with the right to administer opened a session named `rival/algo`, and then asked to delete it. The session `algo`
of the tenant `rival` was deleted, and its own was kept.

**Cause.** `Session::erase()` and `Client::delete_session()` sent the same request, in which the broker took any name with a `/` for
TENANT/NAME.

**Fix.** A session that deletes itself says that the name is its own. The broker also infers that from `resuming`, which protects an older
client once it has had the session open.

**Test.** `AnAdministrator.ThatDeletesItsOwnSessionIsNotTakenToMeanAnothers`, and
`Subscribing.ASessionThatDeletesItselfSaysThatANameWithASlashIsItsOwn` for the client.

**Cost.** Open has a new optional field, `is_own_name`.

**Found by** an independent tester of the operator's tools, by reading. The simulator then showed it.
