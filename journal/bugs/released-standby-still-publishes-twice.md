# A standby of 0.2.0 still publishes twice when public names are given

**Replaced.** Programs of 0.2.0 and earlier are [now refused](../bounded-compatibility.md), and this code is gone.

**How it showed.** With the released client, the subscriber got the numbers 1 to 5 twice.

**Cause.** [The fix](standby-publishes-twice-when-public-names-are-given.md) needs the client to quote its name's spelling, which that client does not.

**Fix.** That client does quote the last claim that a Redirect gave it. So it is redirected once before it may stand by, and its claim then says which name it stood by for.
If the name that it would open is unknown or has another life, it is refused with `forbidden`. A failover can give a new name another life too, so this applies only to a tenant whose record says that the right has changed.
Two other ways were weighed. Remembering the instances that stood by misses one that was reconnecting. Refusing all of that tenant's old standbys would refuse new processes for ever.

**Test.** `test_a_released_standby_is_ended_by_a_change_of_public_names`.

**Cost.** A new field in the tenant's record, and one more round trip when such a standby starts.

**What is left.** A standby that was paused from before the upgrade until after the change has had no claim. Its Open is that of a new process, so only refusing both would stop it.
That client keeps the last number that StandingBy gave it, but sends it in no frame, so no question can tell the two apart either.
Refusing both was built: every standby of 0.2.0 got `forbidden` once its tenant's right had changed. That ended the sleeper, but `test_a_released_standby_is_ended...` then failed, since no new process of that release could
start as a standby ever again. Released clients must keep working, and that would break them in plain use, so it was undone.
`test_one_that_slept_through_the_upgrade_is_not_yet_ended` is expected to fail.
Nor can the name's last number be carried over to its other spelling. A public name is shared, so that number may be another tenant's, and this one's events would then be dropped as duplicates.

**Found by** an independent test of that fix.
