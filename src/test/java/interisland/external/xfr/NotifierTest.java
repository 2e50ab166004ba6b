package interisland.external.xfr;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.dns.ZonePattern;
import interisland.dns.access.Access;
import interisland.dns.access.TsigKey;
import interisland.origin.suffixes.Resume;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Clock;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.TSIG;

class NotifierTest {
  private static final InetSocketAddress SECONDARY =
      new InetSocketAddress(InetAddress.ofLiteral("192.0.2.2"), 53);

  private final Rig rig = new Rig();
  private final ScriptedDialer secondary = new ScriptedDialer();

  private void start(@Nullable TsigKey stored, TsigKey... present) {
    rig.serve("earth.", 1);
    rig.follow("earth.", false);
    Access access = new Access(List.of(), List.of(present), List.of());
    DnsClient client = new DnsClient(secondary, Clock.systemUTC());
    new Notifier(rig.replica.state, rig.upstream, rig.replica, client, access).start(rig.ledger);
    rig.order(
        new UpstreamCommand.AddSecondary(
            new Secondary(Server.of(SECONDARY, stored), List.of(ZonePattern.ALL), false)));
  }

  @Test
  void eachChangeIsTriedTenTimes() {
    start(null);
    while (secondary.requests.size() < 9) {
      rig.scheduler.runFor(1000);
    }
    rig.serve("earth.", 2);
    rig.notifyOf("earth.");
    rig.scheduler.runFor(Rig.REFRESH_MS);
    assertThat(secondary.requests).hasSize(9 + 10);
  }

  @Test
  void oneThatIsRefusedIsTriedTenTimesToo() {
    secondary.script = request -> List.of(ScriptedDialer.reply(request, Rcode.REFUSED, List.of()));
    start(null);
    rig.scheduler.runFor(3_600_000);
    assertThat(secondary.requests).hasSize(10);
  }

  @Test
  void aRejectedNotifyIsSignedWithTheSecretThatItsKeyHasNow() {
    TsigKey renewed = key("B");
    secondary.script = request -> List.of(ScriptedDialer.reply(request, Rcode.NOTAUTH, List.of()));
    start(key("A"), renewed);

    TSIG verifier = new TSIG(TSIG.HMAC_SHA256, renewed.name().toDnsjava(), renewed.secret());
    assertThat(secondary.requests)
        .map((Message request) -> verifier.verify(request, request.toWire(), null))
        .containsExactly(Rcode.BADSIG, Rcode.NOERROR, Rcode.BADSIG, Rcode.NOERROR);
  }

  @Test
  void aRestoredSecondaryIsNeitherNotifiedNorAdmittedBeforeResume() {
    secondary.script = request -> List.of(ScriptedDialer.reply(request, Rcode.NOERROR, List.of()));
    start(null);
    rig.order(
        new UpstreamCommand.AddSecondary(
            new Secondary(Server.of(SECONDARY, null), List.of(ZonePattern.ALL), true)));
    Name replica = Name.of("mars.");

    rig.replica.entry(rig.suffixes::pause);
    secondary.requests.clear();
    rig.scheduler.runFor(3000);

    assertThat(rig.upstream.admitsWithoutKey(SECONDARY.getAddress(), replica)).isFalse();
    assertThat(secondary.requests).isEmpty();
    rig.order(Resume.ALL);
    assertThat(rig.upstream.admitsWithoutKey(SECONDARY.getAddress(), replica)).isTrue();
    assertThat(secondary.requests).isNotEmpty();
  }

  private static TsigKey key(String letter) {
    return TsigKey.parse("hmac-sha256:ops.:" + letter.repeat(40), Set.of(), List.of());
  }

  @Test
  void aSecondaryThatWasSilentTenTimesIsToldOnceItIsBack() {
    start(null);
    rig.scheduler.runFor(3_600_000);
    secondary.requests.clear();
    secondary.script = request -> List.of(ScriptedDialer.reply(request, Rcode.NOERROR, List.of()));
    rig.scheduler.runFor(3_600_000);
    assertThat(secondary.requests).hasSize(1);
  }
}
