package interisland.tools.lab;

import static java.nio.charset.StandardCharsets.UTF_8;

import interisland.base.codec.Pem;
import interisland.base.store.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.Collection;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A self-signed certificate for a lab's hosts, and its private key, as PEM text. */
record HttpKey(String certificate, String key) {
  private static final String ALIAS = "lab";

  /** The JDK has no interface for making a certificate, so this runs its keytool. */
  static HttpKey generate(Collection<String> hosts) throws IOException, InterruptedException {
    String names =
        Stream.concat(hosts.stream(), Stream.of("127.0.0.1"))
            .distinct()
            .map(host -> (Hosts.isLiteral(host) ? "ip:" : "dns:") + host)
            .collect(Collectors.joining(","));
    Path folder = Files.createTempDirectory("interisland-key-");
    try {
      Path file = folder.resolve("key.p12");
      // The folder is private and short-lived, so the password that keytool insists on guards
      // nothing.
      String password = "transient";
      Process keytool =
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "keytool").toString(),
                  "-genkeypair",
                  "-keyalg",
                  "EC",
                  "-groupname",
                  "secp256r1",
                  "-alias",
                  ALIAS,
                  "-dname",
                  "CN=Interisland lab",
                  "-ext",
                  "san=" + names,
                  "-startdate",
                  "-365d",
                  "-validity",
                  "3650",
                  "-keystore",
                  file.toString(),
                  "-storepass",
                  password)
              .redirectErrorStream(true)
              .start();
      String said = new String(keytool.getInputStream().readAllBytes(), UTF_8);
      if (keytool.waitFor() != 0) {
        throw new IOException(
            "keytool could not make a certificate for the hosts: " + said.strip());
      }
      KeyStore store = KeyStore.getInstance(file.toFile(), password.toCharArray());
      return new HttpKey(
          Pem.format("CERTIFICATE", store.getCertificate(ALIAS).getEncoded()),
          Pem.format("PRIVATE KEY", store.getKey(ALIAS, password.toCharArray()).getEncoded()));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    } finally {
      Folders.delete(folder);
    }
  }

  @Override
  public String toString() {
    return "a lab's HTTP key";
  }
}
