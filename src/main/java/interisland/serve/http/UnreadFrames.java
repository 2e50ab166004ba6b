package interisland.serve.http;

import java.util.HashMap;
import java.util.Map;
import org.eclipse.jetty.http2.BufferingFlowControlStrategy;
import org.eclipse.jetty.http2.HTTP2Session;
import org.eclipse.jetty.http2.api.Session;
import org.eclipse.jetty.http2.api.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Weighs the frames of bodies that Jetty has queued on one HTTP/2 connection. The window bounds
 * only their payload, and a frame of one byte keeps the whole buffer in which it arrived.
 */
final class UnreadFrames extends BufferingFlowControlStrategy {
  /** Jetty's own choice: the window is reopened once this much of it has been read. */
  private static final float REOPEN_AT = 0.5f;

  private static final int FRAME_BYTES = 256;

  private static final class Queued {
    int frames;
    long bytes;

    /** How much the connection had received when the last frame came. */
    long lastAt;
  }

  private final int bufferBytes;
  private final Map<Stream, Queued> streams = new HashMap<>();
  private long bytes;

  UnreadFrames(int bufferBytes) {
    super(REOPEN_AT);
    this.bufferBytes = bufferBytes;
  }

  synchronized long bytes() {
    return bytes;
  }

  @Override
  public void onStreamCreated(Stream stream) {
    super.onStreamCreated(stream);
    synchronized (this) {
      streams.put(stream, new Queued());
    }
  }

  @Override
  public void onDataReceived(Session session, @Nullable Stream stream, int length) {
    super.onDataReceived(session, stream, length);
    long received = ((HTTP2Session) session).getEndPoint().getConnection().getBytesIn();
    synchronized (this) {
      Queued queued = streams.get(stream);
      if (queued != null) {
        long weight = FRAME_BYTES + Math.min(bufferBytes, received - queued.lastAt);
        queued.lastAt = received;
        queued.frames++;
        queued.bytes += weight;
        bytes += weight;
      }
    }
  }

  @Override
  public void onDataConsumed(Session session, @Nullable Stream stream, int length) {
    synchronized (this) {
      Queued queued = streams.get(stream);
      if (queued != null && queued.frames > 0) {
        long weight = queued.bytes / queued.frames--;
        queued.bytes -= weight;
        bytes -= weight;
      }
    }
    super.onDataConsumed(session, stream, length);
  }

  @Override
  public void onStreamDestroyed(Stream stream) {
    super.onStreamDestroyed(stream);
    synchronized (this) {
      Queued queued = streams.remove(stream);
      bytes -= queued == null ? 0 : queued.bytes;
    }
  }
}
