# `weir sub` altered a binary payload and confirmed it

**How it showed.** Two different Protobuf payloads were printed alike.

**Cause.** Each byte that is not UTF-8 became U+FFFD.

**Fix.** Such a payload is printed as `{"hex": "..."}`, which `weir pub` reads back. That form was refused before, so it cannot be
mistaken for anything else.

**Test.** `Events.KeepEveryByteOfAPayload`.

**Cost.** A program that reads binary payloads from `weir sub` gets an object where it had a damaged string.

**Found by** an independent test of the clients.
