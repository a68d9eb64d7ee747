package weir;

import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;

/**
 * A connection to a cluster, which its publishers and sessions share. It fails over, resends and drops duplicates by
 * itself. It has one daemon thread, which makes all callbacks and completes all futures. That has the context
 * class loader of the thread that made the client. Any thread may use it.
 *
 * <p>While the JVM shuts down, a client is abandoned once one of its callbacks has run for five seconds.
 */
public final class Client extends Listener implements AutoCloseable {
    static final System.Logger LOG = System.getLogger("weir");

    /** Stands for every delivery that the client had made when it was issued. */
    public interface Checkpoint {
        /** Says that all those deliveries are handled. Call it promptly, because changes wait for it. */
        void confirm();
    }

    /** Completes once all its channels have been abandoned together. */
    final CompletableFuture<Void> abandoned = new CompletableFuture<>();

    private final byte[] servers, credential, ca;
    private final Consumer<Checkpoint> checkpointListener;
    private final ClassLoader loader = Thread.currentThread().getContextClassLoader();
    private final ExitWatch exitWatch = new ExitWatch(
        () -> abandon(new WeirException.Ended("unavailable", "a callback did not return while the JVM shut down", null)));
    private final Set<Channel<?>> channels = ConcurrentHashMap.newKeySet();

    /** Guards the fields below. A channel's own lock is taken after it. */
    private final Object lock = new Object();
    private long handle;
    private boolean isClosing;

    private Client(Builder options) {
        servers = options.servers;
        credential = options.credential;
        ca = options.ca;
        checkpointListener = options.checkpointListener;
        synchronized (lock) {
            handle = Native.newClient(this, servers, credential, ca, checkpointListener != null);
        }
        exitWatch.install();
    }

    /** {@return a client of those brokers} See {@link Builder#servers}. */
    public static Client connect(String... servers) {
        return builder().servers(servers).connect();
    }

    /** {@return options, which start as WEIR_SERVER, WEIR_CREDENTIAL and WEIR_CA say} */
    public static Builder builder() {
        return new Builder();
    }

    /** {@return the options of a publisher} A later one with the same name fences it out. An empty name is generated. */
    public Publisher.Builder publisher(String name) {
        return new Publisher.Builder(this, name);
    }

    /** {@return the options of a session} If the name is empty, one is generated, and closing the session deletes it. */
    public Session.Builder session(String name) {
        return new Session.Builder(this, name);
    }

    /**
     * Deletes a session, if there is one, and ends it for any process that has it open.
     *
     * @throws WeirException.Ended with {@code unavailable} if the time ran out, and the outcome is not known
     * @throws WeirException.Refused if it was not deleted
     */
    public void deleteSession(String name, Duration timeout) {
        Native.checkMayWait();
        byte[] text = Utf8.encode(name);
        long timeoutMs = Math.max(0, TimeUnit.MILLISECONDS.convert(timeout));
        long own = Native.newClient(this, servers, credential, ca, false);  // So that close() need not wait for this.
        String[] failure = Utf8.decode(Native.deleteSession(own, text, timeoutMs)).split(" ", 2);
        Native.abandonClient(own);
        if (failure[0].equals("unavailable")) throw new WeirException.Ended(failure[0], failure[1], null);
        if (!failure[0].isEmpty()) throw new WeirException.Refused(failure[0], failure[1]);
    }

    /**
     * Closes each publisher and session that has not been closed or abandoned, and throws what the first of them does.
     * Sessions end first, since their handlers may publish until then.
     */
    @Override
    public void close() {
        close(Duration.ofNanos(Long.MAX_VALUE));
    }

    /**
     * Does what {@link #close()} does, and abandons whatever has not closed in that time.
     *
     * @throws WeirException.Ended with {@code unavailable} if the time ran out
     */
    public void close(Duration timeout) {
        Native.checkMayWait();
        long began = System.nanoTime(), allowed = Math.max(0, TimeUnit.NANOSECONDS.convert(timeout));
        List<Channel<?>> open = takeNoMoreChannels();
        open.stream().filter(Session.class::isInstance).forEach(Channel::closeAsync);
        WeirException first = null;
        for (Channel<?> channel : open) {
            try {
                channel.closeWithin(allowed - (System.nanoTime() - began));
            } catch (WeirException failure) {
                if (first == null) {
                    first = failure;
                } else {
                    first.addSuppressed(failure);
                }
            }
        }
        free();
        if (first != null) throw first;
    }

    /** Does what {@link Channel#abandon()} does to each publisher and session, and disconnects. It does not wait. */
    public void abandon() {
        abandon(new WeirException.Ended("closed", "it was abandoned", null));
    }

    /** The sessions end first, or a handler could fail to publish an event that is then confirmed. */
    private void abandon(WeirException.Ended why) {
        List<Runnable> untold = takeNoMoreChannels().stream().map(channel -> channel.endUntold(why, false)).toList();
        channels.clear();
        free();
        abandoned.complete(null);
        untold.forEach(Runnable::run);
    }

    /** Returns those that it has, with the sessions first. */
    private List<Channel<?>> takeNoMoreChannels() {
        synchronized (lock) {
            isClosing = true;
        }
        return channels.stream().sorted(Comparator.comparing(Publisher.class::isInstance)).toList();
    }

    private void free() {
        long freed;
        synchronized (lock) {
            freed = handle;
            handle = 0;
        }
        Native.abandonClient(freed);
        exitWatch.cancel();
    }

    void open(Channel<?> channel, LongUnaryOperator opening) {
        synchronized (lock) {
            if (isClosing) throw new IllegalStateException("the client is closed");
            channel.open(() -> opening.applyAsLong(handle));
            channels.add(channel);
        }
    }

    void forget(Channel<?> channel) {
        channels.remove(channel);
    }

    private void confirm(long checkpoint) {
        synchronized (lock) {
            if (handle != 0) Native.confirm(handle, checkpoint);
        }
    }

    // The native library calls these.

    @Override
    ByteBuffer onThreadStarted() {
        Thread.currentThread().setContextClassLoader(loader);
        return exitWatch.steps;
    }

    private void onCheckpoint(long checkpoint) {
        try {
            checkpointListener.accept(() -> confirm(checkpoint));
        } catch (Throwable thrown) {
            channels.stream().filter(Session.class::isInstance).forEach(session -> session.fail(thrown));
        }
    }

    private void onUnreachable(byte[] address, byte[] reason) {
        LOG.log(Level.WARNING, "cannot reach {0}: {1}. Still trying", Utf8.decode(address), Utf8.decode(reason));
    }

    /** The options of a client. */
    public static final class Builder {
        private byte[] servers = {}, credential = {}, ca = {};
        private Consumer<Checkpoint> checkpointListener;

        private Builder() {}

        /** Sets HOST:PORT of one or more brokers, best first. Others are learned from them. */
        public Builder servers(String... addresses) {
            servers = Utf8.encode(String.join(",", addresses));
            return this;
        }

        /** Sets the tenant's credential, for a secure cluster. */
        public Builder credential(String secret) {
            credential = Utf8.encode(secret);
            return this;
        }

        /** Sets the PEM file of the authority that signed the brokers' certificates. All connections then use TLS. */
        public Builder ca(Path file) {
            ca = Utf8.encode(file.toString());
            return this;
        }

        /**
         * For an application that queues its deliveries or hands them on. An event then counts as handled only when a
         * later checkpoint is confirmed, and until then the session's next process gets it again.
         */
        public Builder onCheckpoint(Consumer<Checkpoint> listener) {
            checkpointListener = Objects.requireNonNull(listener);
            return this;
        }

        /** {@return the client, without waiting for a broker} */
        public Client connect() {
            return new Client(this);
        }
    }
}
