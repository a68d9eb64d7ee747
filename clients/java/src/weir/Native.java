package weir;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The functions of weir/c.h, which has their meanings. Each long that is not a number is a pointer. */
final class Native {
    static final int FULL = 1;
    static final int SUBSCRIBE = 0, MODIFY = 1, UNSUBSCRIBE = 2, ENSURE = 3;

    static {
        try (InputStream library = Native.class.getResourceAsStream("libweir_jni.so")) {
            Path file = Files.createTempFile("libweir_jni", ".so");
            try {
                try (OutputStream copy = Files.newOutputStream(file)) {
                    library.transferTo(copy);
                }
                System.load(file.toAbsolutePath().toString());
            } finally {
                Files.delete(file);
            }
        } catch (IOException failure) {
            throw new UncheckedIOException("cannot unpack Weir's native library into java.io.tmpdir", failure);
        }
    }

    private Native() {}

    /** A client's thread makes all callbacks, so it must not wait for one. */
    static void checkMayWait() {
        if (isClientsThread()) throw new IllegalStateException("a callback of a Weir client cannot wait for an answer");
    }

    static native boolean isClientsThread();

    static native long newClient(Client listener, byte[] servers, byte[] credential, byte[] ca, boolean hasCheckpoints);
    static native void abandonClient(long client);
    static native void confirm(long client, long checkpoint);
    /** Returns the code, a space and the message, or nothing if it succeeded. */
    static native byte[] deleteSession(long client, byte[] name, long timeoutMs);

    static native long newPublisher(long client, Publisher listener, byte[] name, byte[] advertisement, byte[] sequence,
                                    boolean isStandby, boolean resumes, long resumeAfter, byte[] key, long sequenceEpoch,
                                    long keyTtlMs);
    static native long newSession(long client, Session listener, byte[] name, int mode, boolean acceptGap, int gapFilters,
                                  boolean wantsTimes, boolean takesLeaves, long conflateMs, int replayed, long fromNs,
                                  byte[] fromPublisher, long fromNumber);
    static native byte[] name(long channel);
    static native void close(long channel);
    static native void abandon(long channel);

    static native int publish(long publisher, byte[] bytes, long[] layout);
    static native int change(long session, int op, long id, byte[] filter, int flags);
    static native void list(long session, Session listener);
    static native boolean erase(long session);
}
