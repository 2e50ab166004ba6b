package interisland.ticket;

import java.net.InetAddress;
import org.jspecify.annotations.Nullable;

/**
 * Whose inbox an answer goes to.
 *
 * @param address the client's, which limits count against
 * @param secret what an HTTP client chose to be known by; without it, the address is the requester
 */
public record Requester(InetAddress address, @Nullable String secret) {}
