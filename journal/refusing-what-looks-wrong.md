# Keys that look alike, and heartbeats that hide a frame

**Status: stands.** Where a subscriber could not be shown something rightly, Weir refuses it or leaves it out, and a header or an option asks for it in a form that is safe.
This partly replaces [key-equality.md](key-equality.md), and replaces the [signs by which stomp.py was known](bugs/stomp-py-is-not-always-recognised.md).

## Keys

The cells `1.1` and `1.10` are two keys, since they may be versions. But `weir sub`, Python, Java and C show both as the number 1.1, so a screen that keeps a row for each key mixed two of them up.
A test that was expected to fail showed a snapshot with two rows of one key.

| Option | Outcome |
|---|---|
| Make them one key | [It destroyed stored values](bugs/upgrade-destroys-last-values-of-text-keys-that-spell-one-number.md), and would merge two versions |
| Show `1.10` as a string | Every price with a trailing zero would change its type |
| Show a key's attributes as strings | The key `700` from a table would no longer be shown like the same key from JSON |
| **Refuse the second, as an ambiguous key is refused** | The publisher is told, and gives the keys as strings |

The stream compares the values that subscribers are shown, and not the keys' forms: `TRUE` is shown as a boolean from a table, but as a string from STOMP.
A deletion is refused too, since it would remove the other key's row from a screen. STOMP had no way to say that a header is a string, and gains `strings` in CONNECT.

Only a key that has no value is checked, by the search for its other forms that was already made. So an update costs nothing more, and a pair that is stored already stays writable until one is deleted.
The cost is that a feed with both `2` and `2.0` must now declare them strings. The string `"700"` and the number 700 remain two keys, as in a selector, though STOMP shows both as the same text.

## stomp.py

That library drops the frame after two line feeds that it reads together. A NUL after each heartbeat avoids that, but other clients refuse it. The gateway therefore collected signs from a client's later frames,
and each of six fixes left a case: the command CONNECT without ACKs, or a receipt that came before any sign.

| Option | Outcome |
|---|---|
| More signs | The loss can come before the client's second frame |
| The NUL for all | Ruby's client raises an error |
| No heartbeats for anybody | No client would notice a frozen broker |
| **Decide from the first frame** | With one version and sorted headers, STOMP gets the NUL, and CONNECT is offered no heartbeats |

The second half of that was once built and undone, because a sound client that happens to sort its headers then cannot notice a frozen broker. That remains the cost. But it is a delay that CONNECTED announces,
as the standard allows, while the alternative was a silent loss. A sound client that begins with STOMP and sorts its headers gets a NUL that it may refuse. `heart-beat-as` mends either case.

The class that collected the signs is gone, with the transport's state for runs of heartbeats. Against 0.3.0, the tests with `with_connect_command` and with a SEND that has no body get `last` where `next` is owed.
