# A Java client, and packages

**Status: stands.**

## The problem

Most member firms write Java, and had only STOMP, which has no atomic change of filter and costs a gateway. Nothing could be installed without a checkout. Python
took 158,000 deliveries a second.

## Java: the options

Only the chosen one was built, so the others have reasons and no numbers.

| Option | Verdict |
|---|---|
| The protocol again, in Java | About 4,000 lines of failover, resending and duplicate suppression, to be kept the same for ever. No |
| The foreign function API | It is only an incubator in JDK 17, which needs a flag on every command line |
| JNA | Needs a second jar, and its callbacks are known to be far dearer than JNI's |
| JNI over a queue that Java reads, as Python does | A second copy of the rules for confirming and closing, where most of the Python client's bugs were |
| **JNI with callbacks on the library's thread** | An event is handled when the handler returns, exactly as in C++. Chosen |

The C interface never waits, apart from freeing and deleting. So Java does all its waiting on its own monitors, where it can be interrupted, and a native handle is only
used under a lock that no callback holds. The event's encoding is not repeated in Java either: the native side gives the places of its attributes.

**A handler that throws** must leave its event to the next process. Freeing a session inside its callback does that. But if another thread has just begun to abandon it, the
callback returns before the library has let go, and the event would count as handled. Making the two exclude each other deadlocks, since freeing waits for the callback. So
the Java client always takes the checkpoints itself, and confirms none while any channel is being freed.

## Python in batches

`next_events()` returns the events up to the next checkpoint or answer, so the rule that asking for more confirms what came before is unchanged. Making an event's
dictionary reuses the strings of the last one's names, which helps single reads too.

In one run on the quiet machine at 444463e9, Java took 1,623,000 deliveries a second, and Python 330,000 singly and 747,000 in batches. The figures below are earlier.

`bench/clients/run`: a backlog of 2 million events of six attributes, with TLS, and one attribute read from each. The machine had a load of about 70 on its 32 cores.

| Reader | Deliveries a second |
|---|--:|
| Java, with the library's own work on the same thread | 943,000 |
| Python, one at a time | 317,000 |
| Python, in batches | 619,000 |

On 32 quiet cores, in one run, Python took 300,000 and 680,000, and Java only 675,000. Java reads first there, so it may also have paid for a cold disk. Each delivery made about 16 calls into the JVM, mostly to build arrays.
It is now laid out in a direct buffer that Java copies from, with one upcall. Run alternately on the development machine at high priority, Java took 1,457,000 and 901,000 before, and 1,820,000 and 1,585,000 after.

## Packages

CPack makes the two Debian packages from the rules of `make install`. The man page and the completion are made from `--help`, so neither can go stale. CMake's Java support
was tried for the jar, and dropped: it cannot put a file that the same build makes into one. A script of five commands does it.
