package weir;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Gives up a client whose callback does not return while the JVM shuts down. One that has called {@code System.exit} waits
 * for the shutdown hooks, so a hook that waited for the client would keep the process and its publishers' names for ever.
 */
final class ExitWatch {
    private static final Duration PATIENCE = Duration.ofSeconds(5), INTERVAL = Duration.ofMillis(100);
    private static final VarHandle LONG = MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.nativeOrder());

    /** The native library adds one to it as each callback begins and as it ends, so it is odd during a callback. */
    final ByteBuffer steps = ByteBuffer.allocateDirect(2 * Long.BYTES).alignedSlice(Long.BYTES);

    private final Runnable giveUp;
    private final Thread hook = new Thread(this::begin, "weir-exit-hook");
    private volatile boolean isCancelled;

    ExitWatch(Runnable giveUp) {
        this.giveUp = giveUp;
    }

    void install() {
        try {
            Runtime.getRuntime().addShutdownHook(hook);
        } catch (IllegalStateException isShuttingDown) {
            begin();
        }
    }

    void cancel() {
        isCancelled = true;
        try {
            Runtime.getRuntime().removeShutdownHook(hook);
        } catch (IllegalStateException isShuttingDown) {
            // The watch has begun, or is about to, and sees that it is cancelled.
        }
    }

    /** The JVM waits for a hook, but not for a thread that one has started. */
    private void begin() {
        Thread watcher = new Thread(this::watch, "weir-exit-watch");
        watcher.setDaemon(true);
        watcher.start();
    }

    private void watch() {
        long seen = 0, since = System.nanoTime();
        while (!isCancelled) {
            long now = System.nanoTime(), present = (long) LONG.getVolatile(steps, 0);
            if (present != seen || present % 2 == 0) {
                seen = present;
                since = now;
            } else if (now - since >= PATIENCE.toNanos()) {
                giveUp.run();
                return;
            }
            LockSupport.parkNanos(INTERVAL.toNanos());
        }
    }
}
