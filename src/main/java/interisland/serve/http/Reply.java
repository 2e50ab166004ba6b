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
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.IntConsumer;
import org.eclipse.jetty.http.HttpVersion;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.jspecify.annotations.Nullable;

/** Writes a call's one reply. The handler's thread owns it. */
final class Reply {
  private static final int SMALL_REPLY_BYTES = 4 << 10;

  /** A body is held as bytes and as objects. */
  private static final int HELD_A_REPLY_BYTE = 4;

  private static final int WRITE_BYTES = 64 << 10;

  private final Request request;
  private final Response response;
  private final Caller caller;
  private final Budget.Share share;
  private final IntConsumer onStatus;
  private @Nullable OutputStream stream;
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

  void json(int status, Object value) throws IOException {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    Json.MAPPER.writeValue(body, value);
    body.write('\n');
    send(status, "application/json", body.toByteArray());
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
    begin(429, "application/json");
    String body = Json.MAPPER.writeValueAsString(Map.of("error", refusal.getMessage())) + "\n";
    Runnable discardBody = () -> Content.Source.consumeAll(request, done);
    Content.Sink.write(
        response, true, body, hasBody ? Callback.from(discardBody, done::failed) : done);
  }

  /** Refuses the call if the budget has no room to spare for a body of this length. */
  void requireRoom(long bodyBytes) {
    share.requireSpare(HELD_A_REPLY_BYTE * bodyBytes);
  }

  /** A large reply may be refused for want of memory, unless it reports an order carried out. */
  void send(int status, String contentType, byte[] body) throws IOException {
    if (body.length > SMALL_REPLY_BYTES
        && status < 400
        && (!caller.hasToken() || request.getMethod().equals("GET"))) {
      share.add((long) HELD_A_REPLY_BYTE * body.length);
    }
    begin(status, contentType);
    response.getHeaders().put("Content-Length", body.length);
    // The JDK copies each write to a direct buffer, which it then keeps.
    int at = 0;
    do {
      int length = Math.min(WRITE_BYTES, body.length - at);
      Content.Sink.write(response, at + length == body.length, ByteBuffer.wrap(body, at, length));
      at += length;
    } while (at < body.length);
  }

  /**
   * Begins a reply of 200 and any length. A client that stops reading, or loses its grant, is cut
   * off. Only a last chunk or frame tells it that the reply is whole, and HTTP/1.0 has neither.
   */
  OutputStream stream(String contentType) {
    HttpVersion version = request.getConnectionMetaData().getHttpVersion();
    if (version == HttpVersion.HTTP_1_1) {
      // Jetty would leave the chunks out if the client asks it to close the connection.
      setHeader("Transfer-Encoding", "chunked");
    } else if (version != HttpVersion.HTTP_2) {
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
    stream = new BufferedOutputStream(guarded, WRITE_BYTES);
    return stream;
  }

  private void begin(int status, String contentType) {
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
    if (stream != null) {
      stream.close();
    }
  }
}
