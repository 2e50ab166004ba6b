package interisland.ticket;

import static java.nio.charset.StandardCharsets.UTF_8;

import interisland.base.codec.Sha256;
import java.net.InetAddress;
import java.util.Arrays;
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

  /** The name of the inbox. A secret itself is never stored. */
  byte[] inbox() {
    return secret == null
        ? address.getAddress()
        : Arrays.copyOf(Sha256.of(secret.getBytes(UTF_8)), SECRET_KEY_BYTES);
  }
}
