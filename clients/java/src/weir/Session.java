package weir;

import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * A subscriber. One with a name outlives the process, with its subscriptions and the events that it has yet to receive.
 *
 * <p>An event is handled when the handler returns. If the handler throws, the session is abandoned, and its next process
 * gets that event again. A change's future completes at the exact point among the deliveries where it takes effect. It
 * fails with {@link WeirException.Refused} if the subscription is as it was.
 */
public final class Session extends Channel<Void> {
    /** Whether a named session is expected to exist already. */
    public enum Mode {
        /** Resumes it if it exists, and otherwise creates it. */
        CREATE_OR_RESUME,
        /** Ends with {@code session_exists} if it exists. */
        CREATE,
        /** Ends with {@code no_such_session} unless it exists. */
        RESUME
    }

    /** What a change may ask for, of publishers that have a key. */
    public enum Option {
        /** Its answer is followed by the last values that the filter accepts, and then by exactly the later events. */
        SNAPSHOT,
        /** Until its next change, the subscription is told of each key that leaves it. This needs {@link Builder#leaves()}. */
        LEAVES
    }

    private static final Delivery.Kind[] KINDS = Delivery.Kind.values();

    private final Consumer<Delivery> handler;
    private final BiConsumer<Long, Optional<WeirException>> snapshotEndListener;
    private final Answer<Void> caughtUp = new Answer<>();
    private final Queue<Answer<SortedMap<Long, String>>> listings = new ConcurrentLinkedQueue<>();
    private SortedMap<Long, String> held = new TreeMap<>();
    private volatile boolean endsByDeletion;
    private String lastPublisher;
    /** The native library's. It may be read only at the start of onEvent(). */
    private ByteBuffer memory;

    private Session(Builder options, Consumer<Delivery> handler) {
        super(options.client, options.statusListener);
        this.handler = Objects.requireNonNull(handler);
        snapshotEndListener = options.snapshotEndListener;
        endsByDeletion = options.name.length == 0;
    }

    /** Adds a subscription, under an id that the application chooses. */
    public CompletableFuture<Void> subscribe(long id, String filter, Option... options) {
        return change(Native.SUBSCRIBE, id, filter, options);
    }

    /** Swaps a subscription's filter, with no gap and no overlap. */
    public CompletableFuture<Void> modify(long id, String filter, Option... options) {
        return change(Native.MODIFY, id, filter, options);
    }

    /** Subscribes, or modifies if a resumed session has that id already. */
    public CompletableFuture<Void> ensure(long id, String filter, Option... options) {
        return change(Native.ENSURE, id, filter, options);
    }

    /** Removes a subscription. */
    public CompletableFuture<Void> unsubscribe(long id) {
        return change(Native.UNSUBSCRIBE, id, "");
    }

    /** Asks what it holds, by id. Changes that are unanswered, or made later, may or may not show. */
    public CompletableFuture<SortedMap<Long, String>> subscriptions() {
        Answer<SortedMap<Long, String>> listing = new Answer<>();
        callWithHandle(handle -> {
            listings.add(listing);
            Native.list(handle, this);
        });
        return listing;
    }

    /** {@return a future that completes once it has had the events that it missed or is replaying} */
    public CompletableFuture<Void> caughtUp() {
        return caughtUp.copy();
    }

    /**
     * Stops delivering at once, and deletes the session from the brokers.
     *
     * @return what {@link #ended()} does, except that it fails if the session had been closed already, and so still exists
     */
    public CompletableFuture<Void> erase() {
        return beginClosing(handle -> endsByDeletion |= Native.erase(handle)).thenRun(() -> {
            if (!endsByDeletion) throw new WeirException.Ended("closed", "it was closed, so use Client.deleteSession", null);
        });
    }

    /** {@return the text as a string literal, for use in a filter} */
    public static String quote(String text) {
        return "'" + text.replace("'", "''") + "'";
    }

    @Override
    Void valueOfAnswer(byte[] publisher, long number) {
        return null;
    }

    @Override
    void onEnd(WeirException.Ended why) {
        caughtUp.completeExceptionally(why);
        listings.forEach(listing -> listing.completeExceptionally(why));
    }

    private CompletableFuture<Void> change(int op, long id, String filter, Option... options) {
        byte[] text = Utf8.encode(filter);
        return request(handle -> Native.change(handle, op, id, text, flagsOf(options)));
    }

    private static int flagsOf(Option[] options) {
        int flags = 0;
        for (Option option : options) flags |= 1 << option.ordinal();
        return flags;
    }

    // The native library calls these.

    private void onCaughtUp() {
        if (!hasEnded()) caughtUp.complete(null);
    }

    private void onHeld(long id, byte[] filter) {
        held.put(id, Utf8.decode(filter));
    }

    private void onListed() {
        SortedMap<Long, String> whole = held;
        held = new TreeMap<>();
        listings.remove().complete(whole);
    }

    private void onWaiting(byte[] reason) {
        String text = Utf8.decode(reason);
        Client.LOG.log(Level.WARNING, "{0} is waiting for {1}", name(), text);
    }

    /** The publisher is null if it is the same as the last event's. */
    private void onMemoryMoved(ByteBuffer moved) {
        memory = moved.order(ByteOrder.nativeOrder());
    }

    private long[] copyWords(int from, int to) {
        long[] words = new long[to - from];
        for (int at = 0; at < words.length; at++) words[at] = memory.getLong((from + at) * Long.BYTES);
        return words;
    }

    /** The memory has the subscriptions, the event's layout and the event. Places in it are counted in longs. */
    private void onEvent(byte[] publisher, long number, int layoutAt, int eventAt, int eventBytes, int kind, long timeNs) {
        try {
            if (publisher != null) lastPublisher = Utf8.decode(publisher);
            if (hasEnded()) return;
            byte[] event = new byte[eventBytes];
            memory.get(eventAt * Long.BYTES, event);
            handler.accept(new Delivery(this, new EventId(lastPublisher, number), new Event(event, copyWords(layoutAt, eventAt)),
                                        copyWords(0, layoutAt), KINDS[kind], timeNs));
        } catch (Throwable thrown) {
            fail(thrown);
        }
    }

    private void onSnapshotEnd(long id, byte[] code, byte[] message) {
        try {
            if (hasEnded()) return;
            WeirException why = code == null ? null : new WeirException.Incomplete(Utf8.decode(code), Utf8.decode(message));
            snapshotEndListener.accept(id, Optional.ofNullable(why));
        } catch (Throwable thrown) {
            fail(thrown);
        }
    }

    /** The options of a session. */
    public static final class Builder {
        private final Client client;
        private final byte[] name;
        private Mode mode = Mode.CREATE_OR_RESUME;
        private boolean acceptsGap, wantsTimes, takesLeaves;
        private long conflateMs, fromNs;
        private EventId fromEvent = new EventId("", 0);
        private int replayed, gapFilters;
        private BiConsumer<Long, Optional<WeirException>> snapshotEndListener = (id, why) -> why.ifPresent(
            cause -> Client.LOG.log(Level.WARNING, "a snapshot may be incomplete: {0}", cause.getMessage()));
        private Consumer<Status> statusListener = status -> {};

        Builder(Client client, String name) {
            this.client = client;
            this.name = Utf8.encode(name);
        }

        /** Says whether it is expected to exist already. */
        public Builder mode(Mode expected) {
            mode = Objects.requireNonNull(expected);
            return this;
        }

        /**
         * Lets a session that ended with {@code data_lost} go on after the lost events, with the same filters. If those are
         * known to be wrong, it ends so again.
         */
        public Builder acceptGap() {
            acceptsGap = true;
            return this;
        }

        /**
         * Lets it go on with other filters: so many of its first subscribes replace all the stored ones from the gap on.
         * Make them all before you wait for any.
         */
        public Builder acceptGap(int subscriptions) {
            if (subscriptions < 1) throw new IllegalArgumentException("give at least one subscription");
            gapFilters = subscriptions;
            return acceptGap();
        }

        /** Has each delivery say when its event was saved. */
        public Builder times() {
            wantsTimes = true;
            return this;
        }

        /** Says that the handler understands {@link Delivery.Kind#LEFT}. */
        public Builder leaves() {
            takesLeaves = true;
            return this;
        }

        /** Has it get only the latest event for each publisher and key in so long a time. */
        public Builder conflate(Duration interval) {
            conflateMs = interval.plusNanos(999_999).toMillis();
            return this;
        }

        /** Has a new session replay what has been kept since then, for so many of its first subscribes. */
        public Builder replayFrom(Instant time, int subscriptions) {
            fromNs = Duration.between(Instant.EPOCH, time).toNanos();
            return replayFrom(new EventId("", 0), subscriptions);
        }

        /** Has a new session replay from that event on, for so many of its first subscribes. */
        public Builder replayFrom(EventId event, int subscriptions) {
            if (subscriptions < 1) throw new IllegalArgumentException("a replay needs at least one subscription");
            fromEvent = Objects.requireNonNull(event);
            replayed = subscriptions;
            return this;
        }

        /** Sets who is told of the end of a subscription's snapshot, and why if some values may be missing or old. */
        public Builder onSnapshotEnd(BiConsumer<Long, Optional<WeirException>> listener) {
            snapshotEndListener = Objects.requireNonNull(listener);
            return this;
        }

        /** Sets who is told when it connects or is disconnected. */
        public Builder onStatus(Consumer<Status> listener) {
            statusListener = Objects.requireNonNull(listener);
            return this;
        }

        /** {@return the session, without waiting for a broker} The client's thread gives its events to the handler. */
        public Session open(Consumer<Delivery> handler) {
            Session session = new Session(this, handler);
            client.open(session, handle -> Native.newSession(handle, session, name, mode.ordinal(), acceptsGap, gapFilters,
                                                             wantsTimes, takesLeaves, conflateMs, replayed, fromNs,
                                                             Utf8.encode(fromEvent.publisher()), fromEvent.number()));
            return session;
        }
    }
}
