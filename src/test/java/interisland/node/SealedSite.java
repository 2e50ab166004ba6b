package interisland.node;

import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.tools.lab.RunningLab;
import interisland.tools.lab.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Assumptions;

/**
 * One gateway as {@code init} makes it, in a network namespace of its own. There a client can have
 * any address, and nothing can leave the machine.
 */
final class SealedSite {
  static final String NODE = "10.9.0.1";
  static final String PRIVATE = "10.9.0.2";
  static final String PUBLIC = "198.51.100.7";

  final Path folder;
  private final Process namespace;
  private @Nullable Process node;
  private String scheme = "http";

  SealedSite(String name) throws IOException {
    List.of("ip", "nsenter", "curl", "dig", "nsupdate", "openssl").forEach(Shell::require);
    Assumptions.assumeTrue(
        Shell.run("unshare", "-rn", "true").status() == 0,
        "this user may not make a network namespace");
    folder = RunningLab.folder(name);
    Shell.interisland("init", "earth", "--dir", folder, "--number=1", "--host=" + NODE).ok();
    Shell.interisland("form", config()).ok();
    // The namespace lasts until this process closes cat's input.
    namespace =
        new ProcessBuilder("unshare", "-rn", "sh", "-c", "ip link set lo up && echo up && exec cat")
            .start();
    assertThat(namespace.inputReader().readLine()).isEqualTo("up");
    for (String address : List.of(NODE, PRIVATE, PUBLIC)) {
      run("ip", "address", "add", address + "/32", "dev", "lo").ok();
    }
  }

  Path config() {
    return folder.resolve("earth-1.toml");
  }

  void append(String file, String text) throws IOException {
    Files.writeString(folder.resolve(file), text, StandardOpenOption.APPEND);
  }

  /** Starts the gateway, or starts it again, with a small heap. */
  void start(boolean tls) throws IOException, InterruptedException {
    stopNode();
    scheme = tls ? "https" : "http";
    String plain = Files.readString(config()).replaceFirst("(?s)\n\\[http_tls].*", "");
    Files.writeString(config(), plain);
    if (tls) {
      makeCertificate();
      append("earth-1.toml", "\n[http_tls]\ncertificate = 'cert.pem'\nkey = 'key.pem'\n");
    }
    launch();
    eventually(() -> assertThat(call(NODE, "", "GET", "/healthz").status()).isEqualTo(200));
  }

  /** Starts the gateway with its config as it is, and does not wait for it. */
  void launch() throws IOException {
    List<String> command = new ArrayList<>(inside());
    command.addAll(
        List.of(
            "env",
            "INTERISLAND_JAVA_OPTIONS=-Xmx160m",
            Shell.LAUNCHER.toString(),
            "node",
            config().toString()));
    node =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(folder.resolve("log").toFile()))
            .start();
  }

  /** Writes a new key and its certificate, over any that are there. */
  void makeCertificate() {
    Shell.run(
            "openssl",
            "req",
            "-x509",
            "-newkey",
            "rsa:2048",
            "-nodes",
            "-subj",
            "/CN=test",
            "-addext",
            "subjectAltName=IP:" + NODE,
            "-keyout",
            folder.resolve("key.pem"),
            "-out",
            folder.resolve("cert.pem"))
        .ok();
  }

  /** The result's status is the HTTP status. An empty token is not sent. */
  Shell.Result call(String from, String token, String method, String path, String... words) {
    Shell.Result result =
        run(
            "curl",
            "-q",
            "-s",
            "--noproxy",
            "*",
            "-m",
            "20",
            "-w",
            "%{stderr}%{http_code}",
            "--interface",
            from,
            "-X",
            method,
            scheme.equals("https") ? List.of("--cacert", folder.resolve("cert.pem")) : List.of(),
            token.isEmpty() ? List.of() : List.of("-H", "Authorization: Bearer " + token),
            List.of(words),
            scheme + "://" + NODE + ":8053" + path);
    return new Shell.Result(Integer.parseInt(result.err()), result.out(), "");
  }

  String dig(String from, String... words) {
    return run("dig", "-r", "@" + NODE, "-b", from, "+tries=1", List.of(words)).out();
  }

  Shell.Result nsupdate(String key, String zone, String record) {
    return Shell.feed(
        "local %s\nserver %s\nzone %s\nadd %s\nsend\n".formatted(PUBLIC, NODE, zone, record),
        inside(),
        "nsupdate",
        key.isEmpty() ? List.of() : List.of("-y", key));
  }

  Shell.Result run(Object... words) {
    return Shell.run(inside(), List.of(words));
  }

  List<String> inside() {
    return List.of(
        "nsenter", "-t", Long.toString(namespace.pid()), "-U", "-n", "--preserve-credentials");
  }

  private void stopNode() throws InterruptedException {
    if (node != null) {
      node.destroyForcibly().waitFor();
    }
  }

  void stop() throws InterruptedException {
    stopNode();
    namespace.destroy();
  }
}
