package interisland.serve.http;

import static interisland.base.health.Refusal.invalid;
import static java.nio.charset.StandardCharsets.UTF_8;

import interisland.base.codec.Json;
import interisland.base.health.Refusal;
import interisland.dns.access.Access;
import interisland.dns.access.Grant;
import interisland.serve.Standing;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.FilterInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.eclipse.jetty.http.HttpVersion;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** One HTTP request and its reply. The handler's thread owns it. */
public final class Call implements AutoCloseable {
  /** How long a call waits for the island before it fails as unavailable. */
  public static final Duration PATIENCE = Duration.ofSeconds(10);

  public static final int MAX_JSON_BYTES = 16 << 20;

  /** A client that sends or reads nothing for this long, while it is waited for, is cut off. */
  static final Duration SILENCE = Duration.ofSeconds(30);

  /** How often a long wait looks whether its client is still there. */
  private static final Duration LOOK = Duration.ofSeconds(1);

  /** What any call is taken to hold: its thread, its headers, its buffers and a small reply. */
  private static final int CALL_BYTES = 32 << 10;

  /** Each header and parameter past the usual number counts as this much more. */
  private static final int ITEM_BYTES = 128;

  /** A stream, its request and its refusal. */
  private static final int REFUSED_BYTES = 6 << 10;

  private static final int USUAL_ITEMS = 32;
  private static final int SMALL_REPLY_BYTES = 4 << 10;

  /** A body is held as bytes and as objects. */
  private static final int HELD_A_REPLY_BYTE = 4;

  private static final int HELD_A_JSON_BYTE = 16;
  private static final int CHUNK_BYTES = 16 << 10;
  private static final String BEARER = "Bearer ";

  private final Request request;
  private final Response response;
  private final Access access;
  private final Traffic traffic;
  private final Optional<Grant> grant;
  private final Budget.Share share;
  private final Presence presence;
  private @Nullable InputStream body;
  private @Nullable OutputStream stream;
  private @Nullable Map<String, String> query;
  private boolean challenged;
  private boolean replied;

  /** When the call was found to have lost its grant. */
  private OptionalLong revokedAt = OptionalLong.empty();

  Call(Request request, Response response, Access access, Budget budget, Traffic traffic) {
    this.traffic = traffic;
    this.request = request;
    this.response = response;
    this.access = access;
    presence = new Presence(request);
    grant = mayShowToken() ? token().flatMap(access::token) : Optional.empty();
    share = budget.share(client(), hasToken() ? Standing.KEYED : Standing.of(client(), access));
  }

  boolean hasToken() {
    return grant.isPresent();
  }

  /** No load may fail the machine's own health check, which decides where its address goes. */
  boolean isOwnHealthCheck() {
    return isLocal() && path().equals("/healthz");
  }

  /** Charges what the call holds from its start, or refuses it. */
  void admit() {
    String pairs = Objects.requireNonNullElse(request.getHttpURI().getQuery(), "");
    long items = request.getHeaders().size() + pairs.chars().filter(c -> c == '&').count();
    hold(CALL_BYTES + ITEM_BYTES * Math.max(0, items - USUAL_ITEMS));
  }

  /** What Jetty holds for the call if it is turned away. */
  long refusedBytes() {
    return REFUSED_BYTES
        + request.getHttpURI().asString().length()
        + request.getHeaders().stream()
            .mapToLong(field -> ITEM_BYTES + field.getName().length() + field.getValue().length())
            .sum();
  }

  /** Charges this much heap to the call until it ends. Refuses it if the budget has no room. */
  public void hold(long bytes) {
    share.add(bytes);
  }

  /** Refuses a call that would wait for long in memory that other calls need. */
  void requireRoomToWait() {
    share.requireRoomToWait();
  }

  /** Gives back some of what {@link #hold} has charged. */
  public void release(long bytes) {
    share.add(-bytes);
  }

  public String method() {
    return request.getMethod();
  }

  public String path() {
    return Objects.requireNonNullElse(request.getHttpURI().getDecodedPath(), "");
  }

  public String lastSegment() {
    return path().substring(path().lastIndexOf('/') + 1);
  }

  public InetAddress client() {
    return address(request.getConnectionMetaData().getRemoteSocketAddress());
  }

  private static InetAddress address(SocketAddress socket) {
    return ((InetSocketAddress) socket).getAddress();
  }

  /** Whether the caller has a token, or is on this machine. */
  boolean isOperator() {
    return grant.isPresent() || isLocal();
  }

  private boolean isLocal() {
    return client().isLoopbackAddress()
        || client().equals(address(request.getConnectionMetaData().getLocalSocketAddress()));
  }

  /** The connection decides, and not the scheme that a request claims. */
  private boolean mayShowToken() {
    return isLocal() || request.getConnectionMetaData().getConnection().getEndPoint().isSecure();
  }

  private Optional<String> token() {
    return Optional.ofNullable(header("Authorization"))
        .filter(header -> header.regionMatches(true, 0, BEARER, 0, BEARER.length()))
        .map(header -> header.substring(BEARER.length()).strip());
  }

  public @Nullable String header(String name) {
    return request.getHeaders().get(name);
  }

  /** A parameter of the query. An empty one counts as absent. */
  public Optional<String> parameter(String name) {
    return Optional.ofNullable(query().get(name)).filter(value -> !value.isEmpty());
  }

  private Map<String, String> query() {
    if (query == null) {
      query = parse(Objects.requireNonNullElse(request.getHttpURI().getQuery(), ""));
    }
    return query;
  }

  void allowOnly(List<String> known) {
    for (String name : query().keySet()) {
      if (!name.isEmpty() && !known.contains(name)) {
        throw invalid(
            "unknown parameter '"
                + name
                + "'; this call takes "
                + (known.isEmpty() ? "none" : String.join(", ", known)));
      }
    }
  }

  public String required(String name) {
    return parameter(name).orElseThrow(() -> invalid("the parameter '" + name + "' is missing"));
  }

  /** A parameter that is a whole number from 0 up, and 0 if absent. */
  public long count(String name) {
    String text = parameter(name).orElse("0");
    if (!text.matches("[0-9]{1,18}")) {
      throw invalid("'" + name + "' must be a whole number from 0 up, not '" + text + "'");
    }
    return Long.parseLong(text);
  }

  /** False if absent. A flag without a value is refused, as either reading could be wrong. */
  public boolean flag(String name) {
    String text = query().getOrDefault(name, "false");
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "true", "1" -> true;
      case "false", "0" -> false;
      default -> throw invalid("'" + name + "' must be true or false, not '" + text + "'");
    };
  }

  /** Refuses a client outside the networks that may look up. */
  public void requireNetwork() {
    if (!access.mayLookUp(client())) {
      throw new Refusal(
          Refusal.Reason.FORBIDDEN,
          client().getHostAddress() + " is in no network that may look up");
    }
  }

  /** As {@link #requireNetwork}, but any valid token will do from elsewhere. */
  public void requireNetworkOrToken() {
    if (header("Authorization") == null || access.mayLookUp(client())) {
      requireNetwork();
    } else {
      grant();
    }
  }

  /** What the caller's token allows. Refuses a call without one. */
  public Grant grant() {
    if (!mayShowToken()) {
      throw new Refusal(
          Refusal.Reason.FORBIDDEN,
          "a token is taken only over TLS or from this machine; set http_tls in the node's config");
    }
    requireUnrevoked();
    challenged = grant.isEmpty();
    return grant.orElseThrow(
        () ->
            new Refusal(
                Refusal.Reason.FORBIDDEN,
                token().isPresent()
                    ? "the token is not known here"
                    : "this call needs the header 'Authorization: Bearer TOKEN'"));
  }

  /** A handler checks rights once, so a call ends as soon as its token has lost any of them. */
  private void requireUnrevoked() {
    if (revokedAt.isEmpty()
        && grant.isPresent()
        && token().flatMap(access::token).filter(now -> now.includes(grant.get())).isEmpty()) {
      revokedAt = OptionalLong.of(System.nanoTime());
    }
    if (revokedAt.isPresent()) {
      // Not a 401, whose body some clients drop. It says how much was saved.
      throw new Refusal(
          Refusal.Reason.FORBIDDEN, "the token was revoked, or lost a right, during this call");
    }
  }

  /**
   * The body, of any length, for a caller with a {@link #grant}. Silence ends it, and so does the
   * grant's loss. Its reader must {@link #hold} what it keeps.
   */
  public InputStream body() {
    return new FilterInputStream(rawBody()) {
      @Override
      public int read() throws IOException {
        return ifUnrevoked(in.read());
      }

      @Override
      public int read(byte[] bytes, int offset, int length) throws IOException {
        return ifUnrevoked(in.read(bytes, offset, length));
      }

      private int ifUnrevoked(int read) {
        requireUnrevoked();
        return read;
      }

      @Override
      public void close() {
        // The rest is read after the reply.
      }
    };
  }

  private InputStream rawBody() {
    if (body == null) {
      body = Content.Source.asInputStream(request);
    }
    return body;
  }

  /** The whole body. */
  public byte[] bytes(int limit) throws IOException {
    List<byte[]> chunks = new ArrayList<>();
    int length = 0;
    for (byte[] chunk = chunk(body()); chunk.length > 0; chunk = chunk(body())) {
      length += chunk.length;
      if (length > limit) {
        throw new Refusal(
            Refusal.Reason.TOO_LARGE, "the body is over its limit of " + limit + " bytes");
      }
      hold(2L * chunk.length);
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
      if ((grant.isEmpty() || revokedAt.isPresent())
          && System.nanoTime() - revokedAt.orElse(request.getHeadersNanoTime())
              > SILENCE.toNanos()) {
        throw new IOException("the body came too slowly");
      }
      length += read;
    }
    return chunk;
  }

  /** The body as one JSON value. */
  public <T> T read(Class<T> type) throws IOException {
    return read(type, MAX_JSON_BYTES);
  }

  /** The same, with another limit in bytes. */
  public <T> T read(Class<T> type, int limit) throws IOException {
    try {
      byte[] json = bytes(limit);
      hold((long) HELD_A_JSON_BYTE * json.length);
      T value = Json.MAPPER.readValue(json, type);
      if (value == null) {
        throw invalid("the body is null");
      }
      return value;
    } catch (JacksonException e) {
      throw invalid("the body is not valid: " + e.getOriginalMessage());
    }
  }

  /** Waits for the island, and throws its refusal if it gives one. */
  public static <T> T await(CompletableFuture<T> future) {
    return await(future, PATIENCE);
  }

  /** The same for a future that gives up by itself. A timer would cost a thread's wake-up. */
  static <T> T awaitUntimed(CompletableFuture<T> future) {
    return await(future, Duration.ZERO);
  }

  /** Zero patience means no limit. */
  public static <T> T await(CompletableFuture<T> future, Duration patience) {
    try {
      return patience.isZero()
          ? future.get()
          : future.get(patience.toNanos(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof Refusal refusal) {
        throw refusal;
      }
      throw new IllegalStateException(e.getCause());
    } catch (TimeoutException e) {
      throw new Refusal(Refusal.Reason.UNAVAILABLE, "the island did not answer in time");
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Refusal(Refusal.Reason.UNAVAILABLE, "the call was cut off");
    }
  }

  /** Waits for long. The wait is told whether the client is still there, and should end if not. */
  <T> T attend(Function<BooleanSupplier, CompletableFuture<T>> wait, Duration patience) {
    CompletableFuture<T> future = wait.apply(presence::isThere);
    CompletableFuture<Boolean> ended = future.handle((_, _) -> true);
    long deadline = System.nanoTime() + patience.minus(LOOK).toNanos();
    while (System.nanoTime() - deadline < 0 && !endsWithin(ended, LOOK)) {
      presence.look();
    }
    return await(future, LOOK);
  }

  private static boolean endsWithin(CompletableFuture<Boolean> ended, Duration time) {
    try {
      return ended.get(time.toNanos(), TimeUnit.NANOSECONDS);
    } catch (TimeoutException | ExecutionException _) {
      return false;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return true;
    }
  }

  public void setHeader(String name, String value) {
    response.getHeaders().put(name, value);
  }

  public void json(int status, Object value) throws IOException {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    Json.MAPPER.writeValue(body, value);
    body.write('\n');
    reply(status, "application/json", body.toByteArray());
  }

  /** Replies with a refusal's status and cause, and these further fields. */
  public void refuse(Refusal refusal, Map<String, ?> details) throws IOException {
    Map<String, Object> body = new LinkedHashMap<>();
    body.put("error", refusal.getMessage());
    body.putAll(refusal.figures());
    body.putAll(details);
    if (challenged) {
      setHeader("WWW-Authenticate", "Bearer");
    }
    json(
        switch (refusal.reason()) {
          case INVALID -> 400;
          case FORBIDDEN -> challenged ? 401 : 403;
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
  void turnAway(Refusal refusal, Callback done) {
    begin(429, "application/json");
    String body = Json.MAPPER.writeValueAsString(Map.of("error", refusal.getMessage())) + "\n";
    Runnable discardBody = () -> Content.Source.consumeAll(request, done);
    Content.Sink.write(
        response, true, body, announcesBody() ? Callback.from(discardBody, done::failed) : done);
  }

  /** A large reply may be refused for want of memory, unless it reports an order carried out. */
  public void reply(int status, String contentType, byte[] body) throws IOException {
    if (body.length > SMALL_REPLY_BYTES
        && status < 400
        && (grant.isEmpty() || method().equals("GET"))) {
      hold((long) HELD_A_REPLY_BYTE * body.length);
    }
    begin(status, contentType);
    response.getHeaders().put("Content-Length", body.length);
    // The JDK copies each write to a direct buffer, which it then keeps.
    int at = 0;
    do {
      int length = Math.min(4 * CHUNK_BYTES, body.length - at);
      Content.Sink.write(response, at + length == body.length, ByteBuffer.wrap(body, at, length));
      at += length;
    } while (at < body.length);
  }

  /**
   * Begins a reply of 200 and any length. A client that stops reading, or loses its grant, is cut
   * off. Only a last chunk or frame tells it that the reply is whole, and HTTP/1.0 has neither.
   */
  public OutputStream stream(String contentType) {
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
            requireUnrevoked();
            out.write(bytes, offset, length);
          }

          @Override
          public void close() throws IOException {
            // Closing would tell the client that it has the whole reply.
            requireUnrevoked();
            out.close();
          }
        };
    stream = new BufferedOutputStream(guarded, 4 * CHUNK_BYTES);
    return stream;
  }

  private void begin(int status, String contentType) {
    replied = true;
    traffic.add(path(), status, System.nanoTime() - request.getHeadersNanoTime());
    response.setStatus(status);
    setHeader("Content-Type", contentType);
    setHeader("X-Content-Type-Options", "nosniff");
    // A cached answer could show an older serial than a later one did.
    if (!response.getHeaders().contains("Cache-Control")) {
      setHeader("Cache-Control", "no-store");
    }
  }

  /** Closing on unread input resets the connection, and the client may never see the reply. */
  void finish() throws IOException {
    if (stream != null) {
      stream.close();
    }
    if (announcesBody()) {
      while (chunk(rawBody()).length > 0) {}
    }
  }

  private boolean announcesBody() {
    // HTTP/2 has no header for a body of unknown length.
    return request.getConnectionMetaData().getHttpVersion() == HttpVersion.HTTP_2
        ? request.getLength() != 0
        : request.getLength() > 0 || header("Transfer-Encoding") != null;
  }

  @Override
  public void close() {
    share.close();
  }

  Traffic traffic() {
    return traffic;
  }

  boolean replied() {
    return replied;
  }

  private static Map<String, String> parse(String query) {
    Map<String, String> parameters = new HashMap<>();
    for (String pair : query.split("&", -1)) {
      String[] parts = pair.split("=", 2);
      String name = decode(parts[0]);
      String value = parts.length == 1 ? "" : decode(parts[1]);
      if (parameters.put(name, value) != null && !name.isEmpty()) {
        throw invalid("the parameter '" + name + "' is given twice");
      }
    }
    return parameters;
  }

  private static String decode(String text) {
    try {
      return URLDecoder.decode(text, UTF_8);
    } catch (IllegalArgumentException e) {
      throw invalid("a '%' in the query must be followed by two hex digits: " + text);
    }
  }
}
