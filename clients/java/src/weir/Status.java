package weir;

import java.util.OptionalLong;

/**
 * Says that a publisher or session has connected to its broker, or lost it. The client reconnects by itself.
 *
 * @param connected whether it is connected now
 * @param resumed for a connected session: whether an earlier process made it
 * @param standingBy for a standby that is not connected: whether that is because another process has the name
 * @param broker the broker's name, or empty if none was reached
 * @param reason why it is not connected
 * @param lastSequence the highest sequence number that is known to be saved under a publisher's name
 */
public record Status(boolean connected, boolean resumed, boolean standingBy, String broker, String reason,
                     OptionalLong lastSequence) {}
