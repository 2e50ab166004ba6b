package interisland.ticket;

import static java.nio.charset.StandardCharsets.UTF_8;

import interisland.base.codec.Sha256;
import interisland.base.health.Refusal;
import java.net.InetAddress;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Whose inbox an answer goes to.
 *
 * @param address the client's, which limits count against
 * @param secret what an HTTP client chose to be known by; without it, the address is the requester
 */
public record Requester(InetAddress address, @Nullable String secret) {
  /** The length of no address, so that no secret can name an address's inbox. */
  private static final int SECRET_KEY_BYTES = 17;

  static boolean isOfSecret(byte[] inbox) {
    return inbox.length == SECRET_KEY_BYTES;
  }

  /**
   * Refuses to read an inbox that a host on another link may have too. The inbox cannot be named by
   * the link, as each gateway has its own name for that. Nor can it tell which links the others are
   * on.
   *
   * @param gateways how many the island has
   */
  public void requireOwnInbox(int gateways, Predicate<InetAddress> isOnSeveralLinks) {
    if (secret == null
        && address.isLinkLocalAddress()
        && (gateways > 1 || isOnSeveralLinks.test(address))) {
      throw Refusal.invalid(
          "a host on another link may have your link-local address;"
              + " use another address, or send the header Requester with lookups and inbox calls");
    }
  }

  /** The name of the inbox. A secret itself is never stored. */
  byte[] inbox() {
    return secret == null
        ? address.getAddress()
        : Arrays.copyOf(Sha256.of(secret.getBytes(UTF_8)), SECRET_KEY_BYTES);
  }
}
