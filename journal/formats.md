# Messages and stored records that can gain fields

**Status: stands.** Messages between brokers and stored records are in Protobuf's wire format, which a small codec of our own
(`src/base/protobuf.h`) writes straight from the structs. The client protocol and batches of events stay positional.
[docs/wire.md](../docs/internals/wire.md#versions) has the rules.

## The problem

Every message and record was its struct's members in order, with no tags. A review added a member to a message and showed that the new
reader rejected the old bytes, so no rolling upgrade could add a field. A struct inside another could not grow at all. Brokers
demanded equal versions, and both state machines silently skipped a note that they could not read.

## The options

Protobuf was the default, since engineers know its rules and every language can read it. Three ways of writing it were compared with the old codec:

- **lite:** the classes that `protoc` generates for libprotobuf-lite 3.21. They are filled from our structs, and one object is reused.
  Reading stops at the generated class, which flatters it.
- **protozero:** the header-only library, driven from our structs by a template, with no copies.
- **own:** the same template with no library, on our `Buffer` and `Reader`.

`experiments/formats/run` writes and reads each message once. The table has instructions, counted by callgrind with g++ 12 at `-O2`.
Processor times on the busy machine differed by up to a factor of two between runs, so they decided nothing.

| Message | Before | lite | protozero | own | Bytes before | Bytes now |
|---|---|---|---|---|---|---|
| The four notes of a change | 881 | 2,254 | 1,544 | **1,121** | 80 | 92 |
| An offset vector for nine streams | 2,489 | **1,786** | 2,373 | 1,867 | 55 | 56 |
| Entries, with 40 summary entries as one string | 373 | 1,263 | 459 | **437** | 2,043 | 2,045 |
| The same, with a message for each entry | 9,228 | 24,932 | 17,148 | **12,219** | 2,082 | 2,242 |
| Append of 400 bytes | 1,054 | 1,417 | 1,197 | **959** | 431 | 437 |
| Append of 16 KiB | 17,412 | 50,422 | 17,539 | **17,314** | 16,416 | 16,422 |
| Progress | 1,040 | 1,007 | 1,106 | **807** | 31 | 32 |
| Heartbeat | 698 | 1,651 | 1,095 | **737** | 20 | 27 |

Callgrind counts a long copy as one instruction for each byte, so the 16 KiB row only shows that lite copies the body three times and the others once.
`Reader::varint` was made quicker in the same change. Without that, *own* took 1,141 for a change and 1,095 for a small Append. With it, the old
codec takes 865 and 919, which is what the experiment now prints.

## The choice

*Own* won, or nearly won, every row. A change costs 240 more instructions than before, which at 150,000 changes a second is 36 million
a second over the cluster, for each time that the notes are written and read. Append and Progress cost less than before.

- **lite** copies every body into a string and out again. It would also give each message a second type to keep in step with its struct.
- **protozero** was the close loser, and would have been bearable. It needs most of the same template, checks for room at every byte that it
  writes, and reports malformed bytes by exceptions. What it would replace is the few functions that handle keys and lengths.
- The risk of a hand-written codec is that it drifts from the standard. So `formats_test` has `protoc` read all that we write and write all that we
  read, and compares each member's name, number and type with the `.proto` files.

Summary entries stay packed in one string, in the encoding of compiled filters. A message for each would cost about 300 instructions an entry
before anything looked inside it. Changing that encoding, or that of events, needs a new protocol version.

## Smaller decisions

- **Clients stay positional.** Scripts speak the protocol by hand, and its frames are flat, so optional fields at the end are enough. Optional
  fields that have their default are not written, so the bytes of version 1 have not changed.
- **A value in etcd begins with a format byte.** Protobuf writes nothing for zeros, so a name bound to log 0 would have been an empty value, and
  an empty value deletes its key.
- **Unknown fields survive only where a value is edited:** in the membership, the tenants, and a Greeting that is forwarded. They are copied from the
  original bytes at the time of writing, so the structs need no member for them.
- **A sound record that cannot be read throws.** The session table reads its notes lazily, deep inside any caller. With a flag, the rest of that turn
  could have answered clients, or written a snapshot, from a state that lacked the note.
- **What a peer sends is checked before it is stored.** At first it was not, to save parsing each note twice. But a backup would then store and
  acknowledge a malformed entry of a session group, exit when it next read its table, and exit again after every restart. The broker's fuzzer had to
  catch the exception, which would also have hidden any way for a client to cause it. Now a follower parses the notes once more, and closes the
  link if they are malformed. The second parse was not measured alone, but is in [the last full-load runs](half-failures-cost.md).
- **Nothing converts old data.** There had been no release, so the folder's format rose from 3 to 4 and older folders are refused.
