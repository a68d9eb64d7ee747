package weir;

/**
 * Names an event. Its text is {@code publisher:number}.
 *
 * @param publisher the publisher's name, or in a secure cluster the pseudonym that others see
 * @param number rises with each event of that publisher
 */
public record EventId(String publisher, long number) {
    /** The answer to an event that was not published again, because its name had got beyond its sequence number. */
    public static final EventId DUPLICATE = new EventId("", 0);

    @Override
    public String toString() {
        return publisher + ":" + Long.toUnsignedString(number);
    }
}
