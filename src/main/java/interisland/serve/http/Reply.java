package interisland.serve.http;

import static interisland.base.health.Refusal.invalid;

import interisland.base.codec.Json;
import interisland.base.health.Refusal;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.IntConsumer;
import org.eclipse.jetty.http.HttpMethod;
import org.eclipse.jetty.http.HttpVersion;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.databind.ObjectWriter;

/** Writes a call's one reply. The handler's thread owns it. */
final class Reply {
  private static final String JSON = "application/json";
  private static final ObjectWriter WRITER =
      Json.MAPPER
          .writer()
          .withoutFeatures(
              StreamWriteFeature.AUTO_CLOSE_TARGET, StreamWriteFeature.AUTO_CLOSE_CONTENT);

  /** A body that no turn covers is held as bytes and as objects. */
  private static final int HELD_A_REPLY_BYTE = 4;

  private final Request request;
  private final Response response;
  private final Caller caller;
  private final Budget.Share share;
  private final IntConsumer onStatus;
  private @Nullable OutputStream stream;
  private @Nullable Runnable turn;
  private @Nullable ReplyBytes unsent;
  private boolean begun;

  Reply(
      Request request, Response response, Caller caller, Budget.Share share, IntConsumer onStatus) {
    this.request = request;
    this.response = response;
    this.caller = caller;
    this.share = share;
    this.onStatus = onStatus;
  }

  void setHeader(String name, String value) {
    response.getHeaders().put(name, value);
  }

  /** The call has a turn of {@link Listings}, which this gives back. */
  void beginTurn(Runnable giveBack) {
    turn = giveBack;
  }

  void endTurn() {
    if (turn != null) {
      turn.run();
      turn = null;
    }
  }

  void json(int status, Object value) throws IOException {
    ReplyBytes body = newBody(status);
    write(value, body);
    send(status, JSON, body);
  }

  /**
   * Replies with 200 and a value whose iterators make their rows as they are read. A long reply is
   * streamed, so the caller must have charged whatever those keep.
   */
  void rows(Object value) throws IOException {
    if (!canStream()) {
      json(200, value);
      return;
    }
    ByteArrayOutputStream start = new ByteArrayOutputStream();
    write(
        value,
        new OutputStream() {
          @Override
          public void write(int one) throws IOException {
            write(new byte[] {(byte) one}, 0, 1);
          }

          @Override
          public void write(byte[] bytes, int offset, int length) throws IOException {
            if (stream == null && start.size() + length > ReplyBytes.PIECE_BYTES) {
              charge(200, 3L * ReplyBytes.PIECE_BYTES);
              start.writeTo(stream(JSON));
            }
            (stream == null ? start : stream).write(bytes, offset, length);
          }
        });
    if (stream == null) {
      send(200, JSON, start.toByteArray());
    }
  }

  /** Gives up at a refusal with the value unfinished, where the mapper would close its brackets. */
  private static void write(Object value, OutputStream out) throws IOException {
    try {
      WRITER.writeValue(out, value);
    } catch (JacksonIOException e) {
      throw e.getCause();
    } catch (JacksonException e) {
      throw e.getCause() instanceof Refusal refusal ? refusal : e;
    }
    out.write('\n');
  }

  private ReplyBytes newBody(int status) {
    long[] taken = {0};
    return new ReplyBytes(
        bytes -> {
          taken[0] += bytes;
          if (turn != null && taken[0] > share.largestReply()) {
            throw new Refusal(
                Refusal.Reason.TOO_LARGE,
                "the reply needs more than the %d MiB that this gateway has for one; ask for less, or give it more memory"
                    .formatted(share.largestReply() >> 20));
          }
          charge(status, turn == null ? (long) HELD_A_REPLY_BYTE * bytes : bytes);
        });
  }

  /** A reply may be refused for want of memory, unless it reports an order carried out. */
  private void charge(int status, long bytes) {
    if (status < 400 && (!caller.hasToken() || isReading())) {
      share.add(bytes);
    } else {
      share.insist(bytes);
    }
  }

  private boolean isReading() {
    return HttpMethod.GET.is(request.getMethod()) || HttpMethod.HEAD.is(request.getMethod());
  }

  /** Replies with a refusal's status and cause, and these further fields. */
  void refuse(Refusal refusal, Map<String, ?> details) throws IOException {
    Map<String, Object> body = new LinkedHashMap<>();
    body.put("error", refusal.getMessage());
    body.putAll(refusal.figures());
    body.putAll(details);
    if (caller.isChallenged()) {
      setHeader("WWW-Authenticate", "Bearer");
    }
    json(
        switch (refusal.reason()) {
          case INVALID -> 400;
          case FORBIDDEN -> caller.isChallenged() ? 401 : 403;
          case NOT_FOUND -> 404;
          case CONFLICT -> 409;
          case TOO_LARGE -> 413;
          case TOO_MANY -> 429;
          case UNAVAILABLE -> 503;
          case DISK_FULL -> 507;
        },
        body);
  }

  /**
   * Refuses a call that was not admitted. No thread waits while the client takes that, or sends.
   */
  void turnAway(Refusal refusal, boolean hasBody, Callback done) {
    begin(429, JSON);
    String body = Json.MAPPER.writeValueAsString(Map.of("error", refusal.getMessage())) + "\n";
    Runnable discardBody = () -> Content.Source.consumeAll(request, done);
    Content.Sink.write(
        response, true, body, hasBody ? Callback.from(discardBody, done::failed) : done);
  }

  /** Refuses the call if the budget has no room to spare for a body of this length. */
  void requireRoom(long bodyBytes) {
    share.requireSpare(HELD_A_REPLY_BYTE * bodyBytes);
  }

  void send(int status, String contentType, byte[] bytes) throws IOException {
    ReplyBytes body = newBody(status);
    body.write(bytes, 0, bytes.length);
    send(status, contentType, body);
  }

  private void send(int status, String contentType, ReplyBytes body) throws IOException {
    boolean inTurn = turn != null;
    begin(status, contentType);
    response.getHeaders().put("Content-Length", body.size());
    if (inTurn) {
      // It goes once the handler has returned, so that a slow client keeps nothing but the bytes.
      unsent = body;
    } else {
      transmit(body);
    }
  }

  private void transmit(ReplyBytes body) throws IOException {
    for (Iterator<ByteBuffer> pieces = body.finish().iterator(); pieces.hasNext(); ) {
      ByteBuffer piece = pieces.next();
      Content.Sink.write(response, !pieces.hasNext(), piece);
    }
  }

  private boolean canStream() {
    HttpVersion version = request.getConnectionMetaData().getHttpVersion();
    return version == HttpVersion.HTTP_1_1 || version == HttpVersion.HTTP_2;
  }

  /**
   * Begins a reply of 200 and any length. A client that stops reading, or loses its grant, is cut
   * off. Only a last chunk or frame tells it that the reply is whole, and HTTP/1.0 has neither.
   */
  OutputStream stream(String contentType) {
    if (request.getConnectionMetaData().getHttpVersion() == HttpVersion.HTTP_1_1) {
      // Jetty would leave the chunks out if the client asks it to close the connection.
      setHeader("Transfer-Encoding", "chunked");
    } else if (!canStream()) {
      throw invalid("use HTTP/1.1 or HTTP/2: in HTTP/1.0 a reply that is cut off looks whole");
    }
    begin(200, contentType);
    OutputStream guarded =
        new FilterOutputStream(Content.Sink.asOutputStream(response)) {
          @Override
          public void write(byte[] bytes, int offset, int length) throws IOException {
            caller.requireUnrevoked();
            out.write(bytes, offset, length);
          }

          @Override
          public void close() throws IOException {
            // Closing would tell the client that it has the whole reply.
            caller.requireUnrevoked();
            out.close();
          }
        };
    stream = new BufferedOutputStream(guarded, ReplyBytes.PIECE_BYTES);
    return stream;
  }

  private void begin(int status, String contentType) {
    endTurn();
    begun = true;
    onStatus.accept(status);
    response.setStatus(status);
    setHeader("Content-Type", contentType);
    setHeader("X-Content-Type-Options", "nosniff");
    // A cached answer could show an older serial than a later one did.
    if (!response.getHeaders().contains("Cache-Control")) {
      setHeader("Cache-Control", "no-store");
    }
  }

  boolean hasBegun() {
    return begun;
  }

  void finish() throws IOException {
    if (unsent != null) {
      transmit(unsent);
    }
    if (stream != null) {
      stream.close();
    }
  }
}
