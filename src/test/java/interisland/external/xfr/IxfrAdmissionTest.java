package interisland.external.xfr;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xbill.DNS.Type;

class IxfrAdmissionTest {
  private static final String SALT = "earth. 0 IN NSEC3PARAM 1 0 0 aa";
  private static final String NEW_SALT = "earth. 0 IN NSEC3PARAM 1 0 0 bb";
  private static final String DNAME = "old.earth. 60 IN DNAME new.earth.";

  private final Rig rig = new Rig();

  @BeforeEach
  void follow() {
    Stepped.follow(rig, 1, SALT, "www.lab.earth. 60 IN A 10.0.0.1");
  }

  @Test
  void aNewSaltAndADnameAtANewNameKeepEachSerial() {
    long sequence = rig.earth().head().sequence();
    offer(3, 1, SALT, 2, NEW_SALT, 2, 3, DNAME, 3);
    assertThat(rig.earth().head().sequence()).isEqualTo(sequence + 2);
    assertThat(rig.dialer.count(Type.AXFR)).isZero();
  }

  @Test
  void twoSaltsAtASerialOnTheWayKeepEachSerial() {
    long sequence = rig.earth().head().sequence();
    offer(3, 1, 2, NEW_SALT, 2, SALT, 3, 3);
    assertThat(rig.earth().head().sequence()).isEqualTo(sequence + 2);
    assertThat(rig.dialer.count(Type.AXFR)).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {NEW_SALT, "lab.earth. 60 IN DNAME new.earth.", "a.old.earth. 60 IN A 10.0.0.2"})
  void whatMayBreakARuleIsJudgedWhole(String record) {
    offer(3, 1, 2, record, 2, 3, DNAME, 3);
    assertThat(rig.dialer.count(Type.AXFR)).isOne();
  }

  private void offer(Object... ixfr) {
    rig.serve("earth.", 3);
    rig.transfers.put(Type.IXFR, Rig.records(ixfr));
    rig.notifyOf("earth.");
  }
}
