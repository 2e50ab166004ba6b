package interisland.serve.http;

import java.util.OptionalLong;
import org.eclipse.jetty.server.Request;

/**
 * Dates a call that has no stamp. Its client is taken to wait for as long as its bytes flow. After
 * a stall they may come from a client that gave up during it. The handler's thread notes the reads,
 * and any thread may ask.
 */
final class Stalls {
  private static final long SHORTEST_NANOS = Stamps.patienceMs(0) * 1_000_000;

  private volatile OptionalLong began = OptionalLong.empty();
  private long bytesSince;

  /** A connection's first call begins with the connection, and any other with its first byte. */
  Stalls(Request request) {
    long first = MeteredEndPoint.of(request).takeOpening().orElse(request.getBeginNanoTime());
    read(first, request.getHeadersNanoTime(), 0);
  }

  /** Notes that these bytes were waited for from one moment to another. */
  void read(long from, long to, int bytes) {
    bytesSince += bytes;
    if (to - from >= SHORTEST_NANOS) {
      began = OptionalLong.of(began.orElse(from));
      bytesSince = 0;
    } else if (bytesSince > RequestBody.IN_FLIGHT_BYTES) {
      // No socket holds so much, so the client has written since.
      began = OptionalLong.empty();
    }
  }

  /** How long ago the client was last known to wait. */
  long ageMs() {
    OptionalLong since = began;
    return since.isEmpty() ? 0 : Math.ceilDiv(System.nanoTime() - since.getAsLong(), 1_000_000);
  }
}
