# A standby publishes twice when public names are given

**How it showed.** The holder was ended by the change of right, and its standby went on under the name's other spelling.

**Cause.** Sequence numbers belong to the name as the cluster spells it. Only a publisher that had held the name was checked for a new spelling.

**Fix.** StandingBy has the name's spelling, as Opened does. A publisher quotes it in each later Open, which is refused with `forbidden` if it has changed.

**Test.** `test_a_change_of_public_names_ends_a_standby_as_it_does_the_holder`.

**Cost.** A new field in each of the two frames. A standby with the library of 0.2.0 quotes nothing, and needed [another fix](released-standby-still-publishes-twice.md).

**Found by** an independent test of the clients and tenants.
