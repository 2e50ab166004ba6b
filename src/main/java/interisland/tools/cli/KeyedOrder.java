package interisland.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import interisland.base.health.Refusal;
import interisland.tools.client.ApiClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** An order about an ordinary server, which may carry a TSIG key. */
abstract class KeyedOrder extends Order {
  static final String ADDRESS =
      "Its IP address, and its port unless that is 53: 192.0.2.1 or [2001:db8::1]:5353.";
  static final String ADDRESSES =
      ADDRESS + " A second one, after a comma, is used when the first fails.";

  @Option(names = "--key", paramLabel = "NAME", description = "A TSIG key of the secrets file.")
  @Nullable String key;

  @Option(
      names = "--key-file",
      paramLabel = "FILE",
      description = "Holds a new key, as tsig-keygen writes it or as algorithm:name:base64.")
  private @Nullable Path keyFile;

  /** The gateway takes an empty key for none, and would drop the one that the server has. */
  ApiClient.Body keyText() throws IOException {
    if (key != null && key.isBlank()) {
      throw Refusal.invalid("--key needs the name of a key");
    }
    byte[] text = keyFile == null ? new byte[0] : Files.readAllBytes(keyFile);
    if (keyFile != null && new String(text, UTF_8).replace("\ufeff", "").isBlank()) {
      throw Refusal.invalid(keyFile + ": holds no key");
    }
    return out -> out.write(text);
  }
}
