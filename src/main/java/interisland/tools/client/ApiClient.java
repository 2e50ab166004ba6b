package interisland.tools.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import interisland.base.codec.CertifiedKeys;
import interisland.base.codec.Json;
import interisland.base.health.PlainText;
import interisland.base.health.Refusal;
import interisland.serve.http.Stamps;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.net.URLEncoder;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.node.StringNode;

/**
 * Calls the HTTP interface of an island, on the first of its nodes that can answer. It never
 * changes, and any thread may use it.
 */
public final class ApiClient {
  private static final int CONNECT_MS = 2000;

  /** A paused node accepts connections, so a read must give up on it in good time. */
  private static final Duration READ_PATIENCE = Duration.ofSeconds(5);

  private static final Duration PROBE_PATIENCE = Duration.ofSeconds(2);

  /** Gives up on a frozen node after about a minute. */
  private static final Vigil VIGIL = new Vigil(READ_PATIENCE, 5);

  /** A node that is starting accepts connections long before it serves them. */
  private static final Duration STAMP_PATIENCE = Duration.ofMinutes(1);

  private static final int MAX_ATTEMPTS = 5;
  private static final String AUTHORIZATION = "Authorization";
  private static final int MAX_REPLY_BYTES = 1 << 30;

  /** A reply that is not an error. */
  public record Reply(int status, JsonNode body) {}

  /** A request's body, which may be too large for memory. */
  public interface Body {
    void writeTo(OutputStream out) throws IOException;
  }

  private final List<URI> servers;
  private final Map<String, String> headers;
  private final @Nullable Consumer<HttpsURLConnection> tls;

  public ApiClient(List<URI> servers) {
    this(servers, Map.of(), null);
  }

  private ApiClient(
      List<URI> servers, Map<String, String> headers, @Nullable Consumer<HttpsURLConnection> tls) {
    this.servers = List.copyOf(servers);
    this.headers = headers;
    this.tls = tls;
  }

  /** Loads the classes that a first call needs, and sends nothing. */
  public static void load() {
    Json.MAPPER.readTree("{\"a\":[1]}");
    try {
      new ApiClient(List.of()).open(URI.create("http://127.0.0.1/"), Duration.ZERO);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public ApiClient withToken(String token) {
    return withHeader(AUTHORIZATION, "Bearer " + token);
  }

  public ApiClient withHeader(String name, String value) {
    Map<String, String> more = new HashMap<>(headers);
    more.put(name, value);
    return new ApiClient(servers, more, tls);
  }

  /** Trusts only these PEM certificates for https. */
  public ApiClient trusting(String certificates) {
    return trusting(certificates, false);
  }

  /**
   * Trusts only these PEM certificates, and takes a server that shows the first of them, whatever
   * name it is reached by.
   */
  public ApiClient pinning(String certificates) {
    return trusting(certificates, true);
  }

  private ApiClient trusting(String certificates, boolean pinned) {
    try {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      for (Certificate one : CertifiedKeys.certificates(certificates.getBytes(UTF_8))) {
        store.setCertificateEntry("trusted" + store.size(), one);
      }
      TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
      trust.init(store);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      SSLSocketFactory sockets = new AbortingSockets(context.getSocketFactory());
      Certificate first = store.getCertificate("trusted0");
      return new ApiClient(
          servers,
          headers,
          connection -> {
            connection.setSSLSocketFactory(sockets);
            if (pinned) {
              connection.setHostnameVerifier((_, session) -> shows(session, first));
            }
          });
    } catch (GeneralSecurityException | IOException e) {
      throw new Refusal(
          Refusal.Reason.INVALID, "the certificates to trust are not PEM text: " + e.getMessage());
    }
  }

  private static boolean shows(SSLSession session, Certificate certificate) {
    try {
      return session.getPeerCertificates()[0].equals(certificate);
    } catch (SSLPeerUnverifiedException _) {
      return false;
    }
  }

  /** A client for each server by itself. */
  public List<ApiClient> each() {
    return servers.stream().map(server -> new ApiClient(List.of(server), headers, tls)).toList();
  }

  public List<URI> servers() {
    return servers;
  }

  /** Whether a URL answers 200. */
  public boolean isReady(URI url) {
    return status(url).equals(OptionalInt.of(HttpURLConnection.HTTP_OK));
  }

  /** Asks all servers for {@code /healthz} at once, and says which of these the first reply has. */
  public Set<String> headersAmong(String... names) {
    return probe(names).orElse(Set.of());
  }

  /** The same, but empty if no server replies. */
  public Optional<Set<String>> probe(String... names) {
    List<Callable<Set<String>>> probes = new ArrayList<>();
    for (URI server : servers) {
      probes.add(
          () -> {
            HttpURLConnection connection = open(server.resolve("/healthz"), PROBE_PATIENCE);
            try {
              connection.getResponseCode();
              return Stream.of(names)
                  .filter(name -> connection.getHeaderField(name) != null)
                  .collect(Collectors.toSet());
            } finally {
              connection.disconnect();
            }
          });
    }
    ExecutorService threads = Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
    try {
      return Optional.of(threads.invokeAny(probes));
    } catch (ExecutionException _) {
      return Optional.empty();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return Optional.empty();
    } finally {
      threads.shutdown();
    }
  }

  /** Empty if there is no reply. */
  private OptionalInt status(URI url) {
    try {
      HttpURLConnection connection = open(url, READ_PATIENCE);
      try {
        return OptionalInt.of(connection.getResponseCode());
      } finally {
        connection.disconnect();
      }
    } catch (IOException notYet) {
      return OptionalInt.empty();
    }
  }

  /** Escapes text for a query or a path. */
  public static String escape(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }

  public Reply get(String path) throws IOException {
    return get(path, READ_PATIENCE);
  }

  /** Tries the next server after silence, a broken connection or a 503. */
  public Reply get(String path, Duration patience) throws IOException {
    return first(servers, server -> read(server, open(server.resolve(path), patience)));
  }

  /** As {@link #get}, for a body that is not JSON and may be too large for memory. */
  public InputStream download(String path, Duration patience) throws IOException {
    return beginDownload(path, patience).getInputStream();
  }

  /** Begins a download, for a caller that reads the reply's headers too. */
  public URLConnection beginDownload(String path, Duration patience) throws IOException {
    return first(
        healthyFirst(),
        server -> {
          HttpURLConnection connection = open(server.resolve(path), patience);
          if (connection.getResponseCode() != HttpURLConnection.HTTP_OK) {
            throw new IOException("HTTP " + read(server, connection).status());
          }
          return connection;
        });
  }

  private interface Attempt<T> {
    T at(URI server) throws IOException;
  }

  private static <T> T first(List<URI> order, Attempt<T> attempt) throws IOException {
    List<String> causes = new ArrayList<>();
    for (URI server : order) {
      try {
        return attempt.at(server);
      } catch (ApiException e) {
        if (e.status() != HttpURLConnection.HTTP_UNAVAILABLE) {
          throw e;
        }
        causes.add(String.valueOf(e.getMessage()));
      } catch (IOException e) {
        causes.add(server + ": " + e.getMessage());
      }
    }
    throw unreachable(causes);
  }

  public Reply post(String path, byte[] body) throws IOException {
    return post(path, out -> out.write(body));
  }

  /**
   * Tries the next server only while nothing has been sent, as a change must not be made twice. A
   * server that says that it cannot answer is tried last. A change that was refused whole, because
   * another overtook it on its way, is sent again. See {@link Stamps}.
   */
  public Reply post(String path, Body body) throws IOException {
    KeptBody kept = new KeptBody(body);
    for (int attempt = 1; ; attempt++) {
      Post post = beginPost(path);
      try {
        return await(
            post,
            () -> {
              try (OutputStream out = post.connection.getOutputStream()) {
                kept.writeTo(out);
              }
              return read(post.server, post.connection);
            });
      } catch (ApiException e) {
        if (!e.wasOvertaken()
            || e.body().path("applied").asLong(0) > 0
            || !kept.canRepeat()
            || attempt == MAX_ATTEMPTS) {
          throw e;
        }
      }
    }
  }

  private record Post(URI server, HttpURLConnection connection, Optional<Renewals.Stamp> stamp) {}

  private Reply await(Post post, Callable<Reply> call) throws IOException {
    BooleanSupplier replies = () -> status(post.server.resolve("/healthz")).isPresent();
    if (post.stamp.isEmpty()) {
      return VIGIL.await(call, replies);
    }
    Renewals.Trade trade =
        last -> withHeader(Stamps.HEADER, last.header()).stamp(post.server).orElse(last);
    try (Renewals renewals = new Renewals(post.stamp.get(), trade, post.connection::disconnect)) {
      try {
        return VIGIL.await(call, replies);
      } catch (IOException e) {
        // An update that met no majority in time may still be saved.
        if (!(e instanceof ApiException refused)
            || refused.status() == HttpURLConnection.HTTP_UNAVAILABLE) {
          renewals.giveUp();
        }
        throw e;
      }
    }
  }

  private Post beginPost(String path) throws IOException {
    List<String> causes = new ArrayList<>();
    for (URI server : healthyFirst()) {
      HttpURLConnection connection = open(server.resolve(path), Duration.ZERO);
      connection.setDoOutput(true);
      connection.setChunkedStreamingMode(1 << 16);
      connection.setRequestProperty("Content-Type", "application/json");
      try {
        Optional<Renewals.Stamp> stamp = stamp(server);
        stamp.ifPresent(first -> connection.setRequestProperty(Stamps.HEADER, first.header()));
        connection.connect();
        return new Post(server, connection, stamp);
      } catch (ApiException refused) {
        throw refused;
      } catch (IOException e) {
        causes.add(server + ": " + e.getMessage());
      }
    }
    throw unreachable(causes);
  }

  /** Empty without a token, and from a server that gives no stamps. */
  private Optional<Renewals.Stamp> stamp(URI server) throws IOException {
    if (!headers.containsKey(AUTHORIZATION)) {
      return Optional.empty();
    }
    long began = System.nanoTime();
    HttpURLConnection connection = open(server.resolve(Stamps.PATH), STAMP_PATIENCE);
    if (connection.getResponseCode() == HttpURLConnection.HTTP_NOT_FOUND) {
      connection.disconnect();
      return Optional.empty();
    }
    JsonNode reply = read(server, connection).body();
    return reply.path("stamp").stringValueOpt().map(text -> Renewals.Stamp.of(text, began));
  }

  private List<URI> healthyFirst() {
    List<URI> order = new ArrayList<>(servers);
    for (int tried = 1;
        tried < order.size() && !isReady(order.getFirst().resolve("/healthz"));
        tried++) {
      Collections.rotate(order, -1);
    }
    return order;
  }

  private HttpURLConnection open(URI url, Duration patience) throws IOException {
    HttpURLConnection connection = (HttpURLConnection) url.toURL().openConnection(Proxy.NO_PROXY);
    if (connection instanceof HttpsURLConnection secure) {
      if (tls == null) {
        secure.setSSLSocketFactory(AbortingSockets.USUAL);
      } else {
        tls.accept(secure);
      }
    }
    connection.setInstanceFollowRedirects(false);
    connection.setConnectTimeout(CONNECT_MS);
    connection.setReadTimeout((int) patience.toMillis());
    headers.forEach(connection::setRequestProperty);
    return connection;
  }

  private static Reply read(URI server, HttpURLConnection connection) throws IOException {
    int status = connection.getResponseCode();
    boolean failed = status >= HttpURLConnection.HTTP_BAD_REQUEST;
    JsonNode body;
    try (InputStream in = failed ? connection.getErrorStream() : connection.getInputStream()) {
      body =
          in == null
              ? Json.MAPPER.createObjectNode().put("error", connection.getResponseMessage())
              : Json.MAPPER.readTree(in.readNBytes(MAX_REPLY_BYTES));
    } catch (JacksonException e) {
      throw new IOException("the reply (HTTP " + status + ") is not JSON", e);
    }
    if (failed) {
      throw new ApiException(
          server, status, plain(body), connection.getHeaderField(Stamps.OVERTAKEN) != null);
    }
    return new Reply(status, plain(body));
  }

  /** Commands print a reply's texts, which may quote anyone. */
  private static JsonNode plain(JsonNode value) {
    if (value instanceof ObjectNode object) {
      object.properties().forEach(field -> field.setValue(plain(field.getValue())));
    } else if (value instanceof ArrayNode array) {
      for (int i = 0; i < array.size(); i++) {
        array.set(i, plain(array.get(i)));
      }
    }
    return value.isString() ? StringNode.valueOf(PlainText.line(value.asString())) : value;
  }

  private static ConnectException unreachable(List<String> causes) {
    return new ConnectException("no node could answer: " + String.join("; ", causes));
  }
}
