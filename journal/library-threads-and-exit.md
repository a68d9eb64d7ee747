# The library's threads in somebody else's process

**Status: stands.** The client's threads take no signal of the process, have the class loader of whoever made the client, and are not waited for once a callback has begun to exit.

| How it showed | Cause | Fix |
|---|---|---|
| A program blocked SIGTERM after making a client, in order to `sigwait()`, and was killed | The library's three kinds of thread had their creator's earlier mask | `start_library_thread` starts them all, with those signals blocked |
| A Java handler that loaded a resource threw | A thread that JNI attaches has no context class loader | The thread's first call into Java sets it |
| A Java handler called `System.exit` while a shutdown hook closed the client. The JVM was still there after 40 s, and its standby never started | The hook waited for the handler, and the handler for the hook. The client's second thread went on giving signs of life | A watch abandons the client once one callback has run for 5 s during the shutdown |
| The same in C and C++, if an exit handler joins a thread that closes or frees | The same | `exit()` first destroys its caller's thread-local objects. One of those ends all waits for that client, and its signs of life |

Python was right at exit, since handlers run on the application's own threads.

## Options

| Option | Why not |
|---|---|
| Block every signal | A fault or a broken pipe in a callback should act as it does anywhere else, and the JVM needs SIGSEGV |
| Give only Java's `close()` a limit during the shutdown | A hook may as well wait in `flush()`, in `publish()` or for a future |
| Look for `Runtime.exit` on the handler's stack | The handler may be waiting for another thread that has called it |
| Limit the whole close during the shutdown | It would cut short a clean close that is making progress |
| End a C client's channels, with their callbacks, when a callback exits | They could need a lock that the exiting callback holds, so programs that now exit would hang |

The first version of the Java watch completed each channel's futures as it went. A stage that calls `System.exit` would have stopped it there, so it ends all channels first, and then tells them.

## Tests and cost

`Api.NoThreadOfTheLibraryTakes...`, `test_a_handler_may_exit_while_an_exit_handler_closes` for every library, and the Java cases `handlersHaveTheLoader...`, `closingHasATimeLimit` and `aFutureMayExit...`.

`raise()` in a callback now leaves its signal pending, and a program that a C or C++ callback starts inherits the mask. A Java handler that needs over 5 s during a shutdown has its event repeated to the next process.
A C exit handler that waits for `on_ended` of the client whose callback is exiting still waits for ever, though its standby now takes over.
