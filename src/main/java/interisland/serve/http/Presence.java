package interisland.serve.http;

import java.util.function.BooleanSupplier;
import org.eclipse.jetty.http2.HTTP2Connection;
import org.eclipse.jetty.http2.HTTP2Stream;
import org.eclipse.jetty.server.Request;
import org.jspecify.annotations.Nullable;

/** Whether the client of a call is still there. Only the call's thread may {@link #look}. */
final class Presence {
  private final Request request;
  private volatile boolean there = true;

  Presence(Request request) {
    this.request = request;
  }

  /** As of the last look. */
  boolean isThere() {
    return there;
  }

  /**
   * For a call that keeps its client waiting. That time is not the client's silence, so the count
   * starts again: were it to run out just as the reply is written, Jetty would cut the reply.
   */
  void look() {
    MeteredEndPoint socket = MeteredEndPoint.of(request);
    socket.notIdle();
    if (!(request.getConnectionMetaData().getConnection() instanceof HTTP2Connection http2)) {
      there = !socket.hasInputEnded();
      return;
    }
    HTTP2Stream stream = stream(http2);
    if (stream != null) {
      stream.notIdle();
    }
    there = socket.isOpen() && stream != null && !stream.isResetOrFailed();
  }

  /** As {@link #hasLeft}, for any thread, even after the call has ended. */
  BooleanSupplier watch() {
    MeteredEndPoint socket = MeteredEndPoint.of(request);
    HTTP2Stream stream =
        request.getConnectionMetaData().getConnection() instanceof HTTP2Connection http2
            ? stream(http2)
            : null;
    return () -> socket.hasInputEnded() || (stream != null && stream.isResetOrFailed());
  }

  private @Nullable HTTP2Stream stream(HTTP2Connection connection) {
    return connection.getSession().getStream(Integer.parseInt(request.getId()));
  }

  /** Looks now, and also sees the end of an HTTP/2 connection that Jetty has yet to read. */
  boolean hasLeft() {
    look();
    return !there || MeteredEndPoint.of(request).hasInputEnded();
  }
}
