# Unfinished handshakes took a gigabyte

**How it showed.** 4,096 connections each sent the first ten bytes of a ClientHello that claimed to be 131,000 bytes long. The
broker grew by 900 MiB and unloaded an honest tenant.

**Cause.** OpenSSL allocates what a message announces. The acceptor counted only the bytes that had come, allowed as many
handshakes to a small broker as to a large one, and their memory counted toward shedding.

**Fix.** A `HandshakeLimit` reads along with OpenSSL and ends a handshake that announces a message of over 16 KiB. The number of
handshakes follows `memory_limit`, and their memory is left out when tenants are shed.

**Test.** `TlsTest.AServerRefusesAHelloThatAnnouncesAGreatLengthHoweverItIsSplit` and `HandshakeLimit.*`.

**Cost.** A peer's chain of certificates may take at most 16 KiB. A broker with less than 4 GiB has fewer handshakes under way at
once, so a burst of callers from far away waits longer.

**Found by** the independent review of `6f17164`.
