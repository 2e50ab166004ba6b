package interisland.dns;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.zone.file.RecordText;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.api.parallel.Resources;
import org.xbill.DNS.Type;

/** The quick ways to write names and addresses agree with dnsjava's. */
class TextTest {
  @Test
  void aNameWithAnyByteInAnyLabel() {
    for (int any = 0; any < 256; any++) {
      byte b = (byte) any;
      for (byte[] wire :
          new byte[][] {{0}, {1, b, 0}, {2, 'a', b, 1, 'z', 0}, {1, '*', 2, b, '-', 0}}) {
        Name name = Name.fromWire(wire);
        assertThat(name.toString()).isEqualTo(name.toDnsjava().toString());
      }
    }
  }

  @Test
  void anAddress() {
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 1000; i++) {
      byte[] data = new byte[4];
      random.nextBytes(data);
      Rr record = new Rr(Name.ROOT, Type.A, 0, data);
      assertThat(Rdata.text(Type.A, data)).isEqualTo(record.toDnsjava().rdataToString());
    }
  }

  @Test
  @ResourceLock(Resources.LOCALE)
  void aRecordHasTheSameTextInALocaleWithDigitsOfItsOwn() {
    Locale usual = Locale.getDefault();
    Locale.setDefault(Locale.of("ar", "EG"));
    try {
      for (String text :
          List.of(
              "x. 1 IN LOC 52 22 23.000 N 4 53 32.000 E -2.00m 1m 10000m 10m",
              "x. 1 IN APL 1:192.0.2.0/24",
              "x. 1 IN HIP 2 20010011 AwEAAbdx")) {
        assertThat(RecordText.parse(text)).hasToString(text);
      }
    } finally {
      Locale.setDefault(usual);
    }
  }

  @Test
  void aNameOutsideAsciiIsRefusedAndNotTakenForAnother() {
    assertThatThrownBy(() -> Name.of("bücher.lib.earth")).hasMessageContaining("xn--");
    assertThat(Name.of("b\\195\\188cher."))
        .isEqualTo(RecordText.parse("b\\195\\188cher. 1 IN TXT bücher").owner());
    assertThat(RecordText.parse("a. 1 CNAME b\\195\\188cher. ; bücher").data()).hasSize(9);
    for (String text : List.of("bücher. 1 TXT a", "a. 1 CNAME bücher.", "a. 1 SRV 0 0 1 bücher.")) {
      assertThatThrownBy(() -> RecordText.parse(text)).hasMessageContaining("xn--");
    }
  }
}
