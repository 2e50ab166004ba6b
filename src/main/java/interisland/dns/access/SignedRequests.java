package interisland.dns.access;

import java.net.InetAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Handles the DNS requests that involve a key. Any thread may call. Each call starts on a whole,
 * unchecked message without blocking, and its future ends once the last reply has been sent.
 */
public interface SignedRequests {
  /** Where a request's replies go. */
  interface Replies {
    InetAddress client();

    /** Whether a reply may be as large as 65,535 bytes. */
    boolean overTcp();

    /** Whether a request may have several replies, as a transfer needs. */
    default boolean streams() {
      return overTcp();
    }

    /**
     * Sends one message without blocking. Ends when the message has left, or fails if the client is
     * gone.
     */
    CompletableFuture<?> send(byte[] message);

    /**
     * The same client's replies, in which a datagram may wait for the loop's queued tasks, and
     * leave with theirs.
     */
    default Replies gatheredOn(Executor loop) {
      return this;
    }

    /**
     * If the client's connection has just ended a silence, how long ago that began. A request may
     * have lain in the network since then.
     */
    default long silenceMs() {
      return 0;
    }

    /** Hears that the client has proved that it holds a key. */
    default void keyShown() {}
  }

  /** Takes an UPDATE, AXFR, IXFR or NOTIFY. */
  CompletableFuture<?> handle(byte[] request, Replies replies);

  /** Takes an ordinary query with a TSIG: checks it, then asks for the answer and signs that. */
  CompletableFuture<?> handleSigned(
      byte[] request, Replies replies, Supplier<CompletableFuture<byte[]>> answer);
}
