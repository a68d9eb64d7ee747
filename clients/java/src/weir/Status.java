package weir;

/**
 * Says that a publisher or session has connected to its broker, or lost it. The client reconnects by itself.
 *
 * @param connected whether it is connected now
 * @param resumed for a connected session: whether an earlier process made it
 * @param broker the broker's name, or empty if none was reached
 * @param reason why it is not connected
 */
public record Status(boolean connected, boolean resumed, String broker, String reason) {}
