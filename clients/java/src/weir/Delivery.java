package weir;

import java.time.Instant;
import java.util.Arrays;
import java.util.List;

/** One event, handed to a session once however many of its filters accept it. It may be kept. */
public final class Delivery {
    /** What a delivery tells. */
    public enum Kind {
        /** The event has been published. */
        EVENT,
        /** It is its key's last value. See {@link Session.Option#SNAPSHOT}. */
        SNAPSHOT,
        /** It has taken its key out of the subscriptions, or deleted it. Only the key's attributes are given. */
        LEFT
    }

    private final Kind kind;
    private final long timeNs;
    private final Session session;
    private final EventId id;
    private final Event event;
    private final long[] subscriptions;

    Delivery(Session session, EventId id, Event event, long[] subscriptions, Kind kind, long timeNs) {
        this.kind = kind;
        this.timeNs = timeNs;
        this.session = session;
        this.id = id;
        this.event = event;
        this.subscriptions = subscriptions;
    }

    /** {@return the session, whose first deliveries may come before the call that opens it has returned} */
    public Session session() {
        return session;
    }

    /** {@return the event's ID, which is the same if it comes again after a crash} */
    public EventId id() {
        return id;
    }

    /** {@return the attributes and the payload} */
    public Event event() {
        return event;
    }

    /** {@return the session's subscriptions whose filters accept the event} */
    public List<Long> subscriptions() {
        return Arrays.stream(subscriptions).boxed().toList();
    }

    /** {@return {@link Kind#EVENT}, unless a change has asked for more} */
    public Kind kind() {
        return kind;
    }

    /** {@return when its stream saved it} This needs {@link Session.Builder#times()}. */
    public Instant time() {
        return Instant.EPOCH.plusNanos(timeNs);
    }

    @Override
    public String toString() {
        return id + " " + event;
    }
}
