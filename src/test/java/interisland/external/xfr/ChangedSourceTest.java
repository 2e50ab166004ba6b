package interisland.external.xfr;

import static interisland.external.xfr.Rig.EARTH;
import static interisland.external.xfr.Rig.records;
import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Name;
import interisland.dns.Rr;
import interisland.zone.file.RecordText;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.xbill.DNS.Type;

/** An equal serial proves nothing once the primary has gone back, or is another source. */
class ChangedSourceTest {
  private static final String OLD = "old.earth. 60 IN A 10.0.0.1";
  private static final String NEW = "new.earth. 60 IN A 10.0.0.2";
  private static final String LATER = "later.earth. 60 IN A 10.0.0.3";

  private final Rig rig = new Rig();

  @BeforeEach
  void follow() {
    rig.serve("earth.", 4, OLD);
    rig.follow("earth.", false);
  }

  @Test
  void aPrimaryThatWentBackIsComparedWholeWhenItsSerialReturns() {
    publish(1);
    publish(4, NEW);
    assertThat(rig.alarms()).containsExactly("primary-behind");

    rig.transfers.put(Type.IXFR, records(5, 4, 5, LATER, 5));
    publish(5, NEW, LATER);
    assertThat(hosts()).containsExactly("later.earth.", "new.earth.");
    assertThat(rig.alarms()).isEmpty();
  }

  @Test
  void soItIsByTheNextLeaderThoughThePrimaryWasSilentInBetween(@TempDir Path folder) {
    publish(1);
    rig.dialer.script = _ -> List.of();
    rig.notifyOf("earth.");
    assertThat(rig.alarms()).containsExactly("primary-unreachable");
    rig.replica.restart(folder);
    assertThat(rig.upstream.isDoubted(EARTH)).isTrue();

    rig.dialer.script = rig::answer;
    rig.transfers.put(Type.IXFR, records(5, 4, 5, LATER, 5));
    publish(5, NEW, LATER);
    assertThat(hosts()).containsExactly("later.earth.", "new.earth.");
    assertThat(rig.upstream.isDoubted(EARTH)).isFalse();
  }

  @Test
  void aPrimaryThatIsBehindIsNotCopiedAndOneThatIsMendedIsCopiedOnce() {
    publish(1);
    rig.scheduler.runFor(Rig.REFRESH_MS);
    assertThat(rig.dialer.count(Type.AXFR)).isOne();

    publish(4, OLD);
    rig.scheduler.runFor(3 * Rig.REFRESH_MS);
    assertThat(rig.dialer.count(Type.AXFR)).isEqualTo(2);
    assertThat(rig.alarms()).isEmpty();
  }

  @Test
  void anotherSoaAtTheSameSerialIsFoundOut() {
    rig.serve("earth.", 4, NEW);
    rig.zones
        .get(EARTH)
        .set(0, RecordText.parse("earth. 60 IN SOA b.test. ops.test. 4 600 60 3600 60"));
    rig.notifyOf("earth.");
    assertThat(rig.alarms()).containsExactly("primary-behind");
  }

  @Test
  void format3StoresNoDoubtAndTheUpgradeDoes() {
    rig.replica.useFormat(3);
    publish(1);
    assertThat(rig.upstream.isDoubted(EARTH)).isFalse();
    rig.replica.upgrade();
    assertThat(rig.upstream.isDoubted(EARTH)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"3, 0", "4, 1"})
  void anotherKeyHasTheZoneComparedWhole(int format, int copies) {
    rig.replica.useFormat(format);
    rig.dialer.requests.clear();
    Server keyed =
        new Server(
            Rig.PRIMARY.host(),
            53,
            "hmac-sha256:internal.:c2VjcmV0IG9mIHRoZSBpbnRlcm5hbCB2aWV3IQ==");
    rig.dialer.script = _ -> List.of();
    rig.order(new UpstreamCommand.Follow(new Source(EARTH, keyed, Rig.BOUND_MS, false, null)));
    assertThat(Math.min(1, rig.dialer.count(Type.AXFR))).isEqualTo(copies);
  }

  private void publish(long serial, String... records) {
    rig.serve("earth.", serial, records);
    rig.notifyOf("earth.");
  }

  private List<String> hosts() {
    return records(OLD, NEW, LATER).stream()
        .map(Rr::owner)
        .filter(rig.earth()::exists)
        .map(Name::toString)
        .sorted()
        .toList();
  }
}
