package interisland.tools.cli;

import interisland.tools.client.ApiClient;
import interisland.tools.client.KeptBody;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/**
 * Divides transactions that come through a pipe into the bodies of calls. A reply can be read only
 * once its body has ended, and a gateway cuts off a silent body. So a body ends, between two
 * transactions, when the input pauses or the call has had its time or its bytes. One thread at a
 * time owns it.
 */
final class UpdateStream implements ApiClient.Body {
  private static final JsonFactory JSON = new JsonFactory();
  private static final Duration CALL_TIME = Duration.ofSeconds(2);
  private static final Duration PAUSE = Duration.ofMillis(50);
  private static final Duration POLL = Duration.ofMillis(1);

  /** Half of what can be sent again, which leaves room for the last transaction. */
  private static final int CALL_BYTES = KeptBody.MAX_BYTES / 2;

  /** A line is held back until it is whole, or has this size. */
  private static final int BUFFER_BYTES = 1 << 20;

  private final InputStream in;
  private final Duration callTime;
  private final byte[] buffer = new byte[BUFFER_BYTES];

  // The input that has been read and not sent.
  private int start;
  private int end;

  private boolean ended;
  private long linesBefore;
  private long linesSent;

  UpdateStream(InputStream in) {
    this(in, CALL_TIME);
  }

  UpdateStream(InputStream in, Duration callTime) {
    this.in = in;
    this.callTime = callTime;
  }

  /** Waits for a line that is not blank. False if the input ends first. */
  boolean awaitMore() throws IOException {
    while (start < end || !ended) {
      int next = lineEnd();
      if (next < 0) {
        fill();
      } else if (firstMark(next) >= 0) {
        linesBefore = linesSent;
        return true;
      } else {
        linesSent += buffer[next - 1] == '\n' ? 1 : 0;
        start = next;
      }
    }
    return false;
  }

  /** How many lines of the input lie before the present body. */
  long linesBefore() {
    return linesBefore;
  }

  /** Writes the next body. After a fault in the JSON it ends, so that the gateway reports that. */
  @Override
  public void writeTo(OutputStream out) throws IOException {
    Part part = new Part(out);
    try (JsonParser parser = JSON.createParser(ObjectReadContext.empty(), part)) {
      while (parser.nextToken() != null) {
        part.place = Place.WITHIN;
        int first = parser.currentTokenLocation().getLineNr();
        parser.skipChildren();
        // Input that is not UTF-8 has no offsets, and other ends of lines.
        if (parser.currentLocation().getByteOffset() >= 0) {
          part.place =
              parser.currentTokenLocation().getLineNr() == first
                  ? Place.AFTER_ONE_LINE
                  : Place.AFTER_MANY_LINES;
        }
      }
    } catch (JacksonException _) {
      if (part.failure != null) {
        throw part.failure;
      }
    }
  }

  /** Where the parser is among the transactions. */
  private enum Place {
    WITHIN,
    AFTER_ONE_LINE,

    /** A stray brace may have closed it, so only the start of another shows that it has ended. */
    AFTER_MANY_LINES
  }

  /** One body. It gives the parser a line at most, and sends whatever it gives. */
  private final class Part extends InputStream {
    private final OutputStream out;
    private final long deadline = System.nanoTime() + callTime.toNanos();
    private boolean atLineStart;
    private boolean over;
    private long sent;
    Place place = Place.WITHIN;
    @Nullable IOException failure;

    Part(OutputStream out) {
      this.out = out;
    }

    @Override
    public int read() throws IOException {
      byte[] one = new byte[1];
      return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
    }

    @Override
    public int read(byte[] bytes, int offset, int most) throws IOException {
      try {
        over = over || isOver();
        if (over) {
          return -1;
        }
        int length = 0;
        for (atLineStart = false; !atLineStart && length < most && start + length < end; ) {
          atLineStart = buffer[start + length++] == '\n';
        }
        out.write(buffer, start, length);
        System.arraycopy(buffer, start, bytes, offset, length);
        start += length;
        sent += length;
        linesSent += atLineStart ? 1 : 0;
        return length;
      } catch (IOException e) {
        failure = e;
        throw e;
      }
    }

    /** If not, there is input in the buffer. */
    private boolean isOver() throws IOException {
      if (atLineStart && place == Place.AFTER_ONE_LINE && (isLate() || !lineComesSoon())) {
        return true;
      }
      if (start == end && !ended) {
        if (in.available() == 0) {
          out.flush();
        }
        fill();
      }
      return start == end
          || (atLineStart && place == Place.AFTER_MANY_LINES && isLate() && firstMark(end) == '{');
    }

    private boolean isLate() {
      return System.nanoTime() - deadline >= 0 || sent >= CALL_BYTES;
    }
  }

  private boolean lineComesSoon() throws IOException {
    for (long deadline = System.nanoTime() + PAUSE.toNanos(); lineEnd() < 0; ) {
      if (in.available() > 0) {
        fill();
      } else if (System.nanoTime() - deadline < 0) {
        LockSupport.parkNanos(POLL.toNanos());
      } else {
        return false;
      }
    }
    return true;
  }

  /** Where the next line ends in the buffer, or -1 if more of it can be waited for. */
  private int lineEnd() {
    for (int at = start; at < end; at++) {
      if (buffer[at] == '\n') {
        return at + 1;
      }
    }
    return ended || end - start == buffer.length ? end : -1;
  }

  /** The first unsent byte before this place that is not white space, or -1. */
  private int firstMark(int before) {
    for (int at = start; at < before; at++) {
      if (" \t\r\n".indexOf(buffer[at]) < 0) {
        return buffer[at] & 0xff;
      }
    }
    return -1;
  }

  private void fill() throws IOException {
    System.arraycopy(buffer, start, buffer, 0, end - start);
    end -= start;
    start = 0;
    int read = in.read(buffer, end, buffer.length - end);
    ended = read < 0;
    end += Math.max(0, read);
  }
}
