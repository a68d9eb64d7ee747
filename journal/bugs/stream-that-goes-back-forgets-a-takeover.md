# A stream whose two disks went back forgot a takeover

**How it showed.** In the simulator, a group's two holders were cut off and given up, and its session was deleted. Every stream then went back by a second, unnoticed, and the group's new primary stayed down. The old primary
reached a stream again, and delivered a later event. Earlier attempts had failed because a second stream still knew of the takeover.

**Cause.** The takeover was saved only in the streams' logs.

**Fix.** A group's placement says which revision its last deposed primary led under. A stream reads all of those before it starts from disks.

**Test.** `Recovered.AStreamThatHasGoneBackFences...`.

**Cost.** Such a start reads one key for each session group. It needed etcd already.

**Found by** the developers, by reading.
