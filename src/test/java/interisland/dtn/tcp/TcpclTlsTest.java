package interisland.dtn.tcp;

import static interisland.tools.lab.RunningLab.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.dtn.link.wire.ConvergenceLayer.Carrier;
import interisland.dtn.tcp.TcpAddress.Protocol;
import interisland.tools.lab.FreePorts;
import interisland.tools.lab.Shell;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The peer's TLS is OpenSSL's, and its certificates have the profile of RFC 9174. */
class TcpclTlsTest {
  /** Takes or makes one connection, sends a bundle, and prints how the session began. */
  private static final String PEER =
      """
      import socket, ssl, sys
      folder, name, role, port, init, segment = sys.argv[1:]
      serves = role == "listens"
      tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if serves else ssl.PROTOCOL_TLS_CLIENT)
      tls.check_hostname, tls.verify_mode = False, ssl.CERT_REQUIRED
      tls.load_verify_locations(folder + "/root.pem")
      if name != "none":
          tls.load_cert_chain(f"{folder}/{name}.pem", f"{folder}/{name}.key")
      address = ("127.0.0.1", int(port))
      plain = socket.create_server(address).accept()[0] if serves else socket.create_connection(address)
      plain.sendall(b"dtn!\\4\\1")
      assert plain.recv(6, socket.MSG_WAITALL) == b"dtn!\\4\\1"
      try:
          secure = tls.wrap_socket(plain, server_side=serves)
          secure.sendall(bytes.fromhex(init + segment))
          heard = secure.makefile("rb").read(33)
          print("acknowledged" if heard[32:] == b"\\2" else "refused")
      except OSError:
          print("refused")
      """;

  private static final String WITH_TLS = "64746e210401";

  @TempDir static Path folder;

  private final TcpRig rig = new TcpRig(Protocol.TCPCL);

  TcpclTlsTest() throws IOException {}

  @BeforeAll
  static void makeCertificates() {
    List.of("openssl", "python3").forEach(Shell::require);
    Shell.run(
            "sh",
            "-ec",
            """
            cd "$0"
            make() { n=$1; shift; openssl req -x509 -newkey ed25519 -nodes -keyout $n.key -out $n.pem -subj /CN=$n "$@"; }
            signed() { make "$@" -CA root.pem -CAkey root.key -addext basicConstraints=CA:false; }
            node='subjectAltName=otherName:1.3.6.1.5.5.7.8.11;IA5STRING:ipn'
            make root
            make stranger
            signed ours
            signed peer -addext $node:2.0 -addext extendedKeyUsage=1.3.6.1.5.5.7.3.35
            signed other -addext $node:3.0
            signed elsewhere -addext subjectAltName=IP:192.0.2.1
            signed mail -addext extendedKeyUsage=emailProtection
            signed sealing -addext keyUsage=keyAgreement
            signed server -addext extendedKeyUsage=serverAuth
            signed service -addext "${node%ipn}dtn://orbiter/telemetry,IP:127.0.0.1"
            signed capitals -addext ${node%ipn}IPN:2.0
            """,
            folder)
        .ok();
  }

  @AfterEach
  void close() throws IOException {
    rig.close();
  }

  @ParameterizedTest
  @CsvSource({
    "dials, peer, acknowledged",
    "listens, peer, acknowledged",
    "dials, other, refused",
    "dials, stranger, refused",
    "dials, none, refused",
    "listens, stranger, refused",
    "listens, elsewhere, refused",
    "listens, mail, refused",
    "dials, mail, refused",
    "listens, sealing, refused",
    "listens, server, acknowledged",
    "listens, service, acknowledged",
    "listens, capitals, acknowledged"
  })
  void onlyATrustedCertificateOfThatPeerIsTaken(String role, String name, String outcome) {
    secure(false);
    int port = role.equals("dials") ? rig.port() : FreePorts.next();
    if (role.equals("listens")) {
      var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
      rig.layer.use(Map.of(TcpRig.PEER, List.of(new TcpAddress(Protocol.TCPCL, address))));
    }
    String segment = "0103" + "00".repeat(12) + "000000000000000107";

    assertThat(
            Shell.run("python3", "-c", PEER, folder, name, role, port, TcpRig.IONS_INIT, segment)
                .ok())
        .isEqualToIgnoringNewLines(outcome);
  }

  @Test
  void aPeerWithoutTlsIsServedUntilThatIsRequired() throws IOException {
    secure(false);
    TcpRig.End peer = rig.beDialled().hear("64746e210401").say(TcpRig.HEADER);
    peer.hear(TcpRig.OUR_INIT).say(TcpRig.IONS_INIT);
    rig.await(Carrier.CONNECTED);

    secure(true);
    eventually(() -> assertThat(peer.staysOpen()).isFalse());
    rig.dial().say(TcpRig.HEADER).hear("64746e210401" + "050004").isClosed();
  }

  @Test
  void theAlarmNamesTlsIfAPeerThatOffersItCloses() {
    secure(false);
    int port = FreePorts.next();
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
    rig.layer.use(Map.of(TcpRig.PEER, List.of(new TcpAddress(Protocol.TCPCL, address))));
    String closer =
        """
        import socket, sys
        server = socket.create_server(("127.0.0.1", int(sys.argv[1])))
        for _ in range(4):
            with server.accept()[0] as plain:
                plain.recv(6, socket.MSG_WAITALL)
                plain.sendall(b"dtn!\\4\\1")
        """;
    Shell.run("python3", "-c", closer, port).ok();

    eventually(() -> assertThat(rig.alarms.active().toString()).contains("TLS failed"));
  }

  /** The next call is never answered, so no later failure can raise the alarm in its place. */
  @Test
  void aCertificateForAnotherAddressRaisesTheAlarmAtOnce() throws IOException {
    secure(false);
    TcpRig.End plain = rig.beDialled().hear("64746e210401").say("64746e210401");
    new TcpRig.End(tls("elsewhere", false).shakeHands(plain.socket, false))
        .hear(TcpRig.OUR_INIT)
        .say(TcpRig.IONS_INIT);

    eventually(
        () ->
            assertThat(rig.alarms.active().toString())
                .contains("cannot-send", "its certificate is for another node or address"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSessionWithAnotherNodeThanTheOneDialledCarriesNothing(boolean numberComesLate)
      throws IOException {
    Map<String, Long> numbers = new ConcurrentHashMap<>();
    rig.layer.numberWith(party -> Optional.ofNullable(numbers.get(party)));
    if (!numberComesLate) {
      numbers.put(TcpRig.PEER, 7L);
    }
    TcpRig.End peer = answerAsNodeTwo();
    if (numberComesLate) {
      rig.await(Carrier.CONNECTED);
      numbers.put(TcpRig.PEER, 7L);
    }
    rig.loop.execute(() -> rig.layer.send(TcpRig.PEER, TcpRig.bundle(4, 10)));

    eventually(() -> assertThat(rig.alarms.active().toString()).contains("not that of node 7"));
    peer.isClosed();
  }

  @Test
  void aSessionEndsOnceItsAuthorityIsNoLongerTrusted() throws IOException {
    TcpRig.End peer = answerAsNodeTwo();
    rig.await(Carrier.CONNECTED);
    secure(true);
    rig.await(Carrier.CONNECTED);

    Path own = folder.resolve("ours.pem");
    rig.layer.secureWith(
        Optional.of(
            LinkTls.read(own, folder.resolve("ours.key"), folder.resolve("stranger.pem"), true)));

    eventually(() -> assertThat(rig.alarms.active().toString()).contains("[link_tls] trusted"));
    peer.isClosed();
  }

  @Test
  void recordingsFromItsOwnAddressDoNotDisplaceACallerWithACertificate() throws Exception {
    secure(false);
    TcpRig.End agent = callWithCertificate();
    for (int i = 0; i < 40; i++) {
      TcpRig.End plain = rig.dial().say(TcpRig.HEADER).hear(WITH_TLS);
      rig.bring(plain.say(TcpRig.IONS_INIT).hear(TcpRig.OUR_INIT), TcpRig.bundle(2, 1));
    }
    rig.bring(agent, TcpRig.bundle(2, 2));

    for (int i = 0; i < 16; i++) {
      var _ = callWithCertificate();
    }
    agent.isClosed();
  }

  private TcpRig.End callWithCertificate() throws Exception {
    TcpRig.End plain = rig.dial().say(WITH_TLS).hear(WITH_TLS);
    TcpRig.End secure = new TcpRig.End(tls("peer", false).shakeHands(plain.socket, true));
    return rig.bring(secure.say(TcpRig.IONS_INIT).hear(TcpRig.OUR_INIT), TcpRig.bundle(2, 1));
  }

  private TcpRig.End answerAsNodeTwo() throws IOException {
    secure(true);
    TcpRig.End plain = rig.beDialled().hear("64746e210401").say("64746e210401");
    return new TcpRig.End(tls("peer", false).shakeHands(plain.socket, false))
        .hear(TcpRig.OUR_INIT)
        .say(TcpRig.IONS_INIT);
  }

  private void secure(boolean required) {
    rig.layer.secureWith(Optional.of(tls("ours", required)));
  }

  private static LinkTls tls(String name, boolean required) {
    return LinkTls.read(
        folder.resolve(name + ".pem"),
        folder.resolve(name + ".key"),
        folder.resolve("root.pem"),
        required);
  }
}
