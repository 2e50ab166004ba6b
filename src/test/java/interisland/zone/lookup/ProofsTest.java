package interisland.zone.lookup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.xbill.DNS.Section.ADDITIONAL;
import static org.xbill.DNS.Section.ANSWER;
import static org.xbill.DNS.Section.AUTHORITY;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.ExtendedFlags;
import org.xbill.DNS.Flags;
import org.xbill.DNS.Message;
import org.xbill.DNS.OPTRecord;
import org.xbill.DNS.RRSIGRecord;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Type;

/** What validators do not show: sizes, TTLs and who gets no proofs. No signature here is real. */
class ProofsTest {
  private final Rig rig = new Rig();

  ProofsTest() {
    rig.zone(
        "earth.",
        1,
        "@ NSEC caa NS SOA RRSIG NSEC\n"
            + signatures("@", 64, "SOA", "NS", "NSEC")
            + "caa CAA 0 issue \"x\"\ncaa NSEC cut RRSIG NSEC CAA\n"
            + signatures("caa", 64, "NSEC", "CAA")
            + "cut NS www\ncut NSEC large NS RRSIG NSEC\n"
            + signatures("cut", 64, "NSEC")
            + "large A 192.0.2.2\nlarge CAA 0 issue \"x\"\nlarge NSEC tight A TXT RRSIG NSEC CAA\n"
            + IntStream.range(0, 100)
                .mapToObj(i -> "large TXT %0200d\n".formatted(i))
                .collect(Collectors.joining())
            + signatures("large", 512, "A", "MX", "TXT", "SRV", "NSEC", "CAA")
            + "tight A 192.0.2.3\ntight TXT a\n"
            + signatures("tight", 1080, "A")
            + signatures("tight", 1300, "TXT")
            + "www A 192.0.2.1\nwww NSEC @ A RRSIG NSEC\n"
            + signatures("www", 64, "A", "NSEC"));
  }

  @Test
  void onlyAQueryWithDoForASignedZoneGetsSignatures() {
    assertThat(sets(ask("www.earth.", "A"), ANSWER)).containsExactly("www A", "www sig A");
    assertThat(sets(ask("www.earth.", "A"), ADDITIONAL)).containsExactly("@ SOA", "@ sig SOA");
    assertThat(sets(rig.ask("www.earth.", "A"), ANSWER)).containsExactly("www A");
    assertThat(sets(rig.ask("no.earth.", "A"), AUTHORITY)).containsExactly("@ SOA");
    rig.zone("earth.", 2, "www A 192.0.2.1\n" + signatures("www", 64, "A"));
    assertThat(sets(ask("www.earth.", "A"), ANSWER)).containsExactly("www A");
  }

  @Test
  void aNameAboveAnUndelegatedZoneIsNotDeniedByCodeOrByProof() {
    rig.zone("lab.north.earth.", 1, "");

    Message reply = ask("north.earth.", "A");

    assertThat(reply.getRcode()).isEqualTo(Rcode.NOERROR);
    assertThat(sets(reply, AUTHORITY)).containsExactly("@ SOA", "@ sig SOA");
    assertThat(sets(ask("x.north.earth.", "A"), AUTHORITY)).contains("large NSEC");
  }

  @Test
  void theAddedSoaLosesItsSignatureBeforeAnAnswerIsTruncated() {
    Message tight = ask("tight.earth.", "A");
    assertThat(sets(tight, ANSWER)).containsExactly("tight A", "tight sig A");
    assertThat(sets(tight, ADDITIONAL)).containsExactly("@ SOA");
    assertThat(ask("tight.earth.", "TXT").getHeader().getFlag(Flags.TC)).isTrue();
  }

  @Test
  void aLargeNameGivesJustTheSignaturesThatAreNeeded() {
    assertThat(sets(ask("large.earth.", "CAA"), ANSWER))
        .containsExactly("large CAA", "large sig CAA");
    assertThat(sets(ask("large.earth.", "ANY"), ANSWER)).containsExactly("large A", "large sig A");
    assertThat(sets(ask("large.earth.", "AAAA"), AUTHORITY))
        .containsExactly("@ SOA", "@ sig SOA", "large NSEC", "large sig NSEC");
    assertThat(ask("large.earth.", "RRSIG").getHeader().getFlag(Flags.TC)).isTrue();
  }

  @Test
  void anyGivesASetThatCanBeValidatedAndNoSignatureTwice() {
    assertThat(sets(ask("caa.earth.", "ANY"), ANSWER)).containsExactly("caa NSEC", "caa sig NSEC");
    assertThat(sets(rig.send(secure("earth.", "ANY"), true), ANSWER))
        .containsExactlyInAnyOrder(
            "@ SOA", "@ NS", "@ NSEC", "@ sig SOA", "@ sig NS", "@ sig NSEC");
  }

  @Test
  void aReferralSignsItsDenialAndItsOwnAddressesButNotItsServers() {
    Message referral = ask("x.cut.earth.", "A");
    assertThat(sets(referral, AUTHORITY)).containsExactly("cut NS", "cut NSEC", "cut sig NSEC");
    assertThat(sets(referral, ADDITIONAL)).contains("www A", "www sig A");
  }

  @Test
  void onlyAProvedDenialOfDsHasEdns() {
    assertThat(ask("cut.earth.", "DS").getOPT()).isNotNull();
    assertThat(ask("earth.", "DS").getOPT()).isNull();
  }

  @Test
  void staleProofsHaveShortTtls() {
    rig.now += 2 * Rig.STALE_AFTER_MS;
    assertThat(ask("no.earth.", "A").getSection(AUTHORITY))
        .hasSize(6)
        .allMatch(record -> record.getTTL() == Walk.STALE_TTL);
  }

  private Message ask(String name, String type) {
    return rig.send(secure(name, type), false);
  }

  static Message secure(String name, String type) {
    Message question = Rig.question(name, type, false);
    question.addRecord(new OPTRecord(1232, 0, 0, ExtendedFlags.DO), ADDITIONAL);
    return question;
  }

  private static List<String> sets(Message reply, int section) {
    return reply.getSection(section).stream()
        .filter(record -> record.getType() != Type.OPT)
        .map(
            record ->
                record.getName().toString().replace(".earth.", "").replace("earth.", "@")
                    + (record instanceof RRSIGRecord ? " sig " : " ")
                    + Type.string(record.getRRsetType()))
        .toList();
  }

  private static String signatures(String owner, int bytes, String... types) {
    StringBuilder text = new StringBuilder();
    for (String type : types) {
      text.append(
          "%s RRSIG %s 8 2 600 9 1 1 earth. %s\n".formatted(owner, type, "AAAA".repeat(bytes / 3)));
    }
    return text.toString();
  }
}
