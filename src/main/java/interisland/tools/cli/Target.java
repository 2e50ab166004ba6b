package interisland.tools.cli;

import static interisland.base.health.Refusal.invalid;
import static java.util.Objects.requireNonNull;

import interisland.base.codec.MalformedException;
import interisland.base.health.Refusal;
import interisland.node.config.OwnNode;
import interisland.node.convert.Launcher;
import interisland.node.site.Site;
import interisland.serve.http.Call;
import interisland.tools.client.ApiClient;
import interisland.tools.lab.Endpoints;
import interisland.tools.lab.Lab;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say which island a client command talks to, and with what credentials. */
final class Target {
  @Option(
      names = {"-s", "--server"},
      paramLabel = "URL",
      split = ",",
      defaultValue = "${env:INTERISLAND_SERVER}",
      description =
          "A node's HTTP address; give several to fail over. Default: $INTERISLAND_SERVER.")
  private @Nullable List<String> servers;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "A lab's folder, in place of --server.")
  private @Nullable Path lab;

  @Option(
      names = "--island",
      paramLabel = "NAME",
      description = "With --dir: the island, or one node of it.")
  private @Nullable String island;

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description = "Holds the bearer token. Default: the lab's, or $INTERISLAND_TOKEN.")
  private @Nullable Path tokenFile;

  @Option(
      names = "--ca",
      paramLabel = "FILE",
      description = "The PEM certificates to trust for https.")
  private @Nullable Path authorities;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      defaultValue = "${env:INTERISLAND_CONFIG:-/etc/interisland/node.toml}",
      description =
          "With no --server or --dir: the config of this machine's node, with operator.token beside"
              + " it. Default: $INTERISLAND_CONFIG, or /etc/interisland/node.toml.")
  private Path config = Path.of("");

  private boolean isOwnNode() {
    return lab == null && (servers == null || servers.isEmpty());
  }

  /** A client that sends no token. */
  ApiClient anonymous() throws IOException {
    if (isOwnNode()) {
      return ownNode();
    }
    List<URI> urls = addresses().stream().map(Target::url).toList();
    ApiClient client =
        lab == null ? new ApiClient(urls) : Lab.in(lab).endpoints().clientOf(addresses());
    return authorities == null
        ? client
        : client.trusting(Files.readString(authorities, StandardCharsets.ISO_8859_1));
  }

  private ApiClient ownNode() throws IOException {
    if (!Files.isReadable(config)) {
      throw invalid(
          "say which island to ask: --server URL, $INTERISLAND_SERVER, or --dir LAB --island NAME."
              + " On a gateway, run as a user who can read "
              + config);
    }
    OwnNode node = OwnNode.read(config);
    ApiClient client = new ApiClient(List.of(node.url()));
    return node.certificate().isEmpty()
        ? client
        : client.pinning(Files.readString(node.certificate().get(), StandardCharsets.ISO_8859_1));
  }

  private @Nullable String token() throws IOException {
    if (tokenFile == null && lab != null) {
      return Lab.in(lab).endpoints().token();
    }
    String given = System.getenv("INTERISLAND_TOKEN");
    Path own = config.resolveSibling(Site.TOKEN);
    Path file =
        tokenFile == null && given == null && isOwnNode() && Files.exists(own) ? own : tokenFile;
    return file == null ? given : Files.readString(file).replace("\uFEFF", "");
  }

  ApiClient authorized() throws IOException {
    ApiClient client = anonymous();
    String token = token();
    if (token == null || !token.strip().matches("\\p{Graph}+")) {
      throw invalid("this needs a token, on one line: give --token-file, or set INTERISLAND_TOKEN");
    }
    for (URI server : client.servers()) {
      if (server.getScheme().equals("http") && !isLocal(InetAddress.getByName(server.getHost()))) {
        throw invalid(
            "a token is not sent in clear to " + server + "; use https, or a loopback address");
      }
    }
    return client.withToken(token.strip());
  }

  private static boolean isLocal(InetAddress address) throws IOException {
    return address.isLoopbackAddress() || NetworkInterface.getByInetAddress(address) != null;
  }

  /** The earlier program that the first node to reply runs. The command reports any failure. */
  Optional<Launcher> earlierProgram() {
    try {
      List<ApiClient> clients = isWholeLab() ? islands() : List.of(anonymous());
      return clients.stream().allMatch(Target::runsEarlierProgram)
          ? Optional.of(Launcher.LAST_0_7)
          : Optional.empty();
    } catch (IOException | UncheckedIOException | Refusal | MalformedException _) {
      return Optional.empty();
    }
  }

  private static boolean runsEarlierProgram(ApiClient client) {
    return !client.headersAmong(Launcher.EARLIER_HEADERS.toArray(String[]::new)).isEmpty();
  }

  /** Whether the options name a lab but no island of it. */
  boolean isWholeLab() {
    return lab != null && island == null;
  }

  /** A client for each island of the lab. */
  List<ApiClient> islands() throws IOException {
    Endpoints endpoints = Lab.in(requireNonNull(lab)).endpoints();
    return islandNames(endpoints).stream().map(endpoints::client).toList();
  }

  private List<String> addresses() throws IOException {
    if (lab == null) {
      return requireNonNull(servers);
    }
    Endpoints endpoints = Lab.in(lab).endpoints();
    List<String> islands = islandNames(endpoints);
    String wanted = island == null && islands.size() == 1 ? islands.getFirst() : island;
    List<String> found =
        endpoints.nodes().stream()
            .filter(node -> node.island().equals(wanted) || node.name().equals(wanted))
            .map(Endpoints.Node::http)
            .toList();
    if (found.isEmpty()) {
      throw invalid("give --island, one of " + String.join(", ", islands));
    }
    return found;
  }

  private static List<String> islandNames(Endpoints endpoints) {
    return endpoints.nodes().stream().map(Endpoints.Node::island).distinct().toList();
  }

  private static URI url(String text) {
    try {
      URI url = new URI(text.contains("://") ? text : "http://" + text);
      if (url.getHost() != null && url.getScheme().matches("https?") && url.getPort() <= 0xffff) {
        return text.contains("://") || url.getPort() >= 0
            ? url
            : new URI("http://" + url.getHost() + ":" + Site.HTTP_PORT);
      }
    } catch (URISyntaxException e) {
      throw invalid(String.valueOf(e.getMessage()));
    }
    throw invalid(text + " is not a URL such as http://127.0.0.1:8053");
  }

  /** Copies the reply to a call with the admin right to standard output. */
  void print(String path, String secondLine) throws IOException {
    try (InputStream in = authorized().download(path, Call.PATIENCE)) {
      // Unlike System.out, this reports a full disk.
      FileOutputStream out = new FileOutputStream(FileDescriptor.out);
      for (int next = 0; next != '\n' && (next = in.read()) >= 0; ) {
        out.write(next);
      }
      out.write(secondLine.getBytes(StandardCharsets.US_ASCII));
      in.transferTo(out);
    }
  }
}
