# Python's STOMP client drops a frame where the gateway does not recognise it

**Replaced.** The gateway now [decides at connection](../refusing-what-looks-wrong.md#stomppy).

**How it showed.** Two heartbeats gathered during a slow callback, and the library dropped the next frame. With `with_connect_command` that may be a message.
Before the first SUBSCRIBE it may be a RECEIPT.

**Cause.** The fault is the library's. [The NUL that avoids it](stomp-py-loses-the-message-after-a-burst-of-slow-ones.md) is outside the standard, so it goes only to a client that shows several signs of being that one.

**What failed.** One rule for all clients would need no such signs. Each of these was played to Debian's Python and Ruby clients by a small server: a slow message, seven heartbeats, and another message.

| Rule | Python's | Ruby's |
|---|---|---|
| A heartbeat is a line feed | Drops the message | Right |
| It is CRLF | Drops the message | Raises `InvalidServerCommand` |
| It is a line feed and a NUL | Right | Raises |
| A NUL precedes the next frame, with or without a line feed | Gets it, but counts no heartbeat meanwhile | Raises |
| A spare RECEIPT precedes it | The same, and an idle application is handed the RECEIPT | `receive` returns the RECEIPT in place of the message |

**Why no such rule exists.** Once the library has read two line feeds together, it discards all up to a NUL. The gateway cannot see how a client's reads fell. So after a run of heartbeats it must send a NUL
that ends no frame, or a frame that nobody asked for, and each breaks a client that follows the standard.

That leaves sending no heartbeats over plain TCP, which CONNECTED may say. It was not built. Both releases send them, and they are the only way for a STOMP client to notice a broker that has frozen, so every such
client would hang for the sake of one library.

Offering none only if CONNECT has a single version and sorted headers was built, and undone. CONNECT alone is too weak a sign: `accept-version`, `heart-beat`, `host` is the order in which anyone might write it,
so sound clients would lose their heartbeats. So would Python's, which could then hang on a frozen broker.

**Fix.** Only of the RECEIPT. A SEND with sorted headers, `content-length` and `receipt` now counts as a SUBSCRIBE with `ack` does. With `with_connect_command` both cases remain: fewer signs would break more sound clients that happen to sort their headers.

**Cost.** A publisher that shows all the signs and asks for heartbeats gets the NUL too.

**Test.** `test_pythons_client_gets_its_first_receipt...`. For what remains, `test_pythons_client_does_not_yet_get_it...` and `test_pythons_client_does_not_yet_get_a_receipt...`, which are expected to fail.

**Found by** independent tests of the earlier fixes.
