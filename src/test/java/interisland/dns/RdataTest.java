package interisland.dns;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import interisland.base.codec.ByteWriter;
import interisland.zone.Admission;
import interisland.zone.file.RecordText;
import java.io.IOException;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Message;
import org.xbill.DNS.Section;
import org.xbill.DNS.Type;

class RdataTest {
  private static final Name OWNER = Name.of("x.earth.");

  private final RandomRecords records = new RandomRecords(new Random(1));

  @Test
  void everyTypeRoundTripsThroughTextAndThroughAMessage() throws IOException {
    for (int type : RandomRecords.TYPES) {
      for (int i = 0; i < 200; i++) {
        Rr record = records.next(OWNER, type, 60);
        assertThat(Rdata.fault(type, record.data())).as("%s", record).isNull();
        assertThat(RecordText.parse(record.toString())).isEqualTo(record);
        ByteWriter message = new ByteWriter().u32(0).u32(1).u32(0).raw(OWNER.wire());
        message.u16(type).u16(DClass.IN).u32(60).u16(record.data().length).raw(record.data());
        assertThat(Messages.parse(message.toBytes()).getSection(Section.ANSWER))
            .map(Rr::of)
            .containsExactly(record);
      }
    }
  }

  /** So a stored record that is not sound can be shown, and deleted in those words. */
  @Test
  void damagedDataRoundTripsToo() {
    for (int type : RandomRecords.TYPES) {
      for (int i = 0; i < 2000; i++) {
        Rr record = records.damaged(records.next(OWNER, type, 60));
        assertThat(RecordText.parse(record.toString())).as("%s", record).isEqualTo(record);
      }
    }
  }

  @Test
  void compressedNamesAreSpeltOutAndALoopIsNotFollowed() throws IOException {
    Rr mail = RecordText.parse("x.earth. 1 MX 5 mail.x.earth.");
    Message message = new Message(1);
    message.addRecord(mail.toDnsjava(), Section.ANSWER);
    byte[] bytes = message.toWire();
    assertThat(Rr.of(Messages.parse(bytes).getSection(Section.ANSWER).getFirst())).isEqualTo(mail);
    bytes[bytes.length - 1] = (byte) (bytes.length - 7);
    Rr looped = Rr.of(Messages.parse(bytes).getSection(Section.ANSWER).getFirst());
    assertThat(Rdata.fault(Type.MX, looped.data())).isEqualTo("a name is malformed");
  }

  @Test
  void nothingIsAltered() {
    Map.of(
            "LOC 10 20 30 N 40 50 0 E 2.01m",
                "LOC 10 20 30.000 N 40 50 0.000 E 2.01m 1m 10000m 10m",
            "CAA 0 Issue ca.example", "CAA 0 Issue \"ca.example\"",
            "IPSECKEY 10 3 2 Gw.Example. AQNR", "IPSECKEY 10 3 2 Gw.Example. AQNR",
            "MX 1 Mail.Example.", "MX 1 mail.example.",
            "TXT \"a\"\"b\"", "TXT \"a\" \"b\"")
        .forEach(
            (typed, shown) ->
                assertThat(RecordText.parse("x. 1 " + typed)).hasToString("x. 1 IN " + shown));
  }

  @Test
  void aRefusalNamesItsCause() {
    Map.of(
            "TLSA 3 1 1 \"\"",
            "its last field is empty",
            "SSHFP 4 2 abcd",
            "a digest of type 2 has 32 bytes, not 2",
            "NAPTR 1 1 U E2U+sip !^.*$!sip:a@b .",
            "must be like !expression!replacement!",
            "HTTPS 0 a.example. port=1",
            "takes no parameters",
            "HTTPS 1 . no-default-alpn",
            "needs alpn",
            "MX 65536 a.",
            "from 0 to 65535, not 65536",
            "MX 1 a. b.",
            "b. follows its last field",
            "LOC 1 N 1 E 2.001m",
            "at most 2 decimal places",
            "RRSIG A 13 1 60 20270229000000 20260101000000 1 x. AAAA",
            "not a leap year",
            "NS " + "a".repeat(64),
            "63 bytes for a label")
        .forEach(
            (typed, cause) ->
                assertThatThrownBy(() -> Admission.checkData(RecordText.parse("x. 1 " + typed)))
                    .hasMessageContaining(cause));
  }

  @Test
  void aServiceNameHasThePortThatBindGivesIt() {
    assertThat(RecordText.parse("a. 60 IN WKS 10.0.0.1 tcp smtp login"))
        .isEqualTo(RecordText.parse("a. 60 IN WKS 10.0.0.1 tcp 25 513"));
  }
}
