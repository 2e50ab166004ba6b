package interisland.cluster.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.within;

import interisland.base.health.Alarms;
import interisland.tools.lab.Shell;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The gateways' certificates come from an authority that signs for others too. */
@Timeout(60)
class PeerTrustTest {
  private static final List<String> MEMBERS =
      List.of("earth-1", "192.0.2.1", "earth-2", "gate.example", "earth-3", "2001:db8::3");

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({
    "/CN=earth-2, DNS:other.example, true",
    "/CN=other, DNS:Earth-2, true",
    "/CN=other, DNS:gate.example, true",
    "/CN=other, IP:192.0.2.1, true",
    "/CN=other, IP:2001:db8::3, true",
    "/CN=luna-1, IP:192.0.2.9, false",
    "/CN=printer/O=earth-2, email:earth-2, false",
    "'/O=x,CN=earth-2', DNS:*.example, false"
  })
  void aCertificateIsAPeersOnlyIfItNamesAMember(String subject, String otherName, boolean taken)
      throws Exception {
    Shell.require("openssl");
    make("authority", "/CN=authority");
    PeerCredentials own = issue("own", "/CN=earth-1", "DNS:earth-1");
    PeerCredentials other = issue("other", subject, otherName);
    assertThat(other.fault().isEmpty()).as("by its own check").isEqualTo(taken);
    assertThat(carries(other, own)).as("from it").isEqualTo(taken);
    assertThat(carries(own, other)).as("to it").isEqualTo(taken);
    assertThat(carries(other, other)).as("where all share it").isTrue();
    var listing =
        new PeerCredentials(
            own.certificate(), own.privateKey(), own.trusted() + other.certificate());
    assertThat(carries(other, listing)).as("where it is listed").isTrue();
  }

  @ParameterizedTest
  @CsvSource({"serverAuth, false", "clientAuth, false", "'serverAuth,clientAuth', true"})
  void aRenewalIsTakenOnOnlyIfItPassesATrial(String uses, boolean taken) throws Exception {
    Shell.require("openssl");
    make("authority", "/CN=authority");
    PeerCredentials old = issue("old", "/CN=earth-1", "DNS:earth-1");
    PeerCredentials renewed =
        issue("new", "/CN=earth-1", "DNS:earth-1", "-addext", "extendedKeyUsage=" + uses);
    var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (TlsNetwork network = new TlsNetwork(anyPort, old, new Alarms())) {
      Throwable refusal = catchThrowable(() -> network.use(renewed));

      assertThat(refusal == null).isEqualTo(taken).isEqualTo(carries(renewed, renewed));
      assertThat(network.credentials()).isEqualTo(taken ? renewed : old);
    }
  }

  @Test
  void onlyASignedCertificateHasAnEnd() throws Exception {
    Shell.require("openssl");
    make("authority", "/CN=authority");
    PeerCredentials signed = issue("own", "/CN=earth-1", "DNS:earth-1", "-days", "5");

    assertThat(signed.end().orElseThrow())
        .isCloseTo(Instant.now().plus(Duration.ofDays(5)), within(Duration.ofHours(1)));
    assertThat(
            new PeerCredentials(signed.certificate(), signed.privateKey(), signed.certificate())
                .end())
        .isEmpty();
    assertThat(PeerCredentials.generate("earth").handshakeFault()).isEmpty();
  }

  private PeerCredentials issue(String file, String subject, String otherName, Object... more)
      throws IOException {
    Path authority = folder.resolve("authority.pem");
    Stream<Object> words =
        Stream.of(
            "-addext",
            "subjectAltName=" + otherName,
            "-CA",
            authority,
            "-CAkey",
            folder.resolve("authority.key"));
    make(file, subject, Stream.concat(words, Stream.of(more)).toArray());
    return new PeerCredentials(
            Files.readString(folder.resolve(file + ".pem")),
            Files.readString(folder.resolve(file + ".key")),
            Files.readString(authority))
        .among(MEMBERS);
  }

  private void make(String file, String subject, Object... more) {
    Stream<Object> words =
        Stream.of(
            "openssl",
            "req",
            "-x509",
            "-newkey",
            "ed25519",
            "-nodes",
            "-subj",
            subject,
            "-keyout",
            folder.resolve(file + ".key"),
            "-out",
            folder.resolve(file + ".pem"));
    Shell.run(Stream.concat(words, Stream.of(more)).toArray()).ok();
  }

  /** Sends until a message arrives, or the handshake is refused. */
  private static boolean carries(PeerCredentials from, PeerCredentials to) throws Exception {
    var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    Alarms alarms = new Alarms();
    AtomicBoolean arrived = new AtomicBoolean();
    try (TlsNetwork sender = new TlsNetwork(anyPort, from, alarms);
        TlsNetwork receiver = new TlsNetwork(anyPort, to, alarms)) {
      receiver.listen(_ -> arrived.set(true));
      while (!arrived.get() && alarms.active().isEmpty()) {
        sender.send("127.0.0.1:" + receiver.port(), new byte[1]);
        Thread.sleep(20);
      }
    }
    return arrived.get();
  }
}
