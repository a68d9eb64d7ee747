package weir;

import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A named source of events, which every subscriber sees in the order published. */
public final class Publisher extends Channel<EventId> {
    private Publisher(Builder options) {
        super(options.client, options.statusListener);
    }

    /**
     * Queues an event. It waits only if very many are unanswered.
     *
     * @return the event's ID once it is saved. It fails with {@link WeirException.Refused} if the event will never be
     *     delivered, and with {@link WeirException.Ended} if that is not known.
     */
    public CompletableFuture<EventId> publish(Event event) {
        return request(event::publishOn);
    }

    @Override
    EventId valueOfAnswer(byte[] publisher, long number) {
        return number == 0 ? EventId.DUPLICATE : new EventId(Utf8.decode(publisher), number);
    }

    /** The options of a publisher. */
    public static final class Builder {
        private final Client client;
        private final byte[] name;
        private byte[] advertisement = {}, sequence = {}, key = {};
        private boolean isStandby, resumes;
        private long resumeAfter, sequenceEpoch, keyTtlMs;
        private Consumer<Status> statusListener = status -> {};

        Builder(Client client, String name) {
            this.client = client;
            this.name = Utf8.encode(name);
        }

        /** Sets a filter that all its events must satisfy, or they are refused. */
        public Builder advertisement(String filter) {
            advertisement = Utf8.encode(filter);
            return this;
        }

        /** Names an integer attribute that rises with each event. See {@link EventId#DUPLICATE}. */
        public Builder sequence(String attribute) {
            sequence = Utf8.encode(attribute);
            return this;
        }

        /** Sets the epoch of its sequence numbers. A higher one begins them afresh, and all events of a lower are duplicates. */
        public Builder sequenceEpoch(long epoch) {
            if (epoch < 0) throw new IllegalArgumentException("a sequence epoch cannot be negative");
            sequenceEpoch = epoch;
            return this;
        }

        /** Gives the name's last sequence number, if a recovery of its stream may have lost that. */
        public Builder resumeAfter(long number) {
            resumes = true;
            resumeAfter = number;
            return this;
        }

        /** Has the brokers keep the last event for each value of these attributes. */
        public Builder key(String... attributes) {
            key = Utf8.encode(String.join(",", attributes));
            return this;
        }

        /** Has the brokers delete the value of a key that has had no event for so long. */
        public Builder keyTtl(Duration timeToLive) {
            keyTtlMs = timeToLive.plusNanos(999_999).toMillis();
            return this;
        }

        /** Has it wait until no living process has the name, instead of fencing that one out. */
        public Builder standby() {
            isStandby = true;
            return this;
        }

        /** Sets who is told when it connects or is disconnected. */
        public Builder onStatus(Consumer<Status> listener) {
            statusListener = Objects.requireNonNull(listener);
            return this;
        }

        /** {@return the publisher, without waiting for a broker} */
        public Publisher open() {
            Publisher publisher = new Publisher(this);
            client.open(publisher, handle -> Native.newPublisher(handle, publisher, name, advertisement, sequence, isStandby,
                                                                 resumes, resumeAfter, key, sequenceEpoch, keyTtlMs));
            return publisher;
        }
    }
}
