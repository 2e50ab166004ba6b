package interisland.external.xfr;

import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Sends DNS messages to ordinary servers. Any thread may call, no call blocks, and every future
 * ends, with an {@link java.io.IOException} if the server is silent or out of reach.
 */
public interface Dialer {
  /** A message ID that cannot be guessed. */
  int newId();

  /**
   * Gives the reply over UDP that has the request's ID.
   *
   * @param asServer whether to send from the address that this node serves DNS on
   */
  CompletableFuture<byte[]> overUdp(Server server, byte[] request, boolean asServer);

  /**
   * Hands the replies over TCP to a reader, on a thread that may be kept busy, until it says true.
   */
  CompletableFuture<?> overTcp(Server server, byte[] request, Predicate<byte[]> reader);
}
