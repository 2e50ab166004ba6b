package interisland.external.xfr;

import static interisland.external.xfr.Rig.EARTH;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Type;

/** A primary with two addresses, either of which may lag. */
class TwoAddressesTest {
  private static final Server SECOND = new Server("192.0.2.2", 53, null);

  private final Rig rig = new Rig();

  /** Only its primary is used. */
  private final Rig second = new Rig();

  private void follow(long atFirst, long atSecond) {
    rig.serve("earth.", atFirst);
    second.serve("earth.", atSecond);
    rig.dialer.scripts.put(SECOND.host(), second::answer);
    Server both = new Server(Rig.PRIMARY.host(), 53, null, SECOND);
    rig.order(new UpstreamCommand.Follow(new Source(EARTH, both, Rig.BOUND_MS, false, null)));
  }

  private void publish(Rig at, long serial, String... records) {
    at.serve("earth.", serial, records);
    rig.notifyOf("earth.");
  }

  @Test
  void theNewerSerialIsTakenAndTheLaggingAddressRaisesNoAlarm() {
    follow(1, 1);
    publish(second, 2);
    assertThat(rig.serial()).isEqualTo(2);
    rig.scheduler.runFor(2 * Rig.REFRESH_MS);
    assertThat(rig.ageMs()).isLessThan(Rig.REFRESH_MS);
    assertThat(rig.alarms()).isEmpty();

    publish(rig, 3);
    assertThat(rig.serial()).isEqualTo(3);
    assertThat(rig.dialer.count(Type.AXFR)).isOne();
  }

  @Test
  void theFirstCopyIsTheNewerOne() {
    follow(1, 2);
    assertThat(rig.serial()).isEqualTo(2);
  }

  @Test
  void aLaggingAddressConfirmsNothingWhileTheNewerSerialCannotBeTaken() {
    follow(1, 1);
    rig.dialer.scripts.put(
        SECOND.host(),
        request ->
            request.getQuestion().getType() == Type.SOA
                ? second.answer(request)
                : List.of(ScriptedDialer.reply(request, Rcode.REFUSED, List.of())));
    publish(second, 2);
    rig.scheduler.runFor(2 * Rig.REFRESH_MS);
    assertThat(rig.alarms()).containsExactly("transfer-failed");
    assertThat(rig.ageMs()).isGreaterThan(2 * Rig.REFRESH_MS);
  }

  @Test
  void anAddressThatWasSilentIsHeardAsSoonAsItIsBack() {
    follow(1, 1);
    rig.dialer.deadHost = SECOND.host();
    publish(rig, 2);
    assertThat(rig.serial()).isEqualTo(2);
    assertThat(rig.alarms()).isEmpty();
    rig.dialer.deadHost = "";
    publish(second, 3);
    assertThat(rig.serial()).isEqualTo(3);
  }

  @Test
  void anAddressThatWentBackIsComparedWholeWhenItIsNextUsed() {
    follow(10, 10);
    publish(rig, 9);
    assertThat(rig.alarms()).isEmpty();
    rig.transfers.put(Type.IXFR, Rig.records(11, 10, 11, 11));
    publish(rig, 11, "www.earth. 60 IN A 10.0.0.1");
    assertThat(rig.earth().exists(Name.of("www.earth."))).isTrue();
  }
}
