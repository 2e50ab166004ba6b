package interisland.http;

import static interisland.health.Refusal.invalid;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsExchange;
import interisland.access.Access;
import interisland.access.Grant;
import interisland.codec.Json;
import interisland.health.Refusal;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.FilterInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.URLDecoder;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** One HTTP request and its reply. The handler's thread owns it. */
public final class Call {
  /** How long a call waits for the island before it fails as unavailable. */
  public static final Duration PATIENCE = Duration.ofSeconds(10);

  public static final int MAX_JSON_BYTES = 16 << 20;

  private static final int WRITE_BYTES = 64 << 10;
  private static final String BEARER = "Bearer ";

  private final HttpExchange exchange;
  private final Access access;
  private final Deadlines deadlines;
  private @Nullable Map<String, String> query;
  private boolean authenticated;
  private boolean challenged;
  private boolean replied;

  Call(HttpExchange exchange, Access access, Deadlines deadlines) {
    this.exchange = exchange;
    this.access = access;
    this.deadlines = deadlines;
  }

  public String method() {
    return exchange.getRequestMethod();
  }

  public String path() {
    return Objects.requireNonNullElse(exchange.getRequestURI().getPath(), "");
  }

  public String lastSegment() {
    return path().substring(path().lastIndexOf('/') + 1);
  }

  public InetAddress client() {
    return exchange.getRemoteAddress().getAddress();
  }

  public @Nullable String header(String name) {
    return exchange.getRequestHeaders().getFirst(name);
  }

  /** A parameter of the query. An empty one counts as absent. */
  public Optional<String> parameter(String name) {
    return Optional.ofNullable(query().get(name)).filter(value -> !value.isEmpty());
  }

  private Map<String, String> query() {
    if (query == null) {
      query = parse(Objects.requireNonNullElse(exchange.getRequestURI().getRawQuery(), ""));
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
    boolean local =
        client().isLoopbackAddress() || client().equals(exchange.getLocalAddress().getAddress());
    if (!local && !(exchange instanceof HttpsExchange)) {
      throw new Refusal(
          Refusal.Reason.FORBIDDEN,
          "a token is taken only over TLS or from this machine; set http_tls in the node's config");
    }
    String header = Objects.requireNonNullElse(header("Authorization"), "");
    boolean bearer = header.regionMatches(true, 0, BEARER, 0, BEARER.length());
    Optional<Grant> grant =
        bearer ? access.token(header.substring(BEARER.length()).strip()) : Optional.empty();
    authenticated = grant.isPresent();
    challenged = !authenticated;
    return grant.orElseThrow(
        () ->
            new Refusal(
                Refusal.Reason.FORBIDDEN,
                bearer
                    ? "the token is not known here"
                    : "this call needs the header 'Authorization: Bearer TOKEN'"));
  }

  /** The body, of any length, for a caller with a {@link #grant}. Silence ends it. */
  public InputStream body() {
    return new FilterInputStream(exchange.getRequestBody()) {
      @Override
      public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
      }

      @Override
      public int read(byte[] bytes, int offset, int length) throws IOException {
        deadlines.start(Deadlines.SILENCE);
        try {
          return in.read(bytes, offset, length);
        } finally {
          deadlines.stop();
        }
      }

      @Override
      public void close() {
        // The reply closes it, once the client has finished sending.
      }
    };
  }

  /** A small body, which must all arrive soon. */
  public byte[] bytes(int limit) throws IOException {
    deadlines.start(Deadlines.SILENCE);
    byte[] bytes = exchange.getRequestBody().readNBytes(limit + 1);
    deadlines.stop();
    if (bytes.length > limit) {
      throw new Refusal(
          Refusal.Reason.TOO_LARGE, "the body is over its limit of " + limit + " bytes");
    }
    return bytes;
  }

  /** The body as one JSON value. */
  public <T> T read(Class<T> type) throws IOException {
    try {
      T value = Json.MAPPER.readValue(bytes(MAX_JSON_BYTES), type);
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

  public void setHeader(String name, String value) {
    exchange.getResponseHeaders().set(name, value);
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

  public void reply(int status, String contentType, byte[] body) throws IOException {
    boolean empty = body.length == 0 || method().equals("HEAD");
    begin(status, contentType, empty ? -1 : body.length);
    if (empty) {
      return;
    }
    OutputStream out = exchange.getResponseBody();
    for (int at = 0; at < body.length; at += WRITE_BYTES) {
      deadlines.start(Deadlines.SILENCE);
      out.write(body, at, Math.min(WRITE_BYTES, body.length - at));
    }
    out.flush();
    // Closing on unread input resets the connection, and the client may never see the reply.
    InputStream rest = authenticated ? body() : exchange.getRequestBody();
    if (rest.read() >= 0) {
      rest.transferTo(OutputStream.nullOutputStream());
    }
  }

  /** Begins a reply of 200 and any length. A client that stops reading is cut off. */
  public OutputStream stream(String contentType) throws IOException {
    begin(200, contentType, 0);
    OutputStream timed =
        new FilterOutputStream(exchange.getResponseBody()) {
          @Override
          public void write(byte[] bytes, int offset, int length) throws IOException {
            deadlines.start(Deadlines.SILENCE);
            out.write(bytes, offset, length);
          }
        };
    return new BufferedOutputStream(timed, WRITE_BYTES);
  }

  private void begin(int status, String contentType, long length) throws IOException {
    replied = true;
    setHeader("Content-Type", contentType);
    setHeader("X-Content-Type-Options", "nosniff");
    // A cached answer could show an older serial than a later one did.
    exchange.getResponseHeaders().putIfAbsent("Cache-control", List.of("no-store"));
    deadlines.start(Deadlines.SILENCE);
    exchange.sendResponseHeaders(status, length);
  }

  boolean replied() {
    return replied;
  }

  private static Map<String, String> parse(String query) {
    Map<String, String> parameters = new HashMap<>();
    for (String pair : query.split("&", -1)) {
      String[] parts = pair.split("=", 2);
      String name = URLDecoder.decode(parts[0], UTF_8);
      String value = parts.length == 1 ? "" : URLDecoder.decode(parts[1], UTF_8);
      if (parameters.put(name, value) != null && !name.isEmpty()) {
        throw invalid("the parameter '" + name + "' is given twice");
      }
    }
    return parameters;
  }
}
