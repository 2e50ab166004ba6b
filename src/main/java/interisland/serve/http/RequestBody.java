package interisland.serve.http;

import static interisland.base.health.Refusal.invalid;

import interisland.base.codec.Json;
import interisland.base.health.Refusal;
import interisland.base.heap.HeapBudget;
import interisland.base.heap.Share;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.eclipse.jetty.http.HttpVersion;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Request;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Reads a call's body, and charges the call for what it keeps. The handler's thread owns it. */
final class RequestBody {
  /** More than the sockets at both ends hold, by Linux's defaults. */
  static final int IN_FLIGHT_BYTES = 12 << 20;

  /** JSON is held as bytes and as objects. */
  private static final int HELD_A_JSON_BYTE = 16;

  private static final long ROOM = HeapBudget.PROCESS.bytesFor(Share.BODY);

  /** What a string, an object or an array takes of the heap, apart from its content. */
  private static final int JSON_OBJECT_BYTES = 48;

  private static final int CHUNK_BYTES = 16 << 10;

  /** Time enough for a closed socket to send all that it holds, which is less on a thin link. */
  private static final long AHEAD_NANOS = 5_000_000_000L;

  final Stalls stalls;
  private final Request request;
  private final Caller caller;
  private final Budget.Share share;
  final Spool ahead = new Spool();
  private @Nullable InputStream body;
  private final List<Runnable> atEnd = new ArrayList<>();
  private boolean brokenOff;
  private boolean ended;
  private long received;

  RequestBody(Request request, Caller caller, Budget.Share share) {
    this.request = request;
    this.caller = caller;
    this.share = share;
    stalls = new Stalls(request);
  }

  /** Has a reader that meets the body's end run this check first. */
  void atEnd(Runnable check) {
    atEnd.add(check);
  }

  /** Whether a read has failed, by silence or a lost connection. */
  boolean hasBrokenOff() {
    return brokenOff;
  }

  /** Whether more of the body may wait in the sockets, with the client's close behind it. */
  boolean isOpen() {
    return !ended && !brokenOff;
  }

  /** How many bytes have been taken from the socket. */
  long received() {
    return received;
  }

  /** See {@link Call#body}. */
  InputStream stream() {
    return new FilterInputStream(rawBody()) {
      @Override
      public int read() throws IOException {
        byte[] one = new byte[1];
        return readNBytes(one, 0, 1) == 0 ? -1 : Byte.toUnsignedInt(one[0]);
      }

      @Override
      public int read(byte[] bytes, int offset, int length) throws IOException {
        int read;
        try {
          read =
              ahead.size() == 0
                  ? in.read(bytes, offset, length)
                  : ahead.take(ByteBuffer.wrap(bytes, offset, length));
        } catch (IOException e) {
          brokenOff = true;
          throw e;
        }
        caller.requireUnrevoked();
        if (read < 0) {
          atEnd.forEach(Runnable::run);
        }
        return read;
      }

      @Override
      public void close() {
        // The rest of the body is read after the reply.
      }
    };
  }

  /**
   * Receives all that a client which has left can have sent, so that its close is seen. That is
   * kept for {@link #stream}, in this folder.
   */
  void readAhead(Path folder) {
    long until = received + IN_FLIGHT_BYTES;
    long began = System.nanoTime();
    byte[] chunk = new byte[CHUNK_BYTES];
    try {
      while (isOpen() && received < until && System.nanoTime() - began < AHEAD_NANOS) {
        ahead.add(folder, ByteBuffer.wrap(chunk, 0, Math.max(0, rawBody().read(chunk))));
      }
    } catch (IOException lost) {
      brokenOff = true;
    }
  }

  private InputStream rawBody() {
    if (body == null) {
      body =
          new FilterInputStream(Content.Source.asInputStream(request)) {
            @Override
            public int read(byte[] bytes, int offset, int length) throws IOException {
              long from = System.nanoTime();
              int read = in.read(bytes, offset, length);
              stalls.read(from, System.nanoTime(), Math.max(0, read));
              received += Math.max(0, read);
              ended |= read < 0;
              return read;
            }
          };
    }
    return body;
  }

  /** The whole body. */
  byte[] bytes(int limit) throws IOException {
    List<byte[]> chunks = new ArrayList<>();
    int length = 0;
    for (byte[] chunk = chunk(stream()); chunk.length > 0; chunk = chunk(stream())) {
      length += chunk.length;
      if (length > limit) {
        throw new Refusal(
            Refusal.Reason.TOO_LARGE, "the body is over its limit of " + limit + " bytes");
      }
      if (length > ROOM) {
        throw new Refusal(
            Refusal.Reason.TOO_LARGE,
            "a body of over %d bytes is too large for this node's heap of %d MiB"
                .formatted(ROOM, HeapBudget.PROCESS.heapBytes() >> 20));
      }
      share.add(2L * chunk.length);
      chunks.add(chunk);
    }
    ByteBuffer whole = ByteBuffer.allocate(length);
    chunks.forEach(whole::put);
    return whole.array();
  }

  /** Empty at the end of the body, which without a token must come soon. */
  private byte[] chunk(InputStream in) throws IOException {
    byte[] chunk = new byte[CHUNK_BYTES];
    int length = 0;
    while (length < chunk.length) {
      int read = in.read(chunk, length, chunk.length - length);
      if (read < 0) {
        return Arrays.copyOf(chunk, length);
      }
      if (caller.nanosWithoutGrant() > Call.SILENCE.toNanos()) {
        throw new IOException("the body came too slowly");
      }
      length += read;
    }
    return chunk;
  }

  /** The body as one JSON value. */
  <T> T read(Class<T> type, int limit) throws IOException {
    try {
      byte[] json = bytes(limit);
      requireRoomForValues(json);
      share.add((long) HELD_A_JSON_BYTE * json.length);
      T value = Json.MAPPER.readValue(json, type);
      if (value == null) {
        throw invalid("the body is null");
      }
      return value;
    } catch (JacksonException e) {
      throw invalid("the body is not valid: " + e.getOriginalMessage());
    }
  }

  /** JSON and its values together may take what any body does while it is held twice. */
  private static void requireRoomForValues(byte[] json) {
    long left = 2 * (ROOM - json.length);
    if ((long) JSON_OBJECT_BYTES * json.length <= left) {
      return;
    }
    try (JsonParser parser = Json.MAPPER.createParser(json)) {
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        left -=
            token.isStructStart()
                    || token == JsonToken.VALUE_STRING
                    || (token.isScalarValue() && parser.streamReadContext().inArray())
                ? JSON_OBJECT_BYTES
                : 0;
        if (left < 0) {
          throw new Refusal(
              Refusal.Reason.TOO_LARGE,
              "the body has too many values for this node's heap of %d MiB"
                  .formatted(HeapBudget.PROCESS.heapBytes() >> 20));
        }
      }
    }
  }

  void discardRest() throws IOException {
    if (isAnnounced()) {
      while (chunk(rawBody()).length > 0) {}
    }
  }

  boolean isAnnounced() {
    // HTTP/2 has no header for a body of unknown length.
    return request.getConnectionMetaData().getHttpVersion() == HttpVersion.HTTP_2
        ? request.getLength() != 0
        : request.getLength() > 0 || request.getHeaders().contains("Transfer-Encoding");
  }
}
