package weir;

import java.nio.ByteBuffer;

/** An object whose methods the native library calls, on the thread of its client. */
abstract class Listener {
    /** Called before that thread's first callback. Returns the counter of the client's {@link ExitWatch}. */
    abstract ByteBuffer onThreadStarted();
}
