package interisland.external.xfr;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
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
        request ->
            request.getQuestion().getType() == Type.SOA
                ? List.of(ScriptedDialer.reply(request, Rcode.REFUSED, List.of()))
                : rig.answer(request);
    assertFollowed();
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
