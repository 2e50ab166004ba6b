package interisland.zone.lookup;

import static org.assertj.core.api.Assertions.assertThat;

import interisland.dns.Wire;
import interisland.zone.Zones;
import interisland.zone.lookup.Query.Kind;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Flags;
import org.xbill.DNS.GenericEDNSOption;
import org.xbill.DNS.Message;
import org.xbill.DNS.OPTRecord;
import org.xbill.DNS.Opcode;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Section;
import org.xbill.DNS.TSIG;
import org.xbill.DNS.Type;

class QueryTest {
  private static final OPTRecord OPT =
      new OPTRecord(700, 0, 0, 0, new GenericEDNSOption(19, new byte[0]));
  private static final Rig RIG = new Rig();

  static {
    RIG.zone("earth.", 1, "* CNAME www\nwww A 10.0.0.1\nsub NS www\nold DNAME earth.");
  }

  @Test
  void otherRequestsAreToldApart() {
    assertThat(kind(message -> message.getHeader().setFlag(Flags.QR))).isEqualTo(Kind.IGNORE);
    assertThat(kind(message -> message.getHeader().setOpcode(Opcode.UPDATE)))
        .isEqualTo(Kind.EXCHANGE);
    assertThat(kind(message -> message.getHeader().setOpcode(Opcode.NOTIFY)))
        .isEqualTo(Kind.EXCHANGE);
    assertThat(kind(message -> replaceQuestion(message, Type.IXFR, DClass.IN)))
        .isEqualTo(Kind.EXCHANGE);
    assertThat(kind(message -> new TSIG(TSIG.HMAC_SHA256, "key.", "AAAA").apply(message, null)))
        .isEqualTo(Kind.SIGNED);
  }

  @Test
  void faultsHaveTheirRcodes() {
    assertThat(rcode(message -> message.getHeader().setOpcode(Opcode.STATUS)))
        .isEqualTo(Rcode.NOTIMP);
    assertThat(rcode(message -> replaceQuestion(message, Type.MAILA, DClass.IN)))
        .isEqualTo(Rcode.NOTIMP);
    assertThat(rcode(message -> replaceQuestion(message, Type.TXT, DClass.CH)))
        .isEqualTo(Rcode.REFUSED);
    assertThat(rcode(message -> message.removeAllRecords(Section.QUESTION)))
        .isEqualTo(Rcode.FORMERR);
    assertThat(rcode(message -> message.addRecord(message.getQuestion(), Section.QUESTION)))
        .isEqualTo(Rcode.FORMERR);
    assertThat(
            rcode(
                message ->
                    List.of(OPT, OPT).forEach(opt -> message.addRecord(opt, Section.ADDITIONAL))))
        .isEqualTo(Rcode.FORMERR);
  }

  @Property(seed = "1", tries = 2000)
  void anyBytesGetAWellFormedReplyOrNone(@ForAll long seed) {
    Random random = new Random(seed);
    String longest = ("a".repeat(61) + ".").repeat(3) + "b".repeat(57) + ".old.earth.";
    Message message =
        Rig.question(
            List.of("a.old.earth.", "a.sub.earth.", longest).get(random.nextInt(3)), "A", true);
    message.getHeader().setID(random.nextInt(0x10000));
    if (random.nextBoolean()) {
      message.addRecord(OPT, Section.ADDITIONAL);
    }
    byte[] good = message.toWire();
    for (int round = 0; round < 50; round++) {
      byte[] bytes =
          Arrays.copyOf(
              good, random.nextInt(4) == 0 ? random.nextInt(good.length + 20) : good.length);
      for (int flips = random.nextInt(4); flips > 0 && bytes.length > 0; flips--) {
        bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(random.nextBoolean() ? 3 : 256);
      }
      if (RIG.query.parse(bytes, 0, bytes.length, false) != Kind.IGNORE) {
        Zones zones = RIG.tables.snapshot();
        RIG.responder.warm(zones, new Query[] {RIG.query, RIG.query}, 2);
        RIG.responder.respond(zones, RIG.query, Rig.NOW * (1 + round % 2));
        assertFits(bytes);
        RIG.responder.fail(RIG.query, Rcode.SERVFAIL, 0, "x".repeat(400));
        assertFits(bytes);
      }
    }
  }

  private static void assertFits(byte[] request) {
    Message reply = RIG.reply();
    assertThat(reply.getHeader().getID()).isEqualTo(Wire.u16(request, 0));
    assertThat(RIG.responder.length())
        .isLessThanOrEqualTo(reply.getOPT() == null ? 512 : Query.MAX_UDP_BYTES);
  }

  private static void replaceQuestion(Message message, int type, int dclass) {
    var question = org.xbill.DNS.Record.newRecord(message.getQuestion().getName(), type, dclass);
    message.removeAllRecords(Section.QUESTION);
    message.addRecord(question, Section.QUESTION);
  }

  private static Kind kind(Consumer<Message> change) {
    Message message = Rig.question("www.earth.", "A", true);
    change.accept(message);
    byte[] wire = message.toWire();
    return RIG.query.parse(wire, 0, wire.length, false);
  }

  private static int rcode(Consumer<Message> change) {
    assertThat(kind(change)).isEqualTo(Kind.PLAIN);
    assertThat(RIG.responder.respond(RIG.tables.snapshot(), RIG.query, Rig.NOW))
        .isEqualTo(Responder.Outcome.ERROR);
    return RIG.reply().getRcode();
  }
}
