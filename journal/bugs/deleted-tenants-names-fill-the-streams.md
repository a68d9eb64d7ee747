# Deleted tenants' names filled the streams

**How it showed.** With `max_publishers` of 1, a tenant published and was deleted. No other tenant could ever publish on that stream.

**Cause.** No name was ever deleted, since its record keeps its event IDs and sequence numbers from being used again.

**Fix.** Nobody can open a deleted tenant's pseudonyms again, since its successor has another key. Once their events are trimmed and their last values dropped, the stream's primary deletes each one's binding, and then its record (`NameCollector`).

**Test.** `APublishersName.*`.

**Cost.** A new note in a stream's log, and a read and a write of etcd for each name. A failover begins the wait for trimming again.

**What is left.** Public names stay, as do those of a tenant that exists, so `APublishersName.StillTakesItsStreamsRoomAfterItsLastProcessHasLeft` is expected to fail. A name that its user chose can never go, because its next process would repeat IDs.
One that a client made up could go after a graceful close, but that is not built. The broker cannot tell the two apart, and a client that resumes a deleted name would be taken for proof that the stream has lost data.

**Found by** a review of the documents and the journal.
