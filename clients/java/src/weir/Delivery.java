package weir;

import java.util.Arrays;
import java.util.List;

/** One event, handed to a session once however many of its filters accept it. It may be kept. */
public final class Delivery {
    private final Session session;
    private final EventId id;
    private final Event event;
    private final long[] subscriptions;

    Delivery(Session session, EventId id, Event event, long[] subscriptions) {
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

    @Override
    public String toString() {
        return id + " " + event;
    }
}
