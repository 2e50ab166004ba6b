package interisland.tools.cli;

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

  @Option(names = "--key", paramLabel = "NAME", description = "A TSIG key of the secrets file.")
  @Nullable String key;

  @Option(
      names = "--key-file",
      paramLabel = "FILE",
      description = "Holds a new key, as tsig-keygen writes it or as algorithm:name:base64.")
  private @Nullable Path keyFile;

  ApiClient.Body keyText() throws IOException {
    byte[] text = keyFile == null ? new byte[0] : Files.readAllBytes(keyFile);
    return out -> out.write(text);
  }
}
