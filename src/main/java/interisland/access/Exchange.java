package interisland.access;

import java.net.InetAddress;
import java.util.concurrent.CompletableFuture;

/** Handles DNS requests that need a key: UPDATE, AXFR, IXFR and NOTIFY. Any thread may call. */
public interface Exchange {
  /** Where a request's replies go. */
  interface Replies {
    InetAddress client();

    boolean overTcp();

    /**
     * Sends one message. Over TCP it blocks while the client is slow, and throws if it has gone.
     */
    void send(byte[] message);
  }

  /** Starts on a whole, unchecked DNS message without blocking, and ends after its last reply. */
  CompletableFuture<?> handle(byte[] request, Replies replies);
}
