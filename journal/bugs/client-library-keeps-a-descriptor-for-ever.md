# The client library kept a descriptor for ever

**How it showed.** A daemon that closed all its descriptors could have a later client read its seed from one of the daemon's own
files.

**Cause.** Each thread kept `/dev/urandom` open.

**Fix.** Seeds come from `getentropy`.

**Test.** `Descriptors.NoneOutlivesTheLastClient`.

**Cost.** None.

**Found by** a review.
