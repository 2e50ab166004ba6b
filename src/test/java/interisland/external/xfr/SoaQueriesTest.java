package interisland.external.xfr;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Rr;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Flags;
import org.xbill.DNS.Message;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Type;

class SoaQueriesTest {
  private final Rig rig = new Rig();

  @BeforeEach
  void follow() {
    rig.serve("earth.", 1);
    rig.follow("earth.", false);
  }

  @Test
  void aPrimaryWithoutUdpIsFollowed() {
    rig.dialer.dropsUdp = true;
    assertFollowed();
  }

  @Test
  void aPrimaryThatRefusesQueriesIsFollowed() {
    rig.dialer.script =
        request -> isQuery(request) ? error(request, Rcode.REFUSED) : rig.answer(request);
    assertFollowed();
  }

  /** As Knot 3.2 does for a catalog that it generates. */
  @Test
  void aPrimaryThatRefusesQueriesAndFlagsNoTransferIsFollowed() {
    rig.dialer.script =
        request -> isQuery(request) ? error(request, Rcode.REFUSED) : plain(request);
    assertFollowed();
  }

  @ParameterizedTest
  @ValueSource(ints = {Rcode.NOERROR, Rcode.NXDOMAIN, Rcode.SERVFAIL, Rcode.NOTIMP, Rcode.NOTAUTH})
  void soIsOneThatRepliesWithNoSoa(int rcode) {
    rig.dialer.script = request -> isQuery(request) ? error(request, rcode) : rig.answer(request);
    assertFollowed();
  }

  @ParameterizedTest
  @ValueSource(ints = {Rcode.NOERROR, Rcode.REFUSED, Rcode.NOTIMP, Rcode.FORMERR, Rcode.NOTAUTH})
  void soIsOneThatGivesNothingButAxfr(int rcode) {
    rig.dialer.script =
        request ->
            request.getQuestion().getType() == Type.AXFR ? plain(request) : error(request, rcode);
    assertFollowed();
  }

  @Test
  void soIsOneThatHangsUpOnQueriesAndOnIxfr() {
    rig.dialer.dropsUdp = true;
    rig.dialer.hangsUp = request -> request.getQuestion().getType() != Type.AXFR;
    assertFollowed();
  }

  @Test
  void anSoaFromACacheCountsForNothing() {
    List<Rr> cached = List.of(Rig.soa(Rig.EARTH, 1));
    rig.dialer.script =
        request ->
            isQuery(request)
                ? unflagged(List.of(ScriptedDialer.reply(request, Rcode.NOERROR, cached)))
                : rig.answer(request);
    assertFollowed();
  }

  @Test
  void aServerThatHasTheZoneOnlyInItsCacheConfirmsNothing() {
    rig.dialer.script =
        request -> isQuery(request) ? plain(request) : error(request, Rcode.REFUSED);
    rig.scheduler.runFor(2 * Rig.REFRESH_MS);
    assertThat(rig.ageMs()).isGreaterThan(2 * Rig.REFRESH_MS);
    assertThat(rig.alarms()).containsExactly("transfer-failed");
  }

  private static boolean isQuery(Message request) {
    return request.getQuestion().getType() == Type.SOA;
  }

  private static List<Message> error(Message request, int rcode) {
    return List.of(ScriptedDialer.reply(request, rcode, List.of()));
  }

  private List<Message> plain(Message request) {
    return unflagged(rig.answer(request));
  }

  private static List<Message> unflagged(List<Message> replies) {
    replies.forEach(reply -> reply.getHeader().unsetFlag(Flags.AA));
    return replies;
  }

  private void assertFollowed() {
    rig.serve("earth.", 2);
    rig.notifyOf("earth.");
    assertThat(rig.serial()).isEqualTo(2);

    rig.scheduler.runFor(2 * Rig.REFRESH_MS);
    assertThat(rig.ageMs()).isLessThan(Rig.REFRESH_MS);
    assertThat(rig.alarms()).isEmpty();

    rig.serve("earth.", 1);
    rig.notifyOf("earth.");
    assertThat(rig.alarms()).containsExactly("primary-behind");
  }
}
